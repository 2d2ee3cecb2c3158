package remote_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/signer/remote"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

func (f *fixture) waitForFirstHandover() {
	f.t.Helper()
	f.waitUntil(func() bool {
		return f.Members[0].Client.FetchHandovers(f.t.Context()) == nil && f.Trust.GetHandover(1) != nil
	})
}

// serveCertificateOnly shows the first handover's certificate at address until stopServer is called. It declines and counts the other queries.
func (f *fixture) serveCertificateOnly(address string) (declinedCount *atomic.Int64, stopServer func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var server sync.WaitGroup
	declinedCount, stopServer = new(atomic.Int64), func() {
		cancel()
		server.Wait()
	}
	f.t.Cleanup(stopServer)
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	require.NoError(f.t, err)
	response := codec.Encode(&wire.HandoverResponse{Number: 1, Certificate: f.Trust.GetHandover(1).Certificate})
	server.Go(func() {
		transport.ServeQueries(ctx, listener, 16, f.Trust.GetVerifier(0).NetworkID, func(_ string, encoded []byte) []byte {
			decoded, _ := wire.DecodeQuery(encoded)
			if _, isHandoverRequest := decoded.(*wire.HandoverRequest); isHandoverRequest {
				return response
			}
			declinedCount.Add(1)
			return nil
		})
	})
	return declinedCount, stopServer
}

// startEmptyStandby starts a node without any file of the member at index, and returns its index.
func (f *fixture) startEmptyStandby(index int) int {
	standby := f.addStandby(index)
	f.Members[standby].Config.VoteLogFile = filepath.Join(f.t.TempDir(), "votes.log")
	f.StartMember(standby)
	return standby
}

// waitForSharedAddress returns once the node at index has published address to its signer.
func (f *fixture) waitForSharedAddress(index int, address string) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var sessions sync.WaitGroup
	defer sessions.Wait()
	defer cancel()
	reader := &remote.Client{
		Config: f.Members[index].Config.Signer, NetworkID: f.Trust.GetVerifier(0).NetworkID, Logger: f.Members[index].Environment.Logger,
		ReadWallClock: time.Now, HandleChange: func() {},
	}
	sessions.Go(func() { reader.RunSessions(ctx) })
	f.waitUntil(func() (isShared bool) {
		if session := reader.GetStatus().Session; session != nil {
			_, _ = session.ReadPages(remote.TopicMember, new(uint64), func(content []byte) { isShared = isShared || bytes.Contains(content, []byte(address)) })
		}
		return isShared
	})
}

// The only port that answers shows the handover's certificate, and declines its page.
func TestNewStandbyGetsWithheldHandoverFromSigner(t *testing.T) {
	t.Parallel()
	f := createFixture(t, nodetest.GetParameters())
	f.createSigner(2).startProcess()
	f.StartAll()
	f.submitParameterChange()
	f.waitForFirstHandover()
	f.requireVotes(2)
	f.stopMembers(0, 1, 2)
	f.serveCertificateOnly(f.Members[0].Config.PeerListenAddress)
	f.WaitForStatus(f.startEmptyStandby(2), func(*document.Status) bool { return true })
}

// Expected failure: the node reads the signer's address records only after its wait (journal/bugs/new-node-ignores-signer-addresses.md).
func TestKnownIssueLiarHoldsNewNodeDespiteSignerAddresses(t *testing.T) {
	t.Parallel()
	f := createFixture(t, nodetest.GetParameters())
	f.createSigner(2).startProcess()
	genesisAddress := f.Members[0].Config.PeerListenAddress
	var movedAddresses []string
	for _, index := range []int{0, 1, 3} {
		configuration, address := f.Members[index].Config, f.drawAddresses().Peer
		configuration.PeerListenAddress, configuration.AdvertisedAddress, configuration.BootstrapAddresses = address, address, slices.Clone(movedAddresses)
		movedAddresses = append(movedAddresses, address)
	}
	f.StartAll()
	for index := range 4 {
		f.WaitForStatus(index, func(status *document.Status) bool {
			return status.State == document.StateVoting && status.PeerCount == 3
		})
	}
	f.waitForSharedAddress(2, movedAddresses[0])
	f.StopMember(2)
	f.submitParameterChange()
	f.waitForFirstHandover()

	declinedCount, stopLiar := f.serveCertificateOnly(genesisAddress)
	standby := f.startEmptyStandby(2)
	// The peer port opens with the last phase of the fetch, in which the node asks every address that it has.
	f.waitUntil(func() bool {
		connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", f.Members[standby].Config.PeerListenAddress)
		return err == nil && connection.Close() == nil
	})
	expectedCount, hasStarted := declinedCount.Load()+5, false
	f.waitUntil(func() bool {
		_, err := f.Members[standby].Client.GetStatus(t.Context())
		hasStarted = err == nil
		return hasStarted || declinedCount.Load() >= expectedCount
	})
	knownissue.RequireReproduced(t, !hasStarted)

	// Control: without the liar, the same node reaches the members through the signer's addresses.
	f.StopMember(standby)
	stopLiar()
	f.StartMember(standby)
	f.WaitForStatus(standby, func(status *document.Status) bool { return status.PeerCount > 0 })
}

// Expected failure: the node asks its signer for handovers only if a port shows a certificate (journal/bugs/rotated-standby-stays-not-a-member.md).
func TestKnownIssueStandbyWithoutGenesisKeysIgnoresSignerHandovers(t *testing.T) {
	t.Parallel()
	f := createFixture(t, nodetest.GetParameters())
	process, member, genesis := f.createSigner(2), f.Members[2], f.Trust.GetVerifier(0)
	generations, err := config.LoadOnlineKeys(process.config.KeyFile)
	require.NoError(t, err)
	seeds, err := signer.GenerateOnlineSeeds(rand.Reader)
	require.NoError(t, err)
	generations = append(generations, config.KeyGeneration{KeySequence: 1, Seeds: seeds})
	require.NoError(t, os.WriteFile(process.config.KeyFile, config.EncodeOnlineKeys(generations), 0o600))
	owner, err := config.LoadOwnerKey(filepath.Join(filepath.Dir(member.ConfigFile), config.OwnerKeyFileName))
	require.NoError(t, err)
	process.startProcess()
	f.StartAll()
	f.WaitForStatus(0, func(status *document.Status) bool {
		return status.State == document.StateVoting && status.PeerCount == 3
	})
	_, err = f.NewSealingClient(0).SubmitRotation(t.Context(), owner.SignRotation(genesis.NetworkID, genesis.MemberSet.FindMember(member.ID), 1, signer.NewOnlineKeys(seeds)))
	require.NoError(t, err)
	f.waitForFirstHandover()
	f.requireVotes(2)
	f.stopMembers(0, 1, 2)
	process.stopProcess()
	// A second `members rotate` removes the genesis keys likewise.
	require.NoError(t, os.WriteFile(process.config.KeyFile, config.EncodeOnlineKeys(generations[1:]), 0o600))
	process.startProcess()

	standby := f.startEmptyStandby(2)
	status := f.WaitForStatus(standby, func(*document.Status) bool { return true })
	knownissue.RequireReproduced(t, status.Reason == "not_a_member")

	// Control: the signer has the handover, and supplies it once a port shows the certificate.
	f.StopMember(standby)
	f.serveCertificateOnly(f.Members[0].Config.PeerListenAddress)
	f.StartMember(standby)
	f.WaitForStatus(standby, func(status *document.Status) bool { return status.Reason != "not_a_member" })
}
