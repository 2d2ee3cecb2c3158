package entry

import (
	"fmt"
	"sort"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

const (
	kindProof protocol.DocumentKind = 7
	// maxLinkCount is the greatest state lag. The first sealed descriptor that covers a batch needs no more links.
	maxLinkCount = 10
)

// Proof shows that the stream delivered an entry.
type Proof struct {
	Delivery
	// Path leads to the Root of Links[0].
	Path protocol.Path
	// Links lead from PreviousHash to the StreamHash of Descriptor, which Seal seals.
	PreviousHash protocol.Hash
	Links        []Link
	Descriptor   Descriptor
	Seal         protocol.SealProof
}

// Transcode implements [codec.Value].
func (proof *Proof) Transcode(c *codec.Codec) {
	kindProof.TranscodePrefix(c)
	proof.Delivery.Transcode(c)
	proof.Path.Transcode(c)
	proof.PreviousHash.Transcode(c)
	codec.Slice(c, &proof.Links, maxLinkCount)
	proof.Descriptor.Transcode(c)
	proof.Seal.Transcode(c)
}

// VerifyInclusion returns nil if the entry is in the stream, given that the caller has verified
// Seal against trust, as the final seal of sealedBatch with sealedDigest.
func (proof *Proof) VerifyInclusion(trust *protocol.TrustStore, sealedBatch uint64, sealedDigest protocol.Hash) error {
	// Without gateways, a leader can seal a descriptor that no storer has checked.
	if verifier := FindBatchVerifier(trust, sealedBatch); verifier == nil {
		return fmt.Errorf("%w: batch=%d precedes the checkpoint", protocol.ErrUnknownMemberSet, sealedBatch)
	} else if !verifier.MemberSet.Parameters.HasGateway() {
		return fmt.Errorf("%w: max_batch_mib=0 in batch %d, expected at least 1", protocol.ErrInvalidMemberSet, sealedBatch)
	}
	if digest := proof.Descriptor.ComputeDigest(); digest != sealedDigest || proof.Descriptor.Batch != sealedBatch {
		return fmt.Errorf("%w: descriptor has batch=%d digest=%s, expected the sealed %d and %s", protocol.ErrInvalidPath, proof.Descriptor.Batch, digest, sealedBatch, sealedDigest)
	}
	streamHash := proof.PreviousHash
	for _, link := range proof.Links {
		streamHash = link.ExtendStream(streamHash)
	}
	if len(proof.Links) == 0 || streamHash != proof.Descriptor.StreamHash {
		return fmt.Errorf("%w: linkCount=%d streamHash=%s, expected at least 1 and %s", protocol.ErrInvalidPath, len(proof.Links), streamHash, proof.Descriptor.StreamHash)
	}
	root, err := proof.Path.ComputeRoot(proof.HashLeaf())
	if link := proof.Links[0]; err == nil && (root != link.Root || proof.Path.TreeSize != uint64(link.EntryCount)) {
		return fmt.Errorf("%w: root=%s treeSize=%d, expected %s and %d", protocol.ErrInvalidPath, root, proof.Path.TreeSize, link.Root, link.EntryCount)
	}
	return err
}

// FindBatchVerifier returns the verifier of the member set of batch, or nil if batch precedes the checkpoint of trust.
// The result is final once trust has verified a certificate of batch or of a later one.
func FindBatchVerifier(trust *protocol.TrustStore, batch uint64) *protocol.Verifier {
	firstNumber, handovers := trust.GetFirstSetNumber(), trust.ListHandovers()
	if start := trust.GetHandover(firstNumber); start != nil && batch <= start.Certificate.Header.Batch {
		return nil
	}
	retiredCount := sort.Search(len(handovers), func(index int) bool { return handovers[index].Certificate.Header.Batch >= batch })
	return trust.GetVerifier(firstNumber + uint32(retiredCount))
}

// FindRemoval returns the handover in trust that has removed member, or nil.
func FindRemoval(trust *protocol.TrustStore, member protocol.MemberID) *protocol.Handover {
	if latest := trust.GetLatestVerifier().MemberSet; member >= latest.NextMemberID || latest.FindMember(member) != nil {
		return nil
	}
	return trust.GetHandover(trust.FindLastVerifier(member).MemberSet.Number + 1)
}
