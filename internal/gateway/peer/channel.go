package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"

	"laketon.example/laketon/internal/protocol"
)

// maxChannelCount is the number of inbound channels of one member and protocol: one for each gateway that peers accept.
const maxChannelCount = 1 + maxSecondaryCount

// Channel is an authenticated connection that carries another protocol than HTTP/2. TLS negotiates which.
type Channel struct {
	net.Conn
	network    *Network
	underlying *connection
	isOutbound bool
}

// ChannelHandler serves an inbound channel, which is closed when it returns or ctx ends.
type ChannelHandler func(ctx context.Context, sender protocol.MemberID, channel *Channel) error

// SetChannelHandler makes handler serve the channels of the ALPN protocol name. It precedes ServePeers.
func (network *Network) SetChannelHandler(name string, handler ChannelHandler) {
	network.channelHandlers[name] = handler
}

// DialChannel connects to the active gateway of member with the ALPN protocol name.
func (network *Network) DialChannel(ctx context.Context, member protocol.MemberID, name string) (*Channel, error) {
	record := network.directory.findRecords(member).active
	if record == nil {
		return nil, fmt.Errorf("%w: member=%d has no known record", ErrUnreachable, member)
	}
	dialed, err := network.dialAddress(ctx, record.Address, &member, name)
	if err != nil {
		return nil, err
	}
	limitUnacknowledgedTime(dialed.raw, silenceTimeout)
	return &Channel{Conn: dialed.Conn, network: network, underlying: dialed, isOutbound: true}, nil
}

// CheckAuthorized returns an error if the peer's TLS key has no valid record, or a dialed gateway is no longer the active one.
func (channel *Channel) CheckAuthorized() error {
	record := &channel.underlying.record
	if channel.isOutbound && channel.network.isOutdated(channel.underlying) {
		return fmt.Errorf("a record has replaced that of the connection to member=%d at address=%s", record.Member, record.Address)
	}
	return channel.network.directory.authorizeKey(record.Member, record.TLSKey)
}

// Close implements [net.Conn]. It omits TLS's closing alert, whose write a peer could block.
func (channel *Channel) Close() error { return channel.underlying.raw.Close() }

// serveChannel replaces the channel that the same TLS key has opened before, which its sender has abandoned.
func (network *Network) serveChannel(ctx context.Context, accepted *connection, name string) {
	channel, member := &Channel{Conn: accepted.Conn, network: network, underlying: accepted}, accepted.record.Member
	defer func() { _ = channel.Close() }()
	defer context.AfterFunc(ctx, func() { _ = channel.Close() })()
	if channel.CheckAuthorized() != nil {
		return
	}
	link := network.getLink(member)
	network.mutex.Lock()
	held := link.channels[name]
	index := slices.IndexFunc(held, func(other *connection) bool {
		return other.record.TLSKey == accepted.record.TLSKey && other.record.ProcessID == accepted.record.ProcessID
	})
	if index >= 0 || len(held) == maxChannelCount {
		index = max(index, 0)
		_ = held[index].raw.Close()
		held = slices.Delete(held, index, index+1)
	}
	link.channels[name] = append(held, accepted)
	network.mutex.Unlock()

	if err := network.channelHandlers[name](ctx, member, channel); errors.Is(err, protocol.ErrMalformed) {
		network.options.Logger.Debug("closed gateway connection", "member", member, "error", err)
	}
	network.mutex.Lock()
	defer network.mutex.Unlock()
	link.channels[name] = slices.DeleteFunc(link.channels[name], func(other *connection) bool { return other == accepted })
}

func getNegotiatedProtocol(accepted *connection) string {
	return accepted.Conn.(*tls.Conn).ConnectionState().NegotiatedProtocol
}
