package consensus_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// Certificates reach the evidence machine only through Actions.Certificates.
func TestKnownIssueRedundantCertificateIsNoEvidence(t *testing.T) {
	const furtherSigner = 3
	isSignerReported := func(signerLists ...[]int) bool {
		network := testnet.New(4, 1, parameters)
		m, header := startWithLostLog(t, network), &network.BuildChain(1, nil)[0].Header
		var reported []consensus.RoundCertificate
		for _, signers := range signerLists {
			m.engine.HandleMessage(m.now, 1, &wire.Message{Body: &wire.Certificate{SignedStatement: *network.CertifyHeader(header, signers...).BuildCommit(), Header: header}})
			for range 3 {
				actions := m.engine.AdvanceState(m.now)
				reported = append(reported, actions.Certificates...)
				for _, job := range actions.Jobs {
					job.Run()
					m.engine.HandleVerified(m.now, job)
				}
			}
		}
		require.NotEmpty(t, reported)
		return slices.ContainsFunc(reported, func(certificate consensus.RoundCertificate) bool { return certificate.Signers.Contains(furtherSigner) })
	}
	require.True(t, isSignerReported([]int{1, 2, furtherSigner}), "control: the certificate is the first of its round")
	knownissue.RequireReproduced(t, !isSignerReported([]int{0, 1, 2}, []int{1, 2, furtherSigner}))
}

func TestKnownIssueRestartedLeaderCannotSeal(t *testing.T) {
	requestSeal := func(isRestarted bool) error {
		m := passHorizon(t)
		if isRestarted {
			m.restartProcess()
			m.deliverChain(buildChain(testnet.New(4, 1, parameters).BuildChain(5, nil), 1, 5))
			m.deliverReplies(true, 1, 2, 3)
		}
		m.runFor(4 * time.Second)
		require.EqualValues(t, 5, m.engine.GetStatus().Batch)
		return m.engine.RequestSeal(m.now, 5, protocol.Hash{1})
	}
	require.NoError(t, requestSeal(false), "control: no restart")
	knownissue.RequireReproduced(t, errors.Is(requestSeal(true), consensus.ErrCannotSign))
}
