package guard

import (
	"fmt"

	"laketon.example/laketon/internal/consensus/recovery"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
)

// A confirmed vote log prevents every conflict, whatever horizon a node claims. For any other log the guard derives
// a horizon from signatures of other members on a nonce of its own: a receipt, or a quorum of round reports.

// witnessState holds what other members have signed since the guard's start or pause.
type witnessState struct {
	// horizon is zero until a receipt or a quorum of reports has arrived.
	horizon signer.Position
	// reporters are members of the set memberSetHash whose reported round the guard has reached.
	reporters     map[protocol.MemberID]bool
	memberSetHash protocol.Hash
}

// findProvenHorizon returns a position above which an unconfirmed log lacks no statement.
func (g *Guard) findProvenHorizon() (horizon signer.Position, isFound bool) {
	s, horizon := g.state, g.restart.witnesses.horizon
	if floor := g.log.GetFloor(); horizon.IsBefore(floor) && g.log.IsConfirmed(floor.SetNumber) {
		horizon = floor
	}
	if horizon == (signer.Position{}) || horizon.SetNumber < g.log.GetMinSetNumber() || g.coversHandover(horizon) {
		return horizon, false
	}
	return horizon, horizon.SetNumber >= s.Verifier.MemberSet.Number || g.hasEndedSinceStart(horizon.SetNumber)
}

// hasEndedSinceStart reports whether the retired member set setNumber was in office at the guard's start or pause.
func (g *Guard) hasEndedSinceStart(setNumber uint32) bool {
	trust := g.state.Trust
	// Its keys can have signed the handover again, with a later time.
	return setNumber >= g.log.GetMinSetNumber() && !recovery.MayPrecedeStart(&trust.ListHandovers()[setNumber].Certificate.Header, trust.GetVerifier(setNumber).MemberSet.Parameters, g.now, g.restart.startedAt)
}

// countRequiredReports returns a quorum, less one if the member was admitted after the guard's start: no earlier process can then have signed.
// If the guard's clock is wrong, those reports still include an honest witness unless f others lie.
func (g *Guard) countRequiredReports() int {
	s, number := g.state, g.state.Verifier.MemberSet.Number
	if number > 0 && g.self >= s.Trust.GetVerifier(number-1).MemberSet.NextMemberID && g.hasEndedSinceStart(number-1) {
		return s.Verifier.QuorumSize - 1
	}
	return s.Verifier.QuorumSize
}

func (g *Guard) isLogUnconfirmed() bool {
	return g.log != nil && !g.log.IsLost() && !g.log.IsConfirmed(g.state.Verifier.MemberSet.Number)
}

func (g *Guard) isAwaitingWitnesses() bool {
	if !g.isLogUnconfirmed() {
		return false
	}
	_, isFound := g.findProvenHorizon()
	return !isFound
}

// checkWitnesses returns nil if request cannot contradict a statement that an unconfirmed log lacks.
func (g *Guard) checkWitnesses(request *signer.Request) error {
	if !g.isLogUnconfirmed() {
		return nil
	}
	lowest, isFound := g.findProvenHorizon()
	if !isFound {
		return fmt.Errorf("%w: the vote log is unconfirmed, and needs a receipt or a quorum of round reports", ErrNoHorizon)
	}
	if request.Statement.Type == protocol.TypeSkip {
		// A stalled cluster needs a skip vote in the witnesses' own round.
		lowest.Round = max(lowest.Round, 1) - 1
	} else {
		lowest.Round++
	}
	if request.IsBefore(lowest) {
		return fmt.Errorf("%w: position=%s, expected at least %s with an unconfirmed vote log", signer.ErrStale, request.Position, lowest)
	}
	return nil
}

func (g *Guard) raiseProvenHorizon(horizon signer.Position) {
	if witnesses := &g.restart.witnesses; witnesses.horizon.IsBefore(horizon) {
		witnesses.horizon = horizon
	}
}

// AddRoundReport counts report, and returns whether it has completed the quorum that the guard was waiting for.
func (g *Guard) AddRoundReport(report *protocol.RoundReport) (isComplete bool, err error) {
	if err := g.checkSigningAllowed(); err != nil || !g.isAwaitingWitnesses() {
		return false, err
	}
	s, witnesses := g.state, &g.restart.witnesses
	if err := g.checkRound(report.MemberSetHash, max(report.Round, s.Round), 0); err != nil {
		return false, err
	}
	index, isMember := s.Verifier.MemberSet.FindIndex(report.Member)
	if !isMember || report.Member == g.self || report.Nonce != g.restart.probe.Nonce ||
		!s.Verifier.VerifyIdentitySignature(index, report.BuildMessage(s.Verifier.NetworkID), report.Signature) {
		return false, fmt.Errorf("%w: expected a round report that another member has signed for nonce %d", ErrRefused, g.restart.probe.Nonce)
	}
	if witnesses.memberSetHash != report.MemberSetHash {
		witnesses.memberSetHash, witnesses.reporters = report.MemberSetHash, make(map[protocol.MemberID]bool)
	}
	if witnesses.reporters[report.Member] = true; len(witnesses.reporters) >= g.countRequiredReports() {
		g.raiseProvenHorizon(signer.Position{SetNumber: s.Verifier.MemberSet.Number, Round: s.Round + 1})
	}
	return !g.isAwaitingWitnesses(), nil
}

// confirmLog lets a restart on the same boot do without witnesses.
func (g *Guard) confirmLog() {
	if !g.isLogUnconfirmed() || g.haltCause != nil {
		return
	}
	horizon, isProven := g.findProvenHorizon()
	if floor, isFound := recovery.FindConfirmingFloor(g.state, horizon); isProven && isFound {
		_ = g.log.RecordHorizon(floor) // The next statement completes the write or reports its error.
	}
}
