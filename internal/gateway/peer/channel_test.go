package peer_test

import (
	"context"
	"fmt"
	"io"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/gateway/mesh"
	"laketon.example/laketon/internal/gateway/peer"
	"laketon.example/laketon/internal/protocol"
)

const channelProtocol = "test/1"

// startChannelPair returns a sender that knows a receiver whose channels handler serves.
func startChannelPair(t testing.TB, handler peer.ChannelHandler) (sender, receiver *testGateway) {
	sender, receiver = startGateway(t, getMembers(), 2, 1), startGateway(t, getMembers(), 1, 1)
	receiver.serveChannel.Store(&handler)
	require.NoError(t, sender.AddRecord(receiver.record))
	return sender, receiver
}

func greetSender(_ context.Context, sender protocol.MemberID, channel *peer.Channel) error {
	_, _ = channel.Write([]byte{byte(sender)})
	_, err := io.Copy(io.Discard, channel)
	return err
}

func (sender *testGateway) dialGreetedChannel(t *testing.T) *peer.Channel {
	channel, err := sender.DialChannel(t.Context(), 1, channelProtocol)
	require.NoError(t, err)
	greeting := make([]byte, 1)
	_, err = io.ReadFull(channel, greeting)
	require.NoError(t, err)
	require.Equal(t, []byte{byte(sender.record.Member)}, greeting)
	return channel
}

func TestChannelNamesItsSenderAndReplacesAbandonedOne(t *testing.T) {
	sender, receiver := startChannelPair(t, greetSender)
	abandoned := sender.dialGreetedChannel(t)
	sender.dialGreetedChannel(t)
	_, err := abandoned.Read(make([]byte, 1))
	require.Error(t, err)
	require.NoError(t, sender.callGateway(t, receiver.record, 1), "HTTP/2 shares the listener")
	_, err = sender.DialChannel(t.Context(), 1, "unknown/1")
	require.ErrorContains(t, err, "no application protocol")
	_, err = sender.DialChannel(t.Context(), 3, channelProtocol)
	require.ErrorIs(t, err, peer.ErrUnreachable)
}

func TestChannelEndsWithRecordOfEitherEnd(t *testing.T) {
	sender, receiver := startChannelPair(t, greetSender)
	channel := sender.dialGreetedChannel(t)
	require.NoError(t, channel.CheckAuthorized())

	require.NoError(t, receiver.AddRecord(startGateway(t, getMembers(), 2, 2).record))
	refused, err := sender.DialChannel(t.Context(), 1, channelProtocol)
	require.NoError(t, err)
	_, err = refused.Read(make([]byte, 1))
	require.Error(t, err, "a superseded key gets no greeting")

	require.NoError(t, sender.AddRecord(startGateway(t, getMembers(), 1, 2).record))
	require.Error(t, channel.CheckAuthorized())
}

// BenchmarkChannel compares the frames of a mesh with plain writes of the same size to the same TLS connection on loopback.
func BenchmarkChannel(b *testing.B) {
	const windowCount = 64
	for _, size := range []int{100, 16 << 10, 512 << 10} {
		body, received := make([]byte, size), make(chan struct{}, windowCount)
		measureSends := func(b *testing.B, sendBody func()) {
			b.SetBytes(int64(windowCount * size))
			for b.Loop() {
				for range windowCount {
					sendBody()
				}
				for range windowCount {
					<-received
				}
			}
		}
		b.Run(fmt.Sprint("tls/size=", size), func(b *testing.B) {
			sender, _ := startChannelPair(b, func(_ context.Context, _ protocol.MemberID, channel *peer.Channel) error {
				for buffer := make([]byte, size); ; received <- struct{}{} {
					if _, err := io.ReadFull(channel, buffer); err != nil {
						return err
					}
				}
			})
			channel, err := sender.DialChannel(b.Context(), 1, channelProtocol)
			require.NoError(b, err)
			measureSends(b, func() { _, _ = channel.Write(body) })
		})
		b.Run(fmt.Sprint("mesh/size=", size), func(b *testing.B) {
			options := mesh.Options{
				Pacer: mesh.NewPacer(math.Inf(1)), MaxFramesPerSecond: math.MaxInt32, GetMaxBodySize: func(mesh.Class, uint8) int { return size },
				HandleFrame: func(protocol.MemberID, uint8, []byte) *mesh.Frame {
					received <- struct{}{}
					return nil
				},
			}
			receiving := mesh.New(options)
			sender, _ := startChannelPair(b, func(ctx context.Context, sender protocol.MemberID, channel *peer.Channel) error {
				return receiving.ReadFrames(ctx, sender, mesh.Bulk, channel)
			})
			options.DialMember = func(ctx context.Context, member protocol.MemberID, class mesh.Class) (mesh.Connection, error) {
				if class == mesh.Control {
					return nil, peer.ErrUnreachable
				}
				return sender.DialChannel(ctx, member, channelProtocol)
			}
			sending := mesh.New(options)
			sending.SetPeers(b.Context(), []protocol.MemberID{1})
			b.Cleanup(sending.WaitForWriters)
			measureSends(b, func() { sending.SendFrame(1, &mesh.Frame{Class: mesh.Bulk, Parts: [][]byte{body}}) })
		})
	}
}
