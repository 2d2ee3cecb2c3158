package remote_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/wire"
)

// commitBlocker holds a cluster between the prepare and the commit certificate of a batch.
type commitBlocker struct {
	mutex sync.Mutex
	// While isArmed, the commit votes of each round from firstRound on are lost. firstRound is 0 until the first.
	isArmed               bool
	firstRound, lastRound uint64
	// headers holds the proposed headers by hash, and blocked the hashes of the lost votes.
	headers map[protocol.Hash]*protocol.Header
	blocked map[protocol.Hash]bool
	// child is a prepared header whose parent is blocked, or nil.
	child *protocol.Header
}

func (blocker *commitBlocker) observeMessage(body wire.Body, _ bool) {
	blocker.mutex.Lock()
	defer blocker.mutex.Unlock()
	switch body := body.(type) {
	case *wire.Proposal:
		blocker.headers[body.Statement.HeaderHash] = &body.Header
		blocker.lastRound = max(blocker.lastRound, body.Statement.Round)
	case *wire.Certificate:
		if header := blocker.headers[body.HeaderHash]; body.Type == protocol.TypePrepare && header != nil && blocker.blocked[header.ParentHash] {
			blocker.child = header
		}
	}
}

func (blocker *commitBlocker) isDropped(body wire.Body) bool {
	blocker.mutex.Lock()
	defer blocker.mutex.Unlock()
	vote, isVote := body.(*wire.Vote)
	if !blocker.isArmed || !isVote || vote.Statement.Type != protocol.TypeCommit || vote.Statement.Round < blocker.firstRound {
		return false
	}
	blocker.blocked[vote.Statement.HeaderHash] = true
	return true
}

func (blocker *commitBlocker) setArmed(isArmed bool) {
	blocker.mutex.Lock()
	defer blocker.mutex.Unlock()
	blocker.isArmed, blocker.firstRound, blocker.child = isArmed, blocker.lastRound+1, nil
	clear(blocker.blocked)
}

// waitForChild blocks the commit votes, and returns the child that is prepared nonetheless.
func (blocker *commitBlocker) waitForChild(t *testing.T) (child *protocol.Header) {
	blocker.setArmed(true)
	require.Eventually(t, func() bool {
		blocker.mutex.Lock()
		defer blocker.mutex.Unlock()
		child = blocker.child
		return child != nil
	}, nodetest.Timeout, time.Millisecond)
	return child
}

// Three of the five members have remote signers, so every quorum needs both kinds.
func TestPipelinedClusterRestartsWithUncommittedParentAndHandsOver(t *testing.T) {
	t.Parallel()
	const memberCount, signerCount, leaver = 5, 3, 4
	f := &fixture{nodetest.CreateCluster(t, memberCount, nodetest.GetParameters()), t}
	blocker := &commitBlocker{headers: make(map[protocol.Hash]*protocol.Header), blocked: make(map[protocol.Hash]bool)}
	var signers []*signerProcess
	for index, member := range f.Members {
		require.NoError(t, devnet.EnablePipelinedRound(&devnet.Manifest{Members: []devnet.Member{member.Member}}))
		member.Config.IsPipelined = true
		if index < signerCount {
			signers = append(signers, f.createSigner(index).startProcess())
		}
		f.insertPeerFilter(index, blocker.observeMessage).isDropped = blocker.isDropped
	}
	f.StartAll()
	child := blocker.waitForChild(t)
	for index := range f.Members {
		f.StopMember(index)
	}
	blocker.setArmed(false)
	for _, process := range signers {
		process.stopProcess()
		process.startProcess()
	}
	f.StartAll()
	for index := range f.Members {
		require.Equal(t, child.ParentHash, f.WaitForBatch(index, child.Batch-1).HeaderHash)
	}

	f.submitChange(protocol.Change{Leaving: []protocol.MemberID{f.Members[leaver].ID}})
	f.waitForReason(leaver, "not_a_member")
	f.StopMember(leaver)
	f.WaitForStatus(0, func(status *document.Status) bool { return status.State == document.StateVoting })
	require.NotEqual(t, child.MemberSetHash, blocker.waitForChild(t).MemberSetHash)
	blocker.setArmed(false)
	f.WaitForProgress(0, 3)
}
