// Package stream holds the rules of the entry stream: what a batch delivers, what a leader includes,
// and what a member sends. It performs no I/O and reads no clock.
//
// Each outcome depends only on certified headers and sealed content, so all honest gateways derive the same stream.
package stream

import (
	"errors"
	"fmt"
	"slices"

	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/erasure"
	"laketon.example/laketon/internal/gateway/lane"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/protocol/document"
)

// State is the stream after Batch.
type State struct {
	Batch      uint64
	StreamHash protocol.Hash
	Cursors    entry.Cursors
	// Lanes is empty until an Open applies. The encoding and the hash of such a state are those of releases without lanes.
	Lanes lane.Lanes
}

const (
	domainLanes protocol.Domain = "laketon/lanes"
	// lanesFlag is set in the encoded Batch of a State with Lanes.
	lanesFlag = 1 << 63
)

// Transcode implements [codec.Value].
func (state *State) Transcode(c *codec.Codec) {
	batchAndKind := state.Batch
	if len(state.Lanes) > 0 {
		batchAndKind |= lanesFlag
	}
	c.Uint64(&batchAndKind)
	if c.IsDecoding() {
		state.Batch, state.Lanes = batchAndKind&^lanesFlag, nil
	}
	state.StreamHash.Transcode(c)
	state.Cursors.Transcode(c)
	if batchAndKind&lanesFlag == 0 {
		return
	}
	state.Lanes.Transcode(c)
	if len(state.Lanes) == 0 {
		c.Fail("laneCount=0, expected at least 1")
	}
}

// ComputeCursorsHash returns the CursorsHash of a descriptor that holds state.
func (state *State) ComputeCursorsHash() protocol.Hash {
	if len(state.Lanes) == 0 {
		return state.Cursors.ComputeHash()
	}
	return domainLanes.ComputeHash(&state.Cursors, &state.Lanes)
}

// NewInitialState returns the state after a batch that precedes the stream. verifier is that of its member set.
func NewInitialState(verifier *protocol.Verifier, batch uint64) State {
	return State{Batch: batch, StreamHash: verifier.NetworkID, Cursors: copyCursors(nil, verifier.MemberSet)}
}

// copyCursors returns a cursor for each member of set. That of a member who joins is 0.
func copyCursors(previous entry.Cursors, set *protocol.MemberSet) entry.Cursors {
	cursors := make(entry.Cursors, len(set.Members))
	for index := range set.Members {
		cursors[index] = previous.GetCursor(set.Members[index].ID)
	}
	return cursors
}

// MatchesDescriptor reports whether descriptor commits to state.
func (state *State) MatchesDescriptor(descriptor *entry.Descriptor) bool {
	return descriptor.StreamHash == state.StreamHash && descriptor.CursorsHash == state.ComputeCursorsHash()
}

// Outcome describes one applied batch, with the state after it.
type Outcome struct {
	State
	// Link has no Root, and is not in the stream hash, if its EntryCount is 0.
	Link entry.Link
	// Descriptor is nil for a void batch.
	Descriptor *entry.Descriptor
	IsInvalid  bool
}

// Transcode implements [codec.Value].
func (outcome *Outcome) Transcode(c *codec.Codec) {
	outcome.State.Transcode(c)
	outcome.Link.Transcode(c)
	codec.Optional(c, &outcome.Descriptor)
	c.Bool(&outcome.IsInvalid)
}

// GetStatus returns sealed, void or invalid.
func (outcome *Outcome) GetStatus() document.SealStatus {
	if outcome.Descriptor == nil {
		return document.SealVoid
	} else if outcome.IsInvalid {
		return document.SealInvalid
	}
	return document.SealSealed
}

// Content is a batch's body after the checks that do not depend on earlier batches.
type Content struct {
	Body *erasure.Body
	Runs []*entry.Run
	// Cut is nil unless the descriptor has IsCut. Chunks and ForkHeaders are those of its lane.Outcome, once they are known.
	Cut         *lane.Cut
	Chunks      []*lane.Chunk
	ForkHeaders []*lane.Header
	// Violation, unless it is nil, is why the batch is invalid and has no Runs.
	Violation error
}

// CheckContent decodes the cut of body or applies [VerifyRuns] to body,
// which has been built or verified with the code of the member set of verifier.
func CheckContent(verifier *protocol.Verifier, body *erasure.Body) *Content {
	if len(body.InvalidShards) > 0 {
		return &Content{Body: body, Violation: errors.New("shards are not a codeword")}
	}
	if body.Descriptor.IsCut {
		cut := new(lane.Cut)
		if err := codec.Decode(body.Content, cut); err != nil {
			return &Content{Body: body, Violation: err}
		}
		return &Content{Body: body, Cut: cut}
	}
	runs, err := VerifyRuns(verifier, body.Descriptor.Batch, body.Content)
	return &Content{Body: body, Runs: runs, Violation: err}
}

// VerifyRuns returns the runs of content if each is well-formed and signed for batch by a different member of verifier.
func VerifyRuns(verifier *protocol.Verifier, batch uint64, content []byte) ([]*entry.Run, error) {
	runs, err := entry.ParseRuns(content)
	if len(runs) == 0 {
		return nil, err
	}
	senders, checks := protocol.NewBitmap(verifier.GetMemberCount()), make([]protocol.SignatureCheck, len(runs))
	for runIndex, run := range runs {
		memberIndex, isMember := verifier.MemberSet.FindIndex(run.Member)
		if !isMember || senders.Contains(memberIndex) {
			return nil, fmt.Errorf("%w: run %d has member=%d, expected a member without an earlier run", protocol.ErrMalformed, runIndex, run.Member)
		}
		senders.Add(memberIndex)
		message := protocol.GatewayRun.BuildMessage(verifier.NetworkID, batch, run.ComputeDigest())
		checks[runIndex] = protocol.SignatureCheck{SignerIndex: memberIndex, Message: message, Signature: run.GetSignature()}
	}
	if index := slices.Index(verifier.Scheme.VerifySignatures(checks), false); index >= 0 {
		return nil, fmt.Errorf("%w: run of member=%d for batch=%d", protocol.ErrInvalidSignature, runs[index].Member, batch)
	}
	return runs, nil
}

// selectNewEntries returns the entries of run from cursor on, if run has the last delivered entry directly before them.
// Its sender has then deduplicated them against exactly the keys that the stream has delivered, whichever gateways sent those.
func selectNewEntries(cursor entry.Cursor, run *entry.Run) []entry.Entry {
	offset := cursor.NextSequence - run.FirstSequence
	if run.FirstSequence > cursor.NextSequence || offset >= uint64(len(run.Entries)) || entry.GetLastTag(run.PreviousTag, run.Entries[:offset]) != cursor.LastTag {
		return nil
	}
	return run.Entries[offset:]
}

// SelectDeliveries returns the entries that runs deliver after state.
// A run delivers nothing after an Open of its member, whose gateway relies on knowing every final key from then on.
func (state *State) SelectDeliveries(runs []*entry.Run) []entry.Delivery {
	hasLane := func(run *entry.Run) bool { return state.Lanes.GetLane(run.Member).Generation > 0 }
	return SelectDeliveries(state.Cursors, slices.DeleteFunc(slices.Clone(runs), hasLane))
}

// SelectDeliveries returns the entries of runs that continue their members' cursors.
func SelectDeliveries(cursors entry.Cursors, runs []*entry.Run) []entry.Delivery {
	var maxCount int
	for _, run := range runs {
		maxCount += len(run.Entries)
	}
	deliveries := make([]entry.Delivery, 0, maxCount)
	for _, run := range runs {
		cursor := cursors.GetCursor(run.Member)
		for index, delivered := range selectNewEntries(cursor, run) {
			deliveries = append(deliveries, entry.Delivery{Member: run.Member, Sequence: cursor.NextSequence + uint64(index), Entry: delivered})
		}
	}
	return deliveries
}

// ApplyBatch returns the outcome and the entries of the batch after state, which has header and set. content is nil if it is void.
func (state *State) ApplyBatch(set *protocol.MemberSet, header *protocol.Header, content *Content) (*Outcome, []entry.Delivery) {
	applied, _ := lane.ApplyCut(state.Lanes, set, header.Batch, nil, nil)
	outcome := state.newOutcome(set, header, applied.Lanes)
	if content == nil {
		return outcome, nil
	}
	outcome.Descriptor, outcome.IsInvalid = new(content.Body.Descriptor), content.Violation != nil
	deliveries := state.SelectDeliveries(content.Runs)
	outcome.appendDeliveries(set, deliveries)
	return outcome, deliveries
}

// newOutcome returns the outcome of the batch after state, before its deliveries.
func (state *State) newOutcome(set *protocol.MemberSet, header *protocol.Header, lanes lane.Lanes) *Outcome {
	return &Outcome{
		State: State{Batch: header.Batch, StreamHash: state.StreamHash, Cursors: copyCursors(state.Cursors, set), Lanes: lanes},
		Link:  entry.Link{Batch: header.Batch, TimeUnixMillis: header.TimeUnixMillis},
	}
}

// appendDeliveries advances the cursors and the stream hash. The deliveries of one member are adjacent.
func (outcome *Outcome) appendDeliveries(set *protocol.MemberSet, deliveries []entry.Delivery) {
	for index, delivery := range deliveries {
		if isLastOfRun := index+1 == len(deliveries) || deliveries[index+1].Member != delivery.Member; isLastOfRun {
			memberIndex, _ := set.FindIndex(delivery.Member)
			outcome.Cursors[memberIndex] = entry.Cursor{Member: delivery.Member, NextSequence: delivery.Sequence + 1, LastTag: delivery.Entry.GetTag()}
		}
	}
	if len(deliveries) > 0 {
		outcome.Link.EntryCount, outcome.Link.Root = uint32(len(deliveries)), entry.ComputeRoot(deliveries)
		outcome.StreamHash = outcome.Link.ExtendStream(outcome.StreamHash)
	}
}

// SealedState is a state with the descriptor that commits to it.
type SealedState struct {
	Descriptor entry.Descriptor
	State      State
}

// Transcode implements [codec.Value].
func (sealed *SealedState) Transcode(c *codec.Codec) {
	sealed.Descriptor.Transcode(c)
	sealed.State.Transcode(c)
}
