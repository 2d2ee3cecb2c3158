const DESCRIPTIONS = new Map(Object.entries({
  catching_up: "The node has not yet heard from a quorum, or lacks their certificates.",
  awaiting_horizon: "The node waits out the rounds in which it may have voted before a restart or pause.",
  vote_log_unconfirmed: "After a reboot, a restore or a missed member change the vote log may be old, so the node needs replies from a quorum of other members.",
  previous_link_open: "Peers wait for the link of this member's previous process to time out, which takes up to 15 s after a power loss or a partition.",
  history_disputed: "Over a third of the members trust other handovers, so the node serves no certificates. Compare its member.set with other firms'.",
  vote_log_lost: "The vote log is missing, damaged or out of date, so the node needs a quorum of other voting members.",
  not_a_member: "The node's keys are not in the current member set. A joining node waits until the members admit it.",
  keys_missing: "The member has rotated its keys, and the node's key file lacks the new ones. Install the key file that the rotation wrote.",
  standby: "Another node of this member holds the signer's lease. This one takes over by itself if that node fails.",
  signer_unreachable: "The node cannot reach its signer, so it does not vote. Check the signer and its certificates.",
  vote_log_full: "The archive cannot be written, so the vote log has no room for another vote. Free disk space.",
  vote_log_slow: "A write of the vote log takes longer than a slot. Check the disk.",
  clock_offset: "The node's clock differs from the other members' by more than the time bound. Check its time service.",
  clock_step: "The node's clock has stepped forward, and no certified time confirms the step yet. Check its time service.",
  no_quorum: "Too few members are linked or voting.",
  clock_disagreement: "No quorum of clocks agrees within the time bound.",
  network_delay: "The proposal arrived too late for the time bound. Check the latency to the other members.",
  not_started: "The node's clock has not reached the network's start time.",
  future_time: "The node's clock has not reached the latest certified time. One of the two is wrong.",
  coordinator_down: "The round's coordinator is not linked.",
  invalid_proposal: "The coordinator proposed an invalid header.",
  timeout: "The round is late.",
  no_recent_certificate: "The network has stopped, no source of this observer works, or its clock is ahead.",
  second_process: "Another process runs with this member's keys. Stop one of the two.",
  disk_failure: "A write or sync of the vote log failed. Repair the disk, then restart the node.",
  fork: "Two certified headers contradict each other. The node serves no certificates. Stop settling, and tell every member.",
}));

export function describeReason(reason: string): string {
  return `${DESCRIPTIONS.get(reason) ?? ""} (${reason})`.trim();
}
