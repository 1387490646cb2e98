package sourcetable

import "pkgswarm/internal/experiment"

// Parameters under measurement.
var (
	supplementShare = experiment.ReadParameter("SHARE", 0.6)
	uplinkExponent  = experiment.ReadParameter("EXPONENT", 0.5)
	// TargetContactCount limits a reply unless more contacts are needed for one source per file.
	TargetContactCount = int(64 * experiment.ReadParameter("NEIGHBORS", 1))
)
