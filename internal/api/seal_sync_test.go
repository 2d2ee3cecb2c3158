package api_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/protocol"
)

func TestSealDoesNotAwaitSyncOfLaterBatch(t *testing.T) {
	node, minDuration := apitest.StartNode(t, network, api.Limits{}), time.Hour
	node.SignSeal = func(_ context.Context, _ uint64, digest protocol.Hash) (protocol.SealClaim, error) {
		return protocol.SealClaim{Digest: digest, Signature: network.SignStatement(chain[0].Header.BuildSealStatement(digest), 0).Signature}, nil
	}
	node.PublishCertificates(chain[0])
	node.AnnounceBatch(2)
	for range 3 {
		startedAt := time.Now()
		require.Equal(t, "open", putSeal(t, node, 1, protocol.Hash{1}, "Bearer "+apitest.Token))
		minDuration = min(minDuration, time.Since(startedAt))
	}
	require.Less(t, minDuration, 500*time.Millisecond)
}

func TestSealOfClosedBatchIsAnsweredFromItsFinalHeader(t *testing.T) {
	digest := protocol.Hash{1}
	for expected, recorded := range map[string]*protocol.Hash{"sealed": &digest, "409": {2}, "410": nil} {
		certificates := network.BuildChain(3, func(header *protocol.Header) {
			if header.Batch == 3 {
				header.SealDigest = recorded
			}
		})
		node := apitest.StartNode(t, network, api.Limits{})
		// The engine holds all three batches, of which the last two await their sync.
		node.SignSeal = func(context.Context, uint64, protocol.Hash) (protocol.SealClaim, error) {
			go func() {
				node.PublishCertificate(certificates[1])
				node.PublishCertificate(certificates[2])
			}()
			return protocol.SealClaim{}, api.ErrSealTooLate
		}
		node.PublishCertificates(certificates[0])
		require.Equal(t, expected, putSeal(t, node, 1, digest, "Bearer "+apitest.Token))
	}
}
