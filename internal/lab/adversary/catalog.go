package adversary

import (
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// manyVariantCount is the number of conflicting statements per round of the many_* behaviours.
const manyVariantCount = 8

// buildCatalog returns every behaviour in its initial state.
func buildCatalog() []entry {
	return append([]entry{
		{"silence", groupTiming, covert, silentMember{}},
		{"delayed_messages", groupTiming, covert, slowMember{}},

		{"selective_tickets", groupTickets, covert, selectiveAnnouncer{}},
		{"late_tickets", groupTickets, covert, selectiveAnnouncer{isLate: true}},
		{"withheld_tickets", groupTickets, covert, seedGrinder{}},

		{"skewed_anchors", groupAnchors, covert, rewriteBody[*wire.Anchor](skewAnchorBySeconds)},
		{"near_bound_anchors", groupAnchors, covert, rewriteBody[*wire.Anchor](skewAnchorWithinBound)},
		{"anchors_ahead", groupAnchors, covert, skewAnchorsBy(0.95)},
		{"anchors_behind", groupAnchors, covert, skewAnchorsBy(-0.95)},
		{"invalid_anchors", groupAnchors, forging, rewriteBody[*wire.Anchor](invalidateAnchor)},
		{"replayed_anchors", groupAnchors, covert, new(anchorReplayer)},

		{"invalid_shares", groupVotes, forging, rewriteBody[*wire.Vote](invalidateShare)},
		{"conflicting_votes", groupVotes, provable, &equivocatingVoter{variantCount: 2}},
		{"cancelling_shares", groupVotes, forging, rewriteBody[*wire.Vote](swapShare)},
		{"commit_and_skip", groupVotes, provable, new(commitAndSkipVoter)},
		{"many_conflicting_votes", groupVotes, provable, &equivocatingVoter{variantCount: manyVariantCount}},
		{"single_conflict", groupVotes, provable, new(oneTimeEquivocator)},
		{"conflict_with_aggregate", groupVotes, provable, &oneTimeRewriter{rewrite: contradictPrepare}},
		{"conflict_with_late_vote", groupVotes, provable, &oneTimeRewriter{rewrite: contradictLatePrepare}},
		{"single_commit_and_skip", groupVotes, provable, &oneTimeRewriter{rewrite: commitAndSkipOnce}},
		{"single_double_proposal", groupVotes, provable, &oneTimeRewriter{rewrite: proposeTwiceOnce}},
		{"conflict_after_forgery", groupVotes, forging, &oneTimeRewriter{rewrite: new(forgingEquivocator).equivocateAfterForgery}},
		{"partitioned_conflict", groupVotes, provable, new(partitionedEquivocator)},
		{"withheld_votes", groupVotes, covert, withholdVotes(protocol.TypePrepare, protocol.TypeCommit)},
		{"withheld_commit_votes", groupVotes, covert, withholdVotes(protocol.TypeCommit)},
		{"eager_abstentions", groupVotes, covert, new(eagerAbstainer)},
		{"alternating_votes", groupVotes, covert, rewriteBody[*wire.Vote](alternateVotes)},

		{"conflicting_seals", groupSeals, provable, rewriteBody[*wire.Seal](sealTwice)},
		{"unrequested_seals", groupSeals, provable, &oncePerRound{rewrite: sealTwiceUnrequested}},
		{"mislabelled_seals", groupSeals, forging, rewriteBody[*wire.Seal](mislabelSeal)},
		{"selective_seals", groupSeals, covert, selectiveSealer{}},

		{"censored_stamps", groupStamps, covert, stampCensor{}},
		{"withheld_stamp_paths", groupStamps, covert, rewriteBody[*wire.Proposal](withholdStampPath)},
		{"false_carry_requests", groupStamps, covert, &oncePerRound{rewrite: claimOmission}},

		{"censored_changes", groupChanges, covert, censoringCoordinator{omitChanges}},

		{"silent_collector", groupCollector, covert, silentCollector{}},
		{"selective_collector", groupCollector, covert, selectiveCollector{}},
		{"forged_forwarding", groupCollector, forging, lyingCollector{forgeForwardedProposal, forgeSum, forgeBundle}},
		{"altered_forwarding", groupCollector, covert, lyingCollector{alterUnsignedParts, omitHonestVotes, omitHonestAnchors}},

		{"forged_complaints", groupComplaints, forging, &oncePerRound{rewrite: forgeComplaintCertificate}},
		{"false_complaints", groupComplaints, covert, &oncePerRound{rewrite: complainFalsely}},

		{"forged_chains", groupCatchUp, forging, new(chainForger)},
		{"forged_frontiers", groupCatchUp, forging, frontierForger{}},
		{"swapped_headers", groupCatchUp, forging, rewriteBody[*wire.Chain](swapCertifiedHeaders)},
		{"overstated_progress", groupCatchUp, covert, progressOverstater{}},

		{"forged_recovery_replies", groupRecovery, forging, rewriteBody[*wire.RecoveryReply](forgeRecoveryReply)},
		{"understated_recovery_replies", groupRecovery, covert, rewriteBody[*wire.RecoveryReply](understateRecoveryReply)},
		{"ignored_recovery_requests", groupRecovery, covert, rewriteBody[*wire.RecoveryReply](dropRecoveryReply)},
		{"overstated_rivals", groupRecovery, covert, rewriteBody[*wire.RecoveryReply](overstateRivals)},
		{"withheld_renewals", groupRecovery, covert, rewriteBody[*wire.ReservationRenewal](dropRenewal)},

		{"malformed_flood", groupFlood, forging, new(malformedFlooder)},
		{"valid_flood", groupFlood, covert, new(validFlooder)},
		{"datagram_flood", groupFlood, covert, new(datagramFlooder)},
		// Listed as provable, because a covert behaviour in the mix would keep a third of the coalition from equivocating.
		{"consistent_statements", groupFlood, provable, new(consistentSigner)},
		{"quota_filling_votes", groupFlood, provable, new(quotaFiller)},
		{"consistent_votes", groupFlood, provable, new(consistentVoter)},
		{"proof_flood", groupFlood, provable, new(proofFlooder)},

		{"silent_coordinator", groupCoordinator, covert, rewriteBody[*wire.Proposal](dropProposal)},
		{"conflicting_proposals", groupCoordinator, provable, equivocatingCoordinator{variantCount: 2}},
		{"many_conflicting_proposals", groupCoordinator, provable, equivocatingCoordinator{variantCount: manyVariantCount}},
		{"withheld_certificates", groupCoordinator, covert, certificateWithholder{}},
		{"subquorum_certificates", groupCoordinator, forging, equivocatingCoordinator{variantCount: 2, missingVoteCount: 1}},
		{"endless_repeats", groupCoordinator, covert, endlessRepeater{}},
		{"forged_certificates", groupCoordinator, forging, rewriteBody[*wire.Proposal](forgeCommit)},
		{"hidden_commit", groupCoordinator, covert, planFunc(hideCommit)},
		{"commit_and_abstain", groupCoordinator, covert, abstainingCoordinator{}},
		{"late_certificates", groupCoordinator, provable, planFunc(delayPastTimeout)},
		{"sibling_header", groupCoordinator, covert, planFunc(proposeSibling)},
		{"unjustified_repeat", groupCoordinator, covert, editFunc(repeatWithoutCertificate)},
		{"distant_time", groupCoordinator, covert, editFunc(setDistantTime)},
		{"parent_slot_time", groupCoordinator, covert, editFunc(setParentSlotTime)},
		{"stale_proposal", groupCoordinator, covert, editFunc(delayStaleProposal)},
		{"future_proposal", groupCoordinator, covert, editFunc(delayFutureProposal)},
		{"dropped_tickets", groupCoordinator, covert, editFunc(dropHonestTicket)},
		{"invalid_proposal_signature", groupCoordinator, covert, rewriteBody[*wire.Proposal](invalidateProposal)},
		{"forged_ticket", groupCoordinator, covert, editFunc(forgeTicket)},
		{"convicted_leader", groupCoordinator, covert, editFunc(electConvictedLiar)},
		{"forged_audit", groupCoordinator, covert, editFunc(forgeAudit)},
		{"wrong_derived_fields", groupCoordinator, covert, editFunc(alterDerivedField)},
		{"unapproved_member_set", groupCoordinator, covert, editFunc(nameUnapprovedSet)},
		{"unproven_conviction", groupCoordinator, provable, editFunc(convictHonestMember)},
		{"cleared_convictions", groupCoordinator, covert, editFunc(clearConvictions)},
		{"voided_seal", groupCoordinator, covert, editFunc(voidSeal)},
		{"forged_seal", groupCoordinator, covert, editFunc(forgeSeal)},
		{"omitted_stamps", groupCoordinator, covert, editFunc(omitStampRoots)},
		{"postdated_proposal", groupCoordinator, covert, editFunc(postdateProposal)},
		{"masked_proposals", groupCoordinator, forging, maskingCoordinator{equivocatingCoordinator{variantCount: 2}}},
	}, listTimingPlans()...)
}
