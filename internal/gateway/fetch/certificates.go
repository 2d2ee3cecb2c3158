package fetch

import (
	"context"
	"errors"
	"fmt"
	"sort"

	"laketon.example/laketon/internal/gateway/chain"
	"laketon.example/laketon/internal/gateway/peer"
	"laketon.example/laketon/internal/protocol"
)

// maxCertificateSize exceeds the encoding of a certificate of protocol.MaxMemberCount members.
const maxCertificateSize = 8 << 10

// FetchCertificate gets a certificate that the member's node has pruned from any peer.
// If the peers have pruned it too, the error is a *peer.PrunedError with the node's first batch.
func (fetcher *Fetcher) FetchCertificate(ctx context.Context, number uint64) (*protocol.LeaderCertificate, error) {
	latest := fetcher.Chain.GetLatest()
	certificate, err := fetchFromAny(ctx, fetcher, peer.GetCertificate, number, maxCertificateSize, latest.GetRequestTimeout(), func(certificate *protocol.LeaderCertificate) error {
		if certificate.Header.Batch != number {
			return fmt.Errorf("certificate has batch=%d, expected %d", certificate.Header.Batch, number)
		}
		return fetcher.Chain.FindVerifier(number).VerifyCertificate(certificate)
	})
	if !errors.As(err, new(*peer.PrunedError)) {
		return certificate, err
	}
	prunedCount := sort.Search(int(latest.Number-number), func(offset int) bool {
		_, err := fetcher.Chain.Node.GetCertificate(ctx, number+uint64(offset))
		return !chain.IsPruned(err)
	})
	return nil, &peer.PrunedError{FirstBatch: number + uint64(prunedCount)}
}
