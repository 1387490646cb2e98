package usage

import (
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"pkgswarm/internal/format/wire/trackerpb"
)

func TestPercentilesAreWithinTenPercent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		values := rapid.SliceOfN(rapid.Int64Range(0, 1<<48), 1, 300).Draw(t, "values")
		var histogram Histogram
		for _, value := range values {
			histogram.AddSamples(FindBucket(value), 1)
		}
		slices.Sort(values)
		for _, percent := range []int{50, 99} {
			expected := values[(len(values)*percent+99)/100-1]
			actual := histogram.ComputePercentile(uint64(percent))
			if math.Abs(float64(actual-expected)) > 0.1*float64(expected)+0.5 {
				t.Fatalf("p%d: expected %d, actual %d", percent, expected, actual)
			}
		}
	})
}

func TestReportBeyondALimitIsInvalid(t *testing.T) {
	receipt := &trackerpb.UsageReceipt{Serial: 1}
	for name, report := range map[string]*trackerpb.UsageReport{
		"nil":             nil,
		"no receipt":      {PackageBytes: 1},
		"huge figure":     {Receipt: receipt, BytesFromPeers: MaxByteCount + 1},
		"parts above sum": {Receipt: receipt, BytesFromServers: 5, BytesByServer: map[uint32]uint64{1: 3, 2: 3}},
		"parts overflow":  {Receipt: receipt, BytesByServer: map[uint32]uint64{1: 1 << 63, 2: 1 << 63}},
		"unknown bucket":  {Receipt: receipt, WaitBuckets: []uint32{BucketCount}},
		"too many waits":  {Receipt: receipt, WaitBuckets: make([]uint32, MaxWaitCount+1)},
	} {
		if IsValidReport(report) {
			t.Errorf("%s: expected an invalid report, actual a valid one", name)
		}
	}
}
