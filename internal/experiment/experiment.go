// Package experiment selects design alternatives for simulations.
package experiment

import (
	"os"
	"strconv"
)

// ReadParameter returns the environment variable PKGSWARM_TUNE_name, or defaultValue.
func ReadParameter(name string, defaultValue float64) float64 {
	if parsed, err := strconv.ParseFloat(os.Getenv("PKGSWARM_TUNE_"+name), 64); err == nil {
		return parsed
	}
	return defaultValue
}
