package mesh_test

import (
	"bytes"
	"context"
	"errors"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/gateway/mesh"
	"laketon.example/laketon/internal/protocol"
)

const (
	maxBodySize        = 16 << 20
	maxFramesPerSecond = 100
	// typeEcho makes a testPeer reply with the body twice.
	typeEcho = 200
)

type receivedFrame struct {
	frameType uint8
	body      []byte
}

// testPeer is the receiving gateway of one member.
type testPeer struct {
	*mesh.Mesh
	frames     chan receivedFrame
	readErrors chan error
	// replies holds those that the sender has received.
	replies             chan []byte
	isRevoked, isAbsent atomic.Bool
}

type testConnection struct {
	net.Conn
	peer *testPeer
}

func (connection testConnection) CheckAuthorized() error {
	if connection.peer.isRevoked.Load() {
		return errors.New("key is revoked")
	}
	return nil
}

// startMesh returns a mesh that is connected by pipes to two peers, each of which stops reading while its frames are not taken.
func startMesh(t *testing.T, bytesPerSecond float64) (*mesh.Mesh, [2]*testPeer) {
	var peers [2]*testPeer
	for index := range peers {
		peer := &testPeer{frames: make(chan receivedFrame), readErrors: make(chan error, 1000), replies: make(chan []byte, 10)}
		peer.Mesh = mesh.New(mesh.Options{
			Pacer:              mesh.NewPacer(math.Inf(1)),
			MaxFramesPerSecond: maxFramesPerSecond, GetMaxBodySize: func(mesh.Class, uint8) int { return maxBodySize },
			HandleFrame: func(_ protocol.MemberID, frameType uint8, body []byte) *mesh.Frame {
				if frameType == typeEcho {
					return &mesh.Frame{Type: typeEcho, Parts: [][]byte{body, body}}
				}
				select {
				case peer.frames <- receivedFrame{frameType, body}:
				case <-t.Context().Done():
				}
				return nil
			},
		})
		peers[index] = peer
	}
	var readers sync.WaitGroup
	sender := mesh.New(mesh.Options{
		Pacer: mesh.NewPacer(bytesPerSecond), MaxFramesPerSecond: maxFramesPerSecond,
		GetMaxBodySize: func(mesh.Class, uint8) int { return maxBodySize },
		HandleFrame: func(member protocol.MemberID, _ uint8, body []byte) *mesh.Frame {
			peers[member].replies <- body
			return &mesh.Frame{Type: typeEcho}
		},
		DialMember: func(_ context.Context, member protocol.MemberID, class mesh.Class) (mesh.Connection, error) {
			peer := peers[member]
			if peer.isAbsent.Load() {
				return nil, errors.New("connection is refused")
			}
			outbound, inbound := net.Pipe()
			readers.Go(func() {
				peer.readErrors <- peer.ReadFrames(t.Context(), 2, class, testConnection{inbound, peer})
				_ = inbound.Close()
			})
			return testConnection{outbound, new(testPeer)}, nil
		},
	})
	sender.SetPeers(t.Context(), []protocol.MemberID{0, 1})
	t.Cleanup(func() {
		sender.WaitForWriters()
		readers.Wait()
	})
	synctest.Wait()
	return sender, peers
}

func sendToBoth(sender *mesh.Mesh, frame *mesh.Frame) {
	sender.SendFrame(0, frame)
	sender.SendFrame(1, frame)
}

func buildFrame(class mesh.Class, frameType uint8, size int) *mesh.Frame {
	return &mesh.Frame{Class: class, Type: frameType, Parts: [][]byte{make([]byte, size)}}
}

func TestFramesArriveWholeAndInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender, peers := startMesh(t, math.Inf(1))
		require.Equal(t, 2, sender.CountConnectedPeers())
		sizes := []int{0, 1, 1000, 65531, 65536, 1 << 20, 3}
		for index, size := range sizes {
			body := bytes.Repeat([]byte{byte(index)}, size)
			sendToBoth(sender, &mesh.Frame{Class: mesh.Bulk, Type: uint8(index), Parts: [][]byte{body[:size/3], nil, body[size/3:]}})
		}
		for _, peer := range peers {
			for index, size := range sizes {
				require.Equal(t, receivedFrame{uint8(index), bytes.Repeat([]byte{byte(index)}, size)}, <-peer.frames)
			}
		}
		sender.SetPeers(t.Context(), []protocol.MemberID{1})
		require.Error(t, <-peers[0].readErrors)
		require.Equal(t, 1, sender.CountConnectedPeers())
	})
}

func TestNextFrameFollowsOnSameConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender, peers := startMesh(t, 1e5)
		frame := buildFrame(mesh.Bulk, 1, 1<<20)
		frame.Next = buildFrame(mesh.Control, 2, 1)
		sender.SendFrame(0, frame)
		require.Equal(t, uint8(1), (<-peers[0].frames).frameType)
		require.Equal(t, receivedFrame{2, []byte{0}}, <-peers[0].frames)
	})
}

func TestControlOvertakesPacedBulk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bytesPerSecond, size = 1e6, 900_000
		sender, peers := startMesh(t, bytesPerSecond)
		startTime := time.Now()
		sendToBoth(sender, buildFrame(mesh.Bulk, 1, size))
		time.Sleep(100 * time.Millisecond)
		sender.SendFrame(0, buildFrame(mesh.Control, 2, size))
		require.Equal(t, uint8(2), (<-peers[0].frames).frameType)
		require.Equal(t, 100*time.Millisecond, time.Since(startTime))
		// Both peers share the 900,000 bytes a second equally, after the control frame has taken its part.
		for _, peer := range peers {
			<-peer.frames
			require.InDelta(t, 2.9, time.Since(startTime).Seconds(), 0.1)
		}
	})
}

func TestPeerThatStopsReadingDelaysNoOtherAndGetsOnlyRecentFrames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const frameCount = 8
		sender, peers := startMesh(t, math.Inf(1))
		for index := range uint8(frameCount) {
			sendToBoth(sender, buildFrame(mesh.Bulk, index, 1<<17))
			require.Equal(t, index, (<-peers[1].frames).frameType)
			time.Sleep(time.Second + time.Millisecond)
		}
		// The first two frames were in transit, and the next two over 4 s old.
		for _, expected := range []uint8{0, 1, 4, 5, 6, 7} {
			require.Equal(t, expected, (<-peers[0].frames).frameType)
		}
	})
}

func TestOversizedFrameClosesConnectionAndSenderReconnects(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender, peers := startMesh(t, math.Inf(1))
		sender.SendFrame(0, buildFrame(mesh.Bulk, 1, maxBodySize))
		require.Len(t, (<-peers[0].frames).body, maxBodySize)
		peers[0].isAbsent.Store(true)
		sender.SendFrame(0, buildFrame(mesh.Bulk, 1, maxBodySize+1))
		require.ErrorIs(t, <-peers[0].readErrors, protocol.ErrMalformed)

		time.Sleep(time.Minute)
		require.Equal(t, 1, sender.CountConnectedPeers())
		for index := range uint8(6) {
			sender.SendFrame(0, buildFrame(mesh.Bulk, index, maxBodySize))
		}
		peers[0].isAbsent.Store(false)
		startTime := time.Now()
		require.Equal(t, uint8(2), (<-peers[0].frames).frameType, "the queue holds the last 64 MiB")
		require.LessOrEqual(t, time.Since(startTime), time.Second)
	})
}

func TestRevokedKeyDeliversNoFrame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender, peers := startMesh(t, math.Inf(1))
		sender.SendFrame(0, buildFrame(mesh.Control, 1, 1))
		<-peers[0].frames
		peers[0].isRevoked.Store(true)
		time.Sleep(time.Second)
		sender.SendFrame(0, buildFrame(mesh.Control, 1, 1))
		require.ErrorContains(t, <-peers[0].readErrors, "revoked")
	})
}

func TestInputRateIsLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender, peers := startMesh(t, math.Inf(1))
		startTime := time.Now()
		for range 3 * maxFramesPerSecond {
			sender.SendFrame(0, buildFrame(mesh.Control, 1, 1))
		}
		for range 3 * maxFramesPerSecond {
			<-peers[0].frames
		}
		require.InDelta(t, 2, time.Since(startTime).Seconds(), 0.02)
	})
}

func TestReplyReturnsOnSameConnectionAndGetsNoReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender, peers := startMesh(t, math.Inf(1))
		sender.SendFrame(1, &mesh.Frame{Type: typeEcho, Parts: [][]byte{{7}}})
		require.Equal(t, []byte{7, 7}, <-peers[1].replies)
		time.Sleep(time.Second)
		require.Empty(t, peers[1].replies)
	})
}
