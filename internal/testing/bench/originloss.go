package bench

import (
	"context"
	"maps"
	"slices"
	"time"

	"pkgswarm/internal/testing/workload"
)

// staleMirrorDelay outlasts every run.
const staleMirrorDelay = 24 * time.Hour

// generateStormWithStaleMirrors returns a storm in which no mirror gets the new generation.
func generateStormWithStaleMirrors(config workload.StormConfig) *workload.Trace {
	trace := workload.GenerateStorm(config)
	trace.Servers.MirrorSyncDelay = staleMirrorDelay
	return trace
}

func newReplicaStorm() Scenario {
	return Scenario{
		Scenario: workload.Scenario{
			Name:         "replica-storm",
			Description:  "The storm with two replicas, stale mirrors, and the origin destroyed at its acknowledgement",
			MachineCount: 250, GenerateTrace: generateStormWithStaleMirrors,
		},
		Configure:          replaceOriginWithReplicas,
		configureReference: func(_ *workload.Trace, options *Options) { options.DestroyOrigin = false },
		compareReference: func(report, reference *Report) {
			report.RequireAtMost("p99 seconds within 1.1 x fault-free + 2", report.P99(), 1.1*reference.P99()+2)
		},
	}
}

func newReplicaSecurityFix() Scenario {
	scenario := workload.NewSecurityFixScenario()
	scenario.Name = "replica-security-fix"
	scenario.Description = "The security fix with two replicas, stale mirrors, and the origin destroyed"
	scenario.GenerateTrace = func(config workload.StormConfig) *workload.Trace {
		config.Servers.MirrorSyncDelay = staleMirrorDelay
		return workload.GenerateSecurityFix(config)
	}
	return Scenario{Scenario: scenario, Configure: replaceOriginWithReplicas}
}

func replaceOriginWithReplicas(options *Options) {
	options.ReplicaCount, options.DestroyOrigin = 2, true
}

func newOriginLossStorm() Scenario {
	return Scenario{
		Scenario: workload.Scenario{
			Name:         "origin-loss-storm",
			Description:  "The storm with stale mirrors, and the origin destroyed after the time for 1.5 copies",
			MachineCount: 250, GenerateTrace: generateStormWithStaleMirrors,
		},
		Configure: func(options *Options) { options.DestroyOrigin, options.OriginCopyCount = true, 1.5 },
	}
}

// destroyOrigin kills the origin at the time that [Options.OriginCopyCount] selects.
func (r *run) destroyOrigin(ctx context.Context) error {
	newFiles := map[workload.File]bool{}
	for _, upgrade := range r.trace.Upgrades {
		for _, file := range upgrade.Files {
			if file.Generation > r.trace.HistoryGenerationCount {
				newFiles[file] = true
			}
		}
	}
	byteCount := r.options.OriginCopyCount * float64(workload.SumSizes(slices.Collect(maps.Keys(newFiles))))
	delay := time.Duration(byteCount / float64(r.trace.Servers.OriginUplink) * float64(time.Second))
	if err := r.sleepUntil(ctx, delay); err != nil {
		return err
	}
	r.cluster.Origin.Kill()
	r.options.Logger.Info("destroyed the origin", "delay", delay)
	return nil
}
