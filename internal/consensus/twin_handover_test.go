package consensus_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/signer"
)

// emptyArchive implements the methods that a start calls without archived batches.
type emptyArchive struct{ consensus.Archive }

func (emptyArchive) ReadLatestRun(uint64, int) ([]protocol.LeaderCertificate, error) { return nil, nil }

func (emptyArchive) ReadRoundCertificates(uint32, uint64, uint64, func(*protocol.SignedStatement) error) error {
	return nil
}

// Expected failure: the vote log holds a certificate of a member set 1 that no genuine handover supplies.
func TestKnownIssueVoteInForgedSetBlocksRestoration(t *testing.T) {
	isRestoring := func(isForged bool) bool {
		m, genuine := startBeforeHandover(t)
		logged := genuine
		if isForged {
			epoch, next := testnet.New(4, 1, parameters).HandOver(testnet.Edit{Rotating: []protocol.MemberID{1}}, nil)
			logged = slices.Concat(epoch, next.BuildChain(1, nil))
		}
		require.NoError(t, m.engine.RestoreState(consensus.StoredState{
			Archive: emptyArchive{}, Logged: []signer.Request{{Attachment: codec.Encode(buildChain(logged, 5, 5))}},
		}))
		m.learnHandover()
		m.deliverChain(buildChain(genuine, 4, 7))
		require.EqualValues(t, 7, m.engine.GetStatus().Batch)
		return m.engine.IsRestoring()
	}
	require.False(t, isRestoring(false), "control: the logged member set is genuine")
	knownissue.RequireReproduced(t, isRestoring(true))
}

func (emptyArchive) FindRunEnd(batch uint64) uint64 { return batch }
