package document

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"laketon.example/laketon/internal/protocol"
)

// ErrBeforeCheckpoint reports a proof that claims a member set before the trust store's checkpoint. It is neither
// verified nor shown to be invalid: honest nodes keep such proofs, and a false claim only withholds a proof.
var ErrBeforeCheckpoint = errors.New("the proof is older than the checkpoint, and can be verified only without it")

func (evidence *Evidence) isBeforeCheckpoint(trust *protocol.TrustStore) bool {
	return evidence.MemberSetNumber < trust.GetFirstSetNumber()
}

// VerifyServedEvidence is [VerifyEvidence] for a node's answer. It can also fail with ErrBeforeCheckpoint.
func VerifyServedEvidence(trust *protocol.TrustStore, data []byte) (*Evidence, error) {
	proof, err := VerifyEvidence(trust, data)
	var unverified Evidence
	if errors.Is(err, protocol.ErrUnknownMemberSet) && decodeStrictly(data, TypeEvidence, &unverified) == nil && unverified.isBeforeCheckpoint(trust) {
		return nil, fmt.Errorf("%w: member_set_number=%d, expected at least %d", ErrBeforeCheckpoint, unverified.MemberSetNumber, trust.GetFirstSetNumber())
	}
	return proof, err
}

// ParseServedEvidenceList is [ParseEvidenceList] without the proofs before trust's checkpoint and the members that only those accuse.
// It returns context.Canceled if ctx is canceled while data is queued behind another large document.
func ParseServedEvidenceList(ctx context.Context, trust *protocol.TrustStore, data []byte) (*EvidenceList, error) {
	if trust.GetFirstSetNumber() == 0 {
		return parseEvidenceListContext(ctx, trust, data)
	}
	var list EvidenceList
	if err := decodeStrictlyContext(ctx, data, TypeEvidenceList, &list); err != nil {
		return nil, err
	}
	hasEarlierProof, hasLaterProof := map[protocol.MemberID]bool{}, map[protocol.MemberID]bool{}
	list.Proofs = slices.DeleteFunc(list.Proofs, func(proof *Evidence) bool {
		if proof == nil {
			return false
		}
		isEarlier := proof.isBeforeCheckpoint(trust)
		for _, id := range proof.Accused {
			hasEarlierProof[id], hasLaterProof[id] = hasEarlierProof[id] || isEarlier, hasLaterProof[id] || !isEarlier
		}
		return isEarlier
	})
	list.Accused = slices.DeleteFunc(list.Accused, func(id protocol.MemberID) bool { return hasEarlierProof[id] && !hasLaterProof[id] })
	return parseEvidenceListContext(ctx, trust, Encode(&list))
}
