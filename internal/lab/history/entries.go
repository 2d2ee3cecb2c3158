package history

import (
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// FaultGatewayStopped is a gateway that is down or has a full disk, while its node runs.
const FaultGatewayStopped FaultKind = "gateway_stopped"

// FaultGatewaySlowDisk excuses no latency, but may keep a gateway from storing a batch in time.
const FaultGatewaySlowDisk FaultKind = "gateway_slow_disk"

// Entries is what the application of an honest Member sent to its gateway or got from it. One of PostedCount, AcknowledgedCount,
// Streamed and Proof is set. The application numbers its entries from 0, and posts them in that order.
type Entries struct {
	Member protocol.MemberID `json:"member"`
	// PostedCount and AcknowledgedCount cover the entries with lower numbers.
	PostedCount       int `json:"posted,omitempty"`
	AcknowledgedCount int `json:"acknowledged,omitempty"`
	// FinalBatch is the batch that the answer names for the last acknowledged entry, or 0 if that was still pending.
	FinalBatch uint64      `json:"final_batch,omitempty"`
	Streamed   *EntryBatch `json:"streamed,omitempty"`
	Proof      *EntryProof `json:"proof,omitempty"`
}

// EntryBatch is one batch of a stream.
type EntryBatch struct {
	Batch  uint64              `json:"batch"`
	Status document.SealStatus `json:"status"`
	// CertifiedTime is the time in the batch's header.
	CertifiedTime Instant `json:"time"`
	// LinesHash covers every byte of the batch's lines.
	LinesHash uint64 `json:"lines_hash"`
	// Own lists the member's entries in the order of the stream.
	Own []EntryRange `json:"own,omitempty"`
}

// EntryRange is Count entries with consecutive numbers. First is -1 for a key or data that the application never posted.
type EntryRange struct {
	First int `json:"first"`
	Count int `json:"count"`
}

// EntryProof is the proof of an entry in Batch. Violation is empty if it verified and matched the stream.
type EntryProof struct {
	Batch     uint64 `json:"batch"`
	Violation string `json:"violation,omitempty"`
}

// EntryRun describes the entries of a run.
type EntryRun struct {
	EntryLoad
	// Senders lists the members that post, in descending order of their shares.
	Senders []protocol.MemberID `json:"senders"`
	// MaxP99, unless it is 0, limits the latency of all entries as part of a promise.
	MaxP99 Duration `json:"max_p99,omitempty"`
	// IsOverload states that the load exceeds the capacity, so a backlog breaks no promise.
	IsOverload bool `json:"overload,omitempty"`
}

// EntryLimits holds the limits of an [Expectation] on the entries that are due in its window, and on gateways.
type EntryLimits struct {
	// MaxEntryP99 limits the time from an entry's due instant until every honest stream shows it, and MaxFirmEntryP99 that of each sender.
	MaxEntryP99     Duration `json:"max_entry_p99,omitempty"`
	MaxFirmEntryP99 Duration `json:"max_firm_entry_p99,omitempty"`
	// MinDeliveredShare is the least ratio of the entries that every honest stream showed in the window to those that were due in it.
	MinDeliveredShare float64 `json:"min_delivered_share,omitempty"`
	// MaxDrain limits the time from the window's end until every honest stream has shown all those entries.
	MaxDrain Duration `json:"max_drain,omitempty"`
	// MaxGatewayCoreShare and MaxGatewayResidentMegabytes are like the limits on a node.
	MaxGatewayCoreShare         float64 `json:"max_gateway_core_share,omitempty"`
	MaxGatewayResidentMegabytes int     `json:"max_gateway_rss_mb,omitempty"`
}

// GetLongestLatency returns how long the streams must be observed after the load to judge the limits.
func (limits *EntryLimits) GetLongestLatency() Duration {
	return max(limits.MaxEntryP99, limits.MaxFirmEntryP99, limits.MaxDrain)
}
