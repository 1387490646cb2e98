// Package deltabench downloads pairs of real Debian packages and measures the delta codec on them.
package deltabench

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
)

// The sets of pairs. The codec's parameters are chosen on SetTuning, and its results are reported on SetHeldOut.
const (
	SetTuning  = "tuning"
	SetHeldOut = "held-out"
)

const pairsFileName = "pairs.json"

// Package is one downloaded version of a package.
type Package struct {
	Name    string `json:"name"`
	Version string `json:"version"`
	Source  string `json:"source"`
	// Path is relative to the directory of the pairs.
	Path string `json:"path"`
	Size int64  `json:"size"`
}

// Pair is a package before and after an upgrade.
type Pair struct {
	// Class is "security", "oldstable-security" or "rolling".
	Class string `json:"class"`
	// Set is SetTuning or SetHeldOut.
	Set string `json:"set"`
	// Profiles lists the installations that have the package: "desktop", "server", "workstation" and "extra".
	Profiles []string `json:"profiles"`
	Old      Package  `json:"old"`
	New      Package  `json:"new"`
}

// ReadPairs returns the pairs that [DownloadPairs] stored in directory.
func ReadPairs(directory string) ([]Pair, error) {
	path := filepath.Join(directory, pairsFileName)
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var pairs []Pair
	if err := json.Unmarshal(encoded, &pairs); err != nil {
		return nil, fmt.Errorf("parse %s: %w", path, err)
	}
	return pairs, nil
}

// WritePairs is the inverse of [ReadPairs].
func WritePairs(directory string, pairs []Pair) error {
	encoded, err := json.MarshalIndent(pairs, "", " ")
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, pairsFileName), encoded, 0o644)
}
