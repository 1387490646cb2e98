package scheduler

import (
	"os"
	"strconv"
	"time"
)

func readTuning(name string, value float64) float64 {
	if parsed, err := strconv.ParseFloat(os.Getenv("PKGSWARM_TUNE_"+name), 64); err == nil {
		return parsed
	}
	return value
}

func readTuningDuration(name string, seconds float64) time.Duration {
	return time.Duration(readTuning(name, seconds) * float64(time.Second))
}

// Parameters under measurement.
var (
	tTau           = readTuningDuration("TAU", 0.5)
	tMaxError      = readTuningDuration("MAXERROR", 0.2)
	tTargetDelay   = readTuningDuration("TARGET", 0.025)
	tIncrease      = readTuning("INCREASE", 0.35)
	tIntegral      = readTuning("KI", 2)
	tProportional  = readTuning("KP", 2)
	tQuiet         = readTuningDuration("QUIET", 0.8)
	tCongestedGain = readTuning("CGAIN", 1.3)
	tBaseWindow    = readTuning("BASEWINDOW", 49152)
	tCommit        = readTuning("COMMIT", 1.5)
	tCommitTime    = readTuning("COMMITTIME", 0.1)
	tCreditTime    = readTuning("CREDITTIME", 0.04)
	tAging         = readTuning("AGING", 0.3)
	tElapsed       = readTuning("ELAPSED", 1)
	tScarceCopies  = readTuning("COPIES", 2)
	tScarceBonus   = readTuningDuration("SCARCE", 100)

	tWindowTime = readTuningDuration("WINDOWTIME", 0.2)

	tRareBonus            = readTuning("RARE", 3)
	tRareCap              = readTuning("RARECAP", 64)
	tNoise                = readTuning("NOISE", 2)
	tLoad                 = readTuning("LOAD", 2)
	tMinCredit            = readTuning("CREDIT", 32)
	tSeedPopularity       = readTuning("SEEDPOP", 6)
	tSeedSize             = readTuning("SEEDSIZE", 2)
	tPriorRate            = readTuning("PRIOR", 1e6)
	tFloorRate            = readTuning("FLOOR", 4e5)
	tNominalRate          = readTuning("NOMINAL", 4e6)
	tShortBonus           = readTuningDuration("SHORT", 15)
	tBacklog              = readTuning("BACKLOG", 0.5)
	tMaxRecruits          = readTuning("RECRUITS", 4)
	tRecruitBytes         = readTuning("RECRUITBYTES", 3e6)
	tPopular              = readTuning("POPULAR", 24)
	tMinSources           = readTuning("MINSOURCES", 3)
	tSourceBytes          = readTuning("SOURCEBYTES", 256e3)
	tNeighborScale        = readTuning("NEIGHBORS", 1)
	tIdleRelaySubscribers = readTuning("IDLERELAY", 0)
	tIdleRelaySize        = readTuning("IDLERELAYSIZE", 0)
	tIdleRelayUrgency     = readTuningDuration("IDLERELAYURGENCY", 0)
	maxRelays             = int(readTuning("RELAYS", 2))
	tIdleRelayShare       = readTuning("IDLESHARE", 0)
	tDeadlineSubscribers  = readTuning("EDF", 1e9)
	tNeighborAging        = readTuning("NAGING", 0.3)
	tSmallBonus           = readTuning("SMALL", 0)
	tIdleReportLifetime   = readTuningDuration("IDLEUP", 0)
	tBlobWeight           = readTuning("BLOBWEIGHT", 1)
	inboundLimitTime      = readTuningDuration("INTIME", 1.5)
	tDistinctSamples      = int(readTuning("DISTINCT", 0))
	tDelayPenalty         = readTuning("DELAYPENALTY", 0)
	tSlowHolderCount      = int(readTuning("SLOWHOLDERS", 0))
	tSupplementsPopular   = readTuning("POPSUP", 1) != 0
	tSlowTime             = readTuningDuration("SLOW", 10)
)
