package uploadpolicy

import (
	"cmp"
	"io/fs"
	"os"
	"path"
	"strings"
	"time"
)

const (
	// PowerSupplyVariable is the environment variable that replaces powerSupplyDirectory.
	PowerSupplyVariable  = "PKGSWARM_POWER_SUPPLY_DIRECTORY"
	powerSupplyDirectory = "/sys/class/power_supply"
	// powerSupplyInterval is the time between two reads of that directory.
	powerSupplyInterval = 30 * time.Second
)

func isHostOnBattery() bool {
	return isOnBattery(os.DirFS(cmp.Or(os.Getenv(PowerSupplyVariable), powerSupplyDirectory)))
}

// isOnBattery reports whether, among the kernel's power supplies, a battery discharges and no other supply is online.
func isOnBattery(supplies fs.FS) bool {
	entries, _ := fs.ReadDir(supplies, ".") // A host without the directory has no battery.
	isDischarging := false
	for _, entry := range entries {
		readAttribute := func(name string) string {
			value, _ := fs.ReadFile(supplies, path.Join(entry.Name(), name))
			return strings.TrimSpace(string(value))
		}
		switch supplyType := readAttribute("type"); {
		case readAttribute("scope") == "Device": // It powers a peripheral, such as a mouse.
		case supplyType == "Battery" || supplyType == "UPS":
			isDischarging = isDischarging || readAttribute("status") == "Discharging"
		case cmp.Or(readAttribute("online"), "0") != "0":
			return false
		}
	}
	return isDischarging
}
