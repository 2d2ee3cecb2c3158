package restart

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/protocol"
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
	maxLeasedRefusalDuration = PauseLimit + time.Second
	// MaxBatchSize is the limit on len(Batch.Presentations).
	MaxBatchSize = protocol.MaxMemberCount
)

// Claim is a request or an announcement that waits for its response.
type Claim struct {
	// Presentation has KindRequest or KindAnnouncement.
	Presentation
	// Token is that of an announcement.
	Token uint64
	// HasRemoteSigner is set if the nonce is that of the sender's remote signer.
	HasRemoteSigner bool
	// Message is for the caller.
	Message wire.Body
}

// Response is the result of a claim.
type Response struct {
	Claim
	Status wire.NonceStatus
}

// Batch holds presentations that share a sync. The caller sets Outcomes to the result of [RecordPresentations].
type Batch struct {
	Presentations []Presentation
	Outcomes      []Outcome
	claims        []Claim
}

// registration is what a registrar knows about one member's processes.
type registration struct {
	links wire.LinkSet
	// ownerID identifies the link on which ownerNonce, the recorded nonce, was presented. It is 0 if there is none.
	ownerID, ownerNonce uint64
	// hasRemoteSigner is from the latest claim with ownerNonce.
	hasRemoteSigner bool
	// successorID is the newest link at the latest presentation of ownerNonce. A restarted process can link before its old link closes.
	successorID uint64
	// token is younger than the member's latest request and fresh announcement, or 0. An announcement that repeats it is younger too.
	token uint64
	queue []Claim
	// refused is the latest request that the owner's link has kept from a reply, and refusedAt the time of the first one with its nonce.
	refused   *Claim
	refusedAt time.Duration
	// changePacer is charged changeInterval for each change of the record.
	changePacer admission.Pacer
}

// Registrar decides which requests and announcements of other members reach the records, and when. It is not safe for concurrent use.
type Registrar struct {
	random  *rand.Rand
	members map[protocol.MemberID]*registration
	// waiting lists the members with a queue.
	waiting []*registration
	// pending is the batch whose outcomes are awaited, or nil.
	pending     *Batch
	nextBatchAt time.Duration
}

// NewRegistrar returns a registrar that draws its tokens from random.
func NewRegistrar(random *rand.Rand) *Registrar {
	return &Registrar{random: random, members: make(map[protocol.MemberID]*registration)}
}

func (r *Registrar) getRegistration(member protocol.MemberID) *registration {
	if r.members[member] == nil {
		r.members[member] = new(registration)
	}
	return r.members[member]
}

// SetLinks records the open links of member. A request that only the link of a dead process has blocked is queued again.
func (r *Registrar) SetLinks(member protocol.MemberID, links wire.LinkSet) {
	entry := r.getRegistration(member)
	entry.links = links
	switch {
	case !slices.Contains(links.ProcessIDs[:], entry.ownerID):
		logNonce := entry.ownerNonce
		r.removeOwner(entry)
		if logNonce != 0 && entry.successorID != 0 && slices.Contains(links.ProcessIDs[:], entry.successorID) {
			entry.ownerID, entry.ownerNonce = entry.successorID, logNonce
		}
	case !links.IsKeyShared:
		entry.refused = nil
	}
}

// ReleaseNonce follows the halt of the process of member with logNonce. It drops that process's claims, and its link blocks no other.
func (r *Registrar) ReleaseNonce(member protocol.MemberID, logNonce uint64) {
	entry := r.getRegistration(member)
	entry.queue = slices.DeleteFunc(entry.queue, func(claim Claim) bool { return claim.LogNonce == logNonce })
	r.removeEmptyQueues()
	if entry.refused != nil && entry.refused.LogNonce == logNonce {
		entry.refused = nil
	}
	if entry.ownerNonce == logNonce {
		r.removeOwner(entry)
	}
}

func (r *Registrar) removeEmptyQueues() {
	r.waiting = slices.DeleteFunc(r.waiting, func(entry *registration) bool { return len(entry.queue) == 0 })
}

func (r *Registrar) removeOwner(entry *registration) {
	if entry.refused != nil {
		r.AddClaim(*entry.refused)
	}
	entry.ownerID, entry.ownerNonce, entry.refused = 0, 0, nil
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
		entry.token = 0
		if entry.ownerID != 0 {
			r.AddClaim(Claim{Presentation: Presentation{member, entry.ownerNonce, KindAnnouncement}, HasRemoteSigner: entry.hasRemoteSigner})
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
		entry.queue = entry.queue[1:]
		if entry.links.IsKeyShared && entry.ownerID != 0 && claim.LogNonce != entry.ownerNonce {
			if entry.refused == nil || entry.refused.LogNonce != claim.LogNonce {
				entry.refusedAt = now
			}
			entry.refused = &claim
			if !entry.hasRemoteSigner || now < entry.refusedAt+maxLeasedRefusalDuration {
				refusals = append(refusals, Response{claim, wire.NonceStatus{LogNonce: claim.LogNonce, IsRefused: true}})
				continue
			}
		}
		presentation := claim.Presentation
		if claim.Kind == KindAnnouncement && claim.Token != 0 && claim.Token == entry.token {
			presentation.Kind = KindFreshAnnouncement
		}
		if presentation.Kind != KindAnnouncement {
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
			entry.ownerID, entry.ownerNonce, entry.refused = 0, 0, nil
		}
		status := wire.NonceStatus{LogNonce: claim.LogNonce, IsMatch: outcome.IsMatch}
		switch {
		case outcome.IsMatch:
			// A process presents its nonce as soon as it links, so the sender is taken to be the newest one.
			entry.successorID, entry.hasRemoteSigner = entry.links.GetNewestID(), claim.HasRemoteSigner
			entry.ownerID, entry.ownerNonce = cmp.Or(entry.ownerID, entry.successorID), claim.LogNonce
		case !outcome.IsMatch && claim.Kind == KindAnnouncement:
			if entry.token == 0 {
				entry.token = r.random.Uint64()
			}
			status.Token = entry.token
		}
		responses = append(responses, Response{claim, status})
	}
	return responses
}
