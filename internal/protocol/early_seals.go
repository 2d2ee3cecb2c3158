package protocol

import (
	"fmt"
	"iter"
	"math"
	"sort"
)

// Invariant: once a certified header has the outcome of a batch, each later header has the same outcome, up to the last one
// whose SealDigest belongs to that batch. The latest header alone therefore shows which of the last SealLag batches are final.
// A handover raises the seal lag by at most 1, because the first header of the new set can repeat only what its parent has.

func (p Parameters) getHeaderSealLag() uint8 {
	if p.Format < FormatV3 {
		return 0
	}
	return uint8(p.SealLag)
}

// FindEarlySeal returns the digest that h has for batch among its EarlySeals, or nil.
func (h *Header) FindEarlySeal(batch uint64) *Hash {
	if batch >= h.Batch || h.Batch-batch > MaxEarlySealCount {
		return nil
	}
	return h.EarlySeals[h.Batch-batch-1]
}

// IterateEarlySeals yields the batch and the digest of each early seal of h, in ascending order of batch.
func (h *Header) IterateEarlySeals() iter.Seq2[uint64, *Hash] {
	return func(yield func(uint64, *Hash) bool) {
		for distance := uint64(MaxEarlySealCount); distance > 0; distance-- {
			if digest := h.EarlySeals[distance-1]; digest != nil && !yield(h.Batch-distance, digest) {
				return
			}
		}
	}
}

// IterateNewEarlySeals is IterateEarlySeals without the seals that were already final in the parent of h.
func (h *Header) IterateNewEarlySeals() iter.Seq2[uint64, *Hash] {
	return func(yield func(uint64, *Hash) bool) {
		for batch, digest := range h.IterateEarlySeals() {
			if !h.isSealRepeated(h.Batch-batch) && !yield(batch, digest) {
				return
			}
		}
	}
}

// isSealRepeated reads the bit of RepeatedSeals for the batch that is distance before h. distance is at least 1.
func (h *Header) isSealRepeated(distance uint64) bool { return h.RepeatedSeals>>(distance-1)&1 != 0 }

// ListOrderedEarlySeals returns, in ascending order, each batch b with an early seal for which h is the
// first header that has b and all earlier batches final. Consecutive headers therefore list no batch twice, and none out of order.
func (h *Header) ListOrderedEarlySeals() (batches []uint64) {
	fieldCount := uint64(h.CountEarlySealFields())
	isListedByParent := h.Batch <= fieldCount+1 || h.isSealRepeated(fieldCount+1)
	for distance := min(fieldCount, h.Batch-1); distance > 0 && h.EarlySeals[distance-1] != nil; distance-- {
		isListedByParent = isListedByParent && h.isSealRepeated(distance)
		if !isListedByParent {
			batches = append(batches, h.Batch-distance)
		}
	}
	return batches
}

// inheritSeals gives h, which has no seals yet, the outcomes that are final in parent. It reads the Format, SealLag and RaisesSealLag of h.
func (h *Header) inheritSeals(parent *Header) {
	fieldCount := h.CountEarlySealFields()
	if h.RaisesSealLag {
		h.SealDigest = parent.SealDigest
	} else if fieldCount > 0 {
		h.SealDigest = parent.EarlySeals[fieldCount-1]
	}
	if h.Format < FormatV3 {
		return
	}
	if h.HasInheritedOutcome() {
		h.RepeatedSeals = 1 << fieldCount
	}
	for index := 1; index < fieldCount; index++ {
		h.EarlySeals[index] = parent.EarlySeals[index-1]
		if h.EarlySeals[index] != nil {
			h.RepeatedSeals |= 1 << index
		}
	}
}

// HasInheritedOutcome reports whether the parent of h, a result of [Verifier.DeriveChild], has already decided the SealDigest of h.
func (h *Header) HasInheritedOutcome() bool { return h.SealDigest != nil || h.RaisesSealLag }

// KeepsSeals reports whether h has every outcome of derived, the result of [Verifier.DeriveChild] for its parent, and marks exactly those.
func (h *Header) KeepsSeals(derived *Header) bool {
	for index, digest := range derived.EarlySeals {
		if digest != nil && !isSameOutcome(h.EarlySeals[index], digest) {
			return false
		}
	}
	return h.RaisesSealLag == derived.RaisesSealLag && h.RepeatedSeals == derived.RepeatedSeals &&
		(!derived.HasInheritedOutcome() || isSameOutcome(h.SealDigest, derived.SealDigest))
}

func isSameOutcome(a, b *Hash) bool { return a == b || a != nil && b != nil && *a == *b }

// CheckRepeatedSeals returns nil if h, the child of parent, keeps every outcome that is final in parent.
// It relies on the RaisesSealLag of h, which [TrustStore.CheckSealLagMark] checks.
func (h *Header) CheckRepeatedSeals(parent *Header) error {
	derived := Header{Format: h.Format, SealLag: h.SealLag, RaisesSealLag: h.RaisesSealLag}
	derived.inheritSeals(parent)
	if !h.KeepsSeals(&derived) {
		return fmt.Errorf("batch=%d has %s, expected to repeat %s, which batch %d made final",
			h.Batch, h.formatSeals(), derived.formatSeals(), parent.Batch)
	}
	return nil
}

// CheckSealLagMark returns nil if the RaisesSealLag of header, a header of verifier's member set, agrees with the trusted sets.
// The mark of the first header after a checkpoint cannot be checked.
func (store *TrustStore) CheckSealLagMark(verifier *Verifier, header *Header) error {
	set := verifier.MemberSet
	isFirst := set.Number > 0 && header.Batch == store.GetTerm(verifier).FirstBatch
	if isFirst && store.IsCoveredByCheckpoint(set.Number) {
		return nil
	}
	expected := isFirst && set.Parameters.SealLag > store.GetSetSummary(set.Number-1).Parameters.SealLag
	if header.RaisesSealLag != expected {
		return fmt.Errorf("%w: batch=%d has raises_seal_lag=%t, expected %t", ErrMalformed, header.Batch, header.RaisesSealLag, expected)
	}
	return nil
}

// GetSealLag returns the seal lag of the member set of batch, as far as the trusted handovers show that set.
func (store *TrustStore) GetSealLag(batch uint64) uint64 {
	handovers := store.ListHandovers()
	retiredCount := sort.Search(len(handovers), func(index int) bool { return handovers[index].Certificate.Header.Batch >= batch })
	return uint64(store.GetSetSummary(store.GetFirstSetNumber() + uint32(retiredCount)).Parameters.SealLag)
}

// FindRecordingBatch returns the first batch whose header has the outcome of batch as its SealDigest. Until store
// has the handovers up to that batch, the result may be too low. It saturates, because a peer can choose batch.
func (store *TrustStore) FindRecordingBatch(batch uint64) uint64 {
	recordingBatch := batch + min(store.GetSealLag(batch), math.MaxUint64-batch)
	for recordingBatch < math.MaxUint64 && recordingBatch-batch < store.GetSealLag(recordingBatch) {
		recordingBatch++
	}
	return recordingBatch
}

func (h *Header) formatSeals() string {
	if h.SealLag == 0 {
		return fmt.Sprintf("seal_digest=%v", h.SealDigest)
	}
	return fmt.Sprintf("seal_digest=%v early_seals=%v repeated_seals=%#b raises_seal_lag=%t",
		h.SealDigest, h.EarlySeals[:h.CountEarlySealFields()], h.RepeatedSeals, h.RaisesSealLag)
}

// checkSealLayout returns nil if header has the seal lag of v's member set, and early seals only where that set allows them.
func (v *Verifier) checkSealLayout(header *Header) error {
	parameters := v.MemberSet.Parameters
	if expected := parameters.getHeaderSealLag(); header.SealLag != expected {
		return fmt.Errorf("%w: header has seal_lag=%d, expected the member set's %d", ErrMalformed, header.SealLag, expected)
	}
	maxDistance := min(uint64(parameters.CountEarlySeals()), max(header.Batch, 1)-1)
	for index, digest := range header.EarlySeals {
		if digest != nil && uint64(index) >= maxDistance {
			return fmt.Errorf("%w: early seal at distance=%d with batch=%d seal_lag=%d, expected a distance of at most %d",
				ErrMalformed, index+1, header.Batch, parameters.SealLag, maxDistance)
		}
	}
	return nil
}
