package restart

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/wire"
)

const (
	// syncInterval separates two syncs of the records.
	syncInterval = 100 * time.Millisecond
	// changeInterval is the mean interval between two changes of one record, after a burst of two.
	changeInterval = 500 * time.Millisecond
	// maxQueuedClaimCount bounds the claims of one member that wait. A further one displaces the oldest, whose sender repeats it.
	maxQueuedClaimCount = 4
	// maxLeasedRefusalDuration is how long the link of a node with a remote signer blocks another nonce. That node may be hung while
	// its signer has rebooted. After this time it has either answered the other process's probe, or must recover before it votes.
	maxLeasedRefusalDuration = SilenceLimit + time.Second
	// unreachableOwnerHold is how long an owner blocks another nonce after its link was closed as unreachable, which takes at least 2.5 s.
	// It may be running on the other side of a partition, and signs there until SilenceLimit.
	unreachableOwnerHold = SilenceLimit - 2*time.Second
	// MaxBatchSize is the limit on len(Batch.Presentations).
	MaxBatchSize = protocol.MaxMemberCount
)

// Claim is a request or an announcement that waits for its response.
type Claim struct {
	// Presentation does not have KindFreshAnnouncement.
	Presentation
	// Token is that of an announcement whose signature is valid.
	Token uint64
	wire.Claimant
	// Message is for the caller.
	Message wire.Body
	// isDeferred is set once the claim has been refused for an owner without a link.
	isDeferred bool
	// isBallotRead is set for a query of AddRelay. It has no nonce, sender or response.
	isBallotRead bool
}

// Response is the result of a claim. A rejected fencing request has KindQuery.
type Response struct {
	Claim
	Status wire.NonceStatus
}

func buildRefusal(claim Claim) Response {
	return Response{claim, wire.NonceStatus{LogNonce: claim.LogNonce, IsRefused: true}}
}

// Batch holds presentations that share a sync. The caller sets Outcomes to the result of [RecordPresentations].
type Batch struct {
	Presentations []Presentation
	Outcomes      []Outcome
	claims        []Claim
}

// registration is what a registrar knows about one member's processes.
type registration struct {
	member protocol.MemberID
	links  wire.LinkSet
	// ownerID identifies the link of the process that may be signing, or is 0. ownerNonce is the latest that it has presented.
	ownerID, ownerNonce uint64
	// hasRemoteSigner is from the latest claim with ownerNonce.
	hasRemoteSigner bool
	// successorID is the link of the latest presentation of ownerNonce. A restarted process can link before its old link closes.
	successorID uint64
	// closedOwnerID is the owner whose link closed at closedAt, or 0.
	closedOwnerID uint64
	closedAt      time.Duration
	// token is younger than the member's latest fencing request and fresh announcement, or 0. An announcement that repeats it is younger too.
	token uint64
	queue []Claim
	// refused is the latest request that the owner's link has kept from a reply, and refusedAt the time of the first one with its nonce.
	refused   *Claim
	refusedAt time.Duration
	// changePacer is charged changeInterval for each change of the record.
	changePacer admission.Pacer
	// record and ballots are from the latest outcome. hasBallots is set if there has been one since ReloadRecords.
	record     uint64
	ballots    signer.LogMaximum
	hasBallots bool
	// reservedRounds holds the last rounds that this process has reserved, and renewedRound that of the owner's latest renewal.
	reservedRounds signer.LogMaximum
	renewedRound   uint64
	// renewalClaim is the argument of RequestRenewal, or nil.
	renewalClaim *Claim
	// relays holds each relay's latest argument of AddRelay, and relayedRound the round of the latest renewal through them.
	relays       []Relay
	relayedRound uint64
	// relayedAt is the time of that renewal. isRelayRequested is set if AddRelay has followed it.
	relayedAt        time.Duration
	isRelayRequested bool
}

// Registrar decides which requests and announcements of other members reach the records, and when. It is not safe for concurrent use.
type Registrar struct {
	random  *rand.Rand
	members map[protocol.MemberID]*registration
	// ordered lists members in a deterministic order, and waiting those with a queue.
	ordered, waiting []*registration
	// pending is the batch whose outcomes are awaited, or nil.
	pending     *Batch
	nextBatchAt time.Duration
	// earlierLastRound is the argument of SetEarlierReservations, and renewedRound that of the latest TakeRenewals.
	earlierLastRound, renewedRound uint64
	hasDueRenewals                 bool
}

// NewRegistrar returns a registrar that draws its tokens from random.
func NewRegistrar(random *rand.Rand) *Registrar {
	return &Registrar{random: random, members: make(map[protocol.MemberID]*registration)}
}

func (r *Registrar) getRegistration(member protocol.MemberID) *registration {
	if r.members[member] == nil {
		r.members[member] = &registration{member: member}
		r.ordered = append(r.ordered, r.members[member])
	}
	return r.members[member]
}

// SetLinks records the open links of member. A request that only the link of a dead process has blocked is queued again.
func (r *Registrar) SetLinks(now time.Duration, member protocol.MemberID, links wire.LinkSet) {
	entry := r.getRegistration(member)
	entry.links = links
	if entry.refused != nil && !links.ContainsProcess(entry.refused.InstanceID) {
		entry.refused = nil
	}
	switch {
	case entry.ownerID != 0 && !links.ContainsProcess(entry.ownerID):
		entry.closedOwnerID, entry.closedAt = entry.ownerID, now
		r.ReleaseLink(member, entry.ownerID)
	case entry.isOwnerHeld(now) && links.ContainsProcess(entry.closedOwnerID):
		entry.ownerID = entry.closedOwnerID
	}
}

// ReleaseProcess follows the halt of the process of member with instanceID. It drops that process's claims, and its link blocks no other.
func (r *Registrar) ReleaseProcess(member protocol.MemberID, instanceID uint64) {
	entry := r.getRegistration(member)
	entry.queue = slices.DeleteFunc(entry.queue, func(claim Claim) bool { return claim.InstanceID == instanceID })
	r.removeEmptyQueues()
	if entry.refused != nil && entry.refused.InstanceID == instanceID {
		entry.refused = nil
	}
	r.ReleaseLink(member, instanceID)
}

// ReleaseLink ends the ownership of the link with instanceID, which has closed or whose process can no longer sign.
func (r *Registrar) ReleaseLink(member protocol.MemberID, instanceID uint64) {
	entry := r.getRegistration(member)
	if entry.successorID == instanceID || !entry.links.ContainsProcess(entry.successorID) {
		entry.successorID = 0
	}
	if entry.ownerID != instanceID {
		return
	}
	if entry.refused != nil {
		r.AddClaim(*entry.refused)
	}
	entry.ownerID, entry.refused = entry.successorID, nil
}

func (r *Registrar) removeEmptyQueues() {
	r.waiting = slices.DeleteFunc(r.waiting, func(entry *registration) bool { return len(entry.queue) == 0 })
}

// isOwnerHeld reports whether the latest owner has no link, but its log may still sign without a recovery.
// A remote signer outlasts its node, and serves the next one without round reports for less than SilenceLimit.
func (entry *registration) isOwnerHeld(now time.Duration) bool {
	isUnreachable := entry.closedOwnerID == entry.links.UnreachableID && now < entry.closedAt+unreachableOwnerHold
	return entry.ownerID == 0 && entry.closedOwnerID != 0 && (isUnreachable || entry.hasRemoteSigner && now < entry.closedAt+SilenceLimit)
}

// isOwnerClaim reports whether claim is from the owner's process, or from another with its vote log.
func (entry *registration) isOwnerClaim(claim *Claim) bool {
	isOwnerLink := claim.InstanceID != 0 && (claim.InstanceID == entry.ownerID || claim.InstanceID == entry.successorID)
	return entry.ownerID != 0 && (isOwnerLink || isSameLog(entry.ownerNonce, claim.LogNonce))
}

// isSecondProcess reports whether the sender of claim and the owner can hold the same keys. The owner's link may already use its next key.
func (entry *registration) isSecondProcess(claim *Claim) bool {
	return entry.ownerID != 0 && !claim.isBallotRead && !entry.isOwnerClaim(claim) && (!claim.LacksKeys || entry.links.IsKeyShared())
}

// updateOwner follows a claim that has reached record. After a match, a fencing request or an announcement, its sender may be signing.
func (entry *registration) updateOwner(claim *Claim, record uint64) {
	if claim.LacksKeys || !entry.links.ContainsProcess(claim.InstanceID) || claim.Kind == KindQuery && !isSameLog(claim.LogNonce, record) {
		return
	}
	if !entry.isOwnerClaim(claim) {
		entry.ownerID, entry.closedOwnerID, entry.refused = claim.InstanceID, 0, nil
	}
	entry.successorID, entry.ownerNonce, entry.hasRemoteSigner = claim.InstanceID, claim.LogNonce, claim.HasRemoteSigner
}

// AddClaim queues claim for TakeBatch.
func (r *Registrar) AddClaim(claim Claim) {
	entry := r.getRegistration(claim.Member)
	if len(entry.queue) == 0 {
		r.waiting = append(r.waiting, entry)
	}
	entry.queue = append(entry.queue[max(0, len(entry.queue)+1-maxQueuedClaimCount):], claim)
}

// ReloadRecords follows an interval in which the records may have changed or been lost, as between two leases of a remote signer.
// It ends all tokens, and presents the nonce of each linked process again.
func (r *Registrar) ReloadRecords() {
	r.pending = nil
	for _, member := range slices.Sorted(maps.Keys(r.members)) {
		entry := r.members[member]
		entry.token, entry.hasBallots, entry.renewalClaim = 0, false, nil
		if entry.ownerID != 0 {
			r.AddClaim(Claim{Presentation: Presentation{Member: member, LogNonce: entry.ownerNonce, Kind: KindAnnouncement}, Claimant: wire.Claimant{InstanceID: entry.ownerID, HasRemoteSigner: entry.hasRemoteSigner}})
		}
	}
}

// GetDeadline returns the time from which TakeBatch should be called.
func (r *Registrar) GetDeadline() (deadline time.Duration, isSet bool) {
	return r.nextBatchAt, r.pending == nil && len(r.waiting) > 0
}

// TakeBatch returns up to one claim of each member, or nil. The caller passes batch to FinishBatch before it takes another.
// refusals are for the claims of second processes, which change no record.
func (r *Registrar) TakeBatch(now time.Duration) (batch *Batch, refusals []Response) {
	batch = new(Batch)
	for _, entry := range r.waiting {
		if entry.changePacer.GetBacklog(now) > changeInterval || len(batch.claims) == MaxBatchSize {
			continue
		}
		claim := entry.queue[0]
		if entry.isOwnerHeld(now) && !claim.LacksKeys && !claim.isBallotRead && !isSameLog(entry.ownerNonce, claim.LogNonce) {
			// The claim stays queued, so that it is answered as soon as the hold ends.
			if !claim.isDeferred {
				entry.queue[0].isDeferred, refusals = true, append(refusals, buildRefusal(claim))
			}
			continue
		}
		entry.queue = entry.queue[1:]
		if entry.isSecondProcess(&claim) {
			if entry.refused == nil || entry.refused.LogNonce != claim.LogNonce {
				entry.refusedAt = now
			}
			entry.refused = &claim
			if !entry.hasRemoteSigner || now < entry.refusedAt+maxLeasedRefusalDuration {
				refusals = append(refusals, buildRefusal(claim))
				continue
			}
		}
		presentation := claim.Presentation
		if claim.Kind == KindAnnouncement && claim.Token != 0 && claim.Token == entry.token {
			presentation.Kind = KindFreshAnnouncement
		}
		if presentation.Kind == KindRequest || presentation.Kind == KindFreshAnnouncement {
			entry.token = 0
		}
		batch.claims, batch.Presentations = append(batch.claims, claim), append(batch.Presentations, presentation)
	}
	r.removeEmptyQueues()
	if len(batch.claims) == 0 {
		r.nextBatchAt = now + syncInterval
		return nil, refusals
	}
	r.pending = batch
	return batch, refusals
}

// FinishBatch returns the responses to the claims of batch. There are none if its Outcomes are missing.
func (r *Registrar) FinishBatch(now time.Duration, batch *Batch) (responses []Response) {
	if batch != r.pending {
		return nil
	}
	r.pending = nil
	if len(batch.Outcomes) != len(batch.claims) {
		r.nextBatchAt = now + syncInterval
		return nil
	}
	for index, claim := range batch.claims {
		entry, outcome := r.members[claim.Member], batch.Outcomes[index]
		if outcome.IsChanged {
			entry.changePacer.ChargeCost(now, changeInterval)
			r.nextBatchAt = now + syncInterval
		}
		if entry.record, entry.ballots, entry.hasBallots = outcome.Record, outcome.Ballots, true; outcome.IsRejected {
			claim.Kind = KindQuery
		}
		if claim.isBallotRead {
			r.hasDueRenewals = true
			continue
		}
		entry.updateOwner(&claim, outcome.Record)
		status := wire.NonceStatus{LogNonce: claim.LogNonce, Record: outcome.Record}
		if claim.Kind == KindAnnouncement && outcome.Record != claim.LogNonce {
			if entry.token == 0 {
				entry.token = r.random.Uint64()
			}
			status.Token = entry.token
		}
		responses = append(responses, Response{claim, status})
	}
	return responses
}
