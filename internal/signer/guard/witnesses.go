package guard

import (
	"fmt"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/restart"
	"laketon.example/laketon/internal/signer"
)

// A confirmed vote log prevents every conflict, whatever horizon a node claims. The guard confirms its log, or
// derives a horizon for it, only from round reports that other members have signed for a nonce of its own.

// GetLogState returns what the reports have shown. Until the guard opens its log it signs nothing, and so needs none.
func (g *Guard) GetLogState() restart.LogState {
	if g.log == nil {
		return restart.LogWitnessed
	}
	return g.restart.fence.GetLogState()
}

// GetWindow returns the rounds that the reports have reserved.
func (g *Guard) GetWindow() (window restart.Window) {
	if g.log != nil {
		window = g.restart.fence.GetWindow()
	}
	return window
}

// checkWitnesses returns nil if request cannot contradict a statement that the log lacks, or that another signer may sign.
func (g *Guard) checkWitnesses(request *signer.Request) error {
	switch state := g.GetLogState(); {
	case state == restart.LogUnconfirmed:
		return fmt.Errorf("%w: the vote log is unconfirmed, and needs round reports", ErrNoHorizon)
	case state == restart.LogWitnessed && !g.restart.fence.PermitsStatement(request.Statement.Type, request.Position):
		return fmt.Errorf("%w: position=%s, expected a later round with an unconfirmed vote log", signer.ErrStale, request.Position)
	case !g.restart.fence.HasReservationFor(request.Statement.Type, request.Position):
		return fmt.Errorf("%w: position=%s, expected at most lastReserved=%s", ErrRefused, request.Position, g.GetWindow().LastReserved)
	}
	return nil
}

// AddRoundReport counts the reservation in report, and its reply while the log is not confirmed.
func (g *Guard) AddRoundReport(report *protocol.RoundReport) error {
	if err := g.checkSigningAllowed(); err != nil {
		return err
	}
	s, fence := g.state, g.restart.fence
	isReply, round := report.Nonce != 0 && g.GetLogState() != restart.LogConfirmed, s.Round
	isRequested := report.Requester == g.self && signer.AreNoncesRelated(report.LogNonce, g.log.GetLogNonce())
	if report.Nonce == 0 && isRequested && fence.AwaitsLateReservations() && report.MemberSetHash != s.Verifier.MemberSetHash {
		previous := s.Trust.GetVerifier(fence.GetSetNumber() - 1)
		if err := g.verifyReport(previous, report, report.MemberSetHash == previous.MemberSetHash); err != nil {
			return err
		}
		fence.AddLateReservation(report.Member, report.Reservation)
		return nil
	}
	if isReply {
		// A report for an earlier grant may still be in flight, and is only refused. After a pause the node needs another grant.
		if report.Nonce != g.restart.probe.Nonce && !g.restart.isNonceGranted {
			return fmt.Errorf("%w: report nonce=%d, expected %d since its latest pause", ErrNoHorizon, report.Nonce, g.restart.probe.Nonce)
		}
		round, isRequested = max(report.Round, round), isRequested && report.Nonce == g.restart.probe.Nonce && report.LogNonce == g.log.GetLogNonce()
	}
	if err := g.checkRound(report.MemberSetHash, round, 0); err != nil {
		return err
	}
	if err := g.verifyReport(s.Verifier, report, isRequested); err != nil {
		return err
	}
	if !isReply {
		fence.AddReservation(report.Member, report.Reservation)
		return nil
	}
	fence.AddReply(report.Member, restart.Reply{Round: report.Round, IsMatch: g.log.AcceptsRecord(report.Record), IsWitness: report.IsFencing, Reservation: report.Reservation})
	fence.UpdateConfirmation()
	if !fence.HasHorizon() && fence.HasWitnesses() {
		fence.TakeWitnessedHorizon()
	}
	return nil
}

func (g *Guard) verifyReport(verifier *protocol.Verifier, report *protocol.RoundReport, isRequested bool) error {
	index, isMember := verifier.MemberSet.FindIndex(report.Member)
	if !isMember || report.Member == g.self || !isRequested || !verifier.VerifyIdentitySignature(index, report.BuildMessage(verifier.NetworkID), report.Signature) {
		return fmt.Errorf("%w: expected a round report that another member has signed for nonce %d and this vote log", ErrRefused, g.restart.probe.Nonce)
	}
	return nil
}

// buildRoundReport returns the guard's version of asked, once the requester's log nonce and ballot have had their effect on the durable record.
// The reserved rounds are those of the node, which the requester limits.
func (g *Guard) buildRoundReport(memberSetHash protocol.Hash, asked *protocol.RoundReport) (*protocol.RoundReport, error) {
	record, ballots, isSynced := g.log.GetNonceRecords().GetSyncedRecord(asked.Requester)
	reservation := asked.Reservation
	outcome := restart.Presentation{LogNonce: asked.LogNonce, Kind: restart.GetRequestKind(asked.IsFencing), Ballot: reservation.Ballot}.ComputeOutcome(record, ballots)
	if isRenewal := asked.Nonce == 0 && !asked.IsFencing; isRenewal {
		// Its record counts for nothing, and a relayed one has a nonce that the requester has not presented.
		outcome.IsChanged = outcome.Ballots != ballots
	}
	if !isSynced || outcome.IsChanged || outcome.IsRejected || asked.LogNonce < signer.MinLogNonce {
		return nil, fmt.Errorf("%w: the record of member %d does not reflect its request", signer.ErrStale, asked.Requester)
	}
	// A later ballot of the requester needs the rivals' rounds as of its own request.
	_, reservation.RivalBallot = ballots.GetValues(asked.LogNonce)
	return &protocol.RoundReport{
		MemberSetHash: memberSetHash, Member: g.self, Requester: asked.Requester, Nonce: asked.Nonce, Round: g.state.Round,
		LogNonce: asked.LogNonce, Record: record, IsFencing: asked.IsFencing, Reservation: reservation,
	}, g.checkRound(memberSetHash, g.state.Round, 0)
}

// checkReplacement returns nil if asked announces the guard's own log, which is confirmed in the current member set.
func (g *Guard) checkReplacement(asked *protocol.RecordReplacement) error {
	switch state := g.GetLogState(); {
	case state != restart.LogConfirmed:
		return fmt.Errorf("%w: logState=%d, expected a confirmed vote log", ErrRefused, state)
	case asked.Member != g.self || asked.LogNonce != g.log.GetLogNonce():
		return fmt.Errorf("%w: member=%d logNonce=%d, expected those of this signer", ErrRefused, asked.Member, asked.LogNonce)
	}
	return g.checkRound(asked.MemberSetHash, g.state.Round, 0)
}

// RecordPresentations is [restart.RecordPresentations] for the guard's records. One call at a time may run concurrently with the other methods, so that no vote waits for its sync.
func (g *Guard) RecordPresentations(presentations []restart.Presentation) ([]restart.Outcome, error) {
	records := g.nonceRecords.Load()
	if records == nil {
		return nil, fmt.Errorf("%w: the vote log is not open", signer.ErrStale)
	}
	// A named member set adds at most protocol.MaxMemberCount ids.
	idLimit := g.config.Keyring.trust.GetLatestVerifier().MemberSet.NextMemberID + protocol.MaxMemberCount
	for _, presentation := range presentations {
		if presentation.Member >= idLimit {
			return nil, fmt.Errorf("%w: member=%d, expected less than %d", ErrRefused, presentation.Member, idLimit)
		}
	}
	return restart.RecordPresentations(records, presentations)
}

func (g *Guard) resetFence() {
	if g.log != nil {
		g.restart.fence = restart.NewFence(g.state, g.log, g.self)
		g.restart.fence.UpdateConfirmation()
	}
}

// advanceFence follows the guard's certificates: a handover can end a confirmation, and batches above the horizon bring one.
func (g *Guard) advanceFence() {
	fence := g.restart.fence
	if fence == nil || g.haltCause != nil {
		return
	}
	if number := fence.GetSetNumber(); number < g.state.Verifier.MemberSet.Number {
		fence.FollowHandover(&g.state.Trust.ListHandovers()[number].Certificate.Header, g.now.ConvertToUnixMillis(g.restart.startedAt))
	}
	floor, isDue := fence.TakeConfirmingFloor()
	if isDue {
		_ = g.log.RecordHorizon(floor) // The next statement completes the write or reports its error.
	}
	fence.UpdateConfirmation()
}
