package quorum

// LastDecidedGeneration takes a result of [Proposer.RecoverAndFence]. No generation above its head and up to the
// returned one will ever be released.
func (r Recovery) LastDecidedGeneration() uint64 {
	generation := r.State.Version().Generation
	if r.accepted.generation == generation {
		return max(generation, r.accepted.ballot)
	}
	return generation
}
