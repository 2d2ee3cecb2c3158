// Package check tests a recorded history against each promise of the system and each expectation of its scenario.
package check

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// promise is one property of every history.
type promise struct {
	name, text string
	// needsFaultLimit means that the promise is void if more than f members lie.
	needsFaultLimit bool
	check           func(*checker, *Result)
}

var promises = []promise{
	{"valid_answers", "Every answer verifies from public keys and is for the request, or is a refusal that names its cause.", false, (*checker).checkAnswers},
	{"one_leader", "Each batch and each round has at most one certified header, and the headers form a chain.", true, (*checker).checkOneLeader},
	{"certificates_persist", "A member never denies a batch or round that it has delivered.", false, (*checker).checkPersistence},
	{"gapless_streams", "A stream has every batch once and in order, also when resumed, and the leaderless rounds between them.", false, (*checker).checkStreams},
	{"no_leader_without_quorum", "No batch is certified while no quorum is connected.", true, (*checker).checkQuorumNeeded},
	{"progress", "Batches go on while a quorum of honest members is connected and able to vote.", true, (*checker).checkProgress},
	{"stall_reported", "A member that gets no certificates says why.", false, (*checker).checkStallReports},
	{"leaderless_consistent", "A round reported as finally leaderless has no leader, and an open report is for an undecided round.", true, (*checker).checkLeaderless},
	{"time_increases", "Each batch has a time in a later slot than its predecessor.", true, (*checker).checkTimeOrder},
	{"time_bound", "Each certified time was within the bound of the honest median between its proposal and its certificate.", true, (*checker).checkTimeBound},
	{"time_answers", "Each time answer and stamp was within the bound of the honest median between request and response.", true, (*checker).checkTimeAnswers},
	{"client_time_order", "One client's successive time answers never decrease.", true, (*checker).checkClientTimeOrder},
	{"no_conflicting_statements", "No two statements that one honest member sent conflict.", false, (*checker).checkSentStatements},
	{"saved_before_sent", "Every statement that an honest member sent is in its vote log after a restart.", false, (*checker).checkVoteLogs},
	{"evidence_complete", "Within 10 s of a heal, every honest member serves a proof against each member whose conflict was delivered.", false, (*checker).checkEvidenceComplete},
	{"no_honest_accused", "No list, proof or header accuses an honest member.", false, (*checker).checkAccusations},
	{"convicted_never_lead", "A member that a header convicts leads no later batch.", true, (*checker).checkConvictedLeaders},
	{"proved_convicted", "A header convicts each member within 60 s of the first proof against it.", true, (*checker).checkConvictions},
	{"lowest_ticket", "No timely ticket of an honest member loses to a higher one.", true, (*checker).checkTickets},
	{"unbiased_leaders", "Liars lead no more batches than chance explains.", true, (*checker).checkLeaderBias},
	{"member_changes", "Each requested member change takes effect, and no other does.", true, (*checker).checkMemberChanges},
	{"audit_bundles", "An exported bundle is current, holds the chain that clients saw, and proves each conviction.", true, (*checker).checkBundles},
	{"lying_node_masked", "A client that asks a lying node first still gets an honest node's answer.", true, (*checker).checkFailover},
	{"one_seal", "Each batch ends as one digest or void at all members, and an honest leader's digest is its application's.", true, (*checker).checkSealAgreement},
	{"timely_seals", "A connected honest leader's timely seal is accepted and never voided.", true, (*checker).checkTimelySeals},
}

// ValidatePromiseNames returns an error unless each of names is the name of a promise.
func ValidatePromiseNames(names []string) error {
	var known []string
	for _, entry := range promises {
		known = append(known, entry.name)
	}
	for _, name := range names {
		if !slices.Contains(known, name) {
			return fmt.Errorf("promise=%q, expected one of %s", name, known)
		}
	}
	return nil
}

// checker holds a history with its indexes.
type checker struct {
	*history.History
	run   *history.Run
	trust *protocol.TrustStore
	// parameters and period are those of the genesis.
	parameters protocol.Parameters
	period     time.Duration
	isLiar     map[protocol.MemberID]bool
	// observed holds the times at which each honest member had a subscriber.
	observed map[protocol.MemberID]spans
	// end is the last instant at which any member was observed.
	end history.Instant

	documents []verifiedDocument
	chain
	faults      *faultTimeline
	clock       medianClock
	clockSteps  []history.Record
	statuses    map[protocol.MemberID][]statusSpan
	proofs      map[proofKey]spans
	proofDelays []proofDelay
	terms       []setTerm
	// viable is when a quorum of honest members was connected and able to vote.
	viable spans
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
	c, err := newChecker(recorded)
	if err != nil {
		return nil, fmt.Errorf("check history: %w", err)
	}
	memberCount := len(c.trust.GetGenesis().MemberSet.Members)
	report := &Report{Name: c.run.Name, Seed: c.run.Seed, MemberCount: memberCount, ByzantineMemberCount: len(c.isLiar), ShippedMemberCount: len(c.run.Shipped)}
	for _, entry := range promises {
		result := &Result{Name: entry.name, Text: entry.text}
		entry.check(c, result)
		result.setStatus()
		if faultLimit := protocol.ComputeFaultLimit(memberCount); entry.needsFaultLimit && len(c.isLiar) > faultLimit {
			result.Status, result.Note = StatusNotApplicable, fmt.Sprintf("%d members lie, and the promise holds for up to %d", len(c.isLiar), faultLimit)
		}
		report.Promises = append(report.Promises, result)
	}
	for index := range c.run.Expectations {
		report.Expectations = append(report.Expectations, c.checkExpectation(&c.run.Expectations[index])...)
	}
	report.Expectations = slices.Concat(report.Expectations, c.checkDefaultLimits(), checkExercised(c.run.Exercises, report.Promises))
	report.Figures = c.computeFigures()
	return report, nil
}

func newChecker(recorded *history.History) (*checker, error) {
	c := &checker{History: recorded, isLiar: make(map[protocol.MemberID]bool), observed: make(map[protocol.MemberID]spans)}
	if err := c.readRun(); err != nil {
		return nil, err
	}
	for _, record := range c.Records {
		if record.Observed != nil {
			c.end = record.At
			for _, member := range record.Observed.Members {
				if !c.isLiar[member] {
					c.observed[member] = append(c.observed[member], span{record.Observed.Start, record.At}).mergeSpans()
				}
			}
		}
	}
	c.verifyDocuments()
	c.clock = c.buildMedianClock()
	c.buildChain()
	c.terms = c.listSetTerms()
	c.faults = c.buildFaultTimeline()
	c.statuses = c.buildStatusSpans()
	c.viable = c.listViableSpans()
	c.proofs = c.buildProofSpans()
	c.proofDelays = c.listProofDelays()
	return c, nil
}

// readRun accepts copies of one run record, because each machine of a run may write it.
func (c *checker) readRun() error {
	for _, record := range c.Records {
		if record.Run == nil {
			continue
		}
		if c.run != nil && (c.run.Start != record.Run.Start || !bytes.Equal(c.run.Genesis, record.Run.Genesis)) {
			return fmt.Errorf("file %s describes a second run, expected the files of one", c.Files[record.FileIndex])
		}
		c.run = record.Run
	}
	if c.run == nil {
		return errors.New("no file describes the run, expected the history of the process that started it")
	}
	genesis, err := document.ParseGenesis(c.run.Genesis)
	if err != nil {
		return err
	}
	if c.trust, err = genesis.NewTrustStore(); err != nil {
		return err
	}
	c.parameters, c.period = genesis.Parameters, genesis.Parameters.GetPeriod()
	for _, member := range c.run.Byzantine {
		c.isLiar[member] = true
	}
	for index := range c.run.Expectations {
		err = errors.Join(err, c.run.Expectations[index].Validate(c.run.Duration))
	}
	return err
}

func (c *checker) listObservedMembers() []protocol.MemberID {
	return slices.Sorted(maps.Keys(c.observed))
}

func (c *checker) listGenesisMembers() (members []protocol.MemberID) {
	for _, member := range c.trust.GetGenesis().MemberSet.Members {
		members = append(members, member.ID)
	}
	return members
}

// formatInstant returns instant as an offset into the run.
func (c *checker) formatInstant(instant history.Instant) string {
	return fmt.Sprintf("%.3fs", instant.Sub(c.run.Start).Seconds())
}

func convertMillis(unixMillis int64) history.Instant { return history.Instant(unixMillis * 1000) }
