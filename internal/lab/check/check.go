// Package check tests a recorded history against each promise of the system and each expectation of its scenario.
package check

import (
	"fmt"
	"slices"

	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/protocol"
)

// promise is one property of every history.
type promise struct {
	name, text string
	// needsFaultLimit means that the promise is void if more than f members lie.
	needsFaultLimit bool
	check           func(*Result)
}

// checkers holds one checker for each group of promises.
type checkers struct {
	chain      *chainChecker
	clients    *clientChecker
	election   *electionChecker
	entries    *entryChecker
	evidence   *evidenceChecker
	membership *membershipChecker
	progress   *progressChecker
	seals      *sealChecker
	statements *statementChecker
	time       *timeChecker
}

func newCheckers(available *availability) checkers {
	return checkers{
		chain: &chainChecker{available}, clients: &clientChecker{available}, election: &electionChecker{newGatewayPresence(available)},
		evidence: newEvidenceChecker(available), membership: &membershipChecker{available.chainIndex}, progress: &progressChecker{available},
		seals: &sealChecker{available}, statements: &statementChecker{available.recording}, time: &timeChecker{available},
		entries: newEntryChecker(available),
	}
}

func (c checkers) listPromises() []promise {
	return []promise{
		{"valid_answers", "Every answer verifies from public keys and is for the request, or is a refusal that names its cause.", false, c.clients.checkAnswers},
		{"one_leader", "Each batch and each round has at most one certified header, and the headers form a chain.", true, c.chain.checkOneLeader},
		{"certificates_persist", "A member never denies a batch or round that it has delivered.", false, c.chain.checkPersistence},
		{"gapless_streams", "A stream has every batch once and in order, also when resumed, and the leaderless rounds between them.", false, c.chain.checkStreams},
		{"no_leader_without_quorum", "No batch is certified while no quorum is connected.", true, c.progress.checkQuorumNeeded},
		{"progress", "Batches go on while a quorum of honest members is connected and able to vote.", true, c.progress.checkProgress},
		{"stall_reported", "A member that gets no certificates says why.", false, c.progress.checkStallReports},
		{"leaderless_consistent", "A round reported as finally leaderless has no leader, and an open report is for an undecided round.", true, c.chain.checkLeaderless},
		{"time_increases", "Each batch has a time in a later slot than its predecessor.", true, c.time.checkTimeOrder},
		{"time_bound", "Each certified time was within the bound of the honest median between its proposal and its certificate.", true, c.time.checkTimeBound},
		{"never_early", "No certificate existed before the honest median had reached its time.", true, c.time.checkNeverEarly},
		{"time_answers", "Each time answer and stamp was within the bound of the honest median between request and response.", true, c.time.checkTimeAnswers},
		{"client_time_order", "One client's successive time answers never decrease.", true, c.time.checkClientTimeOrder},
		{"no_conflicting_statements", "No two statements that one honest member sent conflict.", false, c.statements.checkSentStatements},
		{"saved_before_sent", "Every statement that an honest member sent is in its vote log after a restart.", false, c.statements.checkVoteLogs},
		{"evidence_complete", "Within 10 s of a heal, every honest member serves a proof against each member whose conflict was delivered.", false, c.evidence.checkEvidenceComplete},
		{"no_honest_accused", "No list, proof or header accuses an honest member.", false, c.evidence.checkAccusations},
		{"convicted_never_lead", "A member that a header convicts leads no later batch.", true, c.chain.checkConvictedLeaders},
		{"proved_convicted", "A header convicts each member within 60 s of the first proof against it.", true, c.evidence.checkConvictions},
		{"lowest_ticket", "No timely ticket of an honest member loses to a higher one.", true, c.election.checkTickets},
		{"unbiased_leaders", "Liars lead no more batches than chance explains.", true, c.election.checkLeaderBias},
		{"member_changes", "Each requested member change takes effect, and no other does.", true, c.membership.checkMemberChanges},
		{"audit_bundles", "An exported bundle is current, holds the chain that clients saw, and proves each conviction.", true, c.clients.checkBundles},
		{"lying_node_masked", "A client that asks a lying node first still gets an honest node's answer.", true, c.clients.checkFailover},
		{"one_seal", "Each batch ends as one digest or void at all members, and an honest leader's digest is its application's.", true, c.seals.checkSealAgreement},
		{"timely_seals", "A connected honest leader's timely seal is accepted and never voided.", true, c.seals.checkTimelySeals},
		{"identical_entry_streams", "Honest gateways serve every batch once and in order, with identical lines.", true, c.entries.checkIdenticalStreams},
		{"stream_follows_seals", "A batch is void in a stream exactly if its seal is, and invalid only if its leader lies.", true, c.entries.checkStatuses},
		{"entries_once_in_order", "An honest firm's entries are in the stream once, unchanged and in its order.", true, c.entries.checkOrder},
		{"final_answers", "An answer that calls an entry final names the batch that has it.", true, c.entries.checkAnswers},
		{"acknowledged_entries_final", "Streams go on, and each due or acknowledged entry reaches its firm's stream.", true, c.entries.checkCompleteness},
		{"entry_proofs", "Each entry proof verifies and matches the stream.", true, c.entries.checkProofs},
	}
}

// ValidatePromiseNames returns an error unless each of names is the name of a promise.
func ValidatePromiseNames(names []string) error {
	var known []string
	for _, entry := range new(checkers).listPromises() {
		known = append(known, entry.name)
	}
	for _, name := range names {
		if !slices.Contains(known, name) {
			return fmt.Errorf("promise=%q, expected one of %s", name, known)
		}
	}
	return nil
}

// CheckDirectories loads the history files below paths and checks them. A violation is not an error.
func CheckDirectories(paths ...string) (*Report, error) {
	recorded, err := history.Load(paths...)
	if err != nil {
		return nil, err
	}
	return CheckHistory(recorded)
}

// CheckHistory is like [CheckDirectories] for a loaded history.
func CheckHistory(recorded *history.History) (*Report, error) {
	c, err := newRecording(recorded)
	if err != nil {
		return nil, fmt.Errorf("check history: %w", err)
	}
	memberCount := len(c.trust.GetGenesis().MemberSet.Members)
	report := &Report{Name: c.run.Name, Seed: c.run.Seed, MemberCount: memberCount, ByzantineMemberCount: len(c.isLiar), ShippedMemberCount: len(c.run.Shipped)}
	available := newAvailability(newChainIndex(c))
	all := newCheckers(available)
	for _, entry := range all.listPromises() {
		result := &Result{Name: entry.name, Text: entry.text}
		entry.check(result)
		result.setStatus()
		if faultLimit := protocol.ComputeFaultLimit(memberCount); entry.needsFaultLimit && len(c.isLiar) > faultLimit {
			result.Status, result.Note = StatusNotApplicable, fmt.Sprintf("%d members lie, and the promise holds for up to %d", len(c.isLiar), faultLimit)
		}
		report.Promises = append(report.Promises, result)
	}
	figures := newMeter(available, all)
	for index := range c.run.Expectations {
		report.Expectations = append(report.Expectations, figures.checkExpectation(&c.run.Expectations[index])...)
	}
	report.Expectations = slices.Concat(report.Expectations, figures.checkDefaultLimits(), checkExercised(c.run.Exercises, report.Promises))
	report.Figures, report.Timeline = figures.computeFigures(), figures.buildTimeline()
	return report, nil
}

func convertMillis(unixMillis int64) history.Instant { return history.Instant(unixMillis * 1000) }
