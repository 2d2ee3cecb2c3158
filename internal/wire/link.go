package wire

import (
	"cmp"
	"time"
)

// MaxDatagramSize is the largest encoded message that is sent as a datagram.
const MaxDatagramSize = 1200

// Path describes the link to a peer.
type Path struct {
	// RoundTrip is the lowest recently measured round trip.
	RoundTrip time.Duration
	// HasDatagrams is set while datagrams are known to pass in both directions.
	HasDatagrams bool
	Links        LinkSet
}

// LinkSet describes the open links of a peer, whether or not their processes respond.
type LinkSet struct {
	// ProcessIDs has a nonzero entry for each linked process, oldest first.
	ProcessIDs [2]uint64
	// IsKeyShared is set if two processes are linked under the same identity key.
	IsKeyShared bool
}

// GetNewestID returns the entry of the process that linked last, or 0.
func (links LinkSet) GetNewestID() uint64 { return cmp.Or(links.ProcessIDs[1], links.ProcessIDs[0]) }

// Delivery selects how a message travels.
type Delivery uint8

const (
	// DeliveryStream uses the TLS link.
	DeliveryStream Delivery = iota
	// DeliveryDatagram uses a datagram if the path has them and the message fits, and otherwise the TLS link.
	DeliveryDatagram
	// DeliveryRetransmission is for a further copy. It uses a datagram if DeliveryDatagram would, and is otherwise not sent.
	DeliveryRetransmission
)
