package stamp_test

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/stamp"
	"laketon.example/laketon/internal/wire"
)

type testPool struct {
	*stamp.Pool
	wakeCount int
}

func newTestPool() *testPool {
	pool := &testPool{}
	salt := protocol.Hash{}
	pool.Pool = stamp.NewPool(stamp.Config{
		DrawSalt:   func() protocol.Hash { salt = sha256.Sum256(salt[:]); return salt },
		WakeEngine: func() { pool.wakeCount++ },
	})
	return pool
}

func listLeaves(count int) []protocol.StampLeaf {
	leaves := make([]protocol.StampLeaf, count)
	for index := range leaves {
		leaves[index] = protocol.NewNonceLeaf(fmt.Append(nil, index))
	}
	return leaves
}

func (pool *testPool) addRequest(t testing.TB, leafCount int) stamp.Request {
	request, err := pool.AddLeaves(listLeaves(leafCount)...)
	require.NoError(t, err)
	return request
}

// buildCommit returns a commit of batch whose header covers root, or nothing if that is nil.
func buildCommit(batch uint64, root *protocol.Hash) stamp.Commit {
	commit := stamp.Commit{Certificate: &protocol.LeaderCertificate{Header: protocol.Header{Batch: batch}}}
	if root != nil {
		tree := protocol.NewStampsTree([]protocol.Hash{{1}, *root, {2}})
		commit.Certificate.Header.StampsRoot, commit.StampPath = tree.GetRoot(), new(tree.BuildPath(1))
	}
	return commit
}

// runBatch cuts the tree and commits a header that covers it if isIncluded is set.
func (pool *testPool) runBatch(batch uint64, isIncluded bool) stamp.Output {
	root, _ := pool.CutTree(batch)
	if !isIncluded {
		root = nil
	}
	return pool.HandleCommits([]stamp.Commit{buildCommit(batch, root)})
}

// ignoreRoot cuts the tree in time and commits a header without it.
func (pool *testPool) ignoreRoot(batch uint64) {
	pool.CutTree(batch)
	commit := buildCommit(batch, nil)
	commit.IsStampRootIgnored = true
	pool.HandleCommits([]stamp.Commit{commit})
}

func requireReceipts(t *testing.T, request stamp.Request, leafCount int, expectedBatch uint64) {
	t.Helper()
	inclusion := request.GetInclusion()
	require.NotNil(t, inclusion)
	require.Equal(t, expectedBatch, inclusion.Certificate.Header.Batch)
	for index, leaf := range listLeaves(leafCount) {
		paths := append(protocol.PathChain{request.BuildPath(index)}, inclusion.Paths...)
		require.NoError(t, paths.VerifyInclusion(leaf.ComputeHash(), &inclusion.Certificate.Header))
	}
}

func TestHeaderCoversOnlyEarlierRequests(t *testing.T) {
	pool, leafCounts := newTestPool(), []int{1, 126, 1, 1024, 3, 2}
	var requests []stamp.Request
	for _, leafCount := range leafCounts {
		requests = append(requests, pool.addRequest(t, leafCount))
	}
	root, isCarrying := pool.CutTree(1)
	require.False(t, isCarrying)
	late := pool.addRequest(t, 1)
	require.Len(t, pool.HandleCommits([]stamp.Commit{buildCommit(1, root)}).Covered, 3)
	for index, request := range requests {
		requireReceipts(t, request, leafCounts[index], 1)
	}
	require.Nil(t, late.GetInclusion())

	require.Empty(t, pool.runBatch(2, false).Sends, "one miss needs no carrying")
	pool.runBatch(3, true)
	requireReceipts(t, late, 1, 3)
	require.False(t, pool.HasPending())
	require.Equal(t, 1, pool.wakeCount)
}

func TestEitherCutOfRetriedBatchMayBeCertified(t *testing.T) {
	for _, isRepeated := range []bool{false, true} {
		pool := newTestPool()
		early := pool.addRequest(t, 1)
		firstRoot, _ := pool.CutTree(1)
		late := pool.addRequest(t, 2)
		root, _ := pool.CutTree(1)
		if isRepeated {
			root = firstRoot
		}
		pool.HandleCommits([]stamp.Commit{buildCommit(1, root)})
		requireReceipts(t, early, 1, 1)
		require.Equal(t, isRepeated, late.GetInclusion() == nil)
	}
}

// After a late certificate, one call of the engine both commits a batch and cuts for the next.
func TestNextCutMayPrecedeCommit(t *testing.T) {
	pool := newTestPool()
	early := pool.addRequest(t, 1)
	pool.HandleMessage(7, &wire.CarryRequest{})
	firstRoot, _ := pool.CutTree(1)
	late := pool.addRequest(t, 2)
	secondRoot, _ := pool.CutTree(2)
	require.Len(t, pool.HandleCommits([]stamp.Commit{buildCommit(1, firstRoot)}).Proofs, 1)
	requireReceipts(t, early, 1, 1)
	require.Empty(t, pool.HandleCommits([]stamp.Commit{buildCommit(2, secondRoot)}).Proofs)
	requireReceipts(t, late, 2, 2)

	pool.addRequest(t, 1)
	pool.CutTree(4)
	commit := buildCommit(3, nil)
	commit.IsStampRootIgnored = true
	require.Empty(t, pool.HandleCommits([]stamp.Commit{commit}).Sends, "the request is not due before batch=4")
}

func TestRepeatedNonceGivesNewRoot(t *testing.T) {
	pool := newTestPool()
	request := pool.addRequest(t, 1)
	first, _ := pool.CutTree(1)
	pool.CancelRequest(request)
	pool.addRequest(t, 1)
	second, _ := pool.CutTree(2)
	require.NotEqual(t, *first, *second)
}

func TestLeafLimitAndCancellation(t *testing.T) {
	pool := newTestPool()
	large, small := pool.addRequest(t, stamp.MaxPendingLeafCount-1), pool.addRequest(t, 1)
	_, err := pool.AddLeaves(listLeaves(1)...)
	require.ErrorIs(t, err, stamp.ErrFull)
	pool.CancelRequest(large)
	remaining := pool.addRequest(t, 2)
	pool.CancelRequest(small)
	pool.runBatch(1, true)
	requireReceipts(t, remaining, 2, 1)

	pool.CancelRequest(pool.addRequest(t, 1))
	require.False(t, pool.HasPending())
	root, _ := pool.CutTree(2)
	require.Nil(t, root)
}

func TestCarrierReturnsProof(t *testing.T) {
	for _, isProofFirst := range []bool{false, true} {
		owner, carrier := newTestPool(), newTestPool()
		request := owner.addRequest(t, 5)
		carrier.addRequest(t, 2)
		owner.runBatch(1, false)
		sends := owner.runBatch(2, false).Sends
		require.Len(t, sends, 1)
		require.Equal(t, 12, sends[0].SampleSize)
		carrier.HandleMessage(7, sends[0].Body)

		root, isCarrying := carrier.CutTree(3)
		require.False(t, isCarrying)
		commit := buildCommit(3, root)
		sends = carrier.HandleCommits([]stamp.Commit{commit}).Proofs
		require.Len(t, sends, 1)
		require.Equal(t, protocol.MemberID(7), sends[0].To)
		require.False(t, carrier.HasPending())

		forged := *sends[0].Body.(*wire.CarryProof)
		forged.StampPath.LeafIndex--
		owner.HandleMessage(1, &forged)
		if isProofFirst {
			owner.HandleMessage(2, sends[0].Body)
		}
		owner.HandleCommits([]stamp.Commit{{Certificate: commit.Certificate}})
		if !isProofFirst {
			owner.HandleMessage(1, sends[0].Body)
			require.Nil(t, request.GetInclusion(), "a peer has one attempt")
			owner.HandleMessage(2, sends[0].Body)
		}
		requireReceipts(t, request, 5, 3)
	}
}

func TestOnlyIgnoredRootGoesToEveryone(t *testing.T) {
	for _, isIgnored := range []bool{false, true} {
		owner, carrier := newTestPool(), newTestPool()
		owner.addRequest(t, 1)
		for batch := range uint64(5) {
			owner.CutTree(batch + 1)
			commit := buildCommit(batch+1, nil)
			commit.IsStampRootIgnored = isIgnored
			for _, send := range owner.HandleCommits([]stamp.Commit{commit}).Sends {
				require.Equal(t, isIgnored && batch > 0, send.SampleSize == protocol.MaxMemberCount)
				carrier.HandleMessage(1, send.Body)
			}
		}
		carrier.ignoreRoot(6)
		root, isCarrying := carrier.CutTree(7)
		require.NotNil(t, root)
		require.Equal(t, isIgnored, isCarrying)
	}
}

func TestLateRootGoesToEveryoneOnlyWhileHeadersAreOnSchedule(t *testing.T) {
	pool := newTestPool()
	pool.addRequest(t, 1)
	var broadcastBatches []uint64
	for batch := uint64(1); batch <= 12; batch++ {
		pool.CutTree(batch)
		commit := buildCommit(batch, nil)
		commit.IsOnSchedule = batch != 5 && batch != 12
		for _, send := range pool.HandleCommits([]stamp.Commit{commit}).Sends {
			if send.SampleSize == protocol.MaxMemberCount {
				broadcastBatches = append(broadcastBatches, batch)
			}
		}
	}
	require.Equal(t, []uint64{10, 11}, broadcastBatches)
}

func TestCarryRequestsCostOneReplyPerPeerAndExpire(t *testing.T) {
	pool := newTestPool()
	for index := range 1000 {
		pool.HandleMessage(protocol.MemberID(index%10), &wire.CarryRequest{Root: protocol.Hash{byte(index)}})
	}
	require.Len(t, pool.runBatch(1, true).Proofs, 10)
	pool.HandleMessage(1, &wire.CarryRequest{})
	for batch := range uint64(4) {
		require.True(t, pool.HasPending())
		require.Empty(t, pool.runBatch(2+batch, false).Proofs)
	}
	require.False(t, pool.HasPending())
}

func TestCarrierAuditsOnlyAfterItsOwnRootWasIgnored(t *testing.T) {
	pool := newTestPool()
	requestAudit := func(batch uint64) (requiresAudit bool) {
		pool.HandleMessage(1, &wire.CarryRequest{Root: protocol.Hash{byte(batch)}, RequiresAudit: true})
		_, requiresAudit = pool.CutTree(batch)
		return requiresAudit
	}
	require.False(t, requestAudit(1))
	pool.runBatch(1, true)
	require.False(t, requestAudit(2))
	pool.runBatch(2, false)
	require.False(t, requestAudit(3), "batch=2 was late")
	pool.ignoreRoot(3)
	require.True(t, requestAudit(4))
	pool.runBatch(4, false)
	require.True(t, requestAudit(5), "a late batch does not lift the audit")
	root, _ := pool.CutTree(5)
	audited := buildCommit(5, root)
	audited.IsPathFromAudit = true
	pool.HandleCommits([]stamp.Commit{audited, buildCommit(6, nil)})
	require.True(t, requestAudit(7), "the coordinator has still sent no path")
	pool.runBatch(7, true)
	require.False(t, requestAudit(8))
}

// BenchmarkFalseCarryRequests measures one batch in which 333 members each request carrying.
func BenchmarkFalseCarryRequests(b *testing.B) {
	pool := newTestPool()
	for batch := uint64(1); b.Loop(); batch++ {
		for owner := range protocol.MemberID(333) {
			pool.HandleMessage(owner, &wire.CarryRequest{RequiresAudit: true})
		}
		for _, proof := range pool.runBatch(batch, true).Proofs {
			codec.Encode(&wire.Message{Body: proof.Body})
		}
	}
}

// BenchmarkCutTree measures the voting loop's work for one cut.
func BenchmarkCutTree(b *testing.B) {
	for _, leafCount := range []int{1, 1600, stamp.MaxPendingLeafCount} {
		b.Run(fmt.Sprintf("leaves=%d", leafCount), func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				pool := newTestPool()
				for _, leaf := range listLeaves(leafCount) {
					_, _ = pool.AddLeaves(leaf)
				}
				b.StartTimer()
				pool.CutTree(1)
			}
		})
	}
}
