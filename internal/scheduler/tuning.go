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
	tSmallBonus    = readTuning("SMALL", 10)
	tInboundRate   = readTuning("INBOUND", 4e5)
	tPeakDecay     = readTuning("PEAKDECAY", 2)
	tTau           = readTuningDuration("TAU", 0.5)
	tMaxError      = readTuningDuration("MAXERROR", 0.2)
	tTargetDelay   = readTuningDuration("TARGET", 0.025)
	tIncrease      = readTuning("INCREASE", 0.35)
	tIntegral      = readTuning("KI", 2)
	tProportional  = readTuning("KP", 2)
	tQuiet         = readTuningDuration("QUIET", 0.8)
	tCongestedGain = readTuning("CGAIN", 1.3)
	tBaseWindow    = readTuning("BASEWINDOW", 160000)
	tCommit        = readTuning("COMMIT", 1.5)
	tCommitTime    = readTuning("COMMITTIME", 0.06)
	tCreditTime    = readTuning("CREDITTIME", 0.04)
	tAging         = readTuning("AGING", 0)
	tElapsed       = readTuning("ELAPSED", 2)
	tScarceCopies  = readTuning("COPIES", 3)
	tScarceBonus   = readTuningDuration("SCARCE", 100)

	tWindowTime = readTuningDuration("WINDOWTIME", 0.15)

	tRareBonus       = readTuning("RARE", 5)
	tRareCap         = readTuning("RARECAP", 64)
	tNoise           = readTuning("NOISE", 2)
	tLoad            = readTuning("LOAD", 2)
	tMinCredit       = readTuning("CREDIT", 32)
	tSeedPopularity  = readTuning("SEEDPOP", 6)
	tSeedSize        = readTuning("SEEDSIZE", 0)
	tPriorRate       = readTuning("PRIOR", 1e6)
	tFloorRate       = readTuning("FLOOR", 4e5)
	tNominalRate     = readTuning("NOMINAL", 4e6)
	tShortBonus      = readTuningDuration("SHORT", 20)
	tBacklog         = readTuning("BACKLOG", 0.5)
	tMaxRecruits     = readTuning("RECRUITS", 4)
	tRecruitBytes    = readTuning("RECRUITBYTES", 3e6)
	tPopular         = readTuning("POPULAR", 24)
	tMinSources      = readTuning("MINSOURCES", 3)
	tSourceBytes     = readTuning("SOURCEBYTES", 256e3)
	tDistinctSamples = int(readTuning("DISTINCT", 8))
	tDelayPenalty    = readTuning("DELAYPENALTY", 60)
	tSlowHolderCount = int(readTuning("SLOWHOLDERS", 4))
	tSlowTime        = readTuningDuration("SLOW", 16)
)
