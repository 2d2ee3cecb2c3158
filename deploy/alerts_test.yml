# promtool test rules deploy/alerts_test.yml
# Each test has a node "bad" just past a threshold and a node "good" just short of it.
rule_files: [alerts.yml]
evaluation_interval: 5s

tests:
  - name: node down, halted or recovering
    interval: 5s
    input_series:
      - {series: 'up{job="laketon",instance="bad"}', values: 0x20}
      - {series: 'up{job="laketon",instance="good"}', values: 0x3 1x16}
      - {series: 'up{job="other",instance="good"}', values: 0x20}
      - {series: 'laketon_state{instance="halted",state="halted",reason="disk_failure"}', values: 1x20}
      - {series: 'laketon_state{instance="bad",state="recovering",reason="catching_up"}', values: 1x6 stale}
      - {series: 'laketon_state{instance="bad",state="recovering",reason="vote_log_lost"}', values: _x7 1x13}
      - {series: 'laketon_state{instance="good",state="recovering",reason="catching_up"}', values: 1x6 stale}
      - {series: 'laketon_state{instance="standby",state="recovering",reason="standby"}', values: 1x20}
    alert_rule_test:
      - alertname: LaketonNodeDown
        eval_time: 30s
        exp_alerts:
          - exp_labels: {severity: critical, job: laketon, instance: bad}
            exp_annotations: {summary: The node does not answer scrapes.}
      - alertname: LaketonNodeHalted
        eval_time: 0s
        exp_alerts:
          - exp_labels: {severity: critical, instance: halted, state: halted, reason: disk_failure}
            exp_annotations: {summary: "The node has stopped signing: disk_failure."}
      - alertname: LaketonNodeRecovering
        eval_time: 65s
        exp_alerts:
          - exp_labels: {severity: warning, instance: bad, state: recovering}
            exp_annotations: {summary: The node has been recovering for a minute.}

  - name: stalled and leaderless rounds
    interval: 5s
    input_series:
      - {series: 'laketon_certificate_age_seconds{instance="bad"}', values: 0x5 5+5x20}
      - {series: 'laketon_certificate_age_seconds{instance="good"}', values: 29x26}
      - {series: 'laketon_certificate_age_seconds{instance="first_scrape"}', values: _x12 0.4}
      - {series: 'laketon_certificate_age_seconds{instance="long_period"}', values: 59x26}
      - {series: 'laketon_period_seconds{instance="long_period"}', values: 60x26}
      - {series: 'laketon_period_seconds{instance="bad"}', values: 0.5x26}
      - {series: 'laketon_period_seconds{instance="good"}', values: 0.5x26}
      - {series: 'laketon_period_seconds{instance="first_scrape"}', values: _x12 0.5}
      - {series: 'laketon_certified_batches_total{instance="bad"}', values: 0+10x150}
      - {series: 'laketon_certified_batches_total{instance="good"}', values: 0+10x150}
      - {series: 'laketon_leaderless_rounds_total{instance="bad"}', values: 0+0.6x150}
      - {series: 'laketon_leaderless_rounds_total{instance="good"}', values: 0+0.4x150}
    alert_rule_test:
      - alertname: LaketonRoundsStalled
        eval_time: 60s
        exp_alerts:
          - exp_labels: {severity: critical, instance: bad}
            exp_annotations: {summary: The node has seen no new batch for 30 s.}
      - alertname: LaketonLeaderlessRounds
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: warning, instance: bad}
            exp_annotations: {summary: More than 5 rounds fail per 100 batches.}

  - name: quorum margin
    input_series:
      - {series: 'laketon_quorum_margin{instance="lost"}', values: -1x2}
      - {series: 'laketon_quorum_margin{instance="bad"}', values: 33x2}
      - {series: 'laketon_quorum_margin{instance="good"}', values: 34x2}
      - {series: 'laketon_members{instance="bad"}', values: 300x2}
      - {series: 'laketon_members{instance="good"}', values: 300x2}
      - {series: 'laketon_quorum_size{instance="bad"}', values: 200x2}
      - {series: 'laketon_quorum_size{instance="good"}', values: 200x2}
    interval: 1m
    alert_rule_test:
      - alertname: LaketonQuorumLost
        eval_time: 10s
        exp_alerts:
          - exp_labels: {severity: critical, instance: lost}
            exp_annotations: {summary: "Fewer members than a quorum can vote: the margin is -1."}
      - alertname: LaketonQuorumMarginLow
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: warning, instance: bad}
            exp_annotations: {summary: Rounds stall if more than 33 further members fail.}

  - name: clock offset
    interval: 1m
    input_series:
      - {series: 'laketon_clock_offset_seconds{instance="bad"}', values: -0.07x2}
      - {series: 'laketon_clock_offset_seconds{instance="good"}', values: 0.06x2}
      - {series: 'laketon_max_time_error_seconds{instance="bad"}', values: 0.25x2}
      - {series: 'laketon_max_time_error_seconds{instance="good"}', values: 0.25x2}
    alert_rule_test:
      - alertname: LaketonClockOffset
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: warning, instance: bad}
            exp_annotations: {summary: The clock is 70ms away from the other members' median.}

  - name: slow and blocked syncs
    interval: 1m
    input_series:
      - {series: 'laketon_period_seconds{instance="voter"}', values: 0.5x10}
      - {series: 'laketon_sync_duration_seconds_bucket{instance="voter",file="vote_log",le="0.025"}', values: 0x10}
      - {series: 'laketon_sync_duration_seconds_bucket{instance="voter",file="vote_log",le="0.05"}', values: 0+240x10}
      - {series: 'laketon_sync_duration_seconds_bucket{instance="voter",file="vote_log",le="+Inf"}', values: 0+240x10}
      - {series: 'laketon_sync_duration_seconds_bucket{instance="voter",file="archive",le="0.25"}', values: 0+8x10}
      - {series: 'laketon_sync_duration_seconds_bucket{instance="voter",file="archive",le="+Inf"}', values: 0+8x10}
      - {series: 'laketon_period_seconds{instance="reserve"}', values: 0.5x10}
      - {series: 'laketon_sync_duration_seconds_bucket{instance="reserve",file="vote_log",le="0.025"}', values: 0x10}
      - {series: 'laketon_sync_duration_seconds_bucket{instance="reserve",file="vote_log",le="+Inf"}', values: 0x10}
      - {series: 'laketon_sync_duration_seconds_bucket{instance="reserve",file="archive",le="0.25"}', values: 0x10}
      - {series: 'laketon_sync_duration_seconds_bucket{instance="reserve",file="archive",le="0.5"}', values: 0+8x10}
      - {series: 'laketon_sync_duration_seconds_bucket{instance="reserve",file="archive",le="+Inf"}', values: 0+8x10}
      - {series: 'laketon_sync_pending_seconds{instance="bad",file="vote_log"}', values: "6"}
      - {series: 'laketon_sync_pending_seconds{instance="good",file="vote_log"}', values: "4"}
    alert_rule_test:
      - alertname: LaketonSlowSync
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: warning, instance: voter, file: vote_log}
            exp_annotations: {summary: One sync of the vote_log in ten takes more than 47.5ms.}
          - exp_labels: {severity: warning, instance: reserve, file: archive}
            exp_annotations: {summary: One sync of the archive in ten takes more than 475ms.}
      - alertname: LaketonSyncBlocked
        eval_time: 0s
        exp_alerts:
          - exp_labels: {severity: critical, instance: bad, file: vote_log}
            exp_annotations: {summary: A sync of the vote_log has not returned for 6s.}

  - name: missed seals
    interval: 1m
    input_series:
      - {series: 'laketon_missed_seals_total{instance="bad"}', values: 0 0 1}
      - {series: 'laketon_missed_seals_total{instance="restarted"}', values: 4 4 0}
    alert_rule_test:
      - alertname: LaketonMissedSeals
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning, instance: bad}
            exp_annotations: {summary: This member led a batch that ended without a seal.}

  - name: accusation
    interval: 1m
    input_series:
      - {series: 'laketon_self_accused{instance="accused"}', values: "1"}
      - {series: 'laketon_self_convicted{instance="accused"}', values: "0"}
      - {series: 'laketon_self_accused{instance="convicted"}', values: "0"}
      - {series: 'laketon_self_convicted{instance="convicted"}', values: "1"}
      - {series: 'laketon_self_accused{instance="good"}', values: "0"}
      - {series: 'laketon_self_convicted{instance="good"}', values: "0"}
    alert_rule_test:
      - alertname: LaketonMemberAccused
        eval_time: 0s
        exp_alerts:
          - exp_labels: {severity: critical, instance: accused}
            exp_annotations: &accused {summary: A proof shows that this member's keys signed conflicting statements.}
          - exp_labels: {severity: critical, instance: convicted}
            exp_annotations: *accused

  - name: second process
    interval: 1m
    input_series:
      - {series: 'laketon_second_process_reports{instance="bad"}', values: "100"}
      - {series: 'laketon_second_process_reports{instance="good"}', values: "99"}
      - {series: 'laketon_fault_limit{instance="bad"}', values: "99"}
      - {series: 'laketon_fault_limit{instance="good"}', values: "99"}
      - {series: 'laketon_state{instance="halted",state="halted",reason="second_process"}', values: "1"}
      - {series: 'laketon_state{instance="waiting",state="recovering",reason="second_process"}', values: "1"}
      - {series: 'laketon_state{instance="rebooted",state="recovering",reason="vote_log_unconfirmed"}', values: "1"}
    alert_rule_test:
      - alertname: LaketonSecondProcess
        eval_time: 0s
        exp_alerts:
          - exp_labels: {severity: critical, instance: bad}
            exp_annotations: &second {summary: Another process is running with this member's keys.}
          - exp_labels: {severity: critical, instance: halted}
            exp_annotations: *second
          - exp_labels: {severity: critical, instance: waiting}
            exp_annotations: *second

  - name: disk space
    interval: 1m
    input_series:
      - {series: 'laketon_disk_available_bytes{instance="small",setting="data_dir"}', values: 536870912x2}
      - {series: 'laketon_disk_size_bytes{instance="small",setting="data_dir"}', values: 1e9x2}
      - {series: 'laketon_disk_available_bytes{instance="large",setting="data_dir"}', values: 4294967296x2}
      - {series: 'laketon_disk_size_bytes{instance="large",setting="data_dir"}', values: 1e11x2}
      - {series: 'laketon_disk_available_bytes{instance="good",setting="data_dir"}', values: 6e9x2}
      - {series: 'laketon_disk_size_bytes{instance="good",setting="data_dir"}', values: 1e11x2}
    alert_rule_test:
      - alertname: LaketonDiskSpaceLow
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: warning, instance: small, setting: data_dir}
            exp_annotations: {summary: The file system of data_dir has 512MiB free.}
          - exp_labels: {severity: warning, instance: large, setting: data_dir}
            exp_annotations: {summary: The file system of data_dir has 4GiB free.}

  - name: reasons not to vote, at one scrape a minute
    interval: 1m
    input_series:
      - {series: 'laketon_state{instance="bad",state="recovering",reason="vote_log_full"}', values: 1x2}
      - {series: 'laketon_state{instance="good",state="recovering",reason="catching_up"}', values: 1x2}
      - {series: 'laketon_archive_write_failing{instance="bad"}', values: 1x2}
      - {series: 'laketon_archive_write_failing{instance="good"}', values: 0x2}
      - {series: 'laketon_batch{instance="good"}', values: 120+120x10}
      - {series: 'laketon_certificate_age_seconds{instance="good"}', values: 0.4x10}
      - {series: 'laketon_period_seconds{instance="good"}', values: 0.5x10}
    alert_rule_test:
      - {alertname: LaketonRoundsStalled, eval_time: 5m, exp_alerts: []}
      - alertname: LaketonNodeCannotVote
        eval_time: 10s
        exp_alerts:
          - exp_labels: {severity: critical, instance: bad, state: recovering, reason: vote_log_full}
            exp_annotations: {summary: "The node cannot vote: vote_log_full."}
      - alertname: LaketonArchiveWriteFailing
        eval_time: 0s
        exp_alerts:
          - exp_labels: {severity: critical, instance: bad}
            exp_annotations: {summary: "The archive cannot be written, so the node will stop voting."}

  - name: state files
    interval: 1m
    input_series:
      - {series: 'laketon_state_file_losses_total{instance="bad"}', values: 0 1 1}
      - {series: 'laketon_state_file_losses_total{instance="good"}', values: 1 1 1}
      - {series: 'laketon_unrestored_state_files{instance="bad"}', values: 0 1 1}
      - {series: 'laketon_unrestored_state_files{instance="good"}', values: 1 0 0}
    alert_rule_test:
      - alertname: LaketonStateFileChanged
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning, instance: bad}
            exp_annotations: {summary: "Another program has deleted, replaced or truncated a state file."}
      - alertname: LaketonStateFileLost
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, instance: bad}
            exp_annotations: {summary: "A lost state file cannot be written again, so a stop would lose its content."}

  - name: history and datagrams
    interval: 1m
    input_series:
      - {series: 'laketon_archive_missing_batches{instance="bad"}', values: 2x12}
      - {series: 'laketon_archive_missing_batches{instance="good"}', values: 9000-10x12}
      - {series: 'laketon_archive_members{instance="bad",history="complete"}', values: 99x12}
      - {series: 'laketon_archive_members{instance="good",history="complete"}', values: 100x12}
      - {series: 'laketon_datagram_blocked_peers{instance="bad"}', values: 100x12}
      - {series: 'laketon_datagram_blocked_peers{instance="good"}', values: 99x12}
      - {series: 'laketon_fault_limit{instance="bad"}', values: 99x12}
      - {series: 'laketon_fault_limit{instance="good"}', values: 99x12}
      - {series: 'laketon_quorum_margin{instance="bad"}', values: 100x12}
      - {series: 'laketon_quorum_margin{instance="good"}', values: 100x12}
    alert_rule_test:
      - alertname: LaketonHistoryMissing
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: critical, instance: bad}
            exp_annotations: {summary: "The archive lacks 2 batches, and no peer supplies them."}
      - alertname: LaketonFewCompleteArchives
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, instance: bad}
            exp_annotations: {summary: At most 99 members hold the whole history.}
      - alertname: LaketonDatagramsBlocked
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: warning, instance: bad}
            exp_annotations: {summary: Datagrams do not reach 100 linked peers.}

  - name: a standby meets no critical alert
    interval: 1m
    input_series:
      - {series: 'laketon_state{instance="standby",state="recovering",reason="standby"}', values: 1x15}
      - {series: 'laketon_quorum_margin{instance="standby"}', values: -3x15}
      - {series: 'laketon_archive_missing_batches{instance="standby"}', values: 8x15}
    alert_rule_test:
      - {alertname: LaketonQuorumLost, eval_time: 15m, exp_alerts: []}
      - {alertname: LaketonHistoryMissing, eval_time: 15m, exp_alerts: []}

  - interval: 1m
    input_series:
      - {series: 'process_start_time_seconds{job="laketon"}', values: 0+60x20}
    alert_rule_test:
      - {eval_time: 0m, alertname: LaketonNodeRestarting}
      - eval_time: 15m
        alertname: LaketonNodeRestarting
        exp_alerts: [{exp_labels: {job: laketon, severity: critical}, exp_annotations: {summary: The process has restarted at least 3 times in 10 minutes.}}]

  - interval: 1m
    input_series:
      - {series: 'laketon_credential_failing{job="laketon"}', values: 1x20}
    alert_rule_test:
      - {eval_time: 0m, alertname: LaketonCredentialFailing}
      - eval_time: 15m
        alertname: LaketonCredentialFailing
        exp_alerts: [{exp_labels: {job: laketon, severity: warning}, exp_annotations: {summary: A credential would fail at the next start.}}]

  - interval: 1m
    input_series:
      - {series: 'laketon_credential_expiry_timestamp_seconds{job="laketon"}', values: 9999999 86400x20}
    alert_rule_test:
      - {eval_time: 0m, alertname: LaketonCredentialExpiring}
      - eval_time: 15m
        alertname: LaketonCredentialExpiring
        exp_alerts: [{exp_labels: {job: laketon, severity: warning}, exp_annotations: {summary: A TLS certificate expires within 14 days.}}]

  - interval: 1m
    input_series:
      - {series: 'laketon_observer_forked{job="laketon"}', values: 0 1x20}
    alert_rule_test:
      - {eval_time: 0m, alertname: LaketonObserverForked}
      - eval_time: 15m
        alertname: LaketonObserverForked
        exp_alerts: [{exp_labels: {job: laketon, severity: critical}, exp_annotations: {summary: The observer has halted on two contradicting certificates.}}]

  - interval: 1m
    input_series:
      - {series: 'laketon_observer_batch{job="laketon"}', values: 900x20}
    alert_rule_test:
      - {eval_time: 0m, alertname: LaketonObserverStalled}
      - eval_time: 15m
        alertname: LaketonObserverStalled
        exp_alerts: [{exp_labels: {job: laketon, severity: critical}, exp_annotations: {summary: The observer has verified no new batch for 5 minutes.}}]

  - interval: 1m
    input_series:
      - {series: 'laketon_observer_missing_batches{job="laketon"}', values: 100x20}
    alert_rule_test:
      - {eval_time: 0m, alertname: LaketonObserverHistoryMissing}
      - eval_time: 15m
        alertname: LaketonObserverHistoryMissing
        exp_alerts: [{exp_labels: {job: laketon, severity: warning}, exp_annotations: {summary: The observer lacks batches that no source supplies.}}]
