package discovery

// ComputeRendezvousScore returns a hash that every node computes alike. Among a
// set of nodes, the one with the highest score is responsible for subject.
func ComputeRendezvousScore(node PeerID, subject uint64) uint64 {
	return mixBits(uint64(node) ^ mixBits(subject))
}

// mixBits is the finalizer of SplitMix64.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}
