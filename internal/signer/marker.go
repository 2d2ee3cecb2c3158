package signer

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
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
	// networkID is zero if the writer did not know it.
	networkID protocol.Hash
	// logNonce is 0 until a start finds that the log matches digest.
	logNonce uint64
	// confirmedSet is the hash of the latest member set in which the log was confirmed, or zero.
	confirmedSet     protocol.Hash
	supersededNonces nonceList
	ballot           uint64
}

// Transcode implements [codec.Value].
func (content *markerContent) Transcode(c *codec.Codec) {
	content.digest.Transcode(c)
	content.position.TranscodeFields(c)
	c.Int64(new(int64)) // Reserved, as is the hash below: earlier releases described the floor there.
	content.networkID.Transcode(c)
	new(protocol.Hash).Transcode(c)
	c.Uint64(&content.logNonce)
	content.confirmedSet.Transcode(c)
	content.supersededNonces.Transcode(c)
	c.Uint64(&content.ballot)
}

func newMemoryMarker() MemoryFile { return codec.Encode(new(markerContent)) }

// readMarker returns the zero content if marker is nil, empty or unreadable. The fields that the shorter marker of an earlier release lacks are zero.
func readMarker(marker Marker) (content markerContent) {
	if marker != nil {
		encoded := codec.Encode(&content)
		if _, err := marker.ReadAt(encoded, 0); err != nil && !errors.Is(err, io.EOF) || codec.Decode(encoded, &content) != nil {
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

// loadMarker decides whether the log matches the marker, and if so takes its log nonce.
func (s *Signer) loadMarker() error {
	content := readMarker(s.marker)
	if content.networkID != s.networkID && content.networkID != (protocol.Hash{}) {
		content = markerContent{}
	}
	s.matchesMarker = s.marker == nil && s.IsRiskAccepted() || !s.history.isLost && s.log.matchesDigest(content.digest)
	if s.ballot = content.ballot; !s.matchesMarker {
		s.markerPosition, s.ballot = content.position, NoBallot
		if err := s.revokeRisk(); err != nil {
			return err
		}
	} else if content.logNonce >= MinLogNonce {
		s.nonces, s.confirmedSet = LogNonces{content.logNonce, content.supersededNonces}, content.confirmedSet
	} else {
		// The marker is from keygen, from AcceptRisk or from a release without log nonces. None of these leaves a vote from an unconfirmed log.
		s.confirmedSet = s.log.getLastRecord().Statement.MemberSetHash
		if s.IsRiskAccepted() && s.log.wasLostAtAcceptance() && s.log.nonceRecords != nil {
			// The member now counts as faulty. With unknown records, every other member of a bare quorum would need AcceptRisk too.
			s.log.nonceRecords.fillMissingRecords()
		}
	}
	if s.nextBallot = s.ballot; s.matchesMarker && s.log.nonceRecords != nil && s.log.state.nonces[0] != s.nonces.Current {
		// That write lists the nonce before the first signature.
		s.pendingHorizon = new(Position)
	}
	return s.updateMarker()
}

// revokeRisk undoes [AcceptRisk], whose caller has not accepted a later rollback. It is durable, so that a floor does not reinstate the risk.
func (s *Signer) revokeRisk() error {
	if !s.IsRiskAccepted() {
		return nil
	}
	state := &s.log.state
	state.isLost = s.log.wasLostAtAcceptance()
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
	s.confirmedSetMutex.Lock()
	defer s.confirmedSetMutex.Unlock()
	if s.adoptBallot(s.history.floor); s.marker == nil || selectLater(content.position, last.Position).IsBefore(s.markerPosition) {
		return nil
	}
	if s.markerPosition = (Position{}); s.matchesMarker {
		content.digest, content.logNonce = computeLogDigest(s.history.floor, last), s.nonces.Current
		content.supersededNonces = s.nonces.superseded
	}
	if s.markerContent = content; s.matchesMarker {
		s.markerContent.confirmedSet, s.markerContent.ballot = s.confirmedSet, s.ballot
	}
	if err := writeMarker(s.marker, s.markerContent); err != nil {
		return s.stopSigning(err)
	}
	return nil
}

// MatchesMarker reports whether the log accounts for every statement that the member has signed on this machine, and for
// all those before its floor was recorded. [Options.Marker], RecordHorizon and [AcceptRisk] make that true.
func (s *Signer) MatchesMarker() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.matchesMarker
}

// SetConfirmedSet notes that the log is confirmed in the member set memberSetHash. It writes only the marker, and never waits for the disk.
func (s *Signer) SetConfirmedSet(memberSetHash protocol.Hash) {
	s.confirmedSetMutex.Lock()
	defer s.confirmedSetMutex.Unlock()
	s.confirmedSet = memberSetHash
	if content := &s.markerContent; content.digest != (protocol.Hash{}) && content.confirmedSet != memberSetHash {
		content.confirmedSet = memberSetHash
		_ = writeMarker(s.marker, *content) // The next write of the log repeats it, and reports its error.
	}
}

// GetConfirmedSet returns the latest argument of SetConfirmedSet, or zero. It lasts as long as the marker.
func (s *Signer) GetConfirmedSet() protocol.Hash {
	s.confirmedSetMutex.Lock()
	defer s.confirmedSetMutex.Unlock()
	return s.confirmedSet
}

// GetNonceRecords returns the content of [Options.NonceFile], or nil.
func (s *Signer) GetNonceRecords() *NonceRecords { return s.log.nonceRecords }
