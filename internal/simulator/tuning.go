package simulator

import "pkgswarm/internal/experiment"

// Parameters under measurement.
var (
	// warmSessionCount is the number of sessions that each peer has opened in earlier upgrades.
	warmSessionCount = int(experiment.ReadParameter("WARM", 8))
	// isUplinkKnown models peers that have measured their uplink in an earlier upgrade.
	isUplinkKnown = experiment.ReadParameter("KNOWN", 0) != 0
	// randomOffset changes the schedulers' random choices without changing the trace.
	randomOffset = int(experiment.ReadParameter("REPEAT", 0)) << 16
)
