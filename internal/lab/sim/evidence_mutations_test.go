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
	{"forwarded proposals", "carried.go", omittedCall, "list.addProposal(new(body.Coordinator), &body.Proposal)", "TestForwardedProposalIsAStatement"},
	{"mislabelled seals", "carried.go", omittedCall, "list = append(list, Carried{seal: body.Claim, batch: body.Batch})", "TestMislabelledSealCountsForTheCertifiedHeader"},
	{"seals cited in a proposal", "carried.go", forcedFalse, "header.SealDigest != nil", "TestSealCitedInAnAnchorOrProposalIsAStatement"},
	{"parent seals in a proposal", "carried.go", forcedFalse, "signature != nil", "TestSealCitedInAnAnchorOrProposalIsAStatement"},
	{"wait for a certificate", "classifier.go", forcedFalse, "c.tickCount < pending.dueTick && !c.chain.isExpected(s, r.statement)", "TestSealIsAnnouncedUnlessAHeaderRecordsIt"},
	{"late statements", "classifier.go", forcedFalse, "pending.isLate", "TestExpectedHalfThatArrivesVeryLateIsAnnounced"},
	{"sums of late votes", "classifier.go", forcedFalse, "coveredCount >= minFoldCount", "TestLateVotesAreStoredSinglyOrAsAFewSums"},
	{"limit of sums", "classifier.go", forcedTrue, "len(c.store.getRecords(checked.getSubject()).selectSigner(noSigner)) < maxSumCount", "TestLateVotesAreStoredSinglyOrAsAFewSums"},
	{"limit of a subject", "intake.go", omittedCall, "in.limitUnverified(in.store.getRecords(s).selectSigner(added.signerIndex), maxSubjectRecordCount)", "TestInvalidStatementsEndTheLinkAtTheLimitOfARound"},
	{"votes in a certificate", "classifier.go", "%s && false", "c.proofs.isExpired(r) || c.detector.isCovered(r)", "TestVotesInACertificateAreNeitherKeptNorAnnounced"},
	{"relayed certificates", "intake.go", omittedCall, "in.admitRelayed(added, isLate && in.chain.computeDistance(s) <= timelyDistance)", "TestFurtherSignerOfRedundantCertificateIsProved"},
	{"certificates in a chain", "carried.go", omittedCall, "list.addSigned(&body.Certificates[index].SignedStatement)", "TestFurtherSignerOfRedundantCertificateIsProved"},
	{"late relayed certificates", "intake.go", forcedFalse, "in.chain.computeDistance(s) <= timelyDistance", "TestUnexpectedOrLateRedundantCertificateIsAnnounced"},
	{"relayed certificates of one round", "relayed.go", omittedCall, "in.limitUnverified(slices.DeleteFunc(held, (*record).isPartialSum), maxSubjectRelayedCount)", "TestForgedCertificatesExposeOnlyTheirSender"},
	{"relayed certificates and an offender's vote", "detector.go", forcedTrue, "d.hasDecisiveCheck(r)", "TestInvalidVoteOfAnOffenderCausesNoCheckOfACertificate"},
	{"stored records of an unknown set", "machine.go", omittedCall, "m.classifier.restoreTable()", "TestStoredStatementsWaitForTheirMemberSet"},
	{"displaced halves", "detector.go", forcedTrue, "!r.hasCounterpart()", "TestHalfIsHeldUntilItsSenderHasDeliveredAWholeQuota"},
	{"refetched certificates and own votes", "refetch.go", omittedCall, "d.compareRecord(r)", "TestRefetchedCertificateIsEvidence"},
	{"refetched certificates and claims", "refetch.go", omittedCall, "x.rewindReaders()", "TestRefetchedCertificateIsEvidence"},
	{"polls of a released member", "machine.go", omittedCall, "m.scheduler.addJob(&m.links.getPeer(id).exchangeJob)", "TestReinstatedPeerOutsideTheSampleIsPolledAtOnce"},
	{"expiry of statements", "machine.go", omittedCall, "m.retention.expireEntries()", "TestStatementsOfAnAccusedMemberAreDropped"},
	{"expiry of claims", "detector.go", omittedCall, "maps.DeleteFunc(d.claims, func(s subject, _ []retainedClaim) bool { return !d.chain.isWithin(s, recentDistance) })", "TestIndexesDoNotGrowWithRounds"},
	{"statements of an unknown set", "machine.go", omittedCall, "m.scheduler.addJob(&m.intake.retryJob)", "TestVoteThatArrivesBeforeItsMemberSetIsKept"},
	{"proofs of an unknown set", "machine.go", omittedCall, "m.proofs.restoreProof(stored)", "TestStoredProofAccusesAgainOnceItsMemberSetIsKnown"},
	{"second announcement", "machine.go", omittedCall, "m.announcer.reviewAnnouncements()", "TestDistantProposalBeforeFirstCertificateIsAnnouncedAgain"},
	{"scan after a fork", "machine.go", omittedCall, "m.forks.scanFork()", "TestForkConvictsMoreThanAThirdAtEveryNode"},
	{"further certificates", "classifier.go", forcedFalse, "position >= 0 && !stored[position].includesSigned(certificate)", "TestSecondCertificateOfAStatementIsKept"},
	{"commit votes beside a prepare certificate", "chain.go", forcedTrue, "(statement.Type != protocol.TypeCommit || certified.Type == protocol.TypeCommit)", "TestPrepareCertificateDoesNotReplaceACommitVote"},
	{"limit of the archive cache", "chain.go", forcedFalse, "len(chain.stored) >= maxCachedSubjectCount", "TestIndexesDoNotGrowWithRounds"},
	{"recorded seals", "chain.go", forcedTrue, "*header.SealDigest == statement.Digest", "TestSealIsAnnouncedUnlessAHeaderRecordsIt"},
	{"distant claims", "announcer.go", forcedFalse, "distance > timelyDistance", "TestProposalFarFromItsRoundIsAnnouncedToEveryPeer"},
	{"claims of old proposals", "announcer.go", forcedFalse, "distance < -recentDistance", "TestProposalFarFromItsRoundIsAnnouncedToEveryPeer"},
	{"check before an offender's claim", "announcer.go", forcedTrue, "!a.isOffender(r.getSignerID())", "TestInvalidVotesOfAnOffenderAreNotAnnounced"},
	{"retained claims", "detector.go", omittedCall, "d.answerClaim(retained.claimant, r)", "TestNodeThatHasCaughtUpReadsTheClaimsAgain"},
	{"overflow of retained claims", "detector.go", forcedFalse, "len(d.claims[s]) == maxRetainedClaimCount", "TestClaimsMeetALateCertificate"},
	{"check at the claimant's expense", "detector.go", omittedCall, "d.queueVerification(claimant, r)", "TestFalseClaimsAboutAMemberDoNotHideItsConflict"},
	{"sums without offenders", "detector.go", "%s || other.verified == nil && isNewSigner && *other.statement == *r.statement", "*r.statement && !d.isOffender(other.getSignerID())", "TestSumOmitsOffenders"},
	{"bisection up to the first invalid vote", "detector.go", forcedTrue, "d.verifySum(records[:len(records)/2])", "TestInvalidLateVotesDoNotStopOtherWork"},
	{"one answer for each sum", "peers.go", forcedTrue, "!isQueued", "TestClaimsWaitWhileTheirAnswersAreUnread"},
	{"new answer after a sent one", "peers.go", forcedTrue, "!entries[last].isSent", "TestClaimIsAnsweredAlthoughTheSameAnswerIsUnacknowledged"},
	{"limit of answers", "peers.go", forcedTrue, "len(entries) < maxConflictCount", "TestUnreadAnswersToRetainedClaimsAreBounded"},
	{"second vote of the first signer in a sum", "detector.go", forcedTrue, "other.signerIndex != r.signerIndex", "TestSumTakesOneVoteOfEachSigner"},
	{"second vote of another signer in a sum", "detector.go", forcedTrue, "other.signerIndex != records[len(records)-1].signerIndex", "TestSumTakesOneVoteOfEachSigner"},
	{"conviction after expiry", "proofs.go", forcedFalse, "protocol.IsTermExpired(term, &handovers[number].Certificate.Header)", "TestConvictionAfterTheExpiryOfItsKeysRestsOnAnotherProof"},
	{"bounded cursor", "log.go", forcedFalse, "len(cursor.Gaps) > maxGapCount", "TestSlowReaderGetsEveryEntryWithABoundedCursor"},
	{"compaction", "log.go", forcedFalse, "len(log.entries) > 2*log.compactedLength+minCompactedLength", "TestSlowReaderGetsEveryEntryWithABoundedCursor"},
	{"sample without offenders", "peers.go", forcedTrue, "!x.isOffender(peer.id)", "TestSampleFollowsLinksAndDropsFaultyMembers"},
	{"cursor of another process", "peers.go", forcedFalse, "poll.Cursor.Session != session", "TestCursorOfAnotherProcessReadsTheWholeLog"},
	{"acknowledged answers", "peers.go", omittedCall, "peer.conflicts.removeRead(&poll.Cursor)", "TestClaimsWaitWhileTheirAnswersAreUnread"},
	{"only proofs for the accused", "peers.go", forcedFalse, "log != LogProofs && x.proofs.isAccused(peer.id)", "TestAccusedPeerGetsOnlyProofsAndThoseSlowly"},
	{"poll request on a new link", "peers.go", forcedFalse, "hasEntries && peer.needsPollRequest", "TestReplacedProcessIsAskedForItsPoll"},
	{"repeated poll request", "peers.go", forcedFalse, "lacksPoll && x.scheduler.hasReached(&peer.exchangeJob, peer.pollRequestAt)", "TestLostFramesAreRepeated"},
	{"obsolete entries", "peers.go", forcedFalse, "x.proofs.isObsolete(e)", "TestStatementsOfAnAccusedMemberAreDropped"},
	{"held proofs", "peers.go", forcedTrue, "findFirst(e.proof.accused.Subtract(poll.Proved)) >= 0", "TestHeldProofIsListedInPollsAndNotSentAgain"},
	{"interval of claims", "peers.go", forcedFalse, "poll.Log >= LogClaims && len(page.Cursor.Gaps) == 0", "TestGrowingLogOfClaimsIsSentAtItsInterval"},
	{"size of a frame's claims", "peers.go", forcedTrue, "*claimsSize < maxFrameClaimsSize", "TestFrameOfClaimsFitsInItsLane"},
	{"pages without a poll", "reader.go", forcedTrue, "page.PollNumber == r.pollNumber", "TestUnsolicitedProofsCostNoVerification"},
	{"poll of another process", "reader.go", forcedFalse, "page.PollNumber-reader.config.Session > reader.pollCount", "TestTwoProcessesOfOneMemberBothReadALog"},
	{"rewind", "reader.go", forcedFalse, "log < LogDistantClaims && reader.chain.computeDistance(s) > 0", "TestNodeThatHasCaughtUpReadsTheClaimsAgain"},
	{"proofs in batches", "reader.go", forcedTrue, "len(batch) < maxProofBatchSize", "TestProofsOfOnePageAreVerifiedInBatches"},
	{"small first batches", "reader.go", forcedTrue, "len(batch) < earnedSize", "TestProofsOfOnePageAreVerifiedInBatches"},
	{"redundant proofs", "reader.go", forcedTrue, "findFirst(accused.Subtract(covered)) >= 0", "TestProofsOfOnePageAreVerifiedInBatches"},
	{"debt for useless answers", "reader.go", forcedFalse, "len(reader.proofs.held) == proofCount", "TestUselessEntriesCostBoundedArchiveReads"},
	{"unread answers", "reader.go", forcedTrue, "(log == LogStatements || len(peer.conflicts.entries) < maxUnreadConflictCount)", "TestClaimsWaitWhileTheirAnswersAreUnread"},
	{"rate of old gossip", "reader.go", forcedTrue, "reader.forwardingQuota.AdmitCost(reader.now, r.getSignerID(), 1)", "TestGossipFarFromTheRoundIsLimited"},
	{"void proofs", "proofs.go", forcedFalse, "table.isVoid(proof.verifier, id)", "TestNodeThatIsCatchingUpAccusesNobodyOnExpiredKeys"},
	{"proofs of convictions", "proofs.go", forcedTrue, "!HasConvicted(table.config.Trust, head, verifier, id)", "TestProofOfEachConvictionReturnsToAnEmptyDisk"},
	{"withheld accusations", "proofs.go", forcedTrue, "!table.mayHaveExpired(proof.verifier)", "TestNodeThatIsCatchingUpAccusesNobodyOnExpiredKeys"},
	{"end of the scan", "fork.go", forcedTrue, "len(tracker.proofs.accusations) <= protocol.ComputeFaultLimit(tracker.verifier.GetMemberCount())", "TestScanOfTheArchiveIsPacedAndEndsWithProofsAgainstAThird"},
	{"contradiction of a fork", "fork.go", forcedFalse, "!fork.isContradiction()", "TestForgedForkHaltsNobody"},
	{"conflict within a fork", "fork.go", omittedCall, "tracker.announceCertificate(certificate.BuildCommit())", "TestForkWithinOneRoundConvictsOnItsOwnCertificates"},
	{"quota of each member", "scheduler.go", forcedTrue, "added.debt == 0", "TestUselessEntriesCostBoundedArchiveReads"},
	{"peak rate", "scheduler.go", forcedTrue, "now >= s.readyAt", "TestChecksStayWithinThePeakRate"},
	{"rate of a sender", "intake.go", omittedCall, "in.readyAt[sender] = in.now + min(in.entryQuota.ChargeCost(in.now, sender, 1), maxThrottleDuration)", "TestFarFutureVotesAreThrottledAndDisplaceNoEarlierVote"},
	{"quota of a sender", "quota.go", forcedTrue, "computeLoad(loser) <= 1", "TestHalfIsHeldUntilItsSenderHasDeliveredAWholeQuota"},
	{"limit of the table", "quota.go", forcedTrue, "!isSendersPartFull && usedSize <= maxUsedSize", "TestFullQuotasOfOtherSendersDisplaceNoHalf"},
	{"quota of the node", "record.go", forcedFalse, "r.class == ClassShared || r.class == ClassAccepted", "TestNodeLosesTheOldestRoundsThatItActedOn"},
	{"quota of a forwarder", "intake.go", forcedFalse, "!in.chain.isWithin(cited.getSubject(), recentDistance)", "TestForwardedProposalsDisplaceNothingThatTheirSignerDelivered"},
	{"check of a forwarded statement", "intake.go", forcedFalse, "!in.verifySignature(cited.verifier, signed)", "TestForgedCitationBeyondTheRateBlamesNobody"},
	{"second signature of a statement", "intake.go", forcedTrue, "r.signature == received.Signature", "TestInvalidSignaturesDoNotHideAValidOne"},
	{"second signature of a certificate", "relayed.go", forcedTrue, "held.VoteSignature == certificate.VoteSignature", "TestForgedCertificateCoversNoValidOne"},
	{"entries that have left memory", "store.go", omittedCall, "records = append(records, r)", "TestAcceptedProposalIsProvedAfterItHasLeftMemory"},
	{"release of expected entries", "classifier.go", omittedCall, "c.store.setState(r, stateExpected)", "TestExpectedProposalsLeaveMemory"},
	{"release of old rounds", "machine.go", omittedCall, "m.store.releaseSubjects()", "TestIndexesDoNotGrowWithRounds"},
	{"index of a changed entry", "store.go", omittedCall, "s.table.DeleteValue(written.buildStateKey(parseLastNumber(entryKey)))", "TestRandomHistoriesProveExactlyTheirEquivocators"},
	{"claims of a flooder last", "announcer.go", omittedCall, "r.log = LogExcessClaims", "TestFloodOfClaimsDelaysNoProofAgainstAnotherSender"},
	{"backlog", "backlog.go", forcedFalse, "a.announcedCount > MaxAnnouncedCount", "TestBacklogIsReadFromTheTableWithoutPauses"},
	{"backlog after a restart", "announcer.go", omittedCall, "a.logs[LogStoredClaims].end = newest.sequence + 1", "TestBacklogIsReadFromTheTableWithoutPauses"},
	{"backlog near its round", "machine.go", omittedCall, "m.announcer.announceNearBacklog()", "TestBackloggedClaimIsAnnouncedAgainOnceItsRoundIsNear"},
	{"stored uploads", "machine_input.go", omittedCall, "m.HandleCarried(now, sourceUploaded, from, list)", "TestOneUploadMeetsALaterExpectedStatementAtAnyMember"},
	{"allowance of a sender", "flood.go", forcedTrue, "excess <= 0", "TestFlooderLosesItsLinksBeforeItsHalf"},
	{"node that is behind", "intake.go", forcedFalse, "in.floods.noteAhead(sender, s)", "TestNodeThatStaysBehindExpelsNobodyUnlessAllSendersMayBeFaulty"},
	{"old entries of other senders", "quota.go", "%s || true", "o.entryCount <= minEntryCount", "TestEntriesOverADayOldMakeRoomDownToHalfOfTheirQuota"},
	{"deferred entries", "relayed.go", forcedFalse, "len(held) >= maxSubjectEntryCount", "TestForgedSumsOfOneRoundAreDeletedWithoutAConviction"},
	{"deletion of deferred forgeries", "relayed.go", omittedCall, "in.store.removeEntry(sender, key)", "TestForgedSumsOfOneRoundAreDeletedWithoutAConviction"},
	{"sample of requested certificates", "relayed.go", forcedFalse, "in.random.IntN(requestedSampleInterval) == 0", "TestFlooderLosesItsLinksBeforeItsHalf"},
	{"check of a superset", "relayed.go", forcedTrue, "in.verifyNow(added)", "TestForgedSupersetReplacesNoValidSum"},
	{"own statements first", "detector.go", omittedCall, "position = index", "TestForgedCertificatesDelayNoVoteOfTheirSender"},
	{"seals before their header", "machine.go", omittedCall, "m.intake.retryEarlySeals()", "TestSealInAnyMessageIsProvedAlsoBeforeItsHeader"},
	{"abstentions below the threshold", "carried.go", forcedFalse, "received.isPartialAbstention()", "TestAbstentionsBelowTheThresholdAreNotStored"},
	{"certificates beside the node's sums", "detector.go", forcedTrue, "hasRequiredThreshold(sum.verified, r.relayed.Certificate)", "TestSmallerSumsReplaceNoCommitCertificate"},
	{"certificates beside their sender's sums", "relayed.go", forcedTrue, "hasRequiredThreshold(held, certificate)", "TestSmallerSumsReplaceNoCommitCertificate"},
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
