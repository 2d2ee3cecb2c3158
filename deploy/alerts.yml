# Prometheus alert rules for a Laketon node. docs/guides/operating.md says what to do about each.
groups:
  - name: laketon
    rules:
      - alert: LaketonNodeDown
        expr: up{job="laketon"} == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: The node does not answer scrapes.}

      - alert: LaketonNodeHalted
        expr: laketon_state{state="halted"}
        labels: {severity: critical}
        annotations: {summary: "The node has stopped signing: {{ $labels.reason }}."}

      - alert: LaketonNodeRecovering
        expr: max without (reason) (laketon_state{state="recovering",reason!="standby"})
        for: 1m
        labels: {severity: warning}
        annotations: {summary: The node has been recovering for a minute.}

      - alert: LaketonNodeCannotVote
        expr: laketon_state{reason=~"vote_log_full|vote_log_slow|clock_offset|clock_step|keys_missing|signer_unreachable"}
        for: 10s
        labels: {severity: critical}
        annotations: {summary: "The node cannot vote: {{ $labels.reason }}."}

      - alert: LaketonRoundsStalled
        expr: laketon_certificate_age_seconds >= 30 and laketon_certificate_age_seconds > 3 * laketon_period_seconds
        labels: {severity: critical}
        annotations: {summary: The node has seen no new batch for 30 s.}

      # A standby repeats the margin of the lease's holder, or has none.
      - alert: LaketonQuorumLost
        expr: laketon_quorum_margin < 0 unless ignoring (state, reason) laketon_state{reason="standby"}
        for: 10s
        labels: {severity: critical}
        annotations: {summary: "Fewer members than a quorum can vote: the margin is {{ $value }}."}

      - alert: LaketonQuorumMarginLow
        expr: laketon_quorum_margin >= 0 and laketon_quorum_margin < (laketon_members - laketon_quorum_size) / 3
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Rounds stall if more than {{ $value }} further members fail."}

      - alert: LaketonLeaderlessRounds
        expr: rate(laketon_leaderless_rounds_total[5m]) > 0.05 * rate(laketon_certified_batches_total[5m])
        for: 10m
        labels: {severity: warning}
        annotations: {summary: More than 5 rounds fail per 100 batches.}

      - alert: LaketonClockOffset
        expr: abs(laketon_clock_offset_seconds) > laketon_max_time_error_seconds / 4
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The clock is {{ $value | humanizeDuration }} away from the other members' median."}

      # A node that does not sign writes no vote, so the archive's checkpoints count too.
      # A checkpoint syncs several files, and no round waits for it.
      - alert: LaketonSlowSync
        expr: |
          histogram_quantile(0.9, rate(laketon_sync_duration_seconds_bucket{file="vote_log"}[5m])) > ignoring (file) group_left laketon_period_seconds / 20
          or
          histogram_quantile(0.9, rate(laketon_sync_duration_seconds_bucket{file="archive"}[5m])) > ignoring (file) group_left laketon_period_seconds / 2
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "One sync of the {{ $labels.file }} in ten takes more than {{ $value | humanizeDuration }}."}

      - alert: LaketonSyncBlocked
        expr: laketon_sync_pending_seconds > 5
        labels: {severity: critical}
        annotations: {summary: "A sync of the {{ $labels.file }} has not returned for {{ $value | humanizeDuration }}."}

      - alert: LaketonMissedSeals
        expr: increase(laketon_missed_seals_total[15m]) > 0
        labels: {severity: warning}
        annotations: {summary: This member led a batch that ended without a seal.}

      - alert: LaketonMemberAccused
        expr: laketon_self_accused == 1 or laketon_self_convicted == 1
        labels: {severity: critical}
        annotations: {summary: A proof shows that this member's keys signed conflicting statements.}

      # Up to laketon_fault_limit peers can report a second process falsely.
      - alert: LaketonSecondProcess
        expr: |
          laketon_second_process_reports > laketon_fault_limit
          or
          max without (state, reason) (laketon_state{reason="second_process"})
        labels: {severity: critical}
        annotations: {summary: Another process is running with this member's keys.}

      - alert: LaketonDiskSpaceLow
        expr: laketon_disk_available_bytes < 2^30 or laketon_disk_available_bytes < 0.05 * laketon_disk_size_bytes
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The file system of {{ $labels.setting }} has {{ $value | humanize1024 }}B free."}

      - alert: LaketonArchiveWriteFailing
        expr: laketon_archive_write_failing == 1
        labels: {severity: critical}
        annotations: {summary: "The archive cannot be written, so the node will stop voting."}

      - alert: LaketonStateFileChanged
        expr: increase(laketon_state_file_losses_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "Another program has deleted, replaced or truncated a state file."}

      - alert: LaketonStateFileLost
        expr: laketon_unrestored_state_files > 0
        labels: {severity: critical}
        annotations: {summary: "A lost state file cannot be written again, so a stop would lose its content."}

      # A repair that makes progress does not alert. A standby repairs its archive once it has links.
      - alert: LaketonHistoryMissing
        expr: |
          laketon_archive_missing_batches > 0 and laketon_archive_missing_batches >= (laketon_archive_missing_batches offset 5m > 0)
          unless ignoring (state, reason) laketon_state{reason="standby"}
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "The archive lacks {{ $value }} batches, and no peer supplies them."}

      # Up to laketon_fault_limit members can report a complete archive falsely.
      - alert: LaketonFewCompleteArchives
        expr: sum without (history) (laketon_archive_members) <= laketon_fault_limit and laketon_quorum_margin >= 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "At most {{ $value }} members hold the whole history."}

      - alert: LaketonDatagramsBlocked
        expr: laketon_datagram_blocked_peers > laketon_fault_limit
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Datagrams do not reach {{ $value }} linked peers."}

      - alert: LaketonNodeRestarting
        expr: changes(process_start_time_seconds{job="laketon"}[10m]) >= 3
        labels: {severity: critical}
        annotations: {summary: The process has restarted at least 3 times in 10 minutes.}

      - alert: LaketonCredentialFailing
        expr: laketon_credential_failing == 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: A credential would fail at the next start.}

      - alert: LaketonCredentialExpiring
        expr: laketon_credential_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations: {summary: A TLS certificate expires within 14 days.}

      - alert: LaketonObserverForked
        expr: laketon_observer_forked == 1
        labels: {severity: critical}
        annotations: {summary: The observer has halted on two contradicting certificates.}

      - alert: LaketonObserverStalled
        expr: laketon_observer_batch == laketon_observer_batch offset 5m
        labels: {severity: critical}
        annotations: {summary: The observer has verified no new batch for 5 minutes.}

      - alert: LaketonObserverHistoryMissing
        expr: laketon_observer_missing_batches >= (laketon_observer_missing_batches offset 5m > 0)
        for: 5m
        labels: {severity: warning}
        annotations: {summary: The observer lacks batches that no source supplies.}
