// Package catchup gets a member the certificates that it lacks, and serves those that others lack.
// A peer's claim of progress is a hint: only a verified certificate moves a member.
package catchup

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/consensus/delivery"
	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// Intervals, in periods.
const (
	// claimDelay gives a certificate that a peer claims the time to arrive unasked.
	claimDelay = 0.05
	// missingInterval separates the requests for certificates below the current round.
	missingInterval = 0.125
)

const (
	// sampleSize is how many peers are asked in each claimDelay or missingInterval.
	sampleSize = 2
	// emptyClaimRate is how many claims that bring nothing are followed up in a period, for all members together.
	emptyClaimRate = 16
	// lateSampleSize is how many peers are asked for a late certificate on each retry. The first
	// request goes to half as many: all members send it at once if the round has failed.
	lateSampleSize = 6
)

type claim struct {
	// progress is the peer's latest claim that has not been followed up.
	progress wire.Progress
	// ignoredUntil is set when a claim is followed up, and cleared if that brings progress.
	ignoredUntil time.Duration
}

// Requester asks peers for certificates.
type Requester struct {
	member *local.Member
	router *delivery.Router
	claims local.PeerMap[claim]
	// nextClaimAt is 0 while no peer claims to be ahead of claimedAt.
	nextClaimAt, nextMissingAt time.Duration
	claimedAt                  wire.Progress
	// justifiedAt is the attempt whose coordinator was asked to justify its proposal.
	justifiedAt wire.Progress
	// fetchedBatch is the latest head that came from another member than its coordinator.
	fetchedBatch uint64
	fetchedAt    time.Duration
	// servedHash names the latest header whose commit certificate its coordinator sent no later than claimDelay after another member.
	servedHash protocol.Hash
	// subscribedBatch is the head at the latest subscription that a claim prompted.
	subscribedBatch uint64
}

// NewRequester returns the requester of member.
func NewRequester(member *local.Member, router *delivery.Router) *Requester {
	return &Requester{member: member, router: router}
}

// isCertificateSource reports whether m asks peer for certificates. Once the member set of m has retired, all its members may have left.
func isCertificateSource(m *local.Member, peer *local.Peer) bool {
	return peer.IsMember() || m.End != nil
}

func sampleSources(m *local.Member, count int) []*local.Peer {
	return m.SamplePeers(count, func(peer *local.Peer) bool { return isCertificateSource(m, peer) })
}

// NoteClaim takes the progress that a message of sender claims.
func (r *Requester) NoteClaim(sender *local.Peer, claimed wire.Progress) {
	m, own := r.member, r.member.GetProgress()
	if held := r.claims.GetState(sender); claimed.IsAhead(own) && m.Now.Monotonic >= held.ignoredUntil {
		if held.progress = claimed; r.nextClaimAt == 0 {
			r.nextClaimAt, r.claimedAt = m.Now.Monotonic+r.getClaimDelay(), own
		}
	}
}

// NoteProgress follows certificates from sender, before which the head was previousBatch.
func (r *Requester) NoteProgress(sender *local.Peer, previousBatch uint64) {
	r.claims.GetState(sender).ignoredUntil = 0
	if head := r.member.Head.Header; head.Batch > previousBatch && head.Coordinator != sender.ID {
		r.fetchedBatch, r.fetchedAt = head.Batch, r.member.Now.Monotonic
	}
}

// NoteCertificate sees each copy of a certificate, before its verification. In a queue another member's copy can overtake the
// coordinator's. A subscription for that would multiply the frames of an overloaded network. A later copy excuses nothing.
func (r *Requester) NoteCertificate(sender *local.Peer, certificate *wire.Certificate) {
	m := r.member
	if certificate.Type != protocol.TypeCommit {
		return
	}
	isHead := certificate.HeaderHash == m.Head.Hash
	if isHead && sender.ID == m.Head.Header.Coordinator && m.Now.Monotonic <= r.fetchedAt+r.getClaimDelay() ||
		!isHead && certificate.Round > m.BaseRound && sender.ID == m.GetCoordinator(certificate.Round) {
		r.servedHash = certificate.HeaderHash
	}
}

func (r *Requester) getClaimDelay() time.Duration {
	return r.member.ScalePeriod(claimDelay) + r.member.GetQueueingDelay() + r.member.GetTimeoutExtension()
}

// isLeftOut reports whether the coordinator has withheld the head's certificate from this member.
func (r *Requester) isLeftOut() bool {
	head := r.member.Head
	return r.fetchedBatch > 0 && r.fetchedBatch == head.Header.Batch && r.servedHash != head.Hash
}

// FollowClaims asks the peers that claim to be ahead, at a bounded rate, unless this member has moved meanwhile.
func (r *Requester) FollowClaims() {
	m, own := r.member, r.member.GetProgress()
	// A certificate claims itself, so a healthy round would otherwise leave a needless wake-up.
	if r.nextClaimAt == 0 || r.claimedAt == own && !m.HasReached(r.nextClaimAt) {
		return
	}
	ahead := m.SamplePeers(sampleSize, func(peer *local.Peer) bool { return r.claims.GetState(peer).progress.IsAhead(own) })
	if r.nextClaimAt = 0; len(ahead) == 0 {
		return
	}
	if r.claimedAt == own {
		for _, peer := range ahead {
			*r.claims.GetState(peer) = claim{ignoredUntil: m.Now.Monotonic + m.ScalePeriod(float64(len(m.Members))/emptyClaimRate)}
		}
		m.SendStream(&wire.SyncRequest{AfterBatch: own.Batch}, ahead...)
		// The next batch's tickets can precede every timeout, so only this subscribes a member that its coordinator keeps leaving out.
		if r.router.NeedsRelaySubscription() && r.isLeftOut() && r.subscribedBatch != own.Batch {
			r.subscribedBatch = own.Batch
			r.RequestLate(1)
		}
	}
	r.nextClaimAt, r.claimedAt = m.ScheduleAfter(r.getClaimDelay()), own
}

func (r *Requester) sendRequest(recipients ...*local.Peer) {
	m := r.member
	request := &wire.SyncRequest{AfterBatch: m.Head.Header.Batch, MissingRound: m.FindJustification().MissingRound, IsSubscription: r.isLeftOut()}
	m.SendStream(request, slices.DeleteFunc(recipients, func(peer *local.Peer) bool { return peer == m.Self })...)
}

// RequestMissing fetches the certificates between the head and the current round, if the member has jumped over them or lacks a header.
// It also fetches what a deferred certificate needs.
func (r *Requester) RequestMissing() {
	m, allowed := r.member, r.member.FindJustification()
	if (!allowed.CanExtend && len(allowed.Repeatable) == 0 || m.IsBehindDeferred()) && m.HasReached(r.nextMissingAt) {
		r.nextMissingAt = m.ScheduleAfter(m.ScalePeriod(missingInterval) + m.GetQueueingDelay())
		r.sendRequest(sampleSources(m, sampleSize)...)
	}
}

// RequestJustification asks the coordinator, once, for the certificates behind its proposal.
func (r *Requester) RequestJustification() {
	if m := r.member; r.justifiedAt != m.GetAttemptID() {
		r.justifiedAt = m.GetAttemptID()
		r.sendRequest(m.GetCoordinatorPeer())
	}
}

// RequestLate bypasses a coordinator that withholds certificates. Every third request of a round
// goes to any members, in case all relays are faulty. It also tells the coordinator about a header to repeat.
func (r *Requester) RequestLate(requestNumber int) {
	m, coordinator := r.member, r.member.GetCoordinatorPeer()
	recipients := m.SamplePeers(min(requestNumber, 2)*lateSampleSize/2, func(peer *local.Peer) bool {
		return isCertificateSource(m, peer) && peer != coordinator && !m.IsConvicted(peer.ID) &&
			(requestNumber%3 == 0 || !m.Self.IsMember() || r.router.IsRelay(peer))
	})
	if !m.FindJustification().CanExtend {
		recipients = append(recipients, coordinator)
	}
	r.sendRequest(recipients...)
}
