package workload

import "time"

// StallSize is the number of piece bytes that ends a stall, so that a few tiny files do not.
const StallSize = 64 << 10

// MaxStall is the limit of a trace with MeasuresStalls.
const MaxStall = 2 * time.Second

// StallMeter measures the longest time in which a job receives less than [StallSize].
// Its times count from the job's start.
type StallMeter struct {
	longestStall, progressTime time.Duration
	byteCount                  int64
}

// RecordBytes adds byteCount bytes, which may be zero, at the time elapsed.
func (m *StallMeter) RecordBytes(elapsed time.Duration, byteCount int64) {
	m.longestStall = max(m.longestStall, elapsed-m.progressTime)
	if m.byteCount += byteCount; m.byteCount >= StallSize {
		m.progressTime, m.byteCount = elapsed, 0
	}
}

// LongestStall returns the result until the last call of RecordBytes.
func (m *StallMeter) LongestStall() time.Duration { return m.longestStall }
