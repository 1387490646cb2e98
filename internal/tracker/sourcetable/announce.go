package sourcetable

import (
	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
)

// surplusHolderInterval is the mean number of surplus holders for each one that enters a full sample.
const surplusHolderInterval = 8

// Announce applies an announce of the connected peer id. Contacts are sent at
// once. Each request gets a FileReply, at once or when the file's owner has decided.
func (t *Table) Announce(id discovery.PeerID, announce discovery.Announce) {
	t.beginCall()
	defer t.mutex.RUnlock()
	t.updatePeer(t.peers.Load(id), func(batch *outputBatch) { t.applyAnnounce(batch, &announce) })
}

func (t *Table) applyAnnounce(batch *outputBatch, announce *discovery.Announce) {
	p := batch.peer
	t.applyMeasurements(p, announce)
	if announce.Wait != nil {
		batch.spareGrant = t.applyWaitReport(p, *announce.Wait)
	}
	for _, key := range announce.Removed {
		if f := t.lockFile(key, false); f != nil {
			t.setLocalMembership(batch, f, 0)
			f.mutex.Unlock()
		}
	}
	for _, key := range announce.Completed {
		t.addHolder(batch, key)
	}
	if len(announce.Requests) > 0 {
		t.counters.announces.Add(1)
		t.counters.requests.Add(uint64(len(announce.Requests)))
		batch.requests = announce.Requests
		for _, request := range announce.Requests {
			t.handleRequest(batch, request)
		}
		p.local.knownPeers = append(p.local.knownPeers, announce.Neighbors...)
	}
}

// addHolder leaves most holders that did not download on this connection out of a full sample, without
// locking the file. After a failover, inserting every one would keep the table busy for seconds.
func (t *Table) addHolder(batch *outputBatch, key index.BlobKey) {
	p := batch.peer
	isNew := p.local.keys.addKey(key)
	if f := t.files.byKey.Load(key); isNew && f != nil && f.hasSurplusHolders.Load() &&
		discovery.ComputeRendezvousScore(p.id, uint64(key)^t.secret)%surplusHolderInterval != 0 {
		return
	}
	if f := t.admitFile(p, key); f != nil {
		t.setLocalMembership(batch, f, Holder)
		f.mutex.Unlock()
	}
}

// admitFile returns the locked file of which p may become a member, or nil. Files that
// one connection creates cannot fill more than half of the table, so it cannot evict every other file.
func (t *Table) admitFile(p *peer, key index.BlobKey) *file {
	if p.local.sharing != discovery.SharingInternet {
		return nil
	}
	f := t.lockFile(key, false)
	if f == nil && min(p.local.createdFileCount, t.files.countFiles()) < t.files.limit/2 {
		p.local.createdFileCount++
		f = t.lockFile(key, true)
	}
	return f
}

// setLocalMembership changes the membership of the batch's peer, and replicates the
// change if the other trackers know the member or need it. It returns the resulting flags.
func (t *Table) setLocalMembership(batch *outputBatch, f *file, flags Flags) Flags {
	if pending, exists := batch.peer.local.queries[f.key]; exists {
		pending.isCanceled = flags&Downloader == 0
		batch.peer.local.queries[f.key] = pending
	}
	m, previous := t.setMembership(f, batch.peer, flags)
	var current Flags
	if m != nil {
		members := f.holders
		if flags&Downloader != 0 {
			members = f.downloaders
		}
		if len(t.trackers) > 0 && (flags&pinned != 0 || members.countReplicationSlots(flags&Relay) > 0) {
			m.flags |= replicated
		}
		current = m.flags
	}
	switch {
	case current&replicated != 0 && (current != previous || flags&Lease != 0):
		// The Lease flag renews the lease, so it is sent only for a grant or a renewal.
		batch.memberships = append(batch.memberships, Membership{f.key, current&^(replicated|Lease) | flags&Lease})
	case current&replicated == 0 && previous&replicated != 0:
		batch.memberships = append(batch.memberships, Membership{Key: f.key})
	}
	return current
}

func (t *Table) handleRequest(batch *outputBatch, request discovery.FileRequest) {
	p := batch.peer
	request.Slow = request.Slow && t.isPlausible(request) && t.mayAskForSupplement(p)
	p.local.keys.addKey(request.Key)
	f := t.admitFile(p, request.Key)
	if f == nil {
		batch.files = append(batch.files, t.answerNonMember(p, request))
		return
	}
	defer f.mutex.Unlock()
	f.isLarge = f.isLarge || request.Size >= minOverflowFileSize
	f.originAccessLimit = max(f.originAccessLimit, computeOriginAccessLimit(request))
	flags := Downloader
	if request.Relay {
		flags |= Relay
	} else if t.isLeased(f) && f.leaseHolder.id == p.id {
		flags |= Lease
		t.setLease(f, p)
	}
	current := t.setLocalMembership(batch, f, flags)
	if t.needsDecision(f, request, current&^Lease|flags) {
		if owner := t.selectOwner(f.key); owner == nil {
			flags |= t.decideRequest(f, p, request, &batch.grants)
		} else if t.forwardRequest(batch, owner, request) {
			return
		}
	}
	if len(f.holders) == 0 {
		flags |= t.distributeOriginAccess(f, p, false, &batch.grants)
	}
	t.applyDecision(batch, f, request, flags, current)
}

// applyDecision records the grants in flags that are not among the member's current flags, and adds the FileReply.
func (t *Table) applyDecision(batch *outputBatch, f *file, request discovery.FileRequest, flags, current Flags) {
	if granted := flags & (Lease | OriginAccess); granted&^current != 0 || (granted != 0 && flags&Answer != 0) {
		current = t.setLocalMembership(batch, f, flags&Relay|granted|Downloader)
	}
	reply := buildFileReply(f, batch.peer)
	reply.OriginAccess = (flags|current)&OriginAccess != 0
	switch {
	case flags&Lease != 0:
		if !f.isCredited && t.isPlausible(request) {
			f.isCredited = true
			t.creditFirstLease(batch.peer, request.Size)
		}
		t.setLease(f, batch.peer)
		reply.LeaseBytes = request.Size
	case flags&Supplement != 0:
		reply.LeaseBytes = computeSupplementSize(request)
		batch.peer.local.supplementBytes += reply.LeaseBytes
	}
	batch.files = append(batch.files, reply)
}

func buildFileReply(f *file, receiver *peer) discovery.FileReply {
	return discovery.FileReply{
		Key: f.key, HolderCount: f.holders.countOthers(receiver),
		DownloaderCount: max(f.downloaders.countOthers(receiver)-f.downloaders.countMembers(Relay), 0),
		BlockedCount:    f.countBlockedSources(receiver),
	}
}

// answerNonMember answers a peer that supplies nobody outside its LAN. Its lease
// is not recorded, so it never keeps another peer from getting one.
func (t *Table) answerNonMember(p *peer, request discovery.FileRequest) discovery.FileReply {
	reply := discovery.FileReply{Key: request.Key}
	isSupplied := t.isRecovering(request.Key)
	if p.local.sharing == discovery.SharingLAN {
		reply.DownloaderCount = len(t.findLANSources(p, []discovery.FileRequest{request}))
		isSupplied = reply.DownloaderCount > 0 && !request.Slow
	} else if f := t.lockFile(request.Key, false); f != nil {
		reply = buildFileReply(f, p)
		isSupplied = !t.isLeasable(f)
		f.mutex.Unlock()
	}
	switch {
	case request.Relay:
	case !isSupplied:
		reply.LeaseBytes = request.Size
	case t.takeSupplement(request):
		reply.LeaseBytes = computeSupplementSize(request)
		p.local.supplementBytes += reply.LeaseBytes
	}
	return reply
}
