package usage

import "math"

const (
	bucketsPerDoubling = 4
	// BucketCount covers values up to 2^48.
	BucketCount = 48*bucketsPerDoubling + 2
)

// FindBucket returns the histogram bucket of value. Bucket 0 holds only zero.
func FindBucket(value int64) uint32 {
	if value <= 0 {
		return 0
	}
	return min(1+uint32(math.Round(bucketsPerDoubling*math.Log2(float64(value)))), BucketCount-1)
}

// Histogram holds the number of samples in each bucket, without trailing zeros.
type Histogram []uint64

// AddSamples ignores a bucket that is not below [BucketCount].
func (h *Histogram) AddSamples(bucket uint32, sampleCount uint64) {
	if bucket >= BucketCount || sampleCount == 0 {
		return
	}
	if missingCount := int(bucket) + 1 - len(*h); missingCount > 0 {
		*h = append(*h, make(Histogram, missingCount)...)
	}
	(*h)[bucket] += sampleCount
}

// AddHistogram adds the samples of other.
func (h *Histogram) AddHistogram(other Histogram) {
	for bucket, sampleCount := range other {
		h.AddSamples(uint32(bucket), sampleCount)
	}
}

// CountSamples returns the sum of all buckets.
func (h Histogram) CountSamples() (sampleCount uint64) {
	for _, count := range h {
		sampleCount += count
	}
	return sampleCount
}

// ComputePercentile returns the value below or at which percent of the samples are, within 10%.
// It returns zero without samples.
func (h Histogram) ComputePercentile(percent uint64) int64 {
	rank, seenCount := (h.CountSamples()*percent+99)/100, uint64(0)
	for bucket, count := range h {
		if seenCount += count; seenCount >= rank {
			if bucket == 0 {
				return 0
			}
			return int64(math.Round(math.Exp2(float64(bucket-1) / bucketsPerDoubling)))
		}
	}
	return 0
}
