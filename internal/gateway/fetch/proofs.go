package fetch

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/peer"
	"laketon.example/laketon/internal/protocol/document"
)

// maxProofSize leaves a certificate's size for the path, the links and the descriptor.
const maxProofSize = entry.MaxSize + 2*maxCertificateSize

// FetchProof gets the verified proof of an entry from any peer. A former member cannot read the later batches that the proof of its last entries needs.
func (fetcher *Fetcher) FetchProof(ctx context.Context, number uint64, index uint32) (*entry.Proof, error) {
	query := newAnyQuery(fetcher, peer.GetProof, number, maxProofSize, fetcher.Chain.GetLatest().GetRequestTimeout(), func(proof *entry.Proof) error {
		if len(proof.Links) == 0 {
			return errors.New("proof has linkCount=0, expected at least 1")
		}
		verified, err := document.VerifyEntryProof(fetcher.Chain.Node.GetTrustStore(), document.Encode(document.NewEntryProof(proof)))
		if err == nil && (verified.Batch != number || verified.Index != index) {
			return fmt.Errorf("proof has batch=%d index=%d, expected %d and %d", verified.Batch, verified.Index, number, index)
		}
		return err
	})
	query.body = binary.BigEndian.AppendUint32(nil, index)
	return query.collectAnswer(ctx, fetcher)
}
