package signer

import (
	"crypto/sha256"
	"encoding/binary"
	"io"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// Marker holds the digest of a vote log's latest state in memory that outlasts the process, and that no disk
// snapshot includes. A log that matches it has not been rolled back. After a reboot it matches no log.
type Marker interface {
	io.ReaderAt
	io.WriterAt
}

// markerContent describes the log that wrote a marker.
type markerContent struct {
	// digest is zero if that log was unconfirmed.
	digest protocol.Hash
	// position is the round below which that log refuses every new vote and proposal.
	position Position
	// floorTimeUnixMillis is the time at which that log's floor was recorded, or 0.
	floorTimeUnixMillis int64
	// networkID is zero if the writer did not know it.
	networkID protocol.Hash
	// floorSetHash is the hash of the member set in which that log's floor was recorded, or zero.
	floorSetHash protocol.Hash
}

// Transcode implements [codec.Value].
func (content *markerContent) Transcode(c *codec.Codec) {
	content.digest.Transcode(c)
	content.position.TranscodeFields(c)
	c.Int64(&content.floorTimeUnixMillis)
	content.networkID.Transcode(c)
	content.floorSetHash.Transcode(c)
}

func newMemoryMarker() MemoryFile { return codec.Encode(new(markerContent)) }

// readMarker returns the zero content if marker is nil, empty or unreadable.
func readMarker(marker Marker) (content markerContent) {
	if marker != nil {
		encoded := codec.Encode(&content)
		if _, err := marker.ReadAt(encoded, 0); err != nil || codec.Decode(encoded, &content) != nil {
			return markerContent{}
		}
	}
	return content
}

func writeMarker(marker Marker, content markerContent) error {
	_, err := marker.WriteAt(codec.Encode(&content), 0)
	return err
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
	if readMarker(marker) != (markerContent{}) {
		return nil
	}
	return writeMarker(marker, markerContent{digest: computeLogDigest(Position{}, new(record))})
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

// loadMarker decides whether the log opens confirmed.
func (s *Signer) loadMarker() error {
	content := readMarker(s.marker)
	if content.networkID != s.networkID && content.networkID != (protocol.Hash{}) {
		content = markerContent{}
	}
	s.isConfirmed = s.marker == nil && s.IsRiskAccepted() || !s.history.isLost && s.log.matchesDigest(content.digest)
	switch {
	case !s.isConfirmed:
		s.markerPosition = content.position
		if err := s.revokeRisk(); err != nil {
			return err
		}
	case s.IsRiskAccepted():
		s.floorTimeUnixMillis = s.readWallClock().UnixMilli()
	default:
		s.floorTimeUnixMillis, s.floorSetHash = content.floorTimeUnixMillis, content.floorSetHash
	}
	return s.updateMarker()
}

// revokeRisk undoes [AcceptRisk], whose caller has not accepted a later rollback. It is durable, so that a floor does not reinstate the risk.
func (s *Signer) revokeRisk() error {
	if !s.IsRiskAccepted() {
		return nil
	}
	state := &s.log.state
	state.isLost = state.floor == recreatedFloor || state.floor != Position{} && state.riskSequence == state.gapSequence+1
	state.riskSequence, s.history.isLost = 0, state.isLost
	if s.log.unrepaired != nil {
		return nil // The repair writes state.
	}
	if err := s.log.writeState(*state); err != nil {
		return s.stopSigning(err)
	}
	return nil
}

// updateMarker must follow each write of the log, before a signature is returned. An older log leaves
// the marker alone while it signs only below markerPosition, so the newer log is confirmed if it is put back.
func (s *Signer) updateMarker() error {
	last, content := s.log.getLastRecord(), markerContent{position: selectLater(s.history.floor, s.history.highestVote), networkID: s.networkID}
	if s.marker == nil || selectLater(content.position, last.Position).IsBefore(s.markerPosition) {
		return nil
	}
	if s.markerPosition = (Position{}); s.isConfirmed {
		content.digest, content.floorTimeUnixMillis, content.floorSetHash = computeLogDigest(s.history.floor, last), s.floorTimeUnixMillis, s.floorSetHash
	}
	if err := writeMarker(s.marker, content); err != nil {
		return s.stopSigning(err)
	}
	return nil
}

// IsConfirmed reports whether the log is known to account for every statement that the member has signed in the member set
// setNumber. [Options.Marker], RecordHorizon and [AcceptRisk] confirm a log. A floor confirms it for a later set
// only if its own set was still in office, because holders of retired keys can supply a horizon in their set.
func (s *Signer) IsConfirmed(setNumber uint32) bool {
	isRiskAccepted := s.IsRiskAccepted()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	floor := s.history.floor
	return isRiskAccepted || s.isConfirmed && !s.isFloorSetForeign() && (floor == Position{} || floor.SetNumber >= setNumber || s.doesFloorPrecedeHandover())
}

// isFloorSetForeign reports whether the trust store has another member set under the floor's set number. Holders of retired keys can forge one.
func (s *Signer) isFloorSetForeign() bool {
	if s.floorSetHash == (protocol.Hash{}) || !s.hasMemberSet(s.history.floor.SetNumber) {
		return false
	}
	_, isFound := s.getTrust().FindSetNumber(s.floorSetHash)
	return !isFound
}

func (s *Signer) hasMemberSet(setNumber uint32) bool {
	return s.getTrust != nil && setNumber <= s.getTrust().GetLatestVerifier().MemberSet.Number
}

// doesFloorPrecedeHandover reports whether the floor's member set ended above the floor, and after it was recorded.
func (s *Signer) doesFloorPrecedeHandover() bool {
	if s.getTrust == nil || s.floorTimeUnixMillis == 0 {
		return false
	}
	floor, trust := s.history.floor, s.getTrust()
	handovers := trust.ListHandovers()
	if int(floor.SetNumber) >= len(handovers) {
		return false
	}
	header := &handovers[floor.SetNumber].Certificate.Header
	return floor.Round < header.Round && !MayPrecedeTime(header, trust.GetVerifier(floor.SetNumber).MemberSet.Parameters, s.floorTimeUnixMillis)
}

// MayPrecedeTime reports whether header can have been certified before the local wall clock read unixMillis.
// The margin covers the errors of the certified time and of the local clock.
func MayPrecedeTime(header *protocol.Header, parameters protocol.Parameters, unixMillis int64) bool {
	return header.TimeUnixMillis <= unixMillis+2*int64(parameters.MaxTimeErrorMillis)
}
