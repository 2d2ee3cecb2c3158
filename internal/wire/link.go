package wire

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/protocol"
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

// UnreachableReportDuration is how long a [LinkSet] names an unreachable process. By then that process has noticed its silence, or linked again.
const UnreachableReportDuration = 10 * time.Second

// LinkSet describes the open links of a peer, whether or not their processes respond.
type LinkSet struct {
	// ProcessIDs has a nonzero entry for each linked process, oldest first.
	ProcessIDs [2]uint64
	// IdentityKeys holds the key of each of those links.
	IdentityKeys [2]protocol.PublicKey
	// UnreachableID is the entry of the latest process whose link was closed, within seconds, because its host had stopped responding.
	// It is 0 from UnreachableReportDuration after that close.
	UnreachableID uint64
	// OwnID is this process's entry in the peer's ProcessIDs.
	OwnID uint64
}

// IsKeyShared reports whether two processes are linked under the same identity key.
func (links *LinkSet) IsKeyShared() bool {
	return links.ProcessIDs[1] != 0 && links.IdentityKeys[0] == links.IdentityKeys[1]
}

// ContainsProcess reports whether the process with instanceID is linked.
func (links *LinkSet) ContainsProcess(instanceID uint64) bool {
	return instanceID != 0 && slices.Contains(links.ProcessIDs[:], instanceID)
}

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
