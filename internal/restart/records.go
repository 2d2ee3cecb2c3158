package restart

import (
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/signer"
)

// PresentationKind selects what a log nonce does to a record that holds another.
type PresentationKind uint8

const (
	// KindRequest is a fencing request, whose sender may sign once it has its replies. It stores the nonce plus 1, which no other log accepts, or ends the record.
	KindRequest PresentationKind = iota
	// KindAnnouncement leaves the record, because the announcing process may have ended before the latest request.
	KindAnnouncement
	// KindFreshAnnouncement replaces the record. The member's keys have signed it with a confirmed log after the latest request.
	KindFreshAnnouncement
	// KindQuery leaves the record, so its reply can match but is no witness.
	KindQuery
)

// GetRequestKind returns KindRequest or KindQuery.
func GetRequestKind(isFencing bool) PresentationKind {
	if isFencing {
		return KindRequest
	}
	return KindQuery
}

// Presentation is a log nonce that a process of Member has sent.
type Presentation struct {
	Member   protocol.MemberID
	LogNonce uint64
	Kind     PresentationKind
	// Ballot is that of a fencing request, or of a query by which a confirmed log raises its ballot, or 0.
	Ballot uint64
}

// Transcode implements [codec.Value].
func (presentation *Presentation) Transcode(c *codec.Codec) {
	presentation.Member.Transcode(c)
	c.Uint64(&presentation.LogNonce)
	c.Uint8((*uint8)(&presentation.Kind))
	c.Uint64(&presentation.Ballot)
}

// Outcome is the effect of a presentation.
type Outcome struct {
	// Record and Ballots are the values after it.
	Record    uint64
	Ballots   signer.LogMaximum
	IsChanged bool
	// IsRejected is set if a fencing request has counted as a query, because another log has a ballot that is at least as high.
	IsRejected bool
}

// Transcode implements [codec.Value].
func (outcome *Outcome) Transcode(c *codec.Codec) {
	c.Uint64(&outcome.Record)
	outcome.Ballots.Transcode(c)
	c.Bool(&outcome.IsChanged)
	c.Bool(&outcome.IsRejected)
}

// ComputeOutcome returns the effect of the presentation on the record and the ballots of its member.
func (presentation Presentation) ComputeOutcome(record uint64, ballots signer.LogMaximum) Outcome {
	_, rivalBallot := ballots.GetValues(presentation.LogNonce)
	hasBallot := presentation.Ballot != 0 && presentation.LogNonce >= signer.MinLogNonce
	isRejected := hasBallot && presentation.Ballot <= rivalBallot
	if isRejected {
		presentation.Kind = KindQuery
	}
	outcome := presentation.UpdateRecord(record)
	if outcome.Ballots, outcome.IsRejected = ballots, isRejected; hasBallot && !isRejected {
		outcome.Ballots = ballots.AddValue(presentation.LogNonce, presentation.Ballot)
		outcome.IsChanged = outcome.IsChanged || outcome.Ballots != ballots
	}
	return outcome
}

// UpdateRecord returns the effect of the presentation on record.
func (presentation Presentation) UpdateRecord(record uint64) Outcome {
	next, isEmpty := record, record == signer.RecordEmpty || record == signer.RecordJoined
	switch {
	case presentation.LogNonce < signer.MinLogNonce:
	case presentation.Kind == KindRequest && (isEmpty || isSameLog(presentation.LogNonce, record)):
		next = presentation.LogNonce + 1
	case presentation.Kind == KindRequest:
		next = signer.RecordUnknown
	case isEmpty || presentation.Kind == KindFreshAnnouncement:
		next = presentation.LogNonce
	}
	return Outcome{Record: next, IsChanged: next != record}
}

// isSameLog reports whether later is logNonce, or what a fencing request with logNonce stores.
func isSameLog(logNonce, later uint64) bool { return later == logNonce || later == logNonce+1 }

// RecordStore holds a member's records of the other members.
type RecordStore interface {
	GetRecord(member protocol.MemberID) uint64
	SetRecord(member protocol.MemberID, record uint64)
	GetBallots(member protocol.MemberID) signer.LogMaximum
	SetBallots(member protocol.MemberID, ballots signer.LogMaximum)
	Sync() error
}

// RecordPresentations applies presentations to store in order, and returns their outcomes once the records are durable.
func RecordPresentations(store RecordStore, presentations []Presentation) (outcomes []Outcome, err error) {
	for _, presentation := range presentations {
		ballots := store.GetBallots(presentation.Member)
		outcome := presentation.ComputeOutcome(store.GetRecord(presentation.Member), ballots)
		if outcome.Ballots != ballots {
			store.SetBallots(presentation.Member, outcome.Ballots)
		}
		// A witness also stores a record that was unknown because it was missing, so that signer.AcceptRisk leaves it.
		if outcome.IsChanged || presentation.Kind == KindRequest {
			store.SetRecord(presentation.Member, outcome.Record)
		}
		outcomes = append(outcomes, outcome)
	}
	if err := store.Sync(); err != nil {
		return nil, err
	}
	return outcomes, nil
}
