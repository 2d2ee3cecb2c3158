// Package history stores what happened in a run: the scenario's faults, what clients sent and
// received, and what members sent. Each process appends JSON lines to a file of its own, and
// [Load] merges the files of any number of machines.
//
// Every instant is read from the machine's real clock, never from a member's offset clock.
package history

import (
	"cmp"
	"encoding/json"
	"time"

	"laketon.example/laketon/internal/protocol"
)

// Record is one line of a history file. Exactly one of its pointer fields is set.
type Record struct {
	// At is when the record's subject happened or ended. [Writer.WriteRecord] replaces zero by the current time.
	At Instant `json:"at"`
	// FileIndex tells the records of different processes apart. [Load] sets it.
	FileIndex int `json:"-"`

	// The process that applies the scenario writes these.
	Run       *Run         `json:"run,omitempty"`
	Fault     *Fault       `json:"fault,omitempty"`
	Heal      *Fault       `json:"heal,omitempty"`
	Partition *Partition   `json:"partition,omitempty"`
	Clock     *ClockOffset `json:"clock,omitempty"`
	Stall     *Stall       `json:"stall,omitempty"`
	Usage     *Usage       `json:"usage,omitempty"`
	Change    *Change      `json:"change,omitempty"`

	// It also writes these, which say where the time goes. The floor's probes write their own.
	Trace    *Trace    `json:"trace,omitempty"`
	Activity *Activity `json:"activity,omitempty"`
	SyncTime *SyncTime `json:"sync_time,omitempty"`
	Machine  *Machine  `json:"machine,omitempty"`
	Probe    *Probe    `json:"probe,omitempty"`

	// Honest members write these.
	Sent     *MemberStatement `json:"sent,omitempty"`
	Missing  *MemberStatement `json:"missing,omitempty"`
	Received *Received        `json:"received,omitempty"`
	// LogCheck is written after each comparison of a reopened vote log with the statements sent before.
	LogCheck *LogCheck `json:"log_check,omitempty"`
	Frames   *Frames   `json:"frames,omitempty"`
	Syncs    *Count    `json:"syncs,omitempty"`

	// Clients write these.
	Observed *Observed `json:"observed,omitempty"`
	Event    *Event    `json:"event,omitempty"`
	Answer   *Answer   `json:"answer,omitempty"`
	Receipts *Receipts `json:"receipts,omitempty"`
	Refusals *Refusals `json:"refusals,omitempty"`
	Tally    *Tally    `json:"tally,omitempty"`
	Entries  *Entries  `json:"entries,omitempty"`
}

// Run describes a run. A history has exactly one.
type Run struct {
	Name string `json:"name"`
	Seed uint64 `json:"seed"`
	// Genesis is the content of the genesis file.
	Genesis json.RawMessage `json:"genesis"`
	// Byzantine lists the members that lie at any time of the run. All others are honest.
	Byzantine []protocol.MemberID `json:"byzantine"`
	// Shipped lists the honest members that run the laketon binary itself, and so record nothing.
	Shipped []protocol.MemberID `json:"shipped,omitempty"`
	// Sites holds the name of each member's site by id, or nothing.
	Sites []string `json:"sites,omitempty"`
	// HostCount machines run members, and member i is on machine i mod HostCount. It is 0 if that is unknown.
	HostCount int `json:"host_count,omitempty"`
	// Probes holds, by id, the index of the floor's probe that stands for each member, or nothing.
	Probes []int `json:"probes,omitempty"`
	// Start is the origin of the scenario's timeline. The slots from Start to Start+Duration are measured.
	Start        Instant       `json:"start"`
	Duration     Duration      `json:"duration"`
	Expectations []Expectation `json:"expectations"`
	// HasDefaultLimits requires progress in the slots that no expectation covers.
	HasDefaultLimits bool `json:"default_limits,omitempty"`
	// Exercises names the promises for which the run must have a case.
	Exercises []string `json:"exercises,omitempty"`
	// Entries is nil in a run without gateways.
	Entries *EntryRun `json:"entries,omitempty"`
	// RoundTrip and LossShare describe the worst path between members.
	RoundTrip Duration `json:"round_trip,omitempty"`
	LossShare float64  `json:"loss_share,omitempty"`
}

// FaultKind names a fault. The checker ignores a kind that is none of the constants below.
type FaultKind string

// The faults during which a member neither votes nor serves.
const (
	// FaultDown lasts from the kill until the new process starts.
	FaultDown   FaultKind = "down"
	FaultPaused FaultKind = "paused"
	// FaultCutOff is the loss of all peer links. A [Partition] needs no such record.
	FaultCutOff FaultKind = "cut_off"
)

// FaultImpaired excuses a member that may or may not vote and serve, such as one with a blocked, failing or full disk.
const FaultImpaired FaultKind = "impaired"

// The faults that can destroy the only copy of a statement that a member received. They need no heal.
const (
	FaultEmptyDisk FaultKind = "empty_disk"
	FaultOldDisk   FaultKind = "old_disk"
)

// The faults during which a member can sign no vote.
const (
	FaultBlockedDisk  FaultKind = "blocked_disk"
	FaultFailingFsync FaultKind = "failing_fsync"
	FaultFullDisk     FaultKind = "full_disk"
)

// The faults that make a member's messages late.
const (
	FaultCPULimit       FaultKind = "cpu_limit"
	FaultLinkDelay      FaultKind = "link_delay"
	FaultBandwidthLimit FaultKind = "bandwidth_limit"
)

// FaultBrokenRoute separates a member from some of its peers. It excuses only the loss of its ticket or seal.
const FaultBrokenRoute FaultKind = "broken_route"

// FaultBlockedUDP leaves a member only its TCP links. It excuses nothing.
const FaultBlockedUDP FaultKind = "blocked_udp"

// FaultSecondProcess is another process with the member's keys, which may halt both.
const FaultSecondProcess FaultKind = "second_process"

// FaultStandby is a second node for the member's signer. Either may hold the lease, on any side of a partition.
const FaultStandby FaultKind = "standby"

// FaultSignerDown is a stopped or paused signer. Its member signs nothing, and must still serve.
const FaultSignerDown FaultKind = "signer_down"

// FaultSlowDisk delays a member's statements after it has read its clock.
const FaultSlowDisk FaultKind = "slow_disk"

// Fault applies Kind to Members, or as Record.Heal ends it. Write a fault before applying it, and a heal before healing.
type Fault struct {
	Kind    FaultKind           `json:"kind"`
	Members []protocol.MemberID `json:"members"`
}

// Stall says that the process of Member was suspended from Start until Record.At. It is no outage: the member stays in the figures.
type Stall struct {
	Member protocol.MemberID `json:"member"`
	Start  Instant           `json:"start"`
}

// Partition replaces the previous partition; one without Sides is the heal. Members on no side reach all.
type Partition struct {
	Sides    [][]protocol.MemberID `json:"sides"`
	IsOneWay bool                  `json:"one_way,omitempty"`
}

// ClockOffset sets the distance of the clocks of Members from the real clock. It is zero at first.
type ClockOffset struct {
	Members []protocol.MemberID `json:"members"`
	Offset  Duration            `json:"offset"`
}

// Change is a request for a new member set, which is submitted from Record.At on.
type Change struct {
	Rotating   []protocol.MemberID `json:"rotating,omitempty"`
	Leaving    []protocol.MemberID `json:"leaving,omitempty"`
	Reinstated []protocol.MemberID `json:"reinstated,omitempty"`
	// Parameters has 0 for each value that stays.
	Parameters protocol.Parameters `json:"parameters,omitzero"`
}

// MergeParameters returns current with the values that change replaces. A higher version has its default lead.
func (change *Change) MergeParameters(current protocol.Parameters) protocol.Parameters {
	current.PeriodMillis = cmp.Or(change.Parameters.PeriodMillis, current.PeriodMillis)
	current.MaxTimeErrorMillis = cmp.Or(change.Parameters.MaxTimeErrorMillis, current.MaxTimeErrorMillis)
	current.EpochLength = cmp.Or(change.Parameters.EpochLength, current.EpochLength)
	previousFormat, format := current.Format, change.Parameters.Format
	if previousFormat == protocol.FormatV1 && format > previousFormat {
		current = current.UpgradeFormat(cmp.Or(change.Parameters.MaxRoundTripMillis, protocol.DefaultMaxRoundTripMillis))
	}
	if max(previousFormat, format) >= protocol.FormatV3 && (format > previousFormat || change.Parameters.PeriodMillis != 0) {
		current = current.UpgradeToVersion3(current.SealLag)
	}
	current.SealLag = cmp.Or(change.Parameters.SealLag, current.SealLag)
	return current
}

// Usage is the resource use of honest members from Start until Record.At. Its slices are parallel.
type Usage struct {
	// IsGateway selects the members' gateways instead of their nodes.
	IsGateway bool                `json:"gateway,omitempty"`
	Start     Instant             `json:"start"`
	Members   []protocol.MemberID `json:"members"`
	CPUMillis []int64             `json:"cpu_ms"`
	// ResidentMegabytes is the peak since the process started, in units of 10^6 bytes. It includes pages that processes share.
	ResidentMegabytes []int `json:"rss_mb"`
}

// Count is the number of some events at Member from Start until Record.At.
type Count struct {
	Member protocol.MemberID `json:"member"`
	Start  Instant           `json:"start"`
	Count  uint64            `json:"count"`
}

// Frames counts the frames and datagrams of Member from Start until Record.At, by kind of message and once for each recipient.
type Frames struct {
	Member   protocol.MemberID `json:"member"`
	Start    Instant           `json:"start"`
	Sent     map[string]uint64 `json:"sent"`
	Received map[string]uint64 `json:"received"`
}

// MemberStatement is a statement that Member signed. As Record.Sent it was handed to the network;
// as Record.Missing it had been sent and was absent from the vote log after a restart.
type MemberStatement struct {
	Member    protocol.MemberID `json:"member"`
	Statement Statement         `json:"statement"`
	// ProposalAge is the time from the arrival of a proposal until its prepare vote was sent. It is 0 if that is unknown or below [MinProposalAge].
	ProposalAge Duration `json:"proposal_age,omitempty"`
}

// MinProposalAge keeps the records of timely votes short.
const MinProposalAge = 250 * time.Millisecond

// LogCheck says that the vote log of Member was searched for StatementCount statements.
type LogCheck struct {
	Member         protocol.MemberID `json:"member"`
	StatementCount int               `json:"statement_count"`
}

// Received is a validly signed statement that reached the honest Member, singly or in an aggregate.
// A checker pairs these across members to find the conflicts that were delivered. Signers need list only Byzantine
// members, and a member need record only the first few distinct statements per signer and round.
type Received struct {
	Member    protocol.MemberID   `json:"member"`
	Signers   []protocol.MemberID `json:"signers"`
	Statement Statement           `json:"statement"`
}

// DocumentID refers to a response body. It is 0 for none, and otherwise comes from [Writer.StoreDocument].
type DocumentID int

// Observed says that the writing process has subscribed to Members from Start until Record.At.
// It is repeated, so that it survives the writer's death.
type Observed struct {
	Members []protocol.MemberID `json:"members"`
	Start   Instant             `json:"start"`
}

// Event is one server-sent event of the writing process's resuming subscription to Member.
type Event struct {
	Member protocol.MemberID `json:"member"`
	// Name is empty for a certificate.
	Name     string     `json:"name,omitempty"`
	Document DocumentID `json:"document"`
	// VerifyMicros is the duration of the document's verification, which follows its arrival at Record.At.
	VerifyMicros int64 `json:"verify_us,omitempty"`
}

// RequestKind names a call of the HTTP API.
type RequestKind string

// The kinds of requests. Key is a batch unless stated otherwise.
const (
	RequestBatch RequestKind = "batch"
	// RequestRound has a round as its key.
	RequestRound  RequestKind = "round"
	RequestStatus RequestKind = "status"
	RequestTime   RequestKind = "time"
	RequestStamp  RequestKind = "stamp"
	// RequestAccused lists the accused members; RequestProof has one of them as its key.
	RequestAccused   RequestKind = "accused"
	RequestProof     RequestKind = "proof"
	RequestPutSeal   RequestKind = "put_seal"
	RequestGetSeal   RequestKind = "get_seal"
	RequestHandovers RequestKind = "handovers"
	// RequestSubscribe is one of the additional subscriptions, and RequestDelivery a certificate on one, which is due at its slot's start.
	RequestSubscribe RequestKind = "subscribe"
	RequestDelivery  RequestKind = "delivery"
	// RequestExport downloads an audit bundle of all batches.
	RequestExport RequestKind = "export"
	// RequestFailover is a call of the client package with a lying node listed before Member.
	RequestFailover RequestKind = "failover"
)

// Answer is one request to Member, sent at Start and answered at Record.At.
type Answer struct {
	Kind   RequestKind       `json:"kind"`
	Member protocol.MemberID `json:"member"`
	Key    uint64            `json:"key,omitempty"`
	// Client is positive for a client that sends each request after the previous answer.
	Client int     `json:"client,omitempty"`
	Start  Instant `json:"start"`
	// Outcome is [OutcomeOK], another outcome constant, or the cause of a refusal, such as "catching-up".
	Outcome string `json:"outcome"`
	// Document is the body of the response. For a valid receipt it is the receipt's certificate.
	Document DocumentID `json:"document,omitempty"`
	// Detail says why the answer is [OutcomeInvalid].
	Detail string `json:"detail,omitempty"`
	// State and Reason belong to RequestStatus, Accused to RequestAccused and Digest to RequestPutSeal.
	State   string              `json:"state,omitempty"`
	Reason  string              `json:"reason,omitempty"`
	Accused []protocol.MemberID `json:"accused,omitempty"`
	Digest  protocol.Hash       `json:"digest,omitzero"`
	// Bundle belongs to RequestExport.
	Bundle *Bundle `json:"bundle,omitempty"`
}

// Bundle is what a verified audit bundle shows.
type Bundle struct {
	LatestBatch      uint64        `json:"latest_batch"`
	LatestHeaderHash protocol.Hash `json:"latest_header_hash"`
	// Unproved lists the members with a conviction whose proof the bundle lacks.
	Unproved []protocol.MemberID `json:"unproved,omitempty"`
}

// The outcomes other than a refusal with a cause.
const (
	OutcomeOK = "ok"
	// OutcomeInvalid is a response that fails verification, or a refusal that names no cause.
	OutcomeInvalid = "invalid"
	// OutcomeNoAnswer is a failed connection or a timeout.
	OutcomeNoAnswer = "no-answer"
	// OutcomeWithheld is a RequestFailover that lacks what the honest member answers when it is asked alone.
	OutcomeWithheld = "withheld"
	// OutcomeNotSent is a request that the generator dropped at its own connection limit.
	OutcomeNotSent = "not-sent"
)

// The causes of a refusal that the checker tells apart.
const (
	OutcomeOverloaded    = "overloaded"
	OutcomeBatchNotFound = "batch-not-found"
)

// Receipts stands for Count verified time answers and stamps with one certificate. Each request was outstanding from
// LatestStart to EarliestEnd, so a time that is within the bound during that interval is so for all of them.
type Receipts struct {
	Certificate DocumentID `json:"certificate"`
	Count       int        `json:"count"`
	LatestStart Instant    `json:"latest_start"`
	EarliestEnd Instant    `json:"earliest_end"`
}

// Refusals is a run of Count time or stamp requests that Member left unanswered or refused, for a cause other than
// overload, with no receipt between them. The first was sent at Start and the last answered at Record.At.
type Refusals struct {
	Member protocol.MemberID `json:"member"`
	Start  Instant           `json:"start"`
	Count  int               `json:"count"`
	// Outcome is the cause of the first.
	Outcome string `json:"outcome"`
}

// Tally counts the requests with one kind and outcome that were due in the second that starts at Record.At.
// Their latency runs from the intended send time. Several tallies may cover the same second.
type Tally struct {
	Kind    RequestKind `json:"kind"`
	Outcome string      `json:"outcome"`
	Latency Histogram   `json:"latency"`
}
