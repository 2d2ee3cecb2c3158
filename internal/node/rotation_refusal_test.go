package node_test

import (
	"crypto/rand"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/signer"
)

func TestNodeRefusesOwnRotationUntilItHasTheKeys(t *testing.T) {
	t.Parallel()
	cluster := nodetest.StartCluster(t, 4, nodetest.GetParameters())
	member, genesis := cluster.Members[0], cluster.Trust.GetVerifier(0)
	cluster.WaitForStatus(0, func(status *document.Status) bool { return status.State == "voting" && status.PeerCount == 3 })
	seeds, err := signer.GenerateOnlineSeeds(rand.Reader)
	require.NoError(t, err)
	owner, err := config.LoadOwnerKey(filepath.Join(filepath.Dir(member.ConfigFile), config.OwnerKeyFileName))
	require.NoError(t, err)
	rotation := owner.SignRotation(genesis.NetworkID, genesis.MemberSet.FindMember(member.ID), 1, signer.NewOnlineKeys(seeds))
	_, err = cluster.NewSealingClient(0).SubmitRotation(t.Context(), rotation)
	require.ErrorContains(t, err, "lacks the keys with key_sequence=1")

	generations, err := config.LoadOnlineKeys(member.Config.KeyFile)
	require.NoError(t, err)
	require.NoError(t, atomicfile.WriteFile(member.Config.KeyFile, config.EncodeOnlineKeys(append(generations, config.KeyGeneration{KeySequence: 1, Seeds: seeds})), 0o600))
	_, err = cluster.NewSealingClient(0).SubmitRotation(t.Context(), rotation)
	require.NoError(t, err)
}
