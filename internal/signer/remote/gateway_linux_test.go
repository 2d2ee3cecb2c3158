package remote_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

func getProblemType(t *testing.T, err error) document.ProblemType {
	problem, isProblem := errors.AsType[*document.Problem](err)
	require.True(t, isProblem, "error=%v", err)
	return problem.Type
}

// Member 0 has a remote signer, and the others have local keys.
func TestStorageSignaturesMakeASealFinal(t *testing.T) {
	t.Parallel()
	parameters := nodetest.GetGatewayParameters()
	for _, parameters.RoundLeadMillis = range []uint32{0, parameters.RoundLeadMillis} {
		t.Run(fmt.Sprintf("lead=%d", parameters.RoundLeadMillis), func(t *testing.T) { sealWithStorageSignatures(t, parameters) })
	}
}

func sealWithStorageSignatures(t *testing.T, parameters protocol.Parameters) {
	f := createFixture(t, parameters)
	f.createSigner(0).startProcess()
	f.StartAll()
	f.waitUntilVoting(0)
	verifier, digest := f.Trust.GetLatestVerifier(), protocol.Hash{1}
	// A stall of a busy machine can close the batch at any step.
	isTransient := func(err error) bool {
		problem, isProblem := errors.AsType[*document.Problem](err)
		return err != nil && (!isProblem || problem.Status >= 500 || problem.Type == document.ProblemSealTooLate)
	}
	sealNextBatch := func() (isSealed bool) {
		certificate := f.WaitForProgress(0, 1)
		var shares []protocol.MemberShare
		for index := range protocol.ComputeStorerThreshold(len(f.Members)) {
			f.WaitForBatch(index, certificate.Batch)
			share, err := f.NewSealingClient(index).SignForGateway(t.Context(), protocol.GatewayStorage, certificate.Batch, digest)
			_, conflictErr := f.NewSealingClient(index).SignForGateway(t.Context(), protocol.GatewayStorage, certificate.Batch, protocol.Hash{2})
			if isTransient(err) || isTransient(conflictErr) {
				return false
			}
			require.NoError(t, err)
			require.Equal(t, document.ProblemSealConflict, getProblemType(t, conflictErr))
			shares = append(shares, protocol.MemberShare{SignerIndex: index, Share: protocol.VoteShare(share)})
		}
		f.WaitForBatch(int(certificate.Leader), certificate.Batch)
		leader := f.NewSealingClient(int(certificate.Leader))
		insufficient, _ := verifier.AggregateAvailability(certificate.Batch, digest, shares[1:])
		for _, invalid := range []*protocol.Availability{nil, insufficient} {
			_, err := leader.SealBatchWithAvailability(t.Context(), certificate.Batch, digest, invalid)
			if isTransient(err) {
				return false
			}
			require.Equal(t, document.ProblemInvalidParameter, getProblemType(t, err))
		}
		availability, isValid := verifier.AggregateAvailability(certificate.Batch, digest, shares)
		require.True(t, isValid)
		_, err := leader.SealBatchWithAvailability(t.Context(), certificate.Batch, digest, availability)
		if isTransient(err) {
			return false
		}
		require.NoError(t, err)
		seal, err := leader.WaitForSeal(t.Context(), certificate.Batch)
		require.NoError(t, err)
		return seal.CoversDigest(digest)
	}
	for attemptCount := 1; !sealNextBatch(); attemptCount++ {
		require.Less(t, attemptCount, 20)
	}
}
