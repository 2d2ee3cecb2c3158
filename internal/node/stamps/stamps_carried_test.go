package stamps

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/feed"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/stamp"
	"laketon.example/laketon/internal/wire"
)

type emptyArchive struct{ feed.Archive }

func (emptyArchive) GetLatestBatch() uint64 { return 0 }

func TestCarriedReceiptFollowsDeliveryOfItsBatch(t *testing.T) {
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	newPool := func() *stamp.Pool {
		return stamp.NewPool(stamp.Config{DrawSalt: func() protocol.Hash { return protocol.Hash{} }, WakeEngine: func() {}})
	}
	synctest.Test(t, func(t *testing.T) {
		owner, carrier := newPool(), newPool()
		request, err := owner.AddLeaves(protocol.NewNonceLeaf([]byte{1}))
		require.NoError(t, err)
		certificates := network.BuildChain(3, nil)
		for _, certificate := range certificates[:2] {
			owner.CutTree(certificate.Header.Batch)
			for _, send := range owner.HandleCommits([]stamp.Commit{{Certificate: certificate}}).Sends {
				carrier.HandleMessage(0, send.Body)
			}
		}
		root, _ := carrier.CutTree(3)
		tree := protocol.NewStampsTree([]protocol.Hash{*root})
		certificates[2].Header.StampsRoot = tree.GetRoot()
		proof := carrier.HandleCommits([]stamp.Commit{{Certificate: certificates[2], StampPath: new(tree.BuildPath(0))}}).Proofs[0].Body.(*wire.CarryProof)
		owner.HandleCommits([]stamp.Commit{{Certificate: certificates[2]}})

		service := New(network.Trust, owner, nil, feed.New(network.Trust, emptyArchive{}), nil)
		service.feed.PublishCertificate(certificates[1])
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go service.RunReceipts(ctx)
		service.HandleMessage(1, proof)
		select {
		case <-request.GetPublished():
			require.Fail(t, "the receipt of batch=3 preceded its delivery")
		case <-time.After(time.Minute):
		}
		service.feed.PublishCertificate(certificates[2])
		<-request.GetPublished()
		require.Same(t, certificates[2], request.GetInclusion().Certificate)
	})
}
