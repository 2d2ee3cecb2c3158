package wire

import (
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// MaxNodeCount limits the addresses in a [NodesResponse].
const MaxNodeCount = 4

// NodesRequest is a query that a node answers with a [NodesResponse], also as a standby.
type NodesRequest struct{}

// Transcode implements [codec.Value].
func (*NodesRequest) Transcode(c *codec.Codec) { c.Constant("queryType", queryNodes) }

// NodeAddress is the advertised address of one of a member's nodes.
type NodeAddress string

// Transcode implements [codec.Value].
func (address *NodeAddress) Transcode(c *codec.Codec) {
	c.String((*string)(address), protocol.MaxAddressLength)
}

// NodesResponse describes the nodes of the sender's member. It is unsigned, so it may only direct queries and influence a lease.
type NodesResponse struct {
	Member protocol.MemberID
	// HasLinks is false if the sender is a standby.
	HasLinks bool
	// HasSigner is false while the sender cannot reach its signer, without which it accepts no link.
	HasSigner bool
	Addresses []NodeAddress
}

// Transcode implements [codec.Value].
func (m *NodesResponse) Transcode(c *codec.Codec) {
	m.Member.Transcode(c)
	c.Bool(&m.HasLinks)
	c.Bool(&m.HasSigner)
	codec.Slice(c, &m.Addresses, MaxNodeCount)
}

// NodesAnnouncement tells a linked member the addresses of the sender's nodes. They only direct queries.
type NodesAnnouncement struct{ Addresses []NodeAddress }

// Transcode implements [codec.Value].
func (m *NodesAnnouncement) Transcode(c *codec.Codec) { codec.Slice(c, &m.Addresses, MaxNodeCount) }
