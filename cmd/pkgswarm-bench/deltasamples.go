package main

import (
	"encoding/json"
	"fmt"
	"os"
	"time"

	"pkgswarm/internal/testing/deltabench"
	"pkgswarm/internal/testing/simulator"
)

// readDeltaSamples reads the output file of "delta-codec". An empty path yields no samples.
func readDeltaSamples(path string) (samples []simulator.DeltaSample, _ error) {
	if path == "" {
		return nil, nil
	}
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var results []deltabench.Result
	if err := json.Unmarshal(encoded, &results); err != nil {
		return nil, fmt.Errorf("parse %s: %w", path, err)
	}
	for _, result := range results {
		samples = append(samples, simulator.DeltaSample{
			PackageSize: result.PackageSize, DeltaSize: result.DeltaSize,
			RebuildTime: time.Duration(result.Steps["rebuild-from-installed"].CPUSeconds * float64(time.Second)),
		})
	}
	return samples, nil
}
