package leader

import (
	"testing"

	"laketon.example/laketon/internal/gateway/chain"
	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
)

// Each liar sends the largest run that the leader admits.
func TestKnownIssueFloodOfRunsLimitsHonestRun(t *testing.T) {
	const memberCount, maxBatchSize, honestSize = 300, 8 << 20, 128 << 10
	parameters := protocol.GetDefaultParameters().UpgradeFormat(80)
	parameters.MaxBatchMiB = 8
	runs := newCollection(&chain.Batch{Verifier: testnet.New(memberCount, 1, parameters).Verifier, Parameters: parameters}, maxBatchSize, nil)
	liarCount := protocol.MemberID(protocol.ComputeFaultLimit(memberCount))
	for member := range liarCount {
		for size := maxBatchSize / 4; runs.admitRun(member, size) != nil; {
			size -= 1024
		}
	}
	knownissue.RequireReproduced(t, runs.admitRun(liarCount, honestSize) != nil)
}
