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
	auditPath        = "internal/consensus/payload/audit.go"
	payloadPath      = "internal/consensus/payload/payload.go"
	sealsPath        = "internal/consensus/payload/seals.go"
	availabilityPath = "internal/protocol/availability.go"
	recoveryPath     = "internal/consensus/recovery/recovery.go"
	fencePath        = "internal/restart/fence.go"
	thresholdsPath   = "internal/restart/thresholds.go"
	reservationsPath = "internal/restart/reservations.go"
	recordsPath      = "internal/restart/records.go"
	registrarPath    = "internal/restart/registrar.go"
	votesPath        = "internal/consensus/safety/votes.go"
	tipPath          = "internal/consensus/safety/tip.go"
	proposalsPath    = "internal/consensus/voter/proposals.go"
	certificatesPath = "internal/verify/certificates.go"
	logPath          = "internal/signer/log.go"
	rulesPath        = "internal/signer/rules.go"
	timePath         = "internal/consensus/safety/time.go"
	statementPath    = "internal/protocol/statement.go"
)

// Reservations repeat some checks of the horizon and of the nonce records, so the mutations of those also apply one of these.
var (
	ignoreRivalRounds  = substitution{reservationsPath, "Round: rivalRound + 1}", "Round: min(rivalRound, 1)}"}
	ignoreRivalBallots = disableCondition(reservationsPath, "rivalBallot != 0 && rivalBallot >= ballot")
)

var mutations = []mutation{
	newMutation("signer_conflict_check", "", "", disableCondition(rulesPath, "statement.IsExclusiveWith(logged)")),
	newMutation("commit_excludes_skip", "", "", disableCondition(statementPath, "lower == TypeCommit")),
	newMutation("one_header_per_round", "conflicting_proposals", "none",
		substitution{statementPath, "default:\n\t\treturn s.HeaderHash != other.HeaderHash", "default:\n\t\treturn false"}),
	newMutation("one_seal_per_batch", "", "none", disableCondition(statementPath, "lower == TypeSeal && s.Batch == other.Batch")),
	newMutation("sync_before_send", "", "none",
		substitution{logPath, "\t\t\treturn err\n\t\t}\n\t\treturn file.Sync()", "\t\t\treturn err\n\t\t}\n\t\treturn nil"}),
	newMutation("failed_write_stops_signing", "", "disk_failure",
		substitution{"internal/signer/signer.go", "s.computeSignature(keys, &candidate) }); err != nil", "s.computeSignature(keys, &candidate) }); false && err != nil"}),
	expectStall(newMutation("log_is_read_at_start", "", "crash,power_loss",
		substitution{"internal/signer/signer.go", "s.history.addEntry(logged.entry)", ""})),

	newMutation("quorum_size", "", "",
		substitution{"internal/protocol/memberset.go", "ComputeFaultLimit(memberCount))/2 + 1", "ComputeFaultLimit(memberCount)) / 2"}),
	newMutation("signer_count", "subquorum_certificates", "none", disableCondition("internal/protocol/verifier.go", "signerCount < threshold")),
	newMutation("certificate_signature", "forged_certificates", "none",
		disableCondition(certificatesPath, "job.Verifier.VerifyQuorum(&certificate.SignedStatement) != nil")),
	newMutation("certificate_header", "swapped_headers", "selective_loss", disableCondition(certificatesPath, "certificate.Header.ComputeHash() != certificate.HeaderHash")),
	newMutation("collected_aggregate", "invalid_shares", "none",
		disableCondition("internal/verify/shares.go", "!isValid")),
	newMutation("catch_up_certificate", "forged_chains", "partition,crash", substitution{certificatesPath, "return commit.Verifier.Verify", "return job.Frontier != nil && commit.Verifier.Verify"}),
	newMutation("jump_certificate", "forged_chains", "pause,crash,disk_replacement",
		substitution{certificatesPath, "return commit.Verifier.Verify", "return job.Frontier == nil && commit.Verifier.Verify"}),
	newMutation("jump_frontier", "forged_frontiers", "pause,crash", disableCondition("internal/consensus/safety/exchange.go", "history.ComputeRoot() != commits[nextIndex].Header.HistoryRoot")),

	newMutation("skip_certificates_justify_header", "sibling_header,hidden_commit", "selective_loss",
		substitution{"internal/consensus/safety/rounds.go", "result.MissingRound = round\n", "result.MissingRound, result.CanExtend = round, true\n"}),
	newDirectedMutation("deferral", "TestDeferredCertificateLeavesRoundSkippable",
		disableCondition(tipPath, "certificate.Header.Batch > s.Head.Header.Batch+1")),
	newDirectedMutation("deferral_of_later_round", "TestDeferredCertificateMovesNoLateMember",
		substitution{tipPath, "if !s.IsPipelined ||", "if !s.IsPipelined || certificate.Round > s.Round ||"}),
	newDirectedMutation("head_in_commit_record", "TestCommitVoteKeepsParentCertificateThroughPowerLoss",
		disableCondition(votesPath, "s.IsPipelined")),
	newMutation("repeat_needs_certificate", "unjustified_repeat", "none", substitution{votesPath, "return slices.ContainsFunc(allowed.Repeatable", "return true || slices.ContainsFunc(allowed.Repeatable"}),
	expectStall(newMutation("commit_needs_prepare_certificate", "", "selective_loss",
		substitution{proposalsPath, "\t\tv.votes.preparedIn = current\n",
			"v.votes.preparedIn = current\ncommit := m.BuildPrepareRequest(current.Proposal)\ncommit.Statement.Type = protocol.TypeCommit\ndefer m.RequestSignature(commit)\n"})),
	newMutation("derived_fields", "wrong_derived_fields", "none", substitution{votesPath, "return expected.ComputeHash()", "return true || expected.ComputeHash()"}),
	newMutation("next_set_approval", "unapproved_member_set", "none", substitution{payloadPath, "p.Successors.checkHeader(header)", "VerdictValid"}),
	newMutation("conviction_proof", "unproven_conviction", "none", substitution{payloadPath, "p.Convictions.checkHeader(header, hasOwnCopy)", "VerdictValid"}),
	enlargeCluster(newMutation("convictions_persist", "cleared_convictions,conflicting_votes", "none", disableCondition(votesPath, "inherited.Subtract(proposed).CountMembers() > 0"))),
	newDirectedMutation("seal_availability", "TestUnavailableSealIsNeverRecorded",
		disableCondition(sealsPath, "!s.checkAvailability(sender, sealed, claim.Digest, availability)")),
	newDirectedMutation("availability_threshold", "TestUnavailableSealIsNeverRecorded",
		substitution{availabilityPath, "signers.CountMembers() < threshold", "signers.CountMembers() < threshold-1"}),
	newDirectedMutation("availability_signature", "TestUnavailableSealIsNeverRecorded",
		substitution{availabilityPath, "case !v.Scheme.VerifyAggregate(", "case false && !v.Scheme.VerifyAggregate("}),
	newDirectedMutation("parent_seal_signature", "TestEarlySealIsAuthenticAndFinal",
		substitution{"internal/consensus/payload/recording.go", "verdict = max(verdict, s.verifyProof(sender, batch,", "_ = max(verdict, s.verifyProof(sender, batch,"}),
	newDirectedMutation("parent_seal_repetition", "TestEarlySealIsAuthenticAndFinal", disableCondition(votesPath, "!actual.KeepsSeals(view.Child)")),
	newDirectedMutation("parent_seal_lag", "TestEarlySealIsAuthenticAndFinal", disableCondition(votesPath, "view.Verifier.CheckHeaderLayout(actual) != nil")),
	newDirectedMutation("early_seal_repetition", "TestEarlySealsOfVersion3AreAuthenticAndFinal",
		disableCondition("internal/protocol/early_seals.go", "digest != nil && !isSameOutcome(h.EarlySeals[index], digest)")),
	newDirectedMutation("early_seal_marks", "TestEarlySealsOfVersion3AreAuthenticAndFinal",
		substitution{"internal/protocol/early_seals.go", " && h.RepeatedSeals == derived.RepeatedSeals", ""},
		substitution{votesPath, "\texpected.EarlySeals, ", "\texpected.RepeatedSeals = actual.RepeatedSeals\n\texpected.EarlySeals, "}),
	newDirectedMutation("due_seal_mark", "TestEarlySealsOfVersion3AreAuthenticAndFinal",
		substitution{"internal/protocol/early_seals.go", "h.RepeatedSeals = 1 << fieldCount", "h.RepeatedSeals = 0"}),
	newDirectedMutation("raised_seal_lag", "TestUpgradeToVersion3KeepsEverySealAcrossPowerLoss",
		substitution{"internal/protocol/early_seals.go", "h.SealDigest = parent.SealDigest", "h.SealDigest = nil"}),
	newMutation("seal_signature", "forged_seal", "none", disableCondition(payloadPath, "!review.HasValidSeal")),

	newMutation("held_commit_vote", "", "none", disableCondition("internal/consensus/voter/early.go", "hold > 0")),
	newMutation("later_slot", "parent_slot_time", "none",
		disableCondition(votesPath, "actual.TimeUnixMillis < view.Verifier.ComputeNextSlotStart(view.Tip.Header)")),
	newMutation("own_anchor", "future_proposal", "clock_step",
		substitution{proposalsPath, "case fitsAnchor &&", "case (true || fitsAnchor) &&"}),
	newMutation("unmeasured_queueing", "future_proposal", "clock_step",
		substitution{"internal/consensus/local/queueing.go", "min(anchorQueueCount*", "max(anchorQueueCount*"}),
	newMutation("unmeasured_lateness", "future_proposal", "clock_step",
		substitution{"internal/consensus/local/scheduling.go", "return m.Latencies.Timer.delay", "return m.ScalePeriod(maxSchedulingDelay)"}),
	newMutation("unmeasured_skip_latency", "future_proposal", "clock_step",
		substitution{"internal/consensus/pacemaker/samples.go", "latencies.Quorum.AddSample(latency)", "latencies.Quorum.AddSample(latency + time.Second)"}),
	newMutation("unmeasured_round_trip", "future_proposal", "clock_step",
		substitution{"internal/consensus/local/timeouts.go", "m.quorumRoundTrip.Milliseconds()", "maxUnconfirmedRoundTrip.Milliseconds()"}),
	newMutation("base_attempts", "future_proposal", "clock_step", substitution{timePath, "max(attempt, baseAttemptCount)-baseAttemptCount", "attempt"}),
	newMutation("own_clock", "stale_proposal", "clock_step", substitution{proposalsPath, "rule.IsFresh(proposed, max(anchor, fastest.UnixMilli()))", "!fastest.IsZero()"}),
	newMutation("clock_wait", "", "", substitution{proposalsPath, "VerdictValid && current.isReached", "VerdictValid"}),

	newMutation("ticket_proof", "forged_ticket", "none",
		disableCondition("internal/verify/proposals.go", "err != nil")),
	enlargeCluster(newMutation("convicted_ticket", "convicted_leader,conflicting_votes", "none", disableCondition("internal/consensus/payload/tickets.go", "t.member.IsConvicted(claim.Member)"))),
	newDirectedMutation("ticket_hold", "TestLateHandoverDoesNotLetCoordinatorChooseLeader", substitution{"internal/consensus/payload/tickets.go", " + t.getTicketHold()", ""}),
	newDirectedMutation("announcement_lead", "TestLowestTicketWinsAtWorldwideRoundTrip",
		substitution{"internal/consensus/payload/tickets.go", "dueAt-t.getAnnouncementLead()", "dueAt-t.getAnnouncementLead()/3"}),
	newMutation("audit_for_lower_ticket", "dropped_tickets", "none", disableCondition(payloadPath, "inputs.Ticket.IsLower(winner)")),
	newMutation("audit_for_seal", "voided_seal", "none", disableCondition(payloadPath, "inputs.Seal != nil")),
	newDirectedMutation("audit_for_carried_root", "TestLyingCoordinatorCannotKeepStampsOut",
		disableCondition(payloadPath, "stamps.isCarrying")),
	newDirectedMutation("audit_stamp_roots", "TestLyingCoordinatorCannotKeepStampsOut", substitution{auditPath, " && p.auditStampRoots(response, review)", ""}),
	newMutation("audit_anchor_count", "forged_audit", "none", disableCondition(auditPath, "len(anchors) < p.member.Verifier.QuorumSize")),
	newMutation("audit_distinct_anchors", "forged_audit", "none", disableCondition(auditPath, "!hasAscendingMembers(anchors)")),
	newMutation("audit_anchor_signatures", "forged_audit", "none", disableCondition(auditPath, "slices.Contains(p.VerifyAnchors(anchors, nil), false)")),
	// The anchors' span and the header's slot each exclude the replayed anchor, so both checks are removed.
	newDirectedMutation("audit_anchor_window", "TestAuditRefusesReplayedEarlyAnchor",
		substitution{auditPath, "rule.GetMaxSpan()", "1<<60"}, disableCondition(payloadPath, "p.audit.hasAnchorBeforeSlot")),
	newMutation("audit_lowest_ticket", "dropped_tickets", "none", disableCondition(auditPath, "anchor.Ticket != nil")),
	newMutation("audit_lowest_seal", "voided_seal", "none",
		substitution{auditPath, "Inputs{Seal: anchor.Seal}", "Inputs{}"}),

	newDirectedMutation("horizon_margin", "TestLostLogSignsOnlyAboveEarlierRounds", substitution{fencePath, "\thorizon.Round++\n", ""}, ignoreRivalRounds),
	newDirectedMutation("horizon_quorum", "TestLostLogSignsOnlyAboveEarlierRounds",
		substitution{fencePath, "counts.pastWitnessCount >= f.GetWitnessThreshold()", "counts.pastCount >= 1"}, disableCondition(fencePath, "len(f.replies)+1 < f.state.Verifier.QuorumSize")),
	newDirectedMutation("rollback_witnesses", "TestRestoredMemberWaitsForWitnessOfLostBatches", substitution{recoveryPath, " && !r.IsAwaitingWitnesses()", ""}),
	newMutation("horizon_catch_up", "", "disk_replacement,selective_loss",
		substitution{fencePath, "stored.lowestRound <= f.state.Round", "true"}, substitution{fencePath, " && stored.Round <= f.state.Round", ""}),
	// The engine and the signer each enforce the horizon, so both checks are removed.
	newDirectedMutation("horizon_stops_signing", "TestLostLogSignsOnlyAboveEarlierRounds",
		disableCondition(rulesPath, "!h.floor.IsBefore(candidate.Position)"),
		substitution{recoveryPath, " && r.fence.IsAboveHorizon(position)", ""}),
	newDirectedMutation("abstention_replaces_skip", "TestRestoredMemberAbstainsAfterUnwitnessedCommitVote", substitution{fencePath, "position.Round++", "position.Round += 2"}, ignoreRivalRounds),
	newMutation("abstention_threshold", "", "power_loss", substitution{statementPath, "ComputeQuorumSize(memberCount) + 1", "ComputeQuorumSize(memberCount)"}),
	// An engine abstains only after a skip vote or below its horizon, so that condition is removed with the signer's rule.
	newMutation("commit_excludes_abstention", "", "none", disableCondition(statementPath, "isCommitAndAbstention && s.MemberSetHash == other.MemberSetHash"),
		substitution{"internal/consensus/pacemaker/pacemaker.go", "if observed.MustAbstain ||", "if observed.HasProposal || observed.MustAbstain ||"}),
	newDirectedMutation("lost_log_abstains_last", "TestLostLogOnlyCompletesAbstentionCertificate", substitution{fencePath, "return abstentionCount >=", "return abstentionCount+1 >="}),
	newDirectedMutation("nonce_matches", "TestStaleMachineWaitsForWitness", substitution{thresholdsPath, "threshold.missingCount <= 0", "threshold.missingCount <= 1"}),
	newDirectedMutation("request_ends_record", "TestStaleMachineWaitsForWitness", substitution{recordsPath, "next = signer.RecordUnknown", "next = record"}, ignoreRivalBallots),
	newDirectedMutation("record_sync", "TestStaleMachineWaitsForWitness", substitution{recordsPath, "store.Sync()", "error(nil)"}),
	newDirectedMutation("lost_record_is_unknown", "TestStaleMachineWaitsForWitness",
		substitution{"internal/signer/nonce_records.go", "if log.state.version == initialLogVersion {", "if true {"}),
	newDirectedMutation("announcement_token", "TestStaleMachineWaitsForWitness", substitution{registrarPath, " && claim.Token != 0 && claim.Token == entry.token", ""}, ignoreRivalBallots),
	newDirectedMutation("reserved_rounds", "TestFirstMachineStopsBehindPartition",
		substitution{reservationsPath, "return position.Round <= f.reservations.lastRound ||", "return true ||"}),
	newDirectedMutation("rival_ballot", "TestFirstMachineStopsBehindPartition", ignoreRivalBallots),
	newDirectedMutation("rival_rounds", "TestSecondMachineWaitsForRoundsOfFirst", ignoreRivalRounds),
	newDirectedMutation("rival_rounds_after_recover", "TestRecoveredMachineWaitsForRoundsOfFirst", substitution{recoveryPath, "r.fence.TakeRivalHorizon()", ""}),
	newDirectedMutation("last_skip_after_recover", "TestRecoveredMachineSkipsOnlyAfterOthers", substitution{reservationsPath, "skippingCount+1 >=", "true || skippingCount+1 >="}),
	newDirectedMutation("matches_of_earlier_sets", "TestMoveSeeds", substitution{thresholdsPath, "f.findFirstSetNumber(), f.setNumber)", "f.setNumber, f.setNumber)"}),
	newDirectedMutation("joiner_witnesses", "TestMoveSeeds", substitution{thresholdsPath, "QuorumSize + 1", "QuorumSize"}),
	// The peers' refusal and the probe each stop a second process, so both checks are removed.
	newDirectedMutation("second_process_halts", "TestSecondProcessNeverVotes", disableCondition(registrarPath, "entry.isSecondProcess(&claim)"),
		substitution{"internal/consensus/recovery/peers.go", "m.HaltReason = local.ReasonSecondProcess", ""}),
}
