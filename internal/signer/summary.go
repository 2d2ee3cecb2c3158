package signer

import (
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// maxSummaryEntryCount exceeds the records of a log and its retained seals.
const maxSummaryEntryCount = 2 * (DefaultBlockCount + retainedSealBatchCount)

// Summary is a copy of what a vote log accounts for. It answers for a [Signer] in another process, and is not safe for concurrent use.
type Summary struct {
	history        history
	isRiskAccepted bool
	nonces         LogNonces
	// hasMarker is the signer's MatchesMarker.
	hasMarker    bool
	confirmedSet protocol.Hash
	ballot       uint64
}

// BuildSummary returns the summary of the log.
func (s *Signer) BuildSummary() Summary {
	isRiskAccepted, ballot := s.IsRiskAccepted(), s.GetBallot()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	summary := Summary{history: s.buildReportedHistory(), isRiskAccepted: isRiskAccepted, nonces: s.nonces, hasMarker: s.matchesMarker, confirmedSet: s.GetConfirmedSet()}
	summary.history.entries, summary.ballot = slices.Clone(s.history.entries), ballot
	return summary
}

// FindPosition returns the position at which the log retains statement.
func (s *Signer) FindPosition(statement protocol.Statement) (position Position, isLogged bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := range s.history.entries {
		if logged := &s.history.entries[index]; logged.Statement == statement {
			return logged.Position, true
		}
	}
	return Position{}, false
}

// Transcode implements [codec.Value].
func (summary *Summary) Transcode(c *codec.Codec) {
	h := &summary.history
	summary.nonces.Transcode(c)
	c.Bool(&summary.hasMarker)
	summary.confirmedSet.Transcode(c)
	c.Uint64(&summary.ballot)
	c.Bool(&summary.isRiskAccepted)
	c.Bool(&h.isLost)
	h.floor.TranscodeFields(c)
	h.recycled.position.TranscodeFields(c)
	c.Uint64(&h.recycled.sealBatch)
	codec.Slice(c, &h.entries, maxSummaryEntryCount)
}

// Transcode implements [codec.Value].
func (logged *entry) Transcode(c *codec.Codec) {
	logged.TranscodeFields(c)
	logged.Statement.Transcode(c)
}

// AddSigned follows a statement that the signer has signed since.
func (summary *Summary) AddSigned(signed Signed) {
	h := &summary.history
	if h.containsStatement(&signed.Statement) {
		return
	}
	if h.addEntry(entry{signed.Position, signed.Statement}); len(h.entries) > maxSummaryEntryCount {
		h.recycled.addEntry(&h.entries[0])
		h.entries = h.entries[1:]
	}
	if signed.Statement.Type == protocol.TypePrepare || signed.Statement.Type == protocol.TypeCommit {
		summary.isRiskAccepted = false
	}
}

// ListRequests returns the retained statements, oldest first, without attachments.
func (summary *Summary) ListRequests() (requests []Request) {
	for _, logged := range summary.history.entries {
		requests = append(requests, Request{Position: logged.Position, Statement: logged.Statement})
	}
	return requests
}

// IsLost is as [Signer.IsLost].
func (summary *Summary) IsLost() bool { return summary.history.isLost }

// GetFloor is as [Signer.GetFloor].
func (summary *Summary) GetFloor() Position { return summary.history.floor }

// IsRiskAccepted is as [Signer.IsRiskAccepted].
func (summary *Summary) IsRiskAccepted() bool { return summary.isRiskAccepted }

// MatchesMarker returns false, because only the remote signer confirms its log.
func (*Summary) MatchesMarker() bool { return false }

// GetLogNonce is as [Signer.GetLogNonce]. It returns 0 until the remote signer has opened its log.
func (summary *Summary) GetLogNonce() uint64 { return summary.nonces.Current }

// AcceptsRecord is as [Signer.AcceptsRecord].
func (summary *Summary) AcceptsRecord(record uint64) bool {
	return summary.hasMarker && summary.nonces.AcceptsRecord(record)
}

// GetConfirmedSet is as [Signer.GetConfirmedSet].
func (summary *Summary) GetConfirmedSet() protocol.Hash { return summary.confirmedSet }

// SetConfirmedSet does nothing, because only the remote signer confirms its log.
func (*Summary) SetConfirmedSet(protocol.Hash) {}

// GetBallot is as [Signer.GetBallot].
func (summary *Summary) GetBallot() uint64 { return summary.ballot }

// SetBallot does nothing, because only the remote signer counts witnesses.
func (*Summary) SetBallot(uint64, Position) {}

// GetMinSetNumber returns 0, because a remote signer applies that limit itself.
func (*Summary) GetMinSetNumber() uint32 { return 0 }

// Contains is as [Signer.Contains].
func (summary *Summary) Contains(position Position, statement protocol.Statement) bool {
	return summary.history.accountsForStatement(position, statement)
}
