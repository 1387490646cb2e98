package multihost

import (
	"context"
	"errors"
	"maps"
	"math"
	"time"

	"pkgswarm/internal/testing/bench"
)

// daemonSampleInterval is the time between the samples that also describe the daemon.
const daemonSampleInterval = 10 * time.Second

// collectSamples records, for each second of the storms, the counters since this process started.
func (d *driver) collectSamples(ctx context.Context) error {
	initial, err := d.readKernelCounters(ctx)
	if err != nil {
		return err
	}
	firstTime := d.plan.computePublishStart(d.plan.HistoryCount + 1)
	resumeTime := max(firstTime, d.measureElapsed().Truncate(time.Second)+time.Second)
	for sampleTime := resumeTime; sampleTime <= d.plan.computeAuditStart(); sampleTime += time.Second {
		if err := d.sleepUntil(ctx, sampleTime); err != nil {
			return err
		}
		sample, err := d.readKernelCounters(ctx)
		if err == nil && d.node != nil && (sampleTime-firstTime)%d.plan.Interval%daemonSampleInterval == 0 {
			sample.Usage, err = d.node.Process().ReadUsage()
			if d.spec.Role == RolePeer {
				sample.Reported = bench.FetchByteCounters(ctx, d.node)
			}
		}
		if err != nil {
			return err
		}
		d.journal.appendRecord(record{Time: sampleTime, Sample: new(addSamples(sample, initial, -1))})
	}
	return nil
}

func (d *driver) readKernelCounters(ctx context.Context) (sample bench.HostSample, err error) {
	var cpuError, copyError error
	sample.Link, err = d.link.ReadCounters()
	sample.BusyCPUSeconds, sample.TotalCPUSeconds, cpuError = bench.ReadHostCPU()
	if len(d.link.CountedSenders) > 0 {
		sample.CopyBytes, copyError = d.Host.ReadCountedBytes(ctx)
	}
	return sample, errors.Join(err, cpuError, copyError)
}

// addSamples adds factor times the cumulative counters of offset to sample.
func addSamples(sample, offset bench.HostSample, factor int64) bench.HostSample {
	// CPU times have a resolution of 10 ms. Rounding errors would only enlarge the result file.
	addSeconds := func(seconds, offsetSeconds float64) float64 {
		return math.Round(100*(seconds+float64(factor)*offsetSeconds)) / 100
	}
	sample.Link.SentBytes += factor * offset.Link.SentBytes
	sample.Link.ReceivedBytes += factor * offset.Link.ReceivedBytes
	sample.CopyBytes += factor * offset.CopyBytes
	sample.BusyCPUSeconds = addSeconds(sample.BusyCPUSeconds, offset.BusyCPUSeconds)
	sample.TotalCPUSeconds = addSeconds(sample.TotalCPUSeconds, offset.TotalCPUSeconds)
	sample.Usage.CPUTime += time.Duration(factor) * offset.Usage.CPUTime
	if len(offset.Reported) > 0 {
		sum := bench.ByteCounters{}
		maps.Copy(sum, sample.Reported)
		for name, value := range offset.Reported {
			sum[name] += factor * value
		}
		sample.Reported = sum
	}
	return sample
}

// buildSeries returns a host's sample for each second from firstTime to lastTime.
// Counters continue across restarts, and a missing value repeats the previous one.
func buildSeries(records []record, firstTime, lastTime time.Duration) []bench.HostSample {
	series := make([]bench.HostSample, 0, (lastTime-firstTime)/time.Second+1)
	var offset, latest bench.HostSample
	fillUntil := func(endTime time.Duration) {
		for len(series) < cap(series) && firstTime+time.Duration(len(series))*time.Second < endTime {
			series = append(series, addSamples(latest, offset, 1))
		}
	}
	for _, current := range records {
		if current.isStart() {
			fillUntil(current.Time)
			offset, latest = addSamples(latest, offset, 1), bench.HostSample{}
		} else if current.Sample != nil {
			fillUntil(current.Time)
			previous := latest
			if latest = *current.Sample; latest.Usage.PeakResidentBytes == 0 {
				latest.Usage = previous.Usage
			}
			if latest.Reported == nil {
				latest.Reported = previous.Reported
			}
		}
	}
	fillUntil(lastTime + time.Second)
	return series
}
