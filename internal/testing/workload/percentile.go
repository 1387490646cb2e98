package workload

import (
	"cmp"
	"slices"
)

// ComputePercentile returns the nearest-rank percentile of values, for a percent
// from 1 to 100, or zero if there are no values.
func ComputePercentile[T cmp.Ordered](values []T, percent int) (percentile T) {
	if len(values) == 0 {
		return percentile
	}
	return slices.Sorted(slices.Values(values))[max((len(values)*percent+99)/100-1, 0)]
}
