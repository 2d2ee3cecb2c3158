package signer

import (
	"crypto/sha256"
	"encoding/binary"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// Marker holds the digest of a vote log's latest state in memory that outlasts the process, and that no disk
// snapshot includes. A log that matches it has not been rolled back. After a reboot it matches no log.
type Marker interface {
	// ReadDigest returns the zero hash if the marker holds no digest.
	ReadDigest() protocol.Hash
	WriteDigest(digest protocol.Hash) error
}

// computeLogDigest identifies a log with floor whose newest record is last.
func computeLogDigest(floor Position, last *record) protocol.Hash {
	content := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, floor.SetNumber), floor.Round)
	if last.sequence > 0 {
		content = codec.Append(binary.BigEndian.AppendUint64(content, last.sequence), &last.entry)
	}
	return sha256.Sum256(content)
}

// InitializeMarker confirms the empty log of keys that have never signed. It keeps the digest of a log that is in use.
func InitializeMarker(marker Marker) error {
	if marker.ReadDigest() != (protocol.Hash{}) {
		return nil
	}
	return marker.WriteDigest(computeLogDigest(Position{}, new(record)))
}

// matchesDigest also accepts the state before the last record: a signature is returned only after the marker's write.
func (log *voteLog) matchesDigest(digest protocol.Hash) bool {
	previous := new(record)
	if count := len(log.records); count > 1 {
		previous = log.records[count-2]
	}
	last := log.getLastRecord()
	return digest == computeLogDigest(log.state.floor, last) || previous.sequence+1 == last.sequence && digest == computeLogDigest(log.state.floor, previous)
}

// unconfirmedDigest matches no log.
var unconfirmedDigest = protocol.Hash{1}

// updateMarker must follow each write of the log, before a signature is returned.
func (s *Signer) updateMarker() error {
	if s.marker == nil {
		return nil
	}
	digest := unconfirmedDigest
	if s.isConfirmed {
		digest = computeLogDigest(s.log.state.floor, s.log.getLastRecord())
	}
	if err := s.marker.WriteDigest(digest); err != nil {
		return s.stopSigning(err)
	}
	return nil
}

// IsConfirmed reports whether the log is known to account for every statement that the member has signed in the member set
// setNumber. [Options.Marker], RecordHorizon and [AcceptRisk] confirm a log. A floor confirms it for no later set,
// because holders of retired keys can supply a horizon in their set.
func (s *Signer) IsConfirmed(setNumber uint32) bool {
	isRiskAccepted := s.IsRiskAccepted()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	floor := s.history.floor
	return isRiskAccepted || s.isConfirmed && (floor == Position{} || floor.SetNumber >= setNumber)
}
