package crashfs

import (
	"math/rand/v2"
	"os/exec"
	"strings"
	"testing"
)

// mountForShell returns a file system and a function that returns the output of a shell script on it.
func mountForShell(t *testing.T) (*FileSystem, func(script string) string) {
	if err := CheckSupport(); err != nil {
		t.Skip(err)
	}
	directory := t.TempDir()
	fileSystem, err := Mount(directory)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { fileSystem.Close() })
	return fileSystem, func(script string) string {
		output, _ := exec.CommandContext(t.Context(), "env", "LC_ALL=C", "sh", "-c",
			`cd "$0" || exit; `+script, directory).
			CombinedOutput()
		return strings.Join(strings.Fields(string(output)), " ")
	}
}

const listScript = `for path in $(find . -type f | sort); do echo "${path#./}=$(tr -d '\0' <$path)"; done`

func TestRebootKeepsExactlyWhatWasSynced(t *testing.T) {
	for _, test := range []struct{ script, expected string }{
		{"echo 1 >a; sync a", ""},
		{"echo 1 >a; sync .", "a="},
		{"echo 1 >a; sync a .; echo 2 >a", "a=1"},
		{"echo 1 >a; sync a .; rm a", "a=1"},
		{"echo 123 >a; sync a .; truncate -s 1 a; truncate -s 3 a; sync a", "a=1"},
		{"echo 1 >a; sync a .; echo 2 >b; sync b; mv b a", "a=1"},
		{"echo 1 >a; sync a .; echo 2 >b; mv b a; sync .", "a="},
		{"mkdir d; echo 1 >d/a; sync d/a d", ""},
		{"mkdir d e; echo 1 >d/a; sync . d d/a; mv d/a e; sync e", "e/a=1"},
		{"echo 1 >a; truncate -s 4096 a; echo 2 >>a; sync a .; fallocate -p -l 4096 a; sync a", "a=2"},
		{"echo 1 >a; ln a b; sync b .", "a=1 b=1"},
	} {
		fileSystem, runScript := mountForShell(t)
		output := runScript(test.script)
		if err := fileSystem.Reboot(nil); err != nil {
			t.Fatal(err)
		}
		if actual := output + runScript(listScript); actual != test.expected {
			t.Errorf("%s: expected %q, actual %q", test.script, test.expected, actual)
		}
	}
}

func TestRandomRebootReachesEveryOutcomeOfAnUnsyncedReplacement(t *testing.T) {
	fileSystem, runScript := mountForShell(t)
	outcomes := map[string]bool{}
	for seed := range uint64(40) {
		runScript("echo 1 >a; sync a .; echo 2 >b; mv b a")
		if err := fileSystem.Reboot(rand.New(rand.NewPCG(seed, 0))); err != nil {
			t.Fatal(err)
		}
		outcomes[runScript(`tr -d '\0' <a`)] = true
	}
	if len(outcomes) != 3 || !outcomes[""] || !outcomes["1"] || !outcomes["2"] {
		t.Errorf("expected the old, the new and empty content, actual %v", outcomes)
	}
}

func TestFaultsFailRequests(t *testing.T) {
	fileSystem, runScript := mountForShell(t)
	requireOutput := func(script, expectedSuffix string) {
		t.Helper()
		if actual := runScript(script); !strings.HasSuffix(actual, expectedSuffix) {
			t.Fatalf("%s: expected suffix %q, actual %q", script, expectedSuffix, actual)
		}
	}
	fileSystem.SetCapacity(2 * pageSize)
	requireOutput("head -c 9000 /dev/zero >a", "No space left on device")
	fileSystem.SetInjector(FailSyncs)
	requireOutput("rm a; echo 1 >b; sync b", "Input/output error")
	fileSystem.SetInjector(nil)
	requireOutput("sync b . && cat b", "1")
	fileSystem.SetInjector(func(Step) Fault { return PowerLoss })
	requireOutput("rm b; cat b", "cat: b: Input/output error")
	if err := fileSystem.Reboot(nil); err != nil {
		t.Fatal(err)
	}
	requireOutput(listScript, "b=") // The second sync stored nothing.
}
