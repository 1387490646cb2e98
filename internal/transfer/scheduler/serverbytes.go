package scheduler

// HandleServerBytes reports that half a piece of the smallest size has arrived from all servers together. On a
// slow link, concurrent requests complete no piece for seconds, and more requests would only cause packet loss.
func (s *Scheduler) HandleServerBytes() { s.servers.deliveredAt = s.now }
