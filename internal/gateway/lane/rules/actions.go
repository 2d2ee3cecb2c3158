package rules

import (
	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/lane"
	"laketon.example/laketon/internal/protocol"
)

// Actions lists what the caller of [Machine.TakeActions] must do.
type Actions struct {
	// Roles lists changes, in order. Each one empties the queue of entries and fails the requests that wait for them.
	Roles []Role
	// Sends may be lost.
	Sends []Send
	// Broadcasts lists own chunks to send to all other members. They may be lost.
	Broadcasts []*lane.Header
	// Jobs must each be run, and then passed to [Machine.HandleJob].
	Jobs []*Job
	// Close, unless it is nil, must be answered with [Machine.HandleClosedChunk] unless the role changes first.
	Close *CloseRequest
	// SignOpen, unless it is nil, asks for [Machine.HandleOpenSignature]. A failure needs no answer.
	SignOpen *lane.Open
	// Cuts lists the contents of batches that the member leads.
	Cuts []Proposal
	// Verdicts answer [Machine.CheckCut].
	Verdicts []Verdict
	// Outcomes lists, in order, final batches whose delivered chunks the caller has. It syncs each, then calls [Machine.HandleApplied].
	Outcomes []*lane.Outcome
	// FetchBatch, unless it is 0, is a final batch whose chunks peers may have only in their batch records.
	// The caller fetches that record until the batch is applied by either path.
	FetchBatch uint64
	// Assemblies must each be built, and then passed to [Machine.HandleRepairedChunk].
	Assemblies []*lane.Assembly
	// Deletions lists the ids of chunks that the caller no longer keeps outside batch records.
	Deletions []protocol.Hash
}

// Send is a message for another member, or for all others.
type Send struct {
	To          protocol.MemberID
	IsBroadcast bool
	Message     lane.Message
}

// Phase is the relation of a process to its member's lane.
type Phase uint8

const (
	// Standby follows the stream, and opens the lane once no other process holds it.
	Standby Phase = iota
	// Opening repeats an Open until the stream applies it or another one.
	Opening
	// Active takes entries.
	Active
)

// String returns "standby", "opening" or "active".
func (phase Phase) String() string { return [...]string{"standby", "opening", "active"}[phase] }

// Role is a phase. Generation is 0 unless that is Active.
type Role struct {
	Phase      Phase
	Generation uint64
}

// CloseRequest asks for a chunk of the first queued entries, of at most MaxWeight, which any one entry fits.
type CloseRequest struct {
	Generation uint64
	MaxWeight  int

	parent lane.Tip
	key    lane.ChunkKey
}

// BuildChunk hashes and signs one or more entries. It may run on any goroutine.
func (request *CloseRequest) BuildChunk(entries []entry.Entry) *lane.Chunk {
	return lane.BuildChunk(request.parent, entries, request.key)
}

// Proposal is the cut of a batch.
type Proposal struct {
	Batch uint64
	Cut   *lane.Cut
}

// Verdict allows the caller to sync the cut and sign its descriptor, if Err is nil.
type Verdict struct {
	Batch uint64
	Cut   *lane.Cut
	Err   error
}

// Job is curve arithmetic on immutable inputs.
type Job struct{ run, finish func() }

// Run may be called on any goroutine, once.
func (job *Job) Run() { job.run() }

// startJob passes the result of compute to handleResult. Only the latter may use the machine.
func startJob[Result any](m *Machine, compute func() Result, handleResult func(Result)) {
	var result Result
	m.actions.Jobs = append(m.actions.Jobs, &Job{run: func() { result = compute() }, finish: func() { handleResult(result) }})
}
