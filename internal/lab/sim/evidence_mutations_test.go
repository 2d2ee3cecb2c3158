package sim

import (
	"fmt"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

// The formats of a mutation's replacement, which keep the variables in the original used.
const (
	forcedFalse = "(false && (%s))"
	forcedTrue  = "(true || (%s))"
	omittedCall = "if false { %s }"
)

// evidenceMutations switches each mechanism of internal/evidence off, and names the test of that package which then fails.
var evidenceMutations = []struct{ name, fileName, format, original, testName string }{
	{"forwarded proposals", "intake.go", omittedCall, "m.addProposal(from, new(body.Coordinator), &body.Proposal)", "TestForwardedProposalIsAStatement"},
	{"mislabelled seals", "intake.go", omittedCall, "m.addCitedSeal(from, body.Batch, &body.Claim)", "TestMislabelledSealCountsForTheCertifiedHeader"},
	{"seals cited in a proposal", "intake.go", omittedCall, "m.addCitedSeal(from, sealedBatch, &protocol.SealClaim{Digest: *header.SealDigest, Signature: *proposal.SealSignature})", "TestSealCitedInAnAnchorOrProposalIsAStatement"},
	{"rate of untimely statements", "intake.go", forcedFalse, "!m.intake.untimelyQuota.AdmitCost(m.now, received.From, 1)", "TestFarFutureVotesAreCappedAndDisplaceNoTimelyVote"},
	{"wait for a certificate", "intake.go", forcedFalse, "m.tickCount < pending.dueTick && !m.chain.isExpected(s, r.statement)", "TestSealIsAnnouncedUnlessAHeaderRecordsIt"},
	{"late statements", "intake.go", forcedFalse, "pending.isLate", "TestExpectedHalfThatArrivesVeryLateIsAnnounced"},
	{"sums of late votes", "intake.go", forcedFalse, "len(votes) >= minFoldCount", "TestLateVotesAreStoredSinglyOrAsAFewSums"},
	{"limit of sums", "intake.go", forcedTrue, "len(m.store.subjects[first.getSubject()].selectSigner(noSigner)) < maxSumCount", "TestLateVotesAreStoredSinglyOrAsAFewSums"},
	{"limit of a subject", "intake.go", omittedCall, "m.makeRoom(added.getSubject(), added.signerIndex)", "TestInvalidStatementsGiveWayAtTheLimitOfARound"},
	{"votes in a certificate", "intake.go", forcedFalse, "m.isCovered(r)", "TestVotesInACertificateAreNeitherKeptNorAnnounced"},
	{"no second store after a restart", "intake.go", forcedFalse, "pending.isStored", "TestRestartHoldsEachStatementOnceAndStoresNoneAgain"},
	{"relayed certificates", "intake.go", omittedCall, "m.addRelayed(from, body.SignedStatement)", "TestFurtherSignerOfRedundantCertificateIsProved"},
	{"certificates in a chain", "intake.go", omittedCall, "m.addChain(from, body)", "TestFurtherSignerOfRedundantCertificateIsProved"},
	{"late relayed certificates", "relayed.go", forcedFalse, "m.mayHaveMissedClaim(s)", "TestUnexpectedOrLateRedundantCertificateIsAnnounced"},
	{"rate of relayed certificates", "relayed.go", forcedTrue, "m.intake.relayedQuota.AdmitCost(m.now, from, 1)", "TestCertificateFloodIsBoundedAndDisplacesNoOtherSender"},
	{"limit of relayed certificates", "store.go", forcedFalse, "s.counts[ClassRelayed] > MaxRecordCounts[ClassRelayed]", "TestCertificateFloodIsBoundedAndDisplacesNoOtherSender"},
	{"relayed certificates of one round", "relayed.go", forcedFalse, "len(held) > maxSubjectRelayedCount", "TestForgedCertificatesExposeOnlyTheirSender"},
	{"relayed certificates and an offender's vote", "conflicts.go", forcedTrue, "m.hasDecisiveCheck(r)", "TestInvalidVoteOfAnOffenderCausesNoCheckOfACertificate"},
	{"write-ahead log", "received.go", omittedCall, "m.output.Received = append(m.output.Received, *received)", "TestReceivedStatementSurvivesKillAfterOnePass"},
	{"write-ahead compaction", "machine.go", omittedCall, "m.compactReceived()", "TestReceivedLogOfHealthyRoundsStaysShortAndRestoresNothing"},
	{"write-ahead entries that are pending", "received.go", forcedFalse, "pending.class != ClassAccepted", "TestReplacedReceivedLogKeepsUnclassifiedStatements"},
	{"stored records of an unknown set", "machine.go", omittedCall, "m.holdRestored(stored)", "TestStoredStatementsWaitForTheirMemberSet"},
	{"stored records under a flood", "machine.go", omittedCall, "m.rewriteRecords()", "TestFloodOfOtherMembersDisplacesNoStatementFromDisk"},
	{"excess statements", "intake.go", omittedCall, "m.compareExcess(m.getMember(received.From), added)", "TestExhaustedRateHidesNoConflictWithHeldStatement"},
	{"excess citations", "conflicts.go", forcedTrue, "!invalid.isCited", "TestForgedCitationBeyondTheRateBlamesNobody"},
	{"displaced halves", "conflicts.go", forcedTrue, "!r.hasCounterpart()", "TestFullQueueDisplacesNoHalfBeforeItsCheck"},
	{"displaced halves of an offender", "conflicts.go", forcedTrue, "!r.hasCounterpart()", "TestInvalidVotesDisplaceNoHalfThatConflictsWithACertificate"},
	{"refetched certificates and own votes", "refetch.go", omittedCall, "m.compareRecord(r)", "TestRefetchedCertificateIsEvidence"},
	{"refetched certificates and claims", "refetch.go", omittedCall, "m.rewindReaders()", "TestRefetchedCertificateIsEvidence"},
	{"polls of a released member", "proofs.go", omittedCall, "m.scheduler.addJob(&peer.exchangeJob)", "TestReinstatedPeerOutsideTheSampleIsPolledAtOnce"},
	{"limit of a member", "store.go", forcedFalse, "queue.Len() > MaxRecordCounts[added.class]", "TestFarFutureVotesAreCappedAndDisplaceNoTimelyVote"},
	{"limit of a class", "store.go", forcedFalse, "s.counts[added.class] > MaxClassRecordCount", "TestFloodOfAllFaultyMembersIsCappedAndDisplacesOnlyTheLongestQueues"},
	{"expiry of statements", "machine.go", omittedCall, "m.store.expireRecords(m.isExpired)", "TestStatementsExpireByRoundsAndNotByTime"},
	{"expiry of claims", "machine.go", omittedCall, "maps.DeleteFunc(m.claims, func(s subject, _ []retainedClaim) bool { return !m.chain.isWithin(s, recentDistance) })", "TestIndexesDoNotGrowWithRounds"},
	{"statements of an unknown set", "machine.go", omittedCall, "m.addReceived(&retry)", "TestVoteThatArrivesBeforeItsMemberSetIsKept"},
	{"proofs of an unknown set", "machine.go", omittedCall, "m.RestoreProof(stored)", "TestStoredProofAccusesAgainOnceItsMemberSetIsKnown"},
	{"second announcement", "machine.go", omittedCall, "m.reviewAnnouncements()", "TestDistantProposalBeforeFirstCertificateIsAnnouncedAgain"},
	{"scan after a fork", "machine.go", omittedCall, "m.scanFork()", "TestForkConvictsMoreThanAThirdAtEveryNode"},
	{"further certificates", "chain.go", forcedFalse, "position >= 0 && !stored[position].includesSigned(certificate)", "TestSecondCertificateOfAStatementIsKept"},
	{"commit votes beside a prepare certificate", "chain.go", forcedTrue, "(statement.Type != protocol.TypeCommit || certified.Type == protocol.TypeCommit)", "TestPrepareCertificateDoesNotReplaceACommitVote"},
	{"limit of the archive cache", "chain.go", forcedFalse, "len(chain.stored) >= maxCachedSubjectCount", "TestIndexesDoNotGrowWithRounds"},
	{"recorded seals", "chain.go", forcedTrue, "*header.SealDigest == statement.Digest", "TestSealIsAnnouncedUnlessAHeaderRecordsIt"},
	{"accepted statements on disk", "chain.go", forcedFalse, "accepted != nil", "TestAcceptedProposalIsProvedAfterItHasLeftMemory"},
	{"distant claims", "announcements.go", forcedFalse, "distance > timelyDistance", "TestProposalFarFromItsRoundIsAnnouncedToEveryPeer"},
	{"claims of old proposals", "announcements.go", forcedFalse, "distance < -recentDistance", "TestProposalFarFromItsRoundIsAnnouncedToEveryPeer"},
	{"check before an offender's claim", "announcements.go", forcedTrue, "!m.isOffender(r.getSignerID())", "TestInvalidVotesOfAnOffenderAreNotAnnounced"},
	{"retained claims", "conflicts.go", omittedCall, "m.answerClaim(retained.peer, r)", "TestNodeThatHasCaughtUpReadsTheClaimsAgain"},
	{"overflow of retained claims", "conflicts.go", forcedFalse, "len(m.claims[s]) == maxRetainedClaimCount", "TestClaimsMeetALateCertificate"},
	{"check at the claimant's expense", "conflicts.go", omittedCall, "m.queueVerification(peer, r)", "TestFalseClaimsAboutAMemberDoNotHideItsConflict"},
	{"sums without offenders", "conflicts.go", forcedTrue, "!m.isOffender(other.getSignerID())", "TestSumOmitsOffenders"},
	{"bisection up to the first invalid vote", "conflicts.go", forcedTrue, "m.verifySum(records[:len(records)/2])", "TestInvalidLateVotesDoNotStopOtherWork"},
	{"one answer for each sum", "conflicts.go", forcedTrue, "!isQueued", "TestClaimsWaitWhileTheirAnswersAreUnread"},
	{"new answer after a sent one", "conflicts.go", forcedTrue, "!entries[last].isSent", "TestClaimIsAnsweredAlthoughTheSameAnswerIsUnacknowledged"},
	{"limit of answers", "conflicts.go", forcedTrue, "len(entries) < maxConflictCount", "TestUnreadAnswersToRetainedClaimsAreBounded"},
	{"second vote of the first signer in a sum", "conflicts.go", forcedTrue, "other.signerIndex != r.signerIndex", "TestSumTakesOneVoteOfEachSigner"},
	{"second vote of another signer in a sum", "conflicts.go", forcedTrue, "other.signerIndex != records[len(records)-1].signerIndex", "TestSumTakesOneVoteOfEachSigner"},
	{"limit of a restored subject", "stored.go", omittedCall, "m.makeRoom(r.getSubject(), r.signerIndex)", "TestRestoredLogObeysTheLimits"},
	{"expiry of restored records", "stored.go", forcedFalse, "m.isExpired(r)", "TestRestoredLogObeysTheLimits"},
	{"conviction after expiry", "proofs.go", forcedFalse, "IsTermExpired(term, &handovers[number].Certificate.Header)", "TestConvictionAfterTheExpiryOfItsKeysRestsOnAnotherProof"},
	{"bounded cursor", "log.go", forcedFalse, "len(cursor.Gaps) > maxGapCount", "TestSlowReaderGetsEveryEntryWithABoundedCursor"},
	{"compaction", "log.go", forcedFalse, "len(log.entries) > 2*log.compactedLength+minCompactedLength", "TestSlowReaderGetsEveryEntryWithABoundedCursor"},
	{"sample without offenders", "peers.go", forcedTrue, "!m.isOffender(peer.id)", "TestSampleFollowsLinksAndDropsFaultyMembers"},
	{"cursor of another process", "peers.go", forcedFalse, "poll.Cursor.Session != session", "TestCursorOfAnotherProcessReadsTheWholeLog"},
	{"acknowledged answers", "peers.go", omittedCall, "peer.conflicts.removeRead(&poll.Cursor)", "TestClaimsWaitWhileTheirAnswersAreUnread"},
	{"only proofs for the accused", "peers.go", forcedFalse, "log != LogProofs && m.proofs.isAccused(peer.id)", "TestAccusedPeerGetsOnlyProofsAndThoseSlowly"},
	{"poll request on a new link", "peers.go", forcedFalse, "hasEntries && peer.needsPollRequest", "TestReplacedProcessIsAskedForItsPoll"},
	{"repeated poll request", "peers.go", forcedFalse, "lacksPoll && m.scheduler.hasReached(&peer.exchangeJob, peer.pollRequestAt)", "TestLostFramesAreRepeated"},
	{"obsolete entries", "peers.go", forcedFalse, "m.proofs.isObsolete(e)", "TestStatementsOfAnAccusedMemberAreDropped"},
	{"held proofs", "peers.go", forcedTrue, "findFirst(e.proof.accused.Subtract(poll.Proved)) >= 0", "TestHeldProofIsListedInPollsAndNotSentAgain"},
	{"interval of claims", "peers.go", forcedFalse, "poll.Log >= LogClaims && len(page.Cursor.Gaps) == 0", "TestGrowingLogOfClaimsIsSentAtItsInterval"},
	{"interval of distant claims", "peers.go", forcedFalse, "poll.Log == LogDistantClaims && m.now > peer.linkedAt+pollTimeout", "TestNewClaimOvertakesABacklog"},
	{"pages without a poll", "reader.go", forcedTrue, "page.PollNumber == r.pollNumber", "TestProofFloodCostsOneProofForEachSender"},
	{"poll of another process", "reader.go", forcedFalse, "page.PollNumber-m.config.Session > m.pollCount", "TestTwoProcessesOfOneMemberBothReadALog"},
	{"rewind", "reader.go", forcedFalse, "log == LogClaims && m.chain.computeDistance(s) > 0", "TestNodeThatHasCaughtUpReadsTheClaimsAgain"},
	{"proofs in batches", "reader.go", forcedTrue, "len(batch) < maxProofBatchSize", "TestProofsOfOnePageAreVerifiedInBatches"},
	{"redundant proofs", "reader.go", forcedTrue, "findFirst(accused.Subtract(covered)) >= 0", "TestProofsOfOnePageAreVerifiedInBatches"},
	{"debt for useless answers", "reader.go", forcedFalse, "len(m.proofs.held) == proofCount", "TestUselessEntriesCostBoundedArchiveReads"},
	{"unread answers", "reader.go", forcedTrue, "(log == LogStatements || len(peer.conflicts.entries) < maxUnreadConflictCount)", "TestClaimsWaitWhileTheirAnswersAreUnread"},
	{"rate of old gossip", "reader.go", forcedTrue, "m.intake.untimelyQuota.AdmitCost(m.now, r.getSignerID(), 1)", "TestGossipFarFromTheRoundIsLimited"},
	{"peak rate and pause", "scheduler.go", forcedTrue, "now >= max(s.pausedUntil, s.readyAt)", "TestChecksStayWithinThePeakRateAndObeyAPause"},
	{"void proofs", "proofs.go", forcedFalse, "table.isVoid(proof.verifier, id)", "TestNodeThatIsCatchingUpAccusesNobodyOnExpiredKeys"},
	{"proofs of convictions", "proofs.go", forcedTrue, "!HasConvicted(table.trust, head, verifier, id)", "TestProofOfEachConvictionReturnsToAnEmptyDisk"},
	{"withheld accusations", "proofs.go", forcedTrue, "!m.mayHaveExpired(proof.verifier)", "TestNodeThatIsCatchingUpAccusesNobodyOnExpiredKeys"},
	{"end of the scan", "fork.go", forcedTrue, "len(proofs.accusations) <= protocol.ComputeFaultLimit(state.verifier.GetMemberCount())", "TestScanOfTheArchiveIsPacedAndEndsWithProofsAgainstAThird"},
	{"contradiction of a fork", "fork.go", forcedFalse, "!fork.isContradiction()", "TestForgedForkHaltsNobody"},
	{"conflict within a fork", "fork.go", omittedCall, "m.announceCertificate(certificate.BuildCommit())", "TestForkWithinOneRoundConvictsOnItsOwnCertificates"},
	{"quota of each member", "scheduler.go", forcedTrue, "added.debt == 0", "TestUselessEntriesCostBoundedArchiveReads"},
}

// Without -mutate this checks only that each mutation still applies.
func TestEachEvidenceMechanismHasAFailingTest(t *testing.T) {
	for _, listed := range evidenceMutations {
		mutated := mutation{name: listed.name, substitutions: []substitution{{"internal/evidence/" + listed.fileName, listed.original, fmt.Sprintf(listed.format, listed.original)}}}
		if applyMutation(t, mutated); !*isMutationEnabled {
			continue
		}
		t.Run(listed.name, func(t *testing.T) {
			t.Parallel()
			output, err := exec.CommandContext(t.Context(), buildMutant(t, mutated, "../../evidence"), "-test.run=^"+listed.testName+"$").CombinedOutput()
			require.Error(t, err, "%s passed without this mechanism", listed.testName)
			require.Contains(t, string(output), "Error Trace", "expected a failed assertion")
		})
	}
}
