package aptconfig

// Files in the peer's state directory, beside [OverridesName], that apt's scripts read.
const (
	// WithdrawnListName has the withdrawals, one on each line.
	WithdrawnListName = "apt-withdrawn"
	// HoldMarkerName is an empty file that exists during a hold.
	HoldMarkerName = "apt-hold"
)
