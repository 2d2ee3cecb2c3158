package wire

import (
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// Limits on the lists in catch-up messages.
const (
	MaxChainCommitCount      = 16
	MaxChainCertificateCount = 4096
	MaxHistoryBatchCount     = 256
)

// Status is exchanged with rotating peers, so that progress does not depend on
// any one delivery.
type Status struct {
	// HeaderHash is the hash of the header of Progress.Batch.
	HeaderHash protocol.Hash
	Probe      Probe
}

// Transcode implements [codec.Value].
func (m *Status) Transcode(c *codec.Codec) {
	m.HeaderHash.Transcode(c)
	m.Probe.Transcode(c)
}

// SyncRequest asks for a [Chain] with the certificates that the sender lacks,
// and for those that the receiver obtains within the next period.
type SyncRequest struct {
	// AfterBatch is the last batch whose certificate the sender does not need.
	AfterBatch uint64
	// MissingRound, unless 0, asks for the certificates of rounds up to it as well.
	MissingRound uint64
	// IsSubscription asks the receiver to keep pushing leader certificates.
	IsSubscription bool
}

// Transcode implements [codec.Value].
func (m *SyncRequest) Transcode(c *codec.Codec) {
	c.Uint64(&m.AfterBatch)
	c.Uint64(&m.MissingRound)
	c.Bool(&m.IsSubscription)
}

// Chain holds what a member needs to reach a round. It is also the stored form
// of a vote log attachment and of an archive checkpoint.
type Chain struct {
	// Frontier is the history tree before one of the last consecutive Commits. With it, a receiver can
	// continue from those without holding the earlier batches.
	Frontier *protocol.Frontier
	// Commits is in ascending order of batch. It has a gap only where the sender lacks an open batch.
	Commits []protocol.LeaderCertificate
	// Certificates is in ascending order of round.
	Certificates []Certificate
	// Prepared is set only in storage: the header that the member last prepared.
	Prepared *protocol.Header
	// Proposal is the signed proposal for which the member has logged a prepare vote. No peer gets it.
	Proposal *protocol.SignedStatement
}

// chainVersionWithProposal is the version of a [Chain] that ends with a proposal.
const chainVersionWithProposal = protocol.Version + 1

// Transcode implements [codec.Value].
func (m *Chain) Transcode(c *codec.Codec) {
	version := uint8(protocol.Version)
	if m.Proposal != nil {
		version = chainVersionWithProposal
	}
	if c.Uint8(&version); version != protocol.Version && version != chainVersionWithProposal {
		c.Fail("version=%d, expected %d or %d", version, protocol.Version, chainVersionWithProposal)
	}
	codec.Optional(c, &m.Frontier)
	codec.Slice(c, &m.Commits, MaxChainCommitCount)
	codec.Slice(c, &m.Certificates, MaxChainCertificateCount)
	codec.Optional(c, &m.Prepared)
	if c.IsDecoding() {
		if m.Proposal = nil; version == chainVersionWithProposal {
			m.Proposal = new(protocol.SignedStatement)
		}
	}
	if m.Proposal != nil {
		m.Proposal.Transcode(c)
	}
}

// HistoryRequest asks for the archived certificates of batches From to To.
type HistoryRequest struct {
	From, To uint64
}

// Transcode implements [codec.Value].
func (m *HistoryRequest) Transcode(c *codec.Codec) {
	c.Uint64(&m.From)
	c.Uint64(&m.To)
}

// HistoryResponse holds certificates of consecutive batches, descending from the request's To.
type HistoryResponse struct {
	Certificates []protocol.LeaderCertificate
}

// Transcode implements [codec.Value].
func (m *HistoryResponse) Transcode(c *codec.Codec) {
	codec.Slice(c, &m.Certificates, MaxHistoryBatchCount)
}

// FrontierRequest asks for the frontier of the history tree over the first Size batches, which the sender has pruned.
type FrontierRequest struct{ Size uint64 }

// Transcode implements [codec.Value].
func (m *FrontierRequest) Transcode(c *codec.Codec) { c.Uint64(&m.Size) }

// FrontierResponse answers a [FrontierRequest]. The HistoryRoot of the next batch authenticates it.
type FrontierResponse struct{ protocol.Frontier }
