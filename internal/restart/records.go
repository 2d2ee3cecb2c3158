package restart

import (
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/signer"
)

// PresentationKind selects what a log nonce does to a record that holds another.
type PresentationKind uint8

const (
	// KindRequest ends the record, because the requester may sign once it has its replies.
	KindRequest PresentationKind = iota
	// KindAnnouncement leaves the record, because the announcing process may have ended before the latest request.
	KindAnnouncement
	// KindFreshAnnouncement replaces the record. Its sender had a confirmed log after the latest request.
	KindFreshAnnouncement
	// KindContinuingRequest is a request for a log that was confirmed in a member set with the receiver. It also matches
	// signer.RecordJoined, because any later process with another log has needed a quorum of replies from such a set.
	KindContinuingRequest
)

// Presentation is a log nonce that a process of Member has sent.
type Presentation struct {
	Member   protocol.MemberID
	LogNonce uint64
	Kind     PresentationKind
}

// Transcode implements [codec.Value].
func (presentation *Presentation) Transcode(c *codec.Codec) {
	presentation.Member.Transcode(c)
	c.Uint64(&presentation.LogNonce)
	c.Uint8((*uint8)(&presentation.Kind))
}

// Outcome is the effect of a presentation.
type Outcome struct{ IsMatch, IsChanged bool }

// Transcode implements [codec.Value].
func (outcome *Outcome) Transcode(c *codec.Codec) {
	c.Bool(&outcome.IsMatch)
	c.Bool(&outcome.IsChanged)
}

// UpdateRecord returns the value of record after the presentation.
func (presentation Presentation) UpdateRecord(record uint64) (next uint64, outcome Outcome) {
	switch {
	case presentation.LogNonce < signer.MinLogNonce:
		return record, outcome
	case record == signer.RecordEmpty || record == presentation.LogNonce || presentation.Kind == KindFreshAnnouncement:
		next = presentation.LogNonce
	case record == signer.RecordJoined && presentation.Kind == KindContinuingRequest:
		next = presentation.LogNonce
	case presentation.Kind == KindRequest || presentation.Kind == KindContinuingRequest:
		next = signer.RecordUnknown
	default:
		next = record
	}
	return next, Outcome{IsMatch: next == presentation.LogNonce, IsChanged: next != record}
}

// RecordStore holds a member's records of the other members.
type RecordStore interface {
	GetRecord(member protocol.MemberID) uint64
	SetRecord(member protocol.MemberID, record uint64)
	Sync() error
}

// RecordPresentations applies presentations to store in order, and returns their outcomes once the records are durable.
func RecordPresentations(store RecordStore, presentations []Presentation) (outcomes []Outcome, err error) {
	for _, presentation := range presentations {
		next, outcome := presentation.UpdateRecord(store.GetRecord(presentation.Member))
		store.SetRecord(presentation.Member, next)
		outcomes = append(outcomes, outcome)
	}
	if err := store.Sync(); err != nil {
		return nil, err
	}
	return outcomes, nil
}
