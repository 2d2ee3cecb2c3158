// Package guard decides what a signer signs for a node that it does not trust.
//
// A [Guard] follows the chain by itself: only a handover or certificate that it has verified moves it. It applies the
// voting and time rules of package safety to each request, on its own clock, and builds every message that it signs.
// The node is left with the payload: it can withhold votes, ignore tickets and choose a seal's digest.
package guard

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/consensus/safety"
	"laketon.example/laketon/internal/consensus/voter"
	"laketon.example/laketon/internal/pause"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/restart"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/wire"
)

// Errors of a guard, besides those of package signer.
var (
	// ErrRefused reports a request that breaks a rule. One that a certificate has overtaken gets [signer.ErrStale].
	ErrRefused = errors.New("request breaks a signing rule")
	// ErrNoHorizon lasts until SetHorizon.
	ErrNoHorizon = errors.New("signer has no horizon")
	// ErrSecondProcess and ErrFork are permanent.
	ErrSecondProcess = errors.New("another process signs with this member's keys")
	ErrFork          = errors.New("two certified headers contradict each other")
)

// Config holds what a guard needs for its whole life.
type Config struct {
	Keyring *Keyring
	// SyncHandovers makes the handovers in the keyring's trust store durable.
	SyncHandovers func() error
	// OpenLog opens the vote log. It is called once a trusted or named member set holds a key of Keyring, and sets options.NonceFile.
	OpenLog func(options signer.Options) (*signer.Signer, error)
	// Checkpoint is the latest durable result of TakeCheckpoint, or nil.
	Checkpoint []byte
	ReadClocks func() local.Instant
	// IsPipelined sets [safety.View.IsPipelined].
	IsPipelined bool
}

// Guard holds a member's vote log and its view of the chain. It is not safe for concurrent use.
type Guard struct {
	config Config
	state  *safety.State
	// log is nil, and self undefined, until a member set that admits this firm is named.
	log  *signer.Signer
	self protocol.MemberID
	// nonceRecords are those of log.
	nonceRecords atomic.Pointer[signer.NonceRecords]
	// haltCause is nil, ErrSecondProcess or ErrFork.
	haltCause error
	now       local.Instant
	clock     voter.ClockGuard
	pauses    pause.Detector
	restart   restartState
	// prepared is the latest prepare certificate on which the guard left a round.
	prepared *safety.AcceptedCertificate
	arrival  proposalArrival
	// checkpointSequence is the log's sequence at the latest TakeCheckpoint.
	checkpointSequence uint64
	// unrestored holds the log's records while the trust store lacks the member set of one of them.
	unrestored     []signer.Request
	gatewayResults signer.GatewayResults
}

// New returns a guard at the state that config.Checkpoint and the vote log describe.
func New(config Config) (*Guard, error) {
	g := &Guard{config: config, now: config.ReadClocks(), state: safety.NewState(config.Keyring.trust, func(protocol.Hash) *protocol.Verifier { return nil })}
	g.state.IsPipelined = config.IsPipelined
	g.clock, g.restart.probe.ProcessID = voter.NewClockGuard(g.now), drawUint64()
	g.pauses = pause.NewDetector(g.now.Monotonic, restart.PauseLimit)
	g.forgetHorizon()
	if err := g.restoreChain(config.Checkpoint); err != nil {
		return nil, err
	}
	return g, g.openLogOnceAdmitted()
}

func (g *Guard) restoreChain(encoded []byte) error {
	if len(encoded) == 0 {
		return nil
	}
	var chain wire.Chain
	if err := codec.Decode(encoded, &chain); err != nil {
		return fmt.Errorf("decode stored certificates: %w", err)
	}
	g.state.RestoreChain(&chain)
	g.followChanges()
	return nil
}

func (g *Guard) openLogOnceAdmitted() error {
	return g.openLog(g.config.Keyring.FindMember())
}

// AddNamedSet opens the vote log of a joiner that set admits, so that the log is confirmed before the handover. The head must name set.
func (g *Guard) AddNamedSet(set *protocol.MemberSet) error {
	if named := g.state.Head.Header.NextMemberSetHash; set.ComputeHash() != named {
		return fmt.Errorf("%w: expected the member set with hash %s", signer.ErrStale, named)
	}
	member := g.config.Keyring.findMemberIn(set)
	if member == nil {
		return signer.ErrKeysMissing
	}
	return g.openLog(member)
}

// openLog opens the log of member, unless it is open or member is nil.
func (g *Guard) openLog(member *protocol.Member) (err error) {
	if member != nil && g.log == nil {
		options := signer.Options{
			OwnerKey: member.OwnerKey,
			FindKeys: func(memberSetHash protocol.Hash) signer.Keys {
				return g.config.Keyring.findSetKeys(memberSetHash, g.self)
			},
		}
		if g.log, err = g.config.OpenLog(options); err != nil {
			return fmt.Errorf("%w: %w", signer.ErrLogFailed, err)
		}
		g.nonceRecords.Store(g.log.GetNonceRecords())
		g.unrestored = append([]signer.Request{{Attachment: g.config.Checkpoint}}, g.log.TakeLoggedRequests()...)
	}
	// A joiner's id changes if its named set is replaced by another.
	if member != nil && (g.restart.fence == nil || member.ID != g.self) {
		g.self = member.ID
		g.resetFence()
	}
	return g.restoreAttachments()
}

func (g *Guard) restoreAttachments() error {
	stored, latest := g.unrestored, g.state.Trust.GetLatestVerifier().MemberSet.Number
	if slices.ContainsFunc(stored, func(request signer.Request) bool { return request.SetNumber > latest }) {
		return nil
	}
	g.unrestored = nil
	for _, request := range stored {
		if err := g.restoreChain(request.Attachment); err != nil {
			return err
		}
	}
	return nil
}

// GetProgress returns the guard's round and its latest certified batch.
func (g *Guard) GetProgress() wire.Progress { return g.state.GetProgress() }

// GetHaltCause returns nil, ErrSecondProcess or ErrFork.
func (g *Guard) GetHaltCause() error { return g.haltCause }

// AddHandover verifies handover, which must follow those that the guard holds, and stores it.
func (g *Guard) AddHandover(handover *protocol.Handover) error {
	if _, err := g.state.Trust.AddHandover(handover); err != nil {
		return fmt.Errorf("%w: %w", ErrRefused, err)
	}
	g.state.RefreshSets()
	g.followChanges()
	return errors.Join(g.config.SyncHandovers(), g.openLogOnceAdmitted())
}

// AddChain verifies and applies the certificates in chain that are new.
func (g *Guard) AddChain(chain *wire.Chain) error {
	defer g.noteNewRound(g.state.GetPosition())
	defer g.followChanges()
	for index := range chain.Certificates {
		g.state.AttachHeader(chain.Certificates[index].Header)
	}
	for job := g.state.SelectNew(chain); job != nil; job = g.state.SelectNew(chain) {
		job.Run()
		verified, isValid := job.GetResult()
		if !isValid {
			return fmt.Errorf("%w: a certificate is invalid", ErrRefused)
		}
		if g.state.ApplyChain(verified); !g.state.HasChanges() {
			break
		}
		g.followChanges()
	}
	return nil
}

func (g *Guard) followChanges() {
	changes := g.state.TakeChanges()
	if changes.Prepared != nil {
		g.prepared = changes.Prepared
	}
	if changes.Fork != nil {
		g.haltCause = ErrFork
	}
	if len(changes.Batches) > 0 {
		g.ReadClocks()
		g.clock.ConfirmClock(g.now, g.state.Head.Header.TimeUnixMillis)
	}
	g.advanceFence()
	if horizon := g.restart.horizon; horizon != nil && restart.CoversHandover(g.state, *horizon) {
		g.restart.horizon = nil
	}
}

// BuildChain returns what a node that holds afterBatch needs in order to continue from the guard's state.
func (g *Guard) BuildChain(afterBatch uint64) *wire.Chain {
	chain, checkpoint := g.state.BuildCommits(afterBatch), g.state.BuildCheckpoint()
	chain.Certificates, chain.Prepared, chain.Proposal = checkpoint.Certificates, checkpoint.Prepared, g.state.GetPreparedProposal()
	return chain
}

// checkpointInterval is in records. It leaves most of the log for the time that a checkpoint takes.
const checkpointInterval = 32

// TakeCheckpoint returns nil unless a checkpoint is due. The caller calls release once content is durable,
// which lets the log recycle the records whose attachments content replaces.
func (g *Guard) TakeCheckpoint() (content []byte, release func()) {
	if g.log == nil || g.unrestored != nil || g.log.GetSequence() < g.checkpointSequence+checkpointInterval {
		return nil, nil
	}
	log, sequence := g.log, g.log.GetSequence()
	g.checkpointSequence = sequence
	return codec.Encode(g.state.BuildCheckpoint()), func() { log.Release(sequence) }
}
