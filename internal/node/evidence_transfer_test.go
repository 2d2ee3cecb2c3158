package node_test

import (
	"crypto/rand"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/storage/archive"
	"laketon.example/laketon/internal/storage/evidencelog"
)

func TestDepartedMemberTransfersItsProof(t *testing.T) {
	t.Parallel()
	cluster := nodetest.StartCluster(t, 5, nodetest.GetParameters())
	leaver, accusedID, header := cluster.Members[4], cluster.Members[3].ID, cluster.WaitForBatch(0, 1).GetDecoded().Header
	applyFirstChange(t, cluster, protocol.Change{Leaving: []protocol.MemberID{leaver.ID}})
	cluster.WaitForStatus(4, func(status *document.Status) bool { return status.Reason == "not_a_member" && status.PeerCount == 0 })
	cluster.StopMember(4)

	first := cluster.CertifyHeader(&header).BuildCommit()
	header.TimeUnixMillis++
	proof := evidence.Proof{Evidence: protocol.NewEvidence(first, cluster.CertifyHeader(&header).BuildCommit()), Accused: []protocol.MemberID{accusedID}}
	require.NoError(t, evidencelog.SaveFindings(nil, leaver.Config.DataDirectory, evidencelog.Findings{Proofs: []evidence.Proof{proof}}))
	cluster.StartMember(4)
	cluster.WaitForStatus(0, func(*document.Status) bool {
		_, err := cluster.Members[0].Client.GetEvidence(t.Context(), accusedID)
		return err == nil
	})
}

func TestHalvesOfTwoDepartedMembersAreProved(t *testing.T) {
	t.Parallel()
	cluster := nodetest.StartCluster(t, 6, nodetest.GetParameters())
	header := cluster.WaitForBatch(0, 1).GetDecoded().Header
	applyFirstChange(t, cluster, protocol.Change{Leaving: []protocol.MemberID{cluster.Members[4].ID, cluster.Members[5].ID}})
	// No remaining member has a statement of this round in the first member set.
	header.Round = cluster.WaitForProgress(0, 2).GetDecoded().Header.Round + 10
	for _, index := range []int{4, 5} {
		cluster.WaitForStatus(index, func(status *document.Status) bool { return status.Reason == "not_a_member" && status.PeerCount == 0 })
		cluster.StopMember(index)
		header.TimeUnixMillis++
		half := cluster.CertifyHeader(&header).BuildCommit()
		require.NoError(t, evidencelog.WriteEarlierFile(cluster.Members[index].Config.DataDirectory, []evidence.Record{{Statement: half.Statement, Aggregate: half, Class: evidence.ClassShared, IsUnexpected: true}}))
		cluster.StartMember(index)
	}
	cluster.WaitForStatus(0, func(*document.Status) bool {
		_, err := cluster.Members[0].Client.GetEvidence(t.Context(), cluster.Members[3].ID)
		return err == nil
	})
}

func TestDepartedMemberUploadsRoundCertificateThatConflictsWithAClaim(t *testing.T) {
	t.Parallel()
	cluster := nodetest.StartCluster(t, 5, nodetest.GetParameters())
	leaver, header := cluster.Members[4], cluster.WaitForBatch(0, 1).GetDecoded().Header
	applyFirstChange(t, cluster, protocol.Change{Leaving: []protocol.MemberID{leaver.ID}})
	cluster.WaitForStatus(4, func(status *document.Status) bool { return status.Reason == "not_a_member" && status.PeerCount == 0 })
	cluster.StopMember(4)
	cluster.StopMember(0)

	// Member 0 announces the votes for the certified header, and the leaver's archive has a skip certificate of that round.
	announced := cluster.CertifyHeader(&header).BuildCommit()
	require.NoError(t, evidencelog.WriteEarlierFile(cluster.Members[0].Config.DataDirectory, []evidence.Record{{Statement: announced.Statement, Aggregate: announced, Class: evidence.ClassShared, IsUnexpected: true}}))
	stored, err := archive.Open(getArchiveDirectory(leaver), archive.Options{NetworkID: cluster.Trust.GetVerifier(0).NetworkID})
	require.NoError(t, err)
	require.NoError(t, stored.PutRoundCertificate(0, cluster.SignVotes(protocol.Statement{Type: protocol.TypeSkip, MemberSetHash: header.MemberSetHash, Round: announced.Round})))
	require.NoError(t, stored.Close())
	cluster.StartMember(0)
	cluster.StartMember(4)
	cluster.WaitForStatus(0, func(*document.Status) bool {
		_, err := cluster.Members[0].Client.GetEvidence(t.Context(), cluster.Members[3].ID)
		return err == nil
	})
}

func TestDepartedMemberReachesMovedMember(t *testing.T) {
	t.Parallel()
	requireProofAfterMove(t, func(*nodetest.Cluster) {})
}

func TestDepartedMemberReachesMemberThatRotatedAndMoved(t *testing.T) {
	t.Parallel()
	requireProofAfterMove(t, func(cluster *nodetest.Cluster) {
		mover, genesis := cluster.Members[0], cluster.Trust.GetVerifier(0)
		generations, err := config.LoadOnlineKeys(mover.Config.KeyFile)
		require.NoError(t, err)
		seeds, err := signer.GenerateOnlineSeeds(rand.Reader)
		require.NoError(t, err)
		require.NoError(t, atomicfile.WriteFile(mover.Config.KeyFile, config.EncodeOnlineKeys(append(generations, config.KeyGeneration{KeySequence: 1, Seeds: seeds})), 0o600))
		owner, err := config.LoadOwnerKey(filepath.Join(filepath.Dir(mover.ConfigFile), config.OwnerKeyFileName))
		require.NoError(t, err)
		cluster.StartMember(0)
		cluster.WaitForStatus(0, func(status *document.Status) bool { return status.State == "voting" && status.PeerCount == 3 })
		previousHash := cluster.WaitForProgress(0, 2).GetDecoded().Header.MemberSetHash
		_, err = cluster.NewSealingClient(0).SubmitRotation(t.Context(), owner.SignRotation(genesis.NetworkID, genesis.MemberSet.FindMember(mover.ID), 1, signer.NewOnlineKeys(seeds)))
		require.NoError(t, err)
		cluster.WaitForStatus(0, func(*document.Status) bool {
			latest, err := mover.Client.GetLatestBatch(t.Context())
			return err == nil && latest.GetDecoded().Header.MemberSetHash != previousHash
		})
		cluster.StopMember(0)
	})
}

// requireProofAfterMove gives a leaver and member 0 the halves of a conflict. It calls beforeMove while both are stopped, and then changes the address of member 0.
func requireProofAfterMove(t *testing.T, beforeMove func(*nodetest.Cluster)) {
	cluster := nodetest.StartCluster(t, 5, nodetest.GetParameters())
	leaver, mover, header := cluster.Members[4], cluster.Members[0], cluster.WaitForBatch(0, 1).GetDecoded().Header
	applyFirstChange(t, cluster, protocol.Change{Leaving: []protocol.MemberID{leaver.ID}})
	cluster.WaitForStatus(4, func(status *document.Status) bool { return status.Reason == "not_a_member" && status.PeerCount == 0 })
	// Member 0 does not announce its half, and no other member has a statement of this round in the first member set.
	header.Round = cluster.WaitForProgress(0, 2).GetDecoded().Header.Round + 10
	for _, index := range []int{0, 4} {
		cluster.StopMember(index)
		header.TimeUnixMillis++
		half := cluster.CertifyHeader(&header).BuildCommit()
		require.NoError(t, evidencelog.WriteEarlierFile(cluster.Members[index].Config.DataDirectory, []evidence.Record{{Statement: half.Statement, Aggregate: half, Class: evidence.ClassShared, IsUnexpected: index == 4}}))
	}
	beforeMove(cluster)
	addresses, err := devnet.AssignLoopbackAddresses(1, 0)
	require.NoError(t, err)
	mover.Config.PeerListenAddress, mover.Config.AdvertisedAddress = addresses[0].Peer, addresses[0].Peer
	cluster.StartMember(0)
	cluster.StartMember(4)
	cluster.WaitForStatus(0, func(*document.Status) bool {
		_, err := mover.Client.GetEvidence(t.Context(), cluster.Members[3].ID)
		return err == nil
	})
}
