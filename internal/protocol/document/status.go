package document

import "laketon.example/laketon/internal/protocol"

// State is a node's ability to vote.
type State string

// The states of a node.
const (
	StateVoting State = "voting"
	// StateFollowing is that of an observer which holds a recent certificate.
	StateFollowing State = "following"
	// StateRecovering includes catching up.
	StateRecovering State = "recovering"
	// StateStalled means that the node sees no quorum.
	StateStalled State = "stalled"
	// StateHalted follows a fork, a second process with the node's key, or a failed disk.
	StateHalted State = "halted"
)

// NoMember is the member and the coordinator in an observer's status.
const NoMember = ^protocol.MemberID(0)

// IsReady reports whether state is that of a healthy member or observer.
func (state State) IsReady() bool { return state == StateVoting || state == StateFollowing }

// Status is a node's unsigned report about itself. Readers ignore unknown fields.
type Status struct {
	State  State             `json:"state"`
	Reason string            `json:"reason"`
	Member protocol.MemberID `json:"member"`
	Round  uint64            `json:"round"`
	// Batch is the latest certified batch that the node holds, or 0.
	Batch             uint64            `json:"batch"`
	Coordinator       protocol.MemberID `json:"coordinator"`
	PeerCount         int               `json:"peer_count"`
	ClockOffsetMillis int64             `json:"clock_offset_ms"`
	NetworkID         protocol.Hash     `json:"network_id"`
	// DatagramPeerCount counts the peers that datagrams reach, and DatagramBlockedPeerCount those that support datagrams and answer none.
	DatagramPeerCount        int `json:"datagram_peer_count"`
	DatagramBlockedPeerCount int `json:"datagram_blocked_peer_count"`
	// MissingBatchCount counts the retained batches that the node's archive lacks.
	MissingBatchCount uint64 `json:"missing_batch_count"`
	// IsCatchingUp means that the node may still lack batches after Batch that it is about to fetch.
	IsCatchingUp bool `json:"catching_up,omitempty"`
	// IsStale is set by a client if the response has [CurrentHeader] with the value false.
	IsStale bool `json:"-"`
}
