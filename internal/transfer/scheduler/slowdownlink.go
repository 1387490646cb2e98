package scheduler

import "slices"

// Parallel requests on a very slow downlink lose packets, time out, and delay the file that the client reads.

// detectSlowDownlink takes the downlink for the limit once bytes arrive slowly although the origin was asked too.
// That lasts until they arrive faster, or not at all.
func (s *Scheduler) detectSlowDownlink() {
	v := &s.servers
	v.isDownlinkSlow = v.isSlow && (v.isDownlinkSlow || s.hasAskedOriginRecently()) &&
		s.isReceivingFromServers() && v.longTermRate.Read(s.now) <= minProgressRate/2
	s.interruptLaterRequests()
}

func (s *Scheduler) hasAskedOriginRecently() bool {
	return s.servers.originRequestAt != 0 && s.now-s.servers.originRequestAt < mirrorBypassTime
}

// wouldCrowdSlowDownlink reports whether d must wait for an earlier file, or has a request that suffices.
// A second one is due when the origin must be tried again.
func (s *Scheduler) wouldCrowdSlowDownlink(d *download) bool {
	return s.followsAwaitedFile(d) || s.servers.isDownlinkSlow && d.servers.requestCount > 0 && s.hasAskedOriginRecently()
}

// followsAwaitedFile reports whether the downlink is slow, and the client of d awaits an earlier file.
func (s *Scheduler) followsAwaitedFile(d *download) bool {
	return s.servers.isDownlinkSlow && d.hasClient() && slices.ContainsFunc(s.downloads.values, func(other *download) bool {
		return other.demand.Client == d.demand.Client && other.demand.Position < d.demand.Position &&
			!other.ended && other.countNetworkBytes() > 0
	})
}

// interruptLaterRequests frees the slow downlink for the files that the clients read.
func (s *Scheduler) interruptLaterRequests() {
	for _, request := range s.servers.requests {
		if !request.isInterrupted && request.sentAt != s.servers.originRequestAt && s.followsAwaitedFile(request.download) {
			request.isInterrupted = true
			s.Effects.InterruptServerRequest(request)
		}
	}
}
