package remote_test

import (
	"context"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/signer/remote"
	"laketon.example/laketon/internal/signer/remote/remotetest"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

// fixture is a cluster of four members. Standbys get the indexes from 4 on.
type fixture struct {
	*nodetest.Cluster
	t testing.TB
}

func createFixture(t testing.TB, parameters protocol.Parameters) *fixture {
	return &fixture{nodetest.CreateCluster(t, 4, parameters), t}
}

func (f *fixture) drawAddresses() devnet.Addresses {
	addresses, err := devnet.AssignLoopbackAddresses(1, 0)
	require.NoError(f.t, err)
	return addresses[0]
}

func (f *fixture) waitUntilVoting(index int) {
	f.t.Helper()
	f.WaitForStatus(index, func(status *document.Status) bool { return status.State == document.StateVoting })
}

func (f *fixture) waitForReason(index int, expected string) {
	f.t.Helper()
	f.WaitForStatus(index, func(status *document.Status) bool { return status.Reason == expected })
}

// requireVotes stops member 3, so that every further batch needs the votes of the node at index.
func (f *fixture) requireVotes(index int) {
	f.t.Helper()
	f.waitUntilVoting(index)
	f.StopMember(3)
	f.WaitForProgress(index, 5)
}

type signerProcess struct {
	t           testing.TB
	config      *config.SignerConfig
	environment remote.Environment
	stopProcess func()
}

// createSigner moves the keys of the stopped member at index to a signer, which it does not start.
func (f *fixture) createSigner(index int) *signerProcess {
	member, directory := f.Members[index], f.t.TempDir()
	require.NoError(f.t, remotetest.MoveToSigner(member.ConfigFile, directory, f.drawAddresses().Peer))
	configuration, err := config.LoadSigner(filepath.Join(directory, remotetest.ConfigFileName))
	require.NoError(f.t, err)
	member.Config, err = config.Load(member.ConfigFile)
	require.NoError(f.t, err)
	return &signerProcess{t: f.t, config: configuration, environment: remote.Environment{Logger: member.Environment.Logger.With("process", "signer")}}
}

func (process *signerProcess) startProcess() *signerProcess {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { assert.NoError(process.t, remote.Run(ctx, process.config, process.environment)) })
	process.stopProcess = func() {
		cancel()
		running.Wait()
	}
	process.t.Cleanup(process.stopProcess)
	return process
}

// addStandby adds a stopped second node for the signer of the member at index, and returns its index.
func (f *fixture) addStandby(index int) int {
	primary, addresses := f.Members[index], f.drawAddresses()
	standby := &nodetest.Member{Member: primary.Member, Config: new(*primary.Config)}
	standby.Environment.Logger, standby.APIURL = primary.Environment.Logger.With("process", "standby"), "http://"+addresses.API
	configuration := standby.Config
	configuration.DataDirectory, configuration.Signer = configuration.DataDirectory+"-standby", new(*configuration.Signer)
	configuration.PeerListenAddress, configuration.AdvertisedAddress, configuration.APIListenAddress = addresses.Peer, addresses.Peer, addresses.API
	var err error
	standby.Client, err = client.New(f.Trust, standby.APIURL)
	require.NoError(f.t, err)
	f.Members = append(f.Members, standby)
	return len(f.Members) - 1
}

// insertProxy delays the traffic between the node at index and its signer by delay each way, and discards it while isCut is set.
func (f *fixture) insertProxy(index int, delay time.Duration) (isCut *atomic.Bool) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = listener.Close() })
	target, isCut := f.Members[index].Config.Signer.Address, new(atomic.Bool)
	f.Members[index].Config.Signer.Address = listener.Addr().String()
	go func() {
		for inbound, err := listener.Accept(); err == nil; inbound, err = listener.Accept() {
			if outbound, err := net.Dial("tcp", target); err != nil {
				_ = inbound.Close()
			} else {
				go copyDelayed(inbound, outbound, delay, isCut)
				go copyDelayed(outbound, inbound, delay, isCut)
			}
		}
	}()
	return isCut
}

func copyDelayed(source, target net.Conn, delay time.Duration, isCut *atomic.Bool) {
	type segment struct {
		content []byte
		dueAt   time.Time
	}
	segments := make(chan segment, 1024)
	defer close(segments)
	go func() {
		for next := range segments {
			// Unlike time.Sleep, this is accurate below a millisecond.
			for time.Until(next.dueAt) > 0 {
				_ = syscall.Nanosleep(new(syscall.NsecToTimespec(int64(time.Until(next.dueAt)))), nil)
			}
			_, _ = target.Write(next.content)
		}
		if isCut.Load() {
			time.Sleep(nodetest.Timeout)
		}
		_ = target.Close()
	}()
	for {
		buffer := make([]byte, 4096)
		size, err := source.Read(buffer)
		if err != nil {
			return
		}
		if !isCut.Load() {
			segments <- segment{buffer[:size], time.Now().Add(delay)}
		}
	}
}

// peerFilter observes a node's voting messages, and discards all its frames while isCut is set.
type peerFilter struct {
	isCut          atomic.Bool
	observeMessage func(body wire.Body, isOutbound bool)
	// isDropped, if set, selects single messages to discard.
	isDropped func(body wire.Body) bool
}

type filteredNetwork struct {
	transport.Network
	transport.Handler
	*peerFilter
}

func (f *fixture) insertPeerFilter(index int, observeMessage func(body wire.Body, isOutbound bool)) *peerFilter {
	filter := &peerFilter{observeMessage: observeMessage}
	f.Members[index].Environment.OpenNetwork = func(configuration transport.Config) (_ transport.Network, err error) {
		network := &filteredNetwork{Handler: configuration.Handler, peerFilter: filter}
		configuration.Handler = network
		network.Network, err = transport.NewMesh(configuration)
		return network, err
	}
	return filter
}

func (filter *peerFilter) admitFrame(lane transport.Lane, payload []byte, isOutbound bool) bool {
	if lane == transport.LaneVoting && filter.observeMessage != nil {
		if message, err := wire.Decode(payload); err == nil {
			filter.observeMessage(message.Body, isOutbound)
			if filter.isDropped != nil && filter.isDropped(message.Body) {
				return false
			}
		}
	}
	return !filter.isCut.Load()
}

func (network *filteredNetwork) Send(to []transport.PeerID, frame transport.Frame) {
	if network.admitFrame(frame.Lane, frame.Payload, true) {
		network.Network.Send(to, frame)
	}
}

func (network *filteredNetwork) HandleFrame(from transport.PeerID, lane transport.Lane, payload []byte) {
	if network.admitFrame(lane, payload, false) {
		network.Handler.HandleFrame(from, lane, payload)
	}
}
