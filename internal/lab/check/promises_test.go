package check_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/check"
	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/slowtest"
)

// mutation changes the valid run. expected lists exactly the promises that must then fail.
type mutation struct {
	name       string
	expected   []string
	editHeader func(*protocol.Header)
	editRun    func(*fixture)
}

func editBatch(batch uint64, edit func(*protocol.Header)) func(*protocol.Header) {
	return func(header *protocol.Header) {
		if header.Batch == batch {
			edit(header)
		}
	}
}

func shiftTime(batch uint64, millis int64) func(*protocol.Header) {
	return editBatch(batch, func(header *protocol.Header) { header.TimeUnixMillis += millis })
}

// setProposalAge edits one prepare vote for batch 1, and removes the receipts, whose time is judged separately.
func setProposalAge(age time.Duration) func(*fixture) {
	return func(f *fixture) {
		f.removeRecords(func(record history.Record) bool { return record.Receipts != nil && record.At < getSlotStart(2) })
		f.editRecords(func(record history.Record) bool {
			return record.Sent != nil && record.Sent.Member == 3 && record.Sent.Statement.Round == 1 && record.Sent.Statement.Type == protocol.TypePrepare
		}, func(record *history.Record) { record.Sent.ProposalAge = history.Duration(age) })
	}
}

func delayCommitVotes(round uint64, members ...protocol.MemberID) func(*fixture) {
	return func(f *fixture) {
		f.editRecords(func(record history.Record) bool {
			sent := record.Sent
			return sent != nil && sent.Statement.Round == round && sent.Statement.Type == protocol.TypeCommit && slices.Contains(members, sent.Member)
		}, func(record *history.Record) { record.At = record.At.Add(period / 5) })
	}
}

func addLateAnswer(buildAnswer func(*fixture) history.Answer) func(*fixture) {
	return func(f *fixture) { f.addAnswer(getInstant(23.9), buildAnswer(f)) }
}

// serveFork adds a read that returns an edited header of batch, when that batch was current.
func serveFork(batch uint64, edit func(*protocol.Header)) func(*fixture) {
	return func(f *fixture) {
		fork := f.forkBatch(batch, edit)
		f.addAnswer(getSlotStart(batch).Add(period/2), history.Answer{Kind: history.RequestBatch, Member: 1, Key: fork.Batch, Document: f.storeDocument(fork)})
	}
}

func delayProof(seconds float64) func(*fixture) {
	return func(f *fixture) {
		f.editRecords(selectAnswers(2, history.RequestProof), func(record *history.Record) { record.At = getInstant(seconds) })
	}
}

func removeProof(f *fixture) { f.removeRecords(selectAnswers(2, history.RequestProof)) }

func removeAllProofs(f *fixture) {
	for _, member := range honestMembers {
		f.removeRecords(selectAnswers(member, history.RequestProof))
	}
}

// showOpenSeal makes member 1 show digest as the seal of batch 5, which a liar leads.
func showOpenSeal(digest protocol.Hash) func(*fixture) {
	return func(f *fixture) {
		signed := f.network.SignStatement(f.certificates[5].GetDecoded().Header.BuildSealStatement(digest), 5)
		seal := document.NewOpenSeal(f.certificates[5], &protocol.SealClaim{Digest: digest, Signature: signed.Signature})
		f.addAnswer(getSlotStart(6), history.Answer{Kind: history.RequestGetSeal, Member: 1, Key: 5, Document: f.storeDocument(seal)})
	}
}

func clearConvictions(header *protocol.Header) { header.Convicted = protocol.NewBitmap(7) }

func reportVoting(f *fixture) {
	for _, member := range honestMembers {
		f.addStatus(getInstant(12), member, document.StateVoting)
	}
}

func stallVotingMembers(fromSeconds, toSeconds float64) func(*fixture) {
	return func(f *fixture) {
		reportVoting(f)
		for _, member := range honestMembers {
			f.addStall(member, fromSeconds, toSeconds)
		}
	}
}

func breakRouteOfVotingMembers(fromSeconds, toSeconds float64, members ...protocol.MemberID) func(*fixture) {
	return func(f *fixture) {
		reportVoting(f)
		f.addFault(history.FaultBrokenRoute, fromSeconds, toSeconds, members...)
	}
}

func electLowestTicket(header *protocol.Header) {
	network := getNetwork()
	computeTicket := func(member protocol.MemberID) []byte {
		ticket, _ := network.Verifier.Scheme.ReadTicket(network.Keys[member].ProveTicket(network.Verifier.BuildTicketInput(header.Seed, header.Batch)))
		return ticket[:]
	}
	header.Leader = slices.MinFunc(honestMembers, func(a, b protocol.MemberID) int { return slices.Compare(computeTicket(a), computeTicket(b)) })
}

func reportDecidedRound(f *fixture) {
	f.addEvent(getInstant(3.4), 1, document.EventLeaderless, document.NewOpenRound(3, document.RoundLeaderless, "timeout"))
}

var voidSecondBatch = editBatch(4, func(header *protocol.Header) { header.SealDigest = nil })

var mutations = []mutation{
	{name: "altered leader", expected: []string{"valid_answers"}, editRun: func(f *fixture) {
		altered := *f.certificates[3]
		altered.Leader++
		f.addEvent(getInstant(24), 1, "", &altered)
	}},
	{name: "certificate below the quorum", expected: []string{"valid_answers"}, editRun: addLateAnswer(func(f *fixture) history.Answer {
		short := f.buildCertificate(f.network.CertifyHeader(&f.certificates[3].GetDecoded().Header, 0, 1, 2, 3))
		return history.Answer{Kind: history.RequestBatch, Key: 3, Document: f.storeDocument(short)}
	})},
	{name: "certificate of another batch", expected: []string{"valid_answers"}, editRun: addLateAnswer(func(f *fixture) history.Answer {
		return history.Answer{Kind: history.RequestBatch, Key: 3, Document: f.storeDocument(f.certificates[4])}
	})},
	{name: "invalid receipt", expected: []string{"valid_answers"}, editRun: addLateAnswer(func(*fixture) history.Answer {
		return history.Answer{Kind: history.RequestTime, Outcome: history.OutcomeInvalid, Detail: "another nonce"}
	})},
	{name: "leader guessed in an open round", expected: []string{"valid_answers"}, editRun: func(f *fixture) {
		round := document.NewOpenRound(11, document.RoundLeaderless, "no_quorum")
		round.Leader = new(protocol.MemberID(1))
		f.addEvent(getInstant(7), 1, document.EventLeaderless, round)
	}},
	{name: "two leaders of one batch", expected: []string{"one_leader"}, editRun: serveFork(3, func(header *protocol.Header) { header.Leader = 0 })},
	{name: "two batches of one round", expected: []string{"one_leader", "never_early"}, editRun: serveFork(batchCount, func(header *protocol.Header) {
		header.Batch, header.TimeUnixMillis = batchCount+1, header.TimeUnixMillis+499
		header.SealDigest = nil
	})},
	{name: "broken parent hash", expected: []string{"one_leader"}, editHeader: editBatch(3, func(header *protocol.Header) { header.ParentHash[0]++ })},
	{name: "another signer set for one header", editRun: addLateAnswer(func(f *fixture) history.Answer {
		other := f.buildCertificate(f.network.CertifyHeader(&f.certificates[3].GetDecoded().Header, 2, 3, 4, 5, 6))
		return history.Answer{Kind: history.RequestBatch, Key: 3, Document: f.storeDocument(other)}
	})},
	{name: "delivered batch not found", expected: []string{"certificates_persist"}, editRun: addLateAnswer(func(*fixture) history.Answer {
		return history.Answer{Kind: history.RequestBatch, Key: batchCount, Outcome: history.OutcomeBatchNotFound}
	})},
	{name: "future batch not found", editRun: addLateAnswer(func(*fixture) history.Answer {
		return history.Answer{Kind: history.RequestBatch, Key: batchCount + 1, Outcome: history.OutcomeBatchNotFound}
	})},
	{name: "delivered round pending", expected: []string{"certificates_persist"}, editRun: addLateAnswer(func(f *fixture) history.Answer {
		return history.Answer{Kind: history.RequestRound, Key: 3, Document: f.storeDocument(document.NewOpenRound(3, document.RoundPending, ""))}
	})},
	{name: "skipped batch", expected: []string{"gapless_streams"}, editRun: func(f *fixture) { f.removeRecords(selectEvents(1, "", 1, 1.5)) }},
	{name: "repeated batch", expected: []string{"gapless_streams"}, editRun: func(f *fixture) { f.addEvent(getInstant(1.2), 1, "", f.certificates[3]) }},
	{name: "unreported leaderless round", expected: []string{"gapless_streams"}, editRun: func(f *fixture) {
		f.removeRecords(selectEvents(1, document.EventLeaderless, 12, 13))
	}},
	{name: "batches while three are down", expected: []string{"no_leader_without_quorum"}, editRun: func(f *fixture) { f.addFault(history.FaultDown, 1, 4, 4, 5, 6) }},
	{name: "batches while two are down", editRun: func(f *fixture) { f.addFault(history.FaultDown, 1, 4, 5, 6) }},
	{name: "silent stall", expected: []string{"stall_reported"}, editRun: func(f *fixture) { f.removeRecords(selectEvents(1, document.EventLeaderless, 5, 6)) }},
	{name: "leaderless round with a leader", expected: []string{"one_leader", "leaderless_consistent"}, editRun: serveFork(11, func(header *protocol.Header) { header.Round = 11 })},
	{name: "open report of a decided round", expected: []string{"leaderless_consistent"}, editRun: reportDecidedRound},
	{name: "open report after a restart", editRun: func(f *fixture) {
		reportDecidedRound(f)
		f.addFault(history.FaultDown, 3.1, 3.3, 1)
	}},
	{name: "two batches in one slot", expected: []string{"time_increases"}, editHeader: shiftTime(3, -2)},
	{name: "time ahead of the bound", expected: []string{"time_bound", "never_early"}, editHeader: shiftTime(3, 271)},
	{name: "time at the bound", expected: []string{"never_early"}, editHeader: shiftTime(3, 269)},
	{name: "commit votes at the header's time", editHeader: shiftTime(3, 20)},
	{name: "commit votes before the header's time", expected: []string{"never_early"}, editHeader: shiftTime(3, 21)},
	{name: "early votes that liars cannot complete", editHeader: shiftTime(3, 30), editRun: delayCommitVotes(3, 2, 3, 4)},
	{name: "early votes that liars can complete", expected: []string{"never_early"}, editHeader: shiftTime(3, 30), editRun: delayCommitVotes(3, 3, 4)},
	{name: "early delivery without recorded votes", expected: []string{"never_early"}, editHeader: shiftTime(3, 41), editRun: delayCommitVotes(3, honestMembers...)},
	{name: "honest median behind", expected: []string{"never_early"}, editRun: func(f *fixture) { f.addClockStep(-2, -30*time.Millisecond, 0, 1, 2) }},
	{name: "honest minority behind", editRun: func(f *fixture) { f.addClockStep(-2, -30*time.Millisecond, 0, 1, 5, 6) }},
	{name: "old time after an outage", expected: []string{"no_leader_without_quorum", "time_bound", "time_answers"}, editHeader: shiftTime(11, -3000)},
	{name: "votes for an old proposal", expected: []string{"time_bound"}, editHeader: shiftTime(1, -1000), editRun: setProposalAge(700 * time.Millisecond)},
	{name: "votes after an unscheduled disk stall", editHeader: shiftTime(1, -1000), editRun: setProposalAge(800 * time.Millisecond)},
	{name: "votes for an old proposal beside a slow disk", expected: []string{"time_bound"}, editHeader: shiftTime(1, -1000), editRun: func(f *fixture) {
		setProposalAge(0)(f)
		f.addFault(history.FaultSlowDisk, -1, 0.5, 5)
	}},
	{name: "logged vote after a restart", editHeader: shiftTime(1, -1000), editRun: func(f *fixture) {
		setProposalAge(0)(f)
		f.addFault(history.FaultDown, -0.9, -0.1, honestMembers...)
	}},
	{name: "honest median stepped away", expected: []string{"time_bound", "time_answers"}, editRun: func(f *fixture) { f.addClockStep(20, time.Hour, 0, 1, 2) }},
	{name: "honest minority and liars stepped away", editRun: func(f *fixture) { f.addClockStep(20, time.Hour, 0, 1, 5, 6) }},
	{name: "stale receipt", expected: []string{"time_answers"}, editRun: func(f *fixture) {
		start := getSlotStart(3).Add(253 * time.Millisecond)
		f.addRecord(start+1, history.Record{Receipts: &history.Receipts{Certificate: f.storeDocument(f.certificates[3]), Count: 1, LatestStart: start, EarliestEnd: start + 1}})
	}},
	{name: "decreasing time at one client", expected: []string{"client_time_order"}, editRun: addLateAnswer(func(f *fixture) history.Answer {
		return history.Answer{Kind: history.RequestTime, Client: 1, Document: f.storeDocument(f.certificates[batchCount-1])}
	})},
	{name: "two prepares", expected: []string{"no_conflicting_statements"}, editRun: func(f *fixture) {
		f.addSent(getInstant(20), 1, f.buildVote(protocol.TypePrepare, 3, protocol.Hash{9}))
	}},
	{name: "commit and skip", expected: []string{"no_conflicting_statements"}, editRun: func(f *fixture) {
		f.addSent(getInstant(20), 1, f.buildVote(protocol.TypeSkip, 3, protocol.Hash{}))
	}},
	{name: "abstention after a commit vote", editRun: func(f *fixture) {
		f.addSent(getInstant(20), 1, f.buildVote(protocol.TypeAbstain, 3, protocol.Hash{}))
	}},
	{name: "commit vote after an abstention", expected: []string{"no_conflicting_statements"}, editRun: func(f *fixture) {
		f.addSent(getInstant(0), 1, f.buildVote(protocol.TypeAbstain, 3, protocol.Hash{}))
	}},
	{name: "two seals", expected: []string{"no_conflicting_statements"}, editRun: func(f *fixture) {
		for digest := range uint64(2) {
			f.addSent(getInstant(20), 1, f.certificates[1].GetDecoded().Header.BuildSealStatement(getDigest(digest)))
		}
	}},
	{name: "prepare, skip and a repeated vote", editRun: func(f *fixture) {
		for range 2 {
			f.addSent(getInstant(6), 1, f.buildVote(protocol.TypePrepare, 11, protocol.Hash{9}))
			f.addSent(getInstant(7), 1, f.buildVote(protocol.TypeSkip, 11, protocol.Hash{}))
		}
	}},
	{name: "vote missing from the log", expected: []string{"saved_before_sent"}, editRun: func(f *fixture) {
		f.addRecord(getInstant(2), history.Record{Missing: &history.MemberStatement{Member: 1, Statement: history.Statement(f.buildVote(protocol.TypeSkip, 3, protocol.Hash{}))}})
	}},
	{name: "listed without a proof", expected: []string{"evidence_complete"}, editRun: removeProof},
	{name: "proof after the deadline", expected: []string{"evidence_complete"}, editRun: delayProof(22.01)},
	{name: "proof at the deadline", editRun: delayProof(22)},
	{name: "proof dropped", expected: []string{"evidence_complete"}, editRun: func(f *fixture) {
		f.addAnswer(getInstant(20), history.Answer{Kind: history.RequestAccused, Member: 2})
	}},
	{name: "proof dropped after the deadline", expected: []string{"evidence_complete"}, editRun: func(f *fixture) {
		f.addAnswer(getInstant(23), history.Answer{Kind: history.RequestAccused, Member: 2})
	}},
	{name: "forged proof", expected: []string{"valid_answers", "evidence_complete"}, editRun: func(f *fixture) {
		forged := f.buildEvidence(5)
		forged.Accused = []protocol.MemberID{equivocator}
		f.editRecords(selectAnswers(2, history.RequestProof), func(record *history.Record) { record.Answer.Document = f.storeDocument(forged) })
	}},
	{name: "no proof at a member that is down", editRun: func(f *fixture) {
		removeProof(f)
		f.addFault(history.FaultDown, 13, 20, 2)
	}},
	{name: "no proof after a holder lost its disk", editRun: func(f *fixture) {
		removeAllProofs(f)
		f.addFault(history.FaultEmptyDisk, 8, 9, 3)
	}},
	{name: "proof that only some members hold", expected: []string{"evidence_complete"}, editRun: func(f *fixture) {
		removeProof(f)
		f.removeRecords(func(record history.Record) bool { return record.Received != nil })
	}},
	{name: "conflict that nobody proves", expected: []string{"evidence_complete"}, editRun: removeAllProofs},
	{name: "open seal that conflicts with the certified one", expected: []string{"evidence_complete"}, editRun: showOpenSeal(protocol.Hash{99})},
	{name: "open seal that is certified later", editRun: showOpenSeal(getDigest(5))},
	{name: "stall with a quorum", expected: []string{"progress"}, editRun: func(f *fixture) { f.extendRun(38.6) }},
	{name: "stall at the limit", editRun: func(f *fixture) { f.extendRun(38.5) }},
	{name: "stall while a needed clock is wrong", editRun: func(f *fixture) {
		f.extendRun(60)
		f.addClockStep(24, time.Hour, 1)
	}},
	{name: "endless recovery", expected: []string{"progress"}, editRun: func(f *fixture) {
		f.extendRun(110)
		f.addFault(history.FaultDown, 24, 24.5, 1)
		f.addStatus(getInstant(25), 1, document.StateRecovering)
	}},
	{name: "unreported stall without a partition", expected: []string{"stall_reported"}, editRun: func(f *fixture) { f.delayEvents(1, 14, 18) }},
	{name: "batches during a one-way partition", expected: []string{"no_leader_without_quorum"}, editRun: func(f *fixture) {
		f.addRecord(getInstant(1), history.Record{Partition: &history.Partition{Sides: [][]protocol.MemberID{{0, 1, 2}, {3, 4, 5, 6}}, IsOneWay: true}})
	}},
	{name: "batches while three cannot sync", expected: []string{"no_leader_without_quorum"}, editRun: func(f *fixture) { f.addFault(history.FaultBlockedDisk, 1, 4, 2, 3, 4) }},
	{name: "proved member never convicted", expected: []string{"progress", "proved_convicted"}, editHeader: clearConvictions, editRun: func(f *fixture) { f.extendRun(73.6) }},
	{name: "conviction not yet due", expected: []string{"progress"}, editHeader: clearConvictions, editRun: func(f *fixture) { f.extendRun(73.5) }},
	{name: "leaders chosen without regard to tickets", expected: []string{"lowest_ticket"}, editRun: reportVoting},
	{name: "tickets of stalled members passed over", editRun: stallVotingMembers(0, 25)},
	{name: "tickets passed over after stalls", expected: []string{"lowest_ticket"}, editRun: stallVotingMembers(11, 12)},
	{name: "tickets passed over while a liar stalls", expected: []string{"lowest_ticket"}, editRun: func(f *fixture) {
		reportVoting(f)
		f.addStall(5, 0, 25)
	}},
	{name: "tickets behind a broken route passed over", editRun: breakRouteOfVotingMembers(0, 25, honestMembers...)},
	{name: "tickets passed over after a broken route", expected: []string{"lowest_ticket"},
		editRun: breakRouteOfVotingMembers(1, 2, honestMembers...)},
	{name: "tickets passed over beside a broken route", expected: []string{"lowest_ticket"}, editRun: breakRouteOfVotingMembers(0, 25, 5, 6)},
	{name: "lowest honest ticket leads", editHeader: electLowestTicket, editRun: reportVoting},
	{name: "liar leads most batches", expected: []string{"unbiased_leaders"}, editHeader: func(header *protocol.Header) {
		if header.Batch != ticketBatch {
			header.Leader = 5
		}
	}},
	{name: "bundle of another chain", expected: []string{"audit_bundles"}, editRun: func(f *fixture) {
		f.addBundle(23.9, history.Bundle{LatestBatch: batchCount, LatestHeaderHash: protocol.Hash{1}})
	}},
	{name: "outdated bundle", expected: []string{"audit_bundles"}, editRun: func(f *fixture) { f.addBundle(23.9, history.Bundle{LatestBatch: 10}) }},
	{name: "bundle without a recent proof", editRun: func(f *fixture) {
		f.addBundle(23.9, history.Bundle{LatestBatch: batchCount, Unproved: []protocol.MemberID{equivocator}})
	}},
	{name: "bundle without an old proof", expected: []string{"audit_bundles"}, editRun: func(f *fixture) {
		f.addBundle(27, history.Bundle{LatestBatch: batchCount, Unproved: []protocol.MemberID{equivocator}})
	}},
	{name: "lying node hides an answer", expected: []string{"lying_node_masked"}, editRun: addLateAnswer(func(*fixture) history.Answer {
		return history.Answer{Kind: history.RequestFailover, Outcome: history.OutcomeWithheld}
	})},
	{name: "honest member listed", expected: []string{"no_honest_accused"}, editRun: addLateAnswer(func(*fixture) history.Answer {
		return history.Answer{Kind: history.RequestAccused, Accused: []protocol.MemberID{1, equivocator}}
	})},
	{name: "proof against an honest member", expected: []string{"no_honest_accused"}, editRun: func(f *fixture) {
		f.addEvent(getInstant(20), 0, document.EventEvidence, f.buildEvidence(1))
	}},
	{name: "honest member convicted", expected: []string{"no_honest_accused"}, editHeader: editBatch(batchCount, func(header *protocol.Header) {
		header.Convicted = protocol.NewBitmap(7, 1, equivocator)
	})},
	{name: "convicted leader", expected: []string{"convicted_never_lead"}, editHeader: editBatch(convictionBatch+1, func(header *protocol.Header) { header.Leader = equivocator })},
	{name: "leader convicted by its own header", editHeader: editBatch(convictionBatch, func(header *protocol.Header) { header.Leader = equivocator })},
	{name: "conviction dropped", expected: []string{"convicted_never_lead"}, editHeader: editBatch(batchCount, func(header *protocol.Header) {
		header.Convicted = protocol.NewBitmap(7)
	})},
	{name: "digest and void", expected: []string{"one_leader", "one_seal"}, editRun: func(f *fixture) {
		f.addEvent(getSlotStart(8).Add(period/2), 1, document.EventSeal, document.NewFinalSeal(f.forkBatch(8, func(header *protocol.Header) { header.SealDigest = nil })))
	}},
	{name: "digest that nobody submitted", expected: []string{"one_seal"}, editHeader: editBatch(5, func(header *protocol.Header) { header.SealDigest = &protocol.Hash{99} })},
	{name: "timely seal voided", expected: []string{"timely_seals"}, editHeader: voidSecondBatch},
	{name: "late seal voided", editHeader: voidSecondBatch, editRun: func(f *fixture) {
		f.editRecords(func(record history.Record) bool {
			return selectAnswers(2, history.RequestPutSeal)(record) && record.Answer.Key == 2
		},
			func(record *history.Record) { record.At = getSlotStart(2).Add(751 * time.Millisecond) })
	}},
	{name: "seal of a crashed leader voided", editHeader: voidSecondBatch, editRun: func(f *fixture) { f.addFault(history.FaultDown, 0.7, 0.9, 2) }},
	{name: "seal behind a broken route voided", editHeader: voidSecondBatch, editRun: func(f *fixture) {
		f.addFault(history.FaultBrokenRoute, 0.7, 0.9, 2, 3)
	}},
	{name: "seal voided beside a broken route", expected: []string{"timely_seals"}, editHeader: voidSecondBatch, editRun: func(f *fixture) {
		f.addFault(history.FaultBrokenRoute, 0.7, 0.9, 3, 4)
	}},
	{name: "seal voided before a broken route", expected: []string{"timely_seals"}, editHeader: voidSecondBatch, editRun: func(f *fixture) {
		f.addFault(history.FaultBrokenRoute, 4, 5, 2, 3)
	}},
	{name: "seal of a stalled leader voided", expected: []string{"timely_seals"}, editHeader: voidSecondBatch, editRun: func(f *fixture) {
		f.addStall(2, 0.7, 0.9)
	}},
	{name: "timely seal refused", expected: []string{"timely_seals"}, editRun: func(f *fixture) {
		f.editRecords(selectAnswers(1, history.RequestPutSeal), func(record *history.Record) { record.Answer.Outcome = "seal-too-late" })
	}},
}

func TestFindExactlyThePlantedViolation(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, test := range mutations {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, test.editHeader)
			if test.editRun != nil {
				test.editRun(f)
			}
			report := f.checkHistory()
			assert.Equal(t, test.expected, listNames(report.Promises, check.StatusFailed), report.FormatText())
			assert.Equal(t, len(test.expected) > 0, report.HasViolation())
		})
	}
}

func TestValidRunPassesEveryPromiseAndEachHasAMutation(t *testing.T) {
	t.Parallel()
	report := newFixture(t, nil).checkHistory()
	require.NotEmpty(t, report.Promises)
	for _, result := range report.Promises {
		if result.Name == "member_changes" {
			continue // TestJudgeMemberChanges has a run with a handover.
		} else if slices.Contains(entryPromises, result.Name) {
			continue // TestFindExactlyThePlantedEntryViolation has runs with gateways.
		}
		assert.Equal(t, check.StatusPassed, result.Status, "%s: %v", result.Name, result.Examples)
		assert.True(t, slices.ContainsFunc(mutations, func(test mutation) bool { return slices.Contains(test.expected, result.Name) }), result.Name)
	}
}

func TestHistoryWithoutDataPassesNothing(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.removeRecords(func(record history.Record) bool { return record.Run == nil })
	report := f.checkHistory()
	assert.Len(t, listNames(report.Promises, check.StatusNotExercised), len(report.Promises))
	assert.True(t, report.HasViolation())
}

func TestForkByTooManyLiarsBreaksOnlyUnconditionalPromises(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.run.Byzantine = append(f.run.Byzantine, 4)
	serveFork(3, func(header *protocol.Header) { header.Leader = 0 })(f)
	f.addEvent(getInstant(20), 0, document.EventEvidence, f.buildEvidence(1))
	report := f.checkHistory()
	assert.Contains(t, listNames(report.Promises, check.StatusNotApplicable), "one_leader")
	assert.Equal(t, []string{"no_honest_accused"}, listNames(report.Promises, check.StatusFailed))
}

func TestRefuseHistoryWithoutExactlyOneRun(t *testing.T) {
	t.Parallel()
	_, err := check.CheckHistory(&history.History{})
	require.ErrorContains(t, err, "no file describes the run")
	_, err = check.CheckHistory(&history.History{Files: []string{"a"}, Records: []history.Record{{Run: &history.Run{Start: 1}}, {Run: &history.Run{Start: 2}}}})
	require.ErrorContains(t, err, "second run")
}
