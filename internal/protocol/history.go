package protocol

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"laketon.example/laketon/internal/protocol/codec"
)

var headerMessagePrefix = DomainHeader.BuildMessage()

// DecodeCertificate fills certificate from encoded and returns its header's hash.
// It hashes the header's bytes in encoded, which are canonical, instead of
// encoding them again. It verifies nothing.
func DecodeCertificate(encoded []byte, certificate *LeaderCertificate) (headerHash Hash, err error) {
	if err := codec.Decode(encoded, certificate); err != nil {
		return Hash{}, err
	}
	const prefixSize, voteRoundSize, bitmapSizeSize = 2, 8, 2
	headerEnd := len(encoded) - voteRoundSize - bitmapSizeSize - len(certificate.Signers.bits) - len(certificate.Signature)
	hasher := sha256.New()
	hasher.Write(headerMessagePrefix)
	hasher.Write(encoded[prefixSize:headerEnd])
	hasher.Sum(headerHash[:0])
	return headerHash, nil
}

// VerifyAncestor returns nil if path proves that headerHash is the hash of the
// header of batch in the history of h. It checks no signature, so it trusts
// only h, whatever keys have leaked since batch.
func (h *Header) VerifyAncestor(batch uint64, headerHash Hash, path *Path) error {
	if batch == 0 || batch >= h.Batch || path.LeafIndex != batch-1 || path.TreeSize != h.Batch-1 {
		return fmt.Errorf("%w: leafIndex=%d treeSize=%d, expected the path of batch %d in the history of batch %d",
			ErrInvalidPath, path.LeafIndex, path.TreeSize, batch, h.Batch)
	}
	root, err := path.ComputeRoot(HashLeaf(headerHash[:]))
	if err == nil && root != h.HistoryRoot {
		err = fmt.Errorf("%w: header %s of batch %d is not in the history of batch %d", ErrInvalidPath, headerHash, batch, h.Batch)
	}
	return err
}

// ErrConflictingHeaders reports two headers that cannot be in one history. If both are certified,
// a third of the members were faulty, or their keys have leaked or signed in a second cluster.
var ErrConflictingHeaders = errors.New("conflicting headers")

// CheckSameHistory returns an error if first and second, in either order, cannot
// be in one history. For headers more than one batch apart, nil does not prove
// that they are; [Header.VerifyAncestor] does.
func CheckSameHistory(first, second *Header) error {
	if first.Batch > second.Batch {
		first, second = second, first
	}
	isConsistent := first.Round <= second.ParentRound && first.TimeUnixMillis < second.TimeUnixMillis
	switch second.Batch - first.Batch {
	case 0:
		isConsistent = first.ComputeHash() == second.ComputeHash()
	case 1:
		isConsistent = isConsistent && first.ComputeHash() == second.ParentHash
	}
	if isConsistent {
		return nil
	}
	return fmt.Errorf("%w: header %s of batch %d and header %s of batch %d cannot be in one history",
		ErrConflictingHeaders, first.ComputeHash(), first.Batch, second.ComputeHash(), second.Batch)
}
