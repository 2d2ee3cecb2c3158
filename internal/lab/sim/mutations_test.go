package sim

// disableCondition makes condition false, and keeps the variables in it used.
func disableCondition(path, condition string) substitution {
	return substitution{path, condition, "false && (" + condition + ")"}
}

func newMutation(name, behaviours, faults string, substitutions ...substitution) mutation {
	return mutation{name: name, behaviours: behaviours, faults: faults, substitutions: substitutions}
}

// enlargeCluster gives mutated three liars, so that one coordinates while another is convicted.
func enlargeCluster(mutated mutation) mutation {
	mutated.memberCount = 10
	return mutated
}

func expectStall(mutated mutation) mutation {
	mutated.isStallExpected = true
	return mutated
}

func newDirectedMutation(name, test string, substitutions ...substitution) mutation {
	return mutation{name: name, directedTest: test, substitutions: substitutions}
}

const (
	auditPath       = "internal/consensus/audit.go"
	chainPath       = "internal/consensus/chain.go"
	convictionsPath = "internal/consensus/convictions.go"
	headerCheckPath = "internal/consensus/header_check.go"
	recoveryPath    = "internal/consensus/recovery.go"
	roundsPath      = "internal/consensus/rounds.go"
	votingPath      = "internal/consensus/voting.go"
	logPath         = "internal/signer/log.go"
	rulesPath       = "internal/signer/rules.go"
	statementPath   = "protocol/statement.go"
)

var mutations = []mutation{
	newMutation("signer_conflict_check", "", "", disableCondition(rulesPath, "statement.ConflictsWith(logged)")),
	newMutation("commit_excludes_skip", "", "", disableCondition(statementPath, "lower == TypeCommit")),
	newMutation("one_header_per_round", "conflicting_proposals", "none",
		substitution{statementPath, "default:\n\t\treturn s.HeaderHash != other.HeaderHash", "default:\n\t\treturn false"}),
	newMutation("one_seal_per_batch", "", "none", disableCondition(statementPath, "lower == TypeSeal && s.Batch == other.Batch")),
	newMutation("sync_before_send", "", "none",
		substitution{logPath, "\t\t\treturn err\n\t\t}\n\t\treturn file.Sync()", "\t\t\treturn err\n\t\t}\n\t\treturn nil"}),
	newMutation("failed_write_stops_signing", "", "disk_failure",
		substitution{"internal/signer/signer.go", "s.computeSignature(&candidate) }); err != nil", "s.computeSignature(&candidate) }); false && err != nil"}),
	expectStall(newMutation("log_is_read_at_start", "", "crash,power_loss",
		substitution{"internal/signer/signer.go", "s.history.addEntry(logged.entry)", ""})),

	newMutation("quorum_size", "", "",
		substitution{"protocol/memberset.go", "ComputeFaultLimit(memberCount))/2 + 1", "ComputeFaultLimit(memberCount)) / 2"}),
	newMutation("signer_count", "subquorum_certificates", "none", disableCondition("protocol/verifier.go", "signerCount < v.QuorumSize")),
	newMutation("certificate_signature", "forged_certificates", "none",
		disableCondition(roundsPath, "e.verifier.VerifyQuorum(&certificate.SignedStatement) != nil")),
	newMutation("certificate_header", "swapped_headers", "selective_loss", disableCondition(roundsPath, "header.ComputeHash() != certificate.HeaderHash")),
	newMutation("collected_aggregate", "invalid_shares", "none",
		substitution{"internal/consensus/collector.go", "votes.shares); isValid {", "votes.shares); isValid || true {"}),
	newMutation("catch_up_certificate", "forged_chains", "partition,crash", disableCondition(chainPath, "verifier.VerifyCertificate(certificate) != nil")),
	newMutation("jump_certificate", "forged_chains", "pause,crash,disk_replacement",
		disableCondition(chainPath, "verifiers[index].VerifyCertificate(&commits[index]) != nil")),
	newMutation("jump_frontier", "forged_frontiers", "pause,crash", disableCondition(chainPath, "history.ComputeRoot() != first.HistoryRoot")),

	newMutation("skip_certificates_justify_header", "sibling_header,hidden_commit", "selective_loss",
		substitution{roundsPath, "result.missingRound = round\n", "result.missingRound, result.canExtend = round, true\n"}),
	newMutation("repeat_needs_certificate", "unjustified_repeat", "none", disableCondition(votingPath, "!slices.ContainsFunc(allowed.repeatable, isProposed)")),
	expectStall(newMutation("commit_needs_prepare_certificate", "", "selective_loss",
		substitution{votingPath, "\t\te.batch.prepared = &proposal.Header\n",
			"\t\te.batch.prepared = &proposal.Header\n\t\tdefer e.requestSignature(e.buildStatement(protocol.TypeCommit, proposal.Statement.HeaderHash), new(wire.Chain))\n"})),
	newMutation("derived_fields", "wrong_derived_fields", "none", disableCondition(headerCheckPath, "!e.hasDerivedFields(proposal, winner)")),
	newMutation("next_set_approval", "unapproved_member_set", "none", substitution{headerCheckPath, "e.checkNextSet(header); result != verdictValid", "e.checkNextSet(header); false"}),
	newMutation("conviction_proof", "unproven_conviction", "none", disableCondition(convictionsPath, "!slices.ContainsFunc(proposal.Evidence, isProof)")),
	enlargeCluster(newMutation("convictions_persist", "cleared_convictions,conflicting_votes", "none", disableCondition(convictionsPath, "inherited.Subtract(proposed).CountMembers() > 0"))),
	newMutation("seal_signature", "forged_seal", "none", disableCondition(headerCheckPath, "!e.hasValidSeal(proposal)")),

	newMutation("later_slot", "parent_slot_time", "none",
		disableCondition(headerCheckPath, "header.TimeUnixMillis < e.verifier.ComputeNextSlotStart(e.chain.head.header)")),
	newMutation("own_anchor", "future_proposal", "clock_step", disableCondition(headerCheckPath, "!isWithin(timeUnixMillis, e.round.anchor.TimeUnixMillis, maxError)")),
	newMutation("own_clock", "stale_proposal", "clock_step", disableCondition(headerCheckPath, "!isWithin(timeUnixMillis, e.now.GetUnixMillis(), maxError)")),

	newMutation("ticket_proof", "forged_ticket", "none",
		substitution{"internal/consensus/election.go", "current.batch, claim); err == nil {", "current.batch, claim); err == nil || true {"}),
	enlargeCluster(newMutation("convicted_ticket", "convicted_leader,conflicting_votes", "none", disableCondition("internal/consensus/election.go", "e.isConvicted(claim.Member)"))),
	newMutation("audit_for_lower_ticket", "dropped_tickets", "none", disableCondition(auditPath, "cited != nil && cited.ticket.IsLower(&winner.ticket)")),
	newMutation("audit_for_seal", "voided_seal", "none", disableCondition(auditPath, "cited != nil && (recorded == nil || cited.Digest.IsLower(*recorded))")),
	newDirectedMutation("audit_for_carried_root", "TestLyingCoordinatorCannotKeepStampsOut", disableCondition(auditPath, "e.batch.stamps.isCarrying")),
	newDirectedMutation("audit_stamp_roots", "TestLyingCoordinatorCannotKeepStampsOut", disableCondition(auditPath, "!e.auditStampRoots(response, header)")),
	newMutation("audit_anchor_count", "forged_audit", "none", disableCondition(auditPath, "len(anchors) < e.verifier.QuorumSize")),
	newMutation("audit_distinct_anchors", "forged_audit", "none", disableCondition(auditPath, "!hasAscendingMembers(anchors)")),
	newMutation("audit_anchor_signatures", "forged_audit", "none", disableCondition(auditPath, "slices.Contains(e.verifyAnchors(anchors), false)")),
	newDirectedMutation("audit_anchor_window", "TestAuditRefusesReplayedEarlyAnchor", substitution{auditPath, "MaxTimeErrorMillis)) < len(anchors)", "MaxTimeErrorMillis)) < 0"}),
	newMutation("audit_lowest_ticket", "dropped_tickets", "none", disableCondition(auditPath, "summary.ticket == nil || summary.ticket.ticket != winner.ticket")),
	newMutation("audit_lowest_seal", "voided_seal", "none",
		substitution{auditPath, "(summary.seal == nil) != (header.SealDigest == nil) || summary.seal != nil &&", "header.SealDigest != nil && summary.seal != nil &&"}),

	newDirectedMutation("horizon_margin", "TestLostLogSignsOnlyAboveEarlierRounds", substitution{recoveryPath, "\thorizon.Round++\n", ""}),
	newDirectedMutation("horizon_quorum", "TestLostLogSignsOnlyAboveEarlierRounds",
		substitution{recoveryPath, "pastCount >= e.verifier.QuorumSize", "pastCount >= 1"}),
	newMutation("horizon_catch_up", "", "disk_replacement,selective_loss",
		substitution{recoveryPath, "reply.round <= e.round.number", "true"}),
	// The engine and the signer each enforce the horizon, so both checks are removed.
	newDirectedMutation("horizon_stops_signing", "TestLostLogSignsOnlyAboveEarlierRounds",
		disableCondition(rulesPath, "!h.floor.IsBefore(candidate.Position)"),
		substitution{recoveryPath, "return e.recovery.horizon.IsBefore(e.getPosition()) ||", "return true ||"}),
	newDirectedMutation("second_process_halts", "TestSecondProcessNeverVotes", substitution{"internal/consensus/duplicate.go", "e.HaltSigning(ReasonSecondProcess)", ""}),
}
