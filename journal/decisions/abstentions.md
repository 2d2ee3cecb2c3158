# Abstentions

## The problem

A member restored from a disk snapshot could skip a round whose commit vote it had lost ([the earlier entry](../bugs/restored-snapshot.md)).
Two expected-failure tests showed it, for local keys and for a remote signer. That convicts an honest firm, and with `f` liars it forks the chain.
The member cannot simply wait: after a power loss everywhere it has the same inputs, and the cluster needs it.

## Options

| Rule for that round | Result |
| --- | --- |
| Skip | An exhaustive search of 4 members, with one liar and one old disk, commits two headers after 738,845 states. |
| Wait | No cluster resumes after a power loss. |
| Abstain, and `q` abstentions end the round | Two headers after 882,661 states. |
| Abstain, and `q + 2` end it | 6 members with a silent liar never resume. |
| Abstain, and `q + 1` end it (chosen) | No fork in 72,422,136 states at 4 members, and progress at 6. |

The searches ran on a model of the voting rules, before the code existed. The simulator's mutations now cover the first and third rows, and a commit vote after an abstention.

A single abstention cannot be evidence, because an honest restored member signs it beside a lost commit vote. Two whole certificates are.
Smaller sums must not count, or anybody could convict that member with its own two shares.

## What failed

The first version let only an intact log abstain. 5 of 100 simulator seeds then never resumed, all with 4 or 5 members and no liar.
One member had lost its log, or had a floor above the stalled round, and waited for `q` voting members. Another had rebooted, and waited for `q + 1` abstentions, which is everybody.
We had assumed that a member that can reply can also abstain.

| Remedy | Cost |
| --- | --- |
| Have the operator run `recover` | A stall where the previous release resumed by itself. |
| Let a lost log abstain like an old one | With many lost logs, few intact ones could end a committed round. At 300 members it gains no progress. |
| Let a lost log abstain after `q` others (chosen) | Every certificate still starts from `q` intact logs or liars, as a skip certificate did. |

That abstention has no record, because the lost state and then the floor already prevent a commit vote. Remote signers were left out at first, and an independent test on real processes
stalled four running members that way. A signer now abstains after `q` round reports, and takes the count of abstentions from its node.
In a large network the member may not be among the recipients of abstentions, which stalled 70 simulated members. From its fifth repetition an abstention therefore also goes to 16 further members in turn,
while a quorum is linked. That reaches all of 300 in 19 periods. A request from the member would be quicker, but needs a message that liars could send too.

A first draft abstained at the sixth repetition of the skip vote. Repetitions are a period apart by then, so the pacemaker has a separate timer.

## Cost

Simulated seconds until the affected members vote and hold a new batch, with 99 of 300 silent
(`go test ./internal/lab/sim -v -full-scale -run HonestMembersResume`, one seed). A healthy round sends nothing new.

| Fault | 24168be | With abstentions |
| --- | --- | --- |
| One reboots | 0.763 | 0.761 |
| Two reboot | 2.567 | 2.201 |
| All 201 reboot | 2.494 | 2.029 |
| Two pause for 30 s | 2.638 | 2.636 |
| Eight reboot in turn, the slowest | 0.999 | 1.000 |

## A lost log in the oracle

Seed 9242 of 10,000 in `TestHandoverSeeds` reported a commit vote and an abstention by one member. Its disk had been emptied in between, and it completed an
abstention certificate, as the rule for incomplete logs intends. The oracle allowed that pair only after a rollback. It now also does after a lost log, and still reports
a round that has both certificates.
