package consensus

import (
	"math"
	"slices"

	"laketon.example/laketon/internal/consensus/recovery"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/restart"
	"laketon.example/laketon/internal/wire"
)

// Lease is what a remote signer tells the node that it serves.
type Lease = recovery.Lease

// Reasons for which a node lacks the lease of its remote signer.
const (
	ReasonStandby                  = recovery.ReasonStandby
	ReasonSignerUnreachable Reason = "signer_unreachable"
)

// SuspendSigning makes the engine request no signature until ResumeSigning. It follows certificates, and resigns as coordinator.
func (e *Engine) SuspendSigning(now Instant, reason Reason) {
	e.setTime(now)
	e.recovery.SuspendSigning(reason)
}

// ResumeSigning follows the grant of a lease. Config.Signer must describe the signer's vote log, and FollowSigner must have had its chain.
func (e *Engine) ResumeSigning(now Instant, lease Lease) {
	e.setTime(now)
	e.recovery.ResumeSigning(lease)
}

// SetSignerState follows the state of the remote signer's vote log during a lease.
func (e *Engine) SetSignerState(now Instant, state restart.LogState) {
	e.setTime(now)
	e.recovery.SetSignerState(state)
}

// SetSignerWindow follows the rounds in which the remote signer may sign during a lease.
func (e *Engine) SetSignerWindow(now Instant, window restart.Window) {
	e.setTime(now)
	e.recovery.SetSignerWindow(window)
}

// GetLogState returns what this process, or its remote signer, has learned about the vote log.
func (e *Engine) GetLogState() restart.LogState { return e.recovery.GetLogState() }

// FindNamedSet returns the candidate that the head names as the next member set, or nil.
func (e *Engine) FindNamedSet() *protocol.MemberSet {
	if candidate := e.payload.Successors.FindByHash(e.member.Head.Header.NextMemberSetHash); candidate != nil {
		return candidate.Verifier.MemberSet
	}
	return nil
}

// FollowSigner applies a chain that this member's remote signer has verified. The caller has added its handovers to Config.Trust.
func (e *Engine) FollowSigner(now Instant, chain *wire.Chain) {
	e.setTime(now)
	e.member.RefreshSets()
	e.continueRestoration()
	e.RestoreChain(chain)
}

// SetMaxPreparedBatch withholds the prepare votes for later batches, and while isArchiveFailing
// the skip votes too. The caller raises batch as its archive syncs.
func (e *Engine) SetMaxPreparedBatch(batch uint64, isArchiveFailing bool) {
	e.voter.MaxPreparedBatch, e.voter.IsArchiveFailing = batch, isArchiveFailing
}

// GetProgress returns the current position and the latest certified batch.
func (e *Engine) GetProgress() wire.Progress { return e.progress }

// ListChains returns the commit certificates after afterBatch, and then the round certificates from fromRound on.
func (e *Engine) ListChains(afterBatch, fromRound uint64) []*wire.Chain {
	chains := []*wire.Chain{e.member.BuildCommits(afterBatch)}
	for chunk := range slices.Chunk(e.member.ListCertificates(fromRound, e.member.Round, math.MaxInt), wire.MaxChainCertificateCount) {
		if chains[0].Certificates != nil {
			chains = append(chains, new(wire.Chain))
		}
		chains[len(chains)-1].Certificates = chunk
	}
	return chains
}
