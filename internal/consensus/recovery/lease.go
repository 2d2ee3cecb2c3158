package recovery

import (
	"time"

	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/restart"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/wire"
)

// ReasonStandby is the suspension of a node while another one holds the lease. It has no links.
const ReasonStandby local.Reason = "standby"

// relayInterval keeps a peer that replays probe replies from filling a remote signer's queue.
const relayInterval = 100 * time.Millisecond

// Lease is the part of a recovery that belongs to the process of a remote signer.
type Lease struct {
	Probe wire.Probe
	// Horizon is nil if the node has to find one.
	Horizon *signer.Position
	// Logged holds the statements that the vote log retains, oldest first.
	Logged   []signer.Request
	LogState restart.LogState
	Window   restart.Window
	// StartUnixMillis is the time of the signer's start or latest pause.
	StartUnixMillis int64
}

// IsCurrent reports whether the member has caught up with a quorum, and has followed it since.
func (r *Recovery) IsCurrent() bool {
	return (r.HasQuorum || r.wasCurrent) && r.Suspension != ReasonStandby
}

// IsTakingOver reports whether the node took the lease in the current round, and so may have missed its tickets.
func (r *Recovery) IsTakingOver() bool { return r.takenOverAt == r.member.GetPosition() }

// SuspendSigning lasts until ResumeSigning. The node takes a process id of its own, so that a new holder of the lease answers its probe.
func (r *Recovery) SuspendSigning(reason local.Reason) {
	if reason != r.Suspension {
		r.hasLease, r.Probe.ProcessID = false, r.member.Random.Uint64()
		r.restartForLease(reason)
	}
}

// ResumeSigning begins a recovery on behalf of a remote signer.
func (r *Recovery) ResumeSigning(lease Lease) {
	r.hasLease, r.Probe, r.signerState, r.signerStartUnixMillis = true, lease.Probe, lease.LogState, lease.StartUnixMillis
	r.announcements, r.signerWindow, r.reserving.hasEarlierRounds = announcements{}, lease.Window, false
	r.registrar.ReloadRecords()
	r.restartForLease("")
	for _, request := range lease.Logged {
		r.RestoreStatement(request)
	}
	// The signer may have been restored from a backup while this node kept its certificates.
	m := r.member
	if head := m.Head; head.Certificate != nil {
		r.CheckStatement(head.Verifier, head.Certificate.BuildCommit())
	}
	for _, certificate := range m.ListCertificates(0, m.Round, wire.MaxChainCertificateCount) {
		r.CheckStatement(m.Verifier, &certificate.SignedStatement)
	}
	if r.inherited = lease.Horizon; r.inherited != nil {
		r.startedAt -= restart.ProbeDelay
	}
}

// SetSignerState follows the state of the remote signer's log. A handover can make it unconfirmed again.
func (r *Recovery) SetSignerState(state restart.LogState) {
	isReset := state == restart.LogUnconfirmed && r.signerState != state
	r.signerState = state
	if isReset && r.fence.HasHorizon() {
		r.StartRecovery()
	}
}

func (r *Recovery) restartForLease(suspension local.Reason) {
	wasCurrent := r.IsCurrent()
	r.Suspension, r.isLogContradicted, r.loggedVotes, r.loggedSeals = suspension, false, nil, nil
	r.restartRecovery(wasCurrent)
}

// followLease reports whether the state of a remote signer keeps the member from taking a horizon of its own.
// Once the member has caught up, it adopts an inherited one, and sends the votes that the previous holder may not have sent.
func (r *Recovery) followLease() (isWaiting bool) {
	m := r.member
	// Only a receipt gives a remote signer with a lost log its floor.
	isBlocked := r.Suspension != "" || r.hasLease && r.log.IsLost() || r.isSignerAwaitingWitnesses()
	switch {
	case !isBlocked && r.inherited == nil:
		return false
	case !r.HasQuorum:
		r.repeatRequest()
	case r.isSignerAwaitingWitnesses():
		r.requestReports()
	case isBlocked:
	case !r.isLogTrusted(), r.log.IsRiskAccepted():
		r.inherited = nil
		return false
	default:
		r.fence.AdoptHorizon(*r.inherited)
		r.inherited, r.takenOverAt = nil, m.GetPosition()
		if r.reports.requestCount > 0 && r.signerState == restart.LogWitnessed && r.fence.IsAboveHorizon(m.GetPosition()) {
			// The signer's witnesses have given it a later horizon, up to which it signs only skip votes. A timeout for each would cost slots.
			r.takeHorizon()
			r.maySkip = true
		}
		r.repeatLoggedVotes()
		r.AdvanceRecovery()
	}
	return true
}
