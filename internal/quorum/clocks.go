package quorum

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"pkgswarm/internal/format/index"
)

const (
	// MaxClockError is the largest difference between two clocks that agree.
	MaxClockError = time.Minute
	// clockReadingLifetime is how long a voter's reported time counts.
	clockReadingLifetime = time.Minute
)

// ErrClocksDisagree reports that no majority of the origin and the voters has the same time.
var ErrClocksDisagree = errors.New("the clocks of the origin and the voting trackers disagree")

// clockReadings holds the last time that each tracker reported.
type clockReadings struct {
	mutex     sync.Mutex
	byTracker map[index.PublicKey]clockReading
}

type clockReading struct{ reportedTime, receiptTime time.Time }

// recordReading ignores zero, which earlier releases send.
func (r *clockReadings) recordReading(key index.PublicKey, unixMilliseconds int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.DeleteFunc(r.byTracker, func(_ index.PublicKey, reading clockReading) bool {
		return time.Since(reading.receiptTime) > clockReadingLifetime
	})
	if unixMilliseconds != 0 {
		r.byTracker[key] = clockReading{time.UnixMilli(unixMilliseconds), time.Now()}
	}
}

// ReadMedianTime returns the median of this process's clock and those of the voters that have recently
// answered an exchange. The error wraps [ErrClocksDisagree] unless a majority of them agrees with it.
func (p *Proposer) ReadMedianTime() (time.Time, error) {
	voters := p.states.Roster().Voters()
	p.clocks.mutex.Lock()
	defer p.clocks.mutex.Unlock()
	times := []time.Time{time.Now().Round(0)}
	descriptions := []string{"origin: " + times[0].UTC().Format(time.DateTime)}
	for _, voter := range voters {
		if reading, isKnown := p.clocks.byTracker[voter.PublicKey]; isKnown {
			voterTime := reading.reportedTime.Add(time.Since(reading.receiptTime))
			times = append(times, voterTime)
			descriptions = append(descriptions, voter.Address+": "+voterTime.UTC().Format(time.DateTime))
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	median, majority := times[len(times)/2], computeMajority(len(times))
	if len(slices.DeleteFunc(times, func(t time.Time) bool { return t.Sub(median).Abs() > MaxClockError })) < majority {
		return median, fmt.Errorf("%w (%s)", ErrClocksDisagree, strings.Join(descriptions, ", "))
	}
	return median, nil
}
