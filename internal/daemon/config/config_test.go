package config

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/pflag"
)

func newTestFlags() *pflag.FlagSet {
	flags := pflag.NewFlagSet("test", pflag.ContinueOnError)
	flags.Var(new(Size), "size", "")
	flags.Var(new(Rate), "rate", "")
	flags.Var(new(Duration), "duration", "")
	flags.Var(new(Networks), "allow", "")
	flags.Var(NewEnum(new("off"), "off", "lan"), "sharing", "")
	flags.Int("count", 0, "")
	flags.String(FileFlag, "", "")
	return flags
}

func TestValuesAcceptTheUsualSpellings(t *testing.T) {
	for _, test := range []struct {
		flag, expected string
		spellings      []string
	}{
		{"size", "1500MB", []string{"1500000000", "1.5GB", "1.5 gb", " 1500M "}},
		{"size", "2GiB", []string{"2GiB", "2Gi", "2048 mib"}},
		{
			"rate", "2500kB/s",
			[]string{
				"2500000", "2.5M", "2.5MB", "2.5 MB/s", "2.5MBps", "20Mbit", "20 Mbit/s", "20Mbps", "20mbps", "20Mb/s",
				"20 Mbits/sec",
			},
		},
		{"rate", "1MiB/s", []string{"1MiB/s", "8Mibit/s"}},
		{"rate", "1B/s", []string{"1bit/s"}},
		{"duration", "1h30m", []string{"90m", "1h30m", "1.5h", "90 min", "1 hour 30 minutes", "5400 Seconds"}},
		{"duration", "1w", []string{"7d", "7 days", "1 week"}},
	} {
		for _, spelling := range test.spellings {
			value := newTestFlags().Lookup(test.flag).Value
			if err := value.Set(spelling); err != nil || value.String() != test.expected {
				t.Errorf("%s %q: expected %s, actual %s, error %v", test.flag, spelling, test.expected, value, err)
			}
		}
	}
}

func TestValuesRejectInvalidAndAmbiguousText(t *testing.T) {
	for flag, spellings := range map[string][]string{
		"size":     {"", "-1", "1,5GB", "1,500", "10 apples", "9EiB", "1 000"},
		"rate":     {"", "fast", "5MB/h", "-5Mbit", "1,5Mbit"},
		"duration": {"", "10", "-5s", "1 month", "1 000 s"},
		"allow":    {"", "everyone", "10.0.0.0/33"},
		"sharing":  {"", "LAN"},
	} {
		for _, spelling := range spellings {
			if value := newTestFlags().Lookup(flag).Value; value.Set(spelling) == nil {
				t.Errorf("%s %q: expected an error, actual value %s", flag, spelling, value)
			}
		}
	}
}

func FuzzValuesRoundTrip(f *testing.F) {
	for _, seed := range []string{"1.5 GiB", "20Mbit/s", "1 hour 30 minutes", "0", "7bit"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		for _, value := range []pflag.Value{new(Size), new(Rate), new(Duration)} {
			if value.Set(text) != nil {
				continue
			}
			formatted := value.String()
			if err := value.Set(formatted); err != nil || value.String() != formatted {
				t.Errorf("%s %q: expected %s after a round trip, actual %s, error %v",
					value.Type(), text, formatted, value, err)
			}
		}
	})
}

// writeConfiguration writes a main file and its drop-ins, and returns the main file's path.
func writeConfiguration(t *testing.T, content string, dropIns map[string]string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "peer.toml")
	err := errors.Join(os.WriteFile(path, []byte(content), 0o644), os.Mkdir(path+".d", 0o755))
	for name, content := range dropIns {
		err = errors.Join(err, os.WriteFile(filepath.Join(path+".d", name), []byte(content), 0o644))
	}
	if err != nil {
		t.Fatal(err)
	}
	return path
}

func TestFlagsOverrideDropInsWhichOverrideTheMainFile(t *testing.T) {
	path := writeConfiguration(t, "\ufeffcount = 1\r\nsize = 1e9\r\nrate = '1MB'\r\nallow = ['10.0.0.0/8']\r\n",
		map[string]string{
			"10-first.toml":          "rate = '2MB'\nallow = ['192.0.2.1', '2001:db8::/32']",
			"20-second.toml":         "rate = '3MB'\ncount = 2",
			"30-third.toml.dpkg-old": "rate = '4MB'",
		})
	flags := newTestFlags()
	if err := errors.Join(flags.Parse([]string{"--count=3"}), ApplyFile(flags, path)); err != nil {
		t.Fatal(err)
	}
	for name, expected := range map[string]string{
		"count": "3", "size": "1GB", "rate": "3MB/s", "allow": "192.0.2.1/32,2001:db8::/32", "sharing": "off",
	} {
		if actual := flags.Lookup(name).Value.String(); actual != expected {
			t.Errorf("%s: expected %s, actual %s", name, expected, actual)
		}
	}
}

func TestErrorsNameTheFileKeyAndValue(t *testing.T) {
	for content, expected := range map[string]string{
		`shareing = "lan"`:     `shareing = "lan": unknown key`,
		`config = "other"`:     `config = "other": unknown key`,
		"[peer]\ncount = 1":    `peer = {"count":1}: unknown key`,
		`sharing = "all"`:      `sharing = "all": expected one of off, lan`,
		`size = "big"`:         `size = "big": expected a size`,
		`count = "many"`:       `count = "many": expected a value of type int`,
		`count = [1]`:          `count = [1]: expected one value`,
		`allow = ["anywhere"]`: `allow = ["anywhere"]: expected an IP address`,
		`size = 10GB`:          `size = 10GB`,
		"count = 1\ncount = 2": `count`,
	} {
		path := writeConfiguration(t, content, nil)
		err := ApplyFile(newTestFlags(), path)
		if err == nil || !strings.Contains(err.Error(), expected) || !strings.Contains(err.Error(), path) {
			t.Errorf("content %q: expected an error with the path and %q, actual %v", content, expected, err)
		}
	}
}
