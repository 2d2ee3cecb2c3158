package consensus

import (
	"cmp"
	"slices"
	"time"

	"laketon.example/laketon/internal/wire"
	"laketon.example/laketon/protocol"
)

// Intervals, as multiples of the period.
const (
	// syncDelay gives a certificate that a peer claims the time to arrive unasked.
	syncDelay = 0.05
	// subscriptionLength is how long a peer keeps pushing leader certificates.
	subscriptionLength = 64
)

const (
	// claimSampleSize is how many peers' claims of progress are followed up in each syncDelay.
	claimSampleSize = 2
	// emptyClaimRate is how many claims that bring nothing are followed up in a period, for all members together.
	emptyClaimRate = 16
	// lateSampleSize is how many peers are asked for a late certificate on each retry. The first
	// request goes to half as many: all members send it at once if the round has failed.
	lateSampleSize = 6
	// servedCertificateRate is how many certificates one peer may request in a period.
	servedCertificateRate = 64
	// maxSyncCertificateCount bounds each of the two ranges in a response.
	maxSyncCertificateCount = 2 * compactionInterval
)

type syncState struct {
	// nextClaimCheckAt is 0 while no peer claims to be ahead.
	nextClaimCheckAt time.Duration
	nextMissingAt    time.Duration
	nextStatusAt     time.Duration
	// isServedByPeers is set while certificates come from peers, not from the coordinator.
	isServedByPeers bool
	// lateCopyScore is the excess of the coordinators' late commit certificates over their timely ones.
	lateCopyScore int
}

// noteLateCopy is called when the coordinator sends the certificate of the head. It is then only slow, and subscriptions
// would add to its load. One that is slow for everyone loses its role within maxSlowScore batches.
func (e *Engine) noteLateCopy() {
	if e.sync.isServedByPeers && e.sync.lateCopyScore < maxSlowScore {
		e.sync.isServedByPeers = false
		e.sync.lateCopyScore++
	}
}

// noteDirectCertificate ignores a prepare certificate, because the coordinator may withhold only the commit certificate.
func (e *Engine) noteDirectCertificate(certificate *wire.Certificate) {
	if certificate.Type != protocol.TypePrepare {
		e.sync.isServedByPeers, e.sync.lateCopyScore = false, max(0, e.sync.lateCopyScore-1)
	}
}

func (e *Engine) noteProgress(sender *peer, claimed wire.Progress) {
	if e.now.Monotonic < sender.ignoreClaimsUntil {
		return
	}
	sender.claimed = claimed
	if e.sync.nextClaimCheckAt == 0 && claimed.IsAhead(e.getProgress()) {
		e.sync.nextClaimCheckAt = e.now.Monotonic + e.scaleTimeout(syncDelay)
	}
}

// advanceSync follows up claims of progress at a bounded rate, and sends the periodic status.
func (e *Engine) advanceSync() {
	if e.hasReached(e.sync.nextStatusAt) {
		e.sendStatus()
	}
	if e.sync.nextClaimCheckAt == 0 || !e.hasReached(e.sync.nextClaimCheckAt) {
		return
	}
	own := e.getProgress()
	ahead := e.samplePeers(claimSampleSize, func(entry *peer) bool { return entry.claimed.IsAhead(own) })
	e.sync.nextClaimCheckAt = 0
	if len(ahead) > 0 {
		e.sync.nextClaimCheckAt = e.scheduleAfter(e.scaleTimeout(syncDelay))
		for _, entry := range ahead {
			entry.ignoreClaimsUntil = e.now.Monotonic + e.scalePeriod(float64(e.verifier.GetMemberCount())/emptyClaimRate)
		}
		e.requestSync(&wire.SyncRequest{AfterBatch: own.Batch}, ahead...)
	}
}

// requestMissing fetches the certificates between the head and the current
// round, if the member has jumped over them or lacks a header.
func (e *Engine) requestMissing(allowed justification) {
	if !allowed.canExtend && len(allowed.repeatable) == 0 && e.hasReached(e.sync.nextMissingAt) {
		e.sync.nextMissingAt = e.scheduleAfter(e.scalePeriod(minRetryInterval))
		e.requestSync(e.buildSyncRequest(allowed), e.samplePeers(claimSampleSize, isMember)...)
	}
}

// requestSyncOnce asks a coordinator to justify its proposal.
func (e *Engine) requestSyncOnce(coordinator *peer, allowed justification) {
	if e.round.syncedPeer != coordinator && coordinator.id != e.config.Self {
		e.round.syncedPeer = coordinator
		e.requestSync(e.buildSyncRequest(allowed), coordinator)
	}
}

// requestLateCertificates bypasses a coordinator that withholds certificates.
// The request also tells the current coordinator about a header to repeat.
func (e *Engine) requestLateCertificates(allowed justification) {
	request := e.buildSyncRequest(allowed)
	request.IsSubscription = e.sync.isServedByPeers
	coordinator := e.peers.getPeer(e.getCoordinator(e.round.number))
	// Only relays push what they obtain later. Every third retry asks any members, in case all relays are faulty.
	self, isRelayOnly := e.peers.getPeer(e.config.Self), e.round.timers.requestCount%3 != 0
	sampleSize := lateSampleSize
	if e.round.timers.requestCount == 1 && !request.IsSubscription {
		sampleSize /= 2
	}
	receivers := e.samplePeers(sampleSize, func(entry *peer) bool {
		return isMember(entry) && entry != coordinator && !e.isConvicted(entry.id) && (!isRelayOnly || e.peers.isRelay(entry, self))
	})
	if !allowed.canExtend && coordinator.id != e.config.Self {
		receivers = append(receivers, coordinator)
	}
	e.requestSync(request, receivers...)
}

func (e *Engine) buildSyncRequest(allowed justification) *wire.SyncRequest {
	return &wire.SyncRequest{AfterBatch: e.chain.head.header.Batch, MissingRound: allowed.missingRound}
}

func (e *Engine) requestSync(request *wire.SyncRequest, receivers ...*peer) {
	ids := make([]protocol.MemberID, len(receivers))
	for position, entry := range receivers {
		ids[position] = entry.id
		entry.claimed = wire.Progress{}
		entry.acceptChainsUntil = e.now.Monotonic + e.scalePeriod(subscriptionLength+1)
	}
	e.sendToOthers(request, ids)
}

func (e *Engine) handleSyncRequest(sender *peer, progress wire.Progress, request *wire.SyncRequest) {
	if e.peers.isRelay(e.peers.getPeer(e.config.Self), sender) {
		if !slices.Contains(e.peers.subscribers, sender) {
			e.peers.subscribers = append(e.peers.subscribers, sender)
		}
		sender.awaitedRound = cmp.Or(request.MissingRound, progress.Round)
		if request.IsSubscription {
			sender.pushCommitsUntil = e.now.Monotonic + e.scalePeriod(subscriptionLength)
		}
	}
	e.serveChain(sender, func() *wire.Chain { return e.buildSyncResponse(progress, request) })
}

// serveChain sends receiver the result of buildChain, unless receiver has used up
// its share. A request is far smaller than its response.
func (e *Engine) serveChain(receiver *peer, buildChain func() *wire.Chain) {
	if receiver.servedUntil > e.now.Monotonic+e.scalePeriod(1) || !e.admitRequest(receiver) {
		return
	}
	chain := buildChain()
	if count := len(chain.Commits) + len(chain.Certificates); count > 0 {
		receiver.servedUntil = max(receiver.servedUntil, e.now.Monotonic) + e.scalePeriod(float64(count)/servedCertificateRate)
		e.sendMessage(chain, receiver.id)
	}
}

func (e *Engine) buildSyncResponse(progress wire.Progress, request *wire.SyncRequest) *wire.Chain {
	chain := e.buildCommits(request.AfterBatch)
	fromRound := progress.Round
	if progress.SetNumber < e.verifier.MemberSet.Number {
		fromRound = 0
	} else if request.MissingRound != 0 && request.MissingRound < fromRound {
		chain.Certificates = e.listCertificates(0, request.MissingRound, maxSyncCertificateCount)
	}
	chain.Certificates = append(chain.Certificates, e.listCertificates(fromRound, e.round.number, maxSyncCertificateCount)...)
	return chain
}

func (e *Engine) handleChain(sender *peer, chain *wire.Chain) {
	// A coordinator that repeats a header is answered with its commit certificate.
	isExpected := e.now.Monotonic < sender.acceptChainsUntil || e.round.ownProposal != nil && e.round.ownProposal.audit == nil
	if !isExpected || e.isOffender(sender) {
		return
	}
	previousHead, previousProgress := e.chain.head, e.getProgress()
	if len(chain.Certificates) > 2*maxSyncCertificateCount || !e.applyChain(chain, false) {
		e.markOffender(sender)
	}
	if e.getProgress() != previousProgress {
		sender.ignoreClaimsUntil = 0
	}
	e.sync.isServedByPeers = e.sync.isServedByPeers || e.chain.head != previousHead
}

func (e *Engine) pushCommit(certificate *protocol.LeaderCertificate) {
	e.pushChain(&wire.Chain{Commits: []protocol.LeaderCertificate{*certificate}},
		func(entry *peer) bool {
			return entry.awaitedRound == certificate.VoteRound || e.now.Monotonic < entry.pushCommitsUntil
		})
}

// pushPrepared serves only the members that asked for the round. Those that asked in a
// failed round receive nothing, because pushes would outnumber the retry's own messages.
func (e *Engine) pushPrepared(certificate *wire.Certificate) {
	e.pushChain(&wire.Chain{Certificates: []wire.Certificate{*certificate}},
		func(entry *peer) bool { return entry.awaitedRound == certificate.Round })
}

func (e *Engine) pushChain(chain *wire.Chain, isSubscriber func(*peer) bool) {
	var subscribers []protocol.MemberID
	for _, entry := range e.peers.subscribers {
		if isSubscriber(entry) && !e.isOffender(entry) {
			subscribers = append(subscribers, entry.id)
		}
	}
	e.sendToOthers(chain, subscribers)
}

func (e *Engine) buildStatus() *wire.Status {
	return &wire.Status{HeaderHash: e.chain.head.hash, Probe: e.recovery.probe}
}

func (e *Engine) sendStatus() {
	e.sync.nextStatusAt = e.scheduleAfter(e.scalePeriod(statusInterval))
	for _, entry := range e.samplePeers(1, isMember) {
		e.sendMessage(e.buildStatus(), entry.id)
	}
}

func (e *Engine) handleStatus(sender *peer, progress wire.Progress, status *wire.Status) {
	e.returnProbe(sender, status.Probe)
	own := e.getProgress()
	if held := e.chain.findBatch(progress.Batch); held != nil && held.hash != status.HeaderHash && !e.isOffender(sender) {
		e.requestSync(&wire.SyncRequest{AfterBatch: progress.Batch - 1}, sender)
	} else if own.IsAhead(progress) && !progress.IsAhead(own) && e.admitRequest(sender) {
		e.sendMessage(e.buildStatus(), sender.id)
	}
}
