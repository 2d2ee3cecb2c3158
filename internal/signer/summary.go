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
	// IsAwaitingWitnesses is set by a remote signer that signs nothing until it has a receipt or a quorum of round reports.
	IsAwaitingWitnesses bool
}

// BuildSummary returns the summary of the log.
func (s *Signer) BuildSummary() Summary {
	isRiskAccepted := s.IsRiskAccepted()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	summary := Summary{history: s.buildReportedHistory(), isRiskAccepted: isRiskAccepted}
	summary.history.entries = slices.Clone(s.history.entries)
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
	// A lost log has no accepted risk, so the two flags together encode IsAwaitingWitnesses.
	// A node of an earlier release takes that for a lost log, and supplies a receipt.
	isRiskAccepted, isLost := summary.isRiskAccepted || summary.IsAwaitingWitnesses, h.isLost || summary.IsAwaitingWitnesses
	c.Bool(&isRiskAccepted)
	if c.Bool(&isLost); c.IsDecoding() {
		summary.isRiskAccepted, h.isLost, summary.IsAwaitingWitnesses = isRiskAccepted && !isLost, isLost && !isRiskAccepted, isLost && isRiskAccepted
	}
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

// IsConfirmed is true once a remote signer has its witnesses, because it applies the rules for an unconfirmed log itself.
func (summary *Summary) IsConfirmed(uint32) bool { return !summary.IsAwaitingWitnesses }

// GetMinSetNumber returns 0, because a remote signer applies that limit itself.
func (*Summary) GetMinSetNumber() uint32 { return 0 }

// Contains is as [Signer.Contains].
func (summary *Summary) Contains(position Position, statement protocol.Statement) bool {
	return summary.history.accountsForStatement(position, statement)
}
