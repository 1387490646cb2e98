package uploadpolicy

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"

	"pkgswarm/internal/testing/testcheck"
)

func TestBatteryIsDetectedWithoutUPower(t *testing.T) {
	const discharging = "BAT0/type=Battery BAT0/status=Discharging "
	t.Setenv("DBUS_SYSTEM_BUS_ADDRESS", "unix:path="+filepath.Join(t.TempDir(), "missing"))
	for attributes, expected := range map[string]bool{
		"":          false,
		discharging: true,
		discharging + "AC/type=Mains AC/online=0":                           true,
		discharging + "AC/type=Mains AC/online=0 usb/type=USB usb/online=2": false,
		discharging + "BAT0/scope=Device":                                   false,
		discharging + "BAT1/type=Battery BAT1/status=Full BAT1/online=1":    true,
		"BAT0/type=Battery BAT0/status=Charging AC/type=Mains AC/online=0":  false,
	} {
		supplies := fstest.MapFS{}
		for attribute := range strings.FieldsSeq(attributes) {
			name, value, _ := strings.Cut(attribute, "=")
			supplies[name] = &fstest.MapFile{Data: []byte(value + "\n")}
		}
		directory := t.TempDir()
		testcheck.RequireNoError(t, os.CopyFS(directory, supplies))
		t.Setenv(PowerSupplyVariable, directory)
		ctx, cancel := context.WithCancel(t.Context())
		WatchConditions(ctx, slog.New(slog.DiscardHandler), func(actual Conditions) {
			if actual.IsOnBattery != expected {
				t.Errorf("attributes %q: expected IsOnBattery %t", attributes, expected)
			}
			cancel()
		})
		cancel()
	}
}
