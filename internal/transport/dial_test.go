package transport

import (
	"context"
	"encoding/binary"
	"net"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// idleListener accepts nothing.
type idleListener struct{ closed chan struct{} }

func (listener idleListener) Accept() (net.Conn, error) {
	<-listener.closed
	return nil, net.ErrClosed
}

func (listener idleListener) Close() error {
	close(listener.closed)
	return nil
}

// Addr has no port, so the mesh opens no UDP socket.
func (idleListener) Addr() net.Addr { return &net.UnixAddr{Name: "idle"} }

// dialRecorder is a mesh without sockets, for a synctest bubble.
type dialRecorder struct {
	*testNode
	dialMutex sync.Mutex
	dialTimes map[PeerID][]time.Duration
}

func startDialRecorder(t *testing.T, peerCount int, config Config) *dialRecorder {
	recorder, startTime, dial := &dialRecorder{dialTimes: map[PeerID][]time.Duration{}}, time.Now(), config.Dial
	config.Identity, config.Listener, config.Period = deriveKey(0), idleListener{make(chan struct{})}, testPeriod
	for index := range PeerID(peerCount) {
		config.Peers = append(config.Peers, Peer{ID: index + 1, Address: "127.0.0.1:0"})
	}
	config.Dial = func(ctx context.Context, peer Peer) (net.Conn, error) {
		recorder.dialMutex.Lock()
		recorder.dialTimes[peer.ID] = append(recorder.dialTimes[peer.ID], time.Since(startTime))
		recorder.dialMutex.Unlock()
		return dial(ctx, peer)
	}
	recorder.testNode = startNode(t, config)
	return recorder
}

// collectDialTimes closes the mesh after duration.
func (recorder *dialRecorder) collectDialTimes(t *testing.T, duration time.Duration) map[PeerID][]time.Duration {
	time.Sleep(duration)
	require.NoError(t, recorder.Close())
	return recorder.dialTimes
}

func refuseDial(context.Context, Peer) (net.Conn, error) {
	return nil, &net.OpError{Op: "dial", Addr: &net.TCPAddr{IP: net.IPv6loopback}, Err: syscall.ECONNREFUSED}
}

func TestRedialEveryPeerPromptlyWhateverTheFailure(t *testing.T) {
	for name, dial := range map[string]func(context.Context, Peer) (net.Conn, error){
		"firewall rejects": refuseDial,
		"no route":         func(context.Context, Peer) (net.Conn, error) { return nil, syscall.EHOSTUNREACH },
		"proxy closes": func(context.Context, Peer) (net.Conn, error) {
			connection, remote := net.Pipe()
			return connection, remote.Close()
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				dialTimes := startDialRecorder(t, 299, Config{Dial: dial}).collectDialTimes(t, time.Minute)
				require.Len(t, dialTimes, 299)
				for _, times := range dialTimes {
					require.GreaterOrEqual(t, len(times), 60)
					for index := range len(times) - 1 {
						require.InDelta(t, 0.75, (times[index+1] - times[index]).Seconds(), 0.25)
					}
				}
			})
		})
	}
}

func TestPaceRedialsOnSharedHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const unreachableCount, stoppedCount, removedCount = 100, 100, 800
		recorder := startDialRecorder(t, unreachableCount+stoppedCount+removedCount, Config{
			RedialsPerSecond: 20,
			Dial: func(ctx context.Context, peer Peer) (net.Conn, error) {
				if peer.ID > unreachableCount && peer.ID <= unreachableCount+stoppedCount {
					return refuseDial(ctx, peer)
				}
				return nil, syscall.EHOSTUNREACH
			},
		})
		// Neither the stopped peers nor the dialers that end while they wait may take turns from the others.
		time.Sleep(2 * redialInterval)
		recorder.SetPeers(recorder.config.Peers[:unreachableCount+stoppedCount])
		dialTimes := recorder.collectDialTimes(t, time.Minute)
		for index := range PeerID(unreachableCount) {
			require.InDelta(t, 12, len(dialTimes[1+index])-1, 1)
			require.InDelta(t, 4, len(dialTimes[1+unreachableCount+index])-1, 2)
		}
	})
}

func TestDialOnlyBetweenRoundsOnSharedHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const period, roundDuration = 500 * time.Millisecond, 200 * time.Millisecond
		startTime, config := time.Now(), Config{Dial: dialUnreachable, RedialsPerSecond: 20}
		config.GetDialDelay = func() time.Duration { return max(0, roundDuration-time.Since(startTime)%period) }
		dialTimes := startDialRecorder(t, 100, config).collectDialTimes(t, time.Minute)
		dialCount := 0
		for index := range PeerID(100) {
			dialCount += len(dialTimes[1+index])
			require.Greater(t, len(dialTimes[1+index]), 6, "the rate allows 12 redials")
			for _, dialTime := range dialTimes[1+index] {
				require.GreaterOrEqual(t, dialTime%period, roundDuration)
			}
		}
		require.GreaterOrEqual(t, dialCount, 11*100)
	})
}

func TestDoNotPaceNodeThatNeedsAllLinks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := Config{Dial: dialUnreachable, RedialsPerSecond: 1, NeedsAllLinks: func() bool { return true }}
		config.GetDialDelay = func() time.Duration { return time.Hour }
		dialTimes := startDialRecorder(t, 150, config).collectDialTimes(t, time.Minute)
		for index := range PeerID(150) {
			require.Greater(t, len(dialTimes[1+index]), 40)
		}
	})
}

func TestInboundHandshakeThatNeverEndsDefersDialOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder := startDialRecorder(t, 3, Config{Dial: refuseDial})
		connection, _ := net.Pipe()
		(*recorder.peers.Load())[1].inboundHandshakes.addConnection(connection, maxPeerHandshakeCount)
		dialTimes := recorder.collectDialTimes(t, time.Minute)
		require.Equal(t, secondDialerDelay, dialTimes[3][0])
		require.InDelta(t, 3, (dialTimes[1][0] - secondDialerDelay).Seconds(), 1)
	})
}

// gatedConnection calls wait before each write, with the number of earlier writes.
type gatedConnection struct {
	net.Conn
	wait       func(writeCount int)
	writeCount int
}

func (c *gatedConnection) Write(data []byte) (int, error) {
	c.wait(c.writeCount)
	c.writeCount++
	return c.Conn.Write(data)
}

func TestSimultaneousDialsCostOneHandshake(t *testing.T) {
	var nodes []*testNode
	var connected sync.WaitGroup
	connected.Add(3)
	countInbound := func(self PeerID) int { return (*nodes[self].peers.Load())[1-self].inboundHandshakes.countConnections() }
	arePreamblesRead := make(chan struct{})
	for _, config := range createConfigs(t, 2) {
		config.Dial = func(ctx context.Context, peer Peer) (net.Conn, error) {
			connection, err := dialTCP(ctx, peer)
			return &gatedConnection{Conn: connection, wait: func(writeCount int) {
				if writeCount > 0 {
					<-arePreamblesRead
					return
				}
				connected.Done()
				connected.Wait()
			}}, err
		}
		nodes = append(nodes, startNode(t, config))
	}
	connected.Done()
	waitUntil(t, func() bool { return countInbound(0)+countInbound(1) == 2 })
	close(arePreamblesRead)
	waitUntil(t, func() bool { return countInbound(0)+countInbound(1) == 0 })
	require.EqualValues(t, 1, nodes[0].GetStatistics().HandshakesCompleted)
	require.Zero(t, nodes[0].GetStatistics().HandshakesRefused+nodes[1].GetStatistics().HandshakesRefused)
}

// newSlowResolver answers each query for an IPv4 address after delay, with 127.0.0.2 and 127.0.0.1. It opens no socket.
func newSlowResolver(delay time.Duration) *net.Resolver {
	return &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		client, server := net.Pipe()
		go func() {
			query := make([]byte, 1500)
			_, _ = server.Read(query)
			query = query[2:]
			nameEnd := 12 + strings.IndexByte(string(query[12:]), 0)
			response := query[:nameEnd+5]
			copy(response[2:], []byte{0x81, 0x80, 0, 1, 0, 0, 0, 0, 0, 0})
			if isTypeA := query[nameEnd+2] == 1; isTypeA {
				response[7] = 2
				response = append(response, 0xc0, 12, 0, 1, 0, 1, 0, 0, 1, 0, 0, 4, 127, 0, 0, 2)
				response = append(response, 0xc0, 12, 0, 1, 0, 1, 0, 0, 1, 0, 0, 4, 127, 0, 0, 1)
			}
			time.Sleep(delay)
			_, _ = server.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(response))), response...))
		}()
		return client, nil
	}}
}

func TestDialTimeoutAppliesToEachAddressAndNotToNameResolution(t *testing.T) {
	t.Parallel()
	const timeout = 200 * time.Millisecond
	var actual []string
	config := createConfigs(t, 1)[0]
	config.Resolver = newSlowResolver(2 * timeout)
	config.Dial = func(ctx context.Context, peer Peer) (net.Conn, error) {
		if ctx.Err() == nil {
			actual = append(actual, peer.Address)
		}
		return dialUnreachable(ctx, peer)
	}
	_, err := new(peerState).openConnection(t.Context(), &config, Peer{Address: "member.test.:7000"}, timeout)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.ElementsMatch(t, []string{"127.0.0.1:7000", "127.0.0.2:7000"}, actual)
}

func TestPeerThatClosesEachLinkExhaustsItsHandshakes(t *testing.T) {
	t.Parallel()
	configs := createConfigs(t, 2)
	configs[0].Period = time.Microsecond
	dialer := startLinkedNodes(t, configs)[1]
	peer := (*dialer.peers.Load())[0]
	require.LessOrEqual(t, time.Duration(peer.nextDialAt.Load()), dialer.config.ReadClock())
	for range 50 {
		require.NoError(t, dialer.dialPeer(t.Context(), peer, configs[1].Peers[0], testTimeout, func() bool { return false }))
	}
	expected := dialer.GetStatistics().DialsStarted
	dialer.getLinks(0)[0].closeConnection()
	dialer.waitForProcessCount(t, 0, 0)
	require.Never(t, func() bool { return dialer.GetStatistics().DialsStarted > expected }, redialInterval, 10*time.Millisecond)
}

func TestConnectionWithoutDataIsNoRefusal(t *testing.T) {
	node := startNode(t, createConfigs(t, 1)[0])
	for expected, data := range [][]byte{nil, {1}} {
		connection, err := dialTCP(t.Context(), node.config.Peers[0])
		require.NoError(t, err)
		_, err = connection.Write(data)
		require.NoError(t, err)
		require.NoError(t, connection.(*net.TCPConn).CloseWrite())
		_, err = connection.Read(make([]byte, 1))
		require.Error(t, err)
		require.NoError(t, connection.Close())
		require.EqualValues(t, expected, node.GetStatistics().HandshakesRefused)
	}
}
