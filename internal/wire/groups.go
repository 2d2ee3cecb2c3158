package wire

import (
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// GroupSum is a collector's sum of the votes of its group that it has received so far. The collector has verified it.
type GroupSum struct{ protocol.SignedStatement }

// Transcode implements [codec.Value].
func (m *GroupSum) Transcode(c *codec.Codec) {
	m.SignedStatement.Transcode(c)
	requireVote(c, m.Type)
}

// RepeatRequest asks a member of the sender's group, whose vote or anchor is missing, for another copy of each message that awaits the sender's answer.
// It also tells an announcer that the sender has missed the first copy of its [Ticket].
type RepeatRequest struct{}

// Transcode implements [codec.Value].
func (*RepeatRequest) Transcode(*codec.Codec) {}

// Limits of an [AnchorBundle].
const (
	MaxAnchorRunCount  = 16
	MaxAnchorRunLength = 128
)

// AnchorBundle carries anchors of a collector's group for one round and batch to the coordinator. The collector has verified them.
type AnchorBundle struct {
	Round, Batch uint64
	Runs         []AnchorRun
}

// Transcode implements [codec.Value].
func (m *AnchorBundle) Transcode(c *codec.Codec) {
	c.Uint64(&m.Round)
	c.Uint64(&m.Batch)
	codec.Slice(c, &m.Runs, MaxAnchorRunCount)
}

// ListAnchors returns the anchors as their members sent them.
func (m *AnchorBundle) ListAnchors() (anchors []Anchor) {
	for _, run := range m.Runs {
		for _, entry := range run.Entries {
			anchors = append(anchors, Anchor{Availability: run.Availability, Anchor: protocol.Anchor{
				Member: entry.Member, Round: m.Round, Batch: m.Batch, TimeUnixMillis: entry.TimeUnixMillis,
				Ticket: run.Ticket, Seal: run.Seal, StampRoot: entry.StampRoot, Signature: entry.Signature,
			}})
		}
	}
	return anchors
}

// BuildAnchorBundle takes 1 to MaxAnchorRunLength anchors of one round and batch. It keeps the MaxAnchorRunCount longest runs.
func BuildAnchorBundle(anchors []Anchor) *AnchorBundle {
	var runs []AnchorRun
	for _, anchor := range anchors {
		index := slices.IndexFunc(runs, func(run AnchorRun) bool {
			return areEqual(run.Ticket, anchor.Ticket) && areEqual(run.Seal, anchor.Seal)
		})
		if index < 0 {
			index, runs = len(runs), append(runs, AnchorRun{Ticket: anchor.Ticket, Seal: anchor.Seal, Availability: anchor.Availability})
		}
		runs[index].Entries = append(runs[index].Entries, AnchorEntry{anchor.Member, anchor.TimeUnixMillis, anchor.StampRoot, anchor.Signature})
	}
	slices.SortStableFunc(runs, func(a, b AnchorRun) int { return len(b.Entries) - len(a.Entries) })
	return &AnchorBundle{Round: anchors[0].Round, Batch: anchors[0].Batch, Runs: runs[:min(len(runs), MaxAnchorRunCount)]}
}

func areEqual[T comparable](first, second *T) bool {
	return first == second || first != nil && second != nil && *first == *second
}

// AnchorRun holds anchors that cite the same ticket and seal.
type AnchorRun struct {
	Ticket       *protocol.TicketClaim
	Seal         *protocol.SealClaim
	Availability *protocol.Availability
	Entries      []AnchorEntry
}

// Transcode implements [codec.Value].
func (run *AnchorRun) Transcode(c *codec.Codec) {
	codec.Optional(c, &run.Ticket)
	codec.Optional(c, &run.Seal)
	codec.Optional(c, &run.Availability)
	codec.Slice(c, &run.Entries, MaxAnchorRunLength)
}

// AnchorEntry holds the fields in which the anchors of a run differ.
type AnchorEntry struct {
	Member         protocol.MemberID
	TimeUnixMillis int64
	StampRoot      *protocol.Hash
	Signature      protocol.Signature
}

// Transcode implements [codec.Value].
func (entry *AnchorEntry) Transcode(c *codec.Codec) {
	entry.Member.Transcode(c)
	c.Int64(&entry.TimeUnixMillis)
	codec.Optional(c, &entry.StampRoot)
	entry.Signature.Transcode(c)
}
