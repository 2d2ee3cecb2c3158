package fetch

import (
	"context"
	"encoding/binary"
	"fmt"

	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/peer"
	"laketon.example/laketon/internal/protocol/document"
)

// maxProofSize leaves a certificate's size for the path, the links and the descriptor.
const maxProofSize = entry.MaxSize + 2*maxCertificateSize

// FetchProof gets the verified proof of an entry from any peer. A former member cannot read the later batches that the proof of its last entries needs.
// link is that of the entry's batch in the gateway's own stream, which retired keys cannot forge.
func (fetcher *Fetcher) FetchProof(ctx context.Context, link entry.Link, index uint32) (*entry.Proof, error) {
	query := newAnyQuery(fetcher, peer.GetProof, link.Batch, maxProofSize, fetcher.Chain.GetLatest().GetRequestTimeout(), func(proof *entry.Proof) error {
		if len(proof.Links) == 0 || proof.Links[0] != link || proof.Path.LeafIndex != uint64(index) {
			return fmt.Errorf("proof is not that of batch=%d root=%s index=%d", link.Batch, link.Root, index)
		}
		_, err := document.VerifyEntryProof(fetcher.Chain.Node.GetTrustStore(), document.Encode(document.NewEntryProof(proof)))
		return err
	})
	query.body = binary.BigEndian.AppendUint32(nil, index)
	return query.collectAnswer(ctx, fetcher)
}
