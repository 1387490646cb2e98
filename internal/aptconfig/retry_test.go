package aptconfig_test

import (
	"slices"
	"testing"

	"pkgswarm/internal/aptconfig"
)

func TestRetryPolicyFollowsAptSettings(t *testing.T) {
	for item, expectedSeconds := range map[string][]float64{
		"":                                   {1, 2, 4},
		"Acquire::Retries=0":                 nil,
		"Acquire::Retries=7":                 {1, 2, 4, 8, 16, 30, 30},
		"Acquire::Retries::Delay=False":      {0, 0, 0},
		"Acquire::Retries::Delay=true":       {1, 2, 4},
		"Acquire::Retries::Delay::Maximum=2": {1, 2, 2},
	} {
		policy := aptconfig.ParseConfiguration([]string{item}).ReadRetryPolicy()
		var actualSeconds []float64
		for index := range int64(100) {
			if delay, isAllowed := policy.ComputeDelay(index + 1); isAllowed {
				actualSeconds = append(actualSeconds, delay.Seconds())
			}
		}
		if !slices.Equal(actualSeconds, expectedSeconds) {
			t.Errorf("delays with %q: expected %v, actual %v", item, expectedSeconds, actualSeconds)
		}
	}
}
