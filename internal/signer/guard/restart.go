package guard

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/restart"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/wire"
)

// randomIDBitCount is the number of random bits below the time in a process id.
const randomIDBitCount = 22

// maxGrantSilence is the time without a new round after which another signer may have obtained witnesses, so that a grant needs new
// round reports. It is shorter than the limit after which a node requests that grant, because the node learns of each round first.
const maxGrantSilence = restart.SilenceLimit - time.Second

// restartState keeps this process from contradicting an earlier or a second one. Package restart explains the rules.
type restartState struct {
	probe     wire.Probe
	startedAt time.Duration
	// roundEnteredAt is startedAt, or the later time at which a node's certificates last led to a new round.
	roundEnteredAt time.Duration
	// horizon is nil until a node has found one.
	horizon *signer.Position
	// receiptNonce is younger than every statement of an earlier process.
	receiptNonce protocol.Hash
	// fence holds the round reports. It is nil until the log is open.
	fence *restart.Fence
	// isNonceGranted is set once a node has been given probe.Nonce in a grant.
	isNonceGranted bool
}

// Grant is what a node needs in order to take over.
type Grant struct {
	Probe wire.Probe
	// Horizon is nil if the node has to find one.
	Horizon  *signer.Position
	Log      signer.Summary
	LogState restart.LogState
	Window   restart.Window
	// StartUnixMillis is the time of the guard's start or latest pause.
	StartUnixMillis int64
	// ReceiptNonce is what AddReceipt needs a receipt for, if the log is lost.
	ReceiptNonce protocol.Hash
}

func drawHash() (hash protocol.Hash) {
	_, _ = rand.Read(hash[:]) // It never fails.
	return hash
}

func drawUint64() uint64 { return binary.BigEndian.Uint64(new(drawHash())[:]) }

// ReadClocks must be called about once a second. After a pause or a step of the wall clock, which is
// all that a restored snapshot of a machine shows, the guard needs a new horizon.
func (g *Guard) ReadClocks() {
	g.now = g.config.ReadClocks()
	hasStepped, wasPaused := g.clock.ReadClocks(g.now), g.pauses.RecordIteration(g.now.Monotonic)
	if hasStepped || wasPaused {
		g.forgetHorizon()
	}
}

// HandleLostContact makes the guard confirm its log again. Its node has been cut off or paused, although some peer may have relayed rounds.
func (g *Guard) HandleLostContact() {
	g.ReadClocks()
	g.forgetHorizon()
}

func (g *Guard) forgetHorizon() {
	g.restart = restartState{probe: wire.Probe{Nonce: drawUint64(), ProcessID: g.restart.probe.ProcessID}, startedAt: g.now.Monotonic, receiptNonce: drawHash()}
	g.restart.roundEnteredAt = g.now.Monotonic
	g.resetFence()
}

func (g *Guard) noteNewRound(previous signer.Position) {
	if g.state.GetPosition() != previous {
		g.ReadClocks()
		g.restart.roundEnteredAt = g.now.Monotonic
	}
}

// BeginLease returns the grant of a new holder, or of one that has been paused or has lost contact.
func (g *Guard) BeginLease() (Grant, error) {
	if g.ReadClocks(); g.now.Monotonic > g.restart.roundEnteredAt+maxGrantSilence {
		g.forgetHorizon()
	}
	if err := g.openLogOnceAdmitted(); err != nil {
		return Grant{}, err
	}
	g.restart.probe.Nonce, g.restart.isNonceGranted = drawUint64(), true
	if g.restart.horizon == nil {
		// The lower id has precedence, so of two voting signers the one that began its recovery later halts.
		g.restart.probe.ProcessID = uint64(g.now.GetUnixMillis())<<randomIDBitCount | drawUint64()>>(64-randomIDBitCount)
	}
	grant := Grant{Probe: g.restart.probe, Log: g.BuildSummary(), LogState: g.GetLogState(), Window: g.GetWindow(), ReceiptNonce: g.restart.receiptNonce}
	grant.StartUnixMillis = g.now.ConvertToUnixMillis(g.restart.startedAt)
	// A node that inherits the horizon does not wait for the answers to a probe.
	if g.now.Monotonic >= g.restart.startedAt+restart.ProbeDelay {
		grant.Horizon = g.restart.horizon
	}
	return grant, nil
}

func (g *Guard) checkAboveHorizon(position signer.Position) error {
	switch horizon := g.restart.horizon; {
	case horizon == nil:
		return ErrNoHorizon
	case !horizon.IsBefore(position):
		return fmt.Errorf("%w: position=%s, expected above horizon=%s", ErrRefused, position, horizon)
	}
	return nil
}

// SetHorizon takes the horizon that a node has found with the probe nonce of its grant. Recovery replies are unsigned, so the guard can
// only require that it fits its own certificates, and [Guard.checkWitnesses] applies as well. A floor means that the node has seen a statement
// that the log lacks. It is logged unless that would confirm the log on the node's word.
func (g *Guard) SetHorizon(nonce uint64, horizon, floor signer.Position) error {
	g.ReadClocks()
	current := g.state.GetPosition()
	switch held := g.restart.horizon; {
	case nonce != g.restart.probe.Nonce:
		return fmt.Errorf("%w: it has been paused since the node began its recovery", ErrNoHorizon)
	case g.log != nil && g.log.IsLost():
		return signer.ErrLogLost
	case horizon.IsBefore(current) || horizon.SetNumber > current.SetNumber || horizon.Round > current.Round+1 || horizon.IsBefore(floor):
		return fmt.Errorf("%w: horizon=%s with floor=%s, expected position %s or the round after it", ErrRefused, horizon, floor, current)
	case held != nil && horizon.IsBefore(*held):
		horizon = *held
	}
	if g.GetLogState() == restart.LogConfirmed {
		if err := g.log.RaiseFloor(floor); err != nil {
			return err
		}
	}
	g.restart.horizon = &horizon
	return nil
}

// AddReceipt ends the lost state of the log. The receipt's header is younger than the grant's nonce, so no earlier
// process held a certificate of that header's round, or signed beyond the round after it.
func (g *Guard) AddReceipt(receipt *protocol.Receipt) error {
	if err := g.checkSigningAllowed(); err != nil {
		return err
	}
	verifier, err := g.state.Trust.VerifyCertificate(&receipt.Certificate)
	switch err = errors.Join(err, receipt.VerifyInclusion()); {
	case err != nil:
		err = fmt.Errorf("%w: %w", ErrRefused, err)
	case receipt.Leaf != protocol.NewNonceLeaf(g.restart.receiptNonce[:]) || verifier != g.state.Trust.GetLatestVerifier():
		err = fmt.Errorf("%w: expected a receipt of the latest member set for nonce %s", ErrRefused, g.restart.receiptNonce)
	case verifier.MemberSet.Number < g.log.GetMinSetNumber():
		err = fmt.Errorf("%w: the receipt has setNumber=%d, expected at least %d", signer.ErrStale, verifier.MemberSet.Number, g.log.GetMinSetNumber())
	case g.log.IsLost():
		err = g.log.RaiseFloor(signer.Position{SetNumber: verifier.MemberSet.Number, Round: receipt.Certificate.Header.Round + 1})
	}
	return err
}

// BuildSummary returns the summary of the vote log.
func (g *Guard) BuildSummary() (summary signer.Summary) {
	if g.log != nil {
		summary = g.log.BuildSummary()
	}
	return summary
}

func (g *Guard) buildAnswer(nonce uint64) wire.ProbeAnswer {
	isVoting := g.GetLogState() != restart.LogUnconfirmed && g.checkAboveHorizon(g.state.GetPosition()) == nil && g.now.Monotonic >= g.restart.startedAt+restart.ProbeDelay
	return wire.ProbeAnswer{Nonce: nonce, ProcessID: g.restart.probe.ProcessID, IsVoting: isVoting, HasMarker: g.log.MatchesMarker()}
}

// AnswerProbe returns this process's answer to the probe of another one.
func (g *Guard) AnswerProbe(nonce uint64) (*wire.ProbeReply, error) {
	if err := g.checkSigningAllowed(); err != nil {
		return nil, err
	}
	answer := g.buildAnswer(nonce)
	result, err := g.log.SignUnlogged(signer.UnloggedRequest{MemberSetHash: g.state.Trust.GetLatestVerifier().MemberSetHash, ProbeAnswer: &answer})
	return &wire.ProbeReply{Member: g.self, Answer: answer, Signature: result.Signature}, err
}

// AddProbeReply halts the guard if reply answers its probe and is from a process that has precedence.
func (g *Guard) AddProbeReply(reply *wire.ProbeReply) error {
	if err := g.checkSigningAllowed(); err != nil {
		return err
	}
	switch own, verifier := g.buildAnswer(g.restart.probe.Nonce), g.state.Trust.GetLatestVerifier(); {
	case g.config.Keyring.findSetKeys(verifier.MemberSetHash, g.self) == nil || !restart.VerifyProbeReply(verifier, g.self, reply):
		return fmt.Errorf("%w: the probe answer is not signed with this signer's key of member set %d", ErrRefused, verifier.MemberSet.Number)
	case restart.MustHalt(own, reply.Answer):
		g.haltCause = ErrSecondProcess
	}
	return g.haltCause
}
