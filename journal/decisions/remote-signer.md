# Remote signer and hot standby

## The problem

The online keys were on the machine that faces every other member, and a standby that started during a partition got its
member convicted. Package `signer` could not simply move behind a socket, because it trusts its caller: a false set number
gets a conflicting prepare vote, a skip vote for a distant round blocks it for good, and its TLS key signs any bytes, proposals included.

## Decisions

| Question | Chosen | Rejected, by argument and not by measurement |
| --- | --- | --- |
| How does the signer know the round? | It has its own `safety.State`, fed only with certificates that it verifies. The voting rules exist once. | A high-water mark, which one request for a distant round poisons. A whole engine, which brings the peers' parsers to the keys. |
| Does the default process use the guard? | No. Its path is unchanged. | Two more pairings a round, for no isolation within one process. |
| How does a standby follow? | It takes the signer's verified chain, and queries peer ports only when that stops moving. It needs no setting. | Subscribing to other firms' APIs, which each firm would have to arrange. The cost: a standby lacks evidence until it has links. |
| When is the holder cut off? | When it lacks a certificate that the standby has shown. | When the signer sees no batch for a second: every member with a standby would then switch in every short stall. |
| What does a node do without its signer? | It keeps its links and serves. It closes them when a peer relays a signed answer to its probe, which only another holder can have obtained. | Closing them at once, which turns a signer's outage into one for the firm's clients. |
| How are calls carried? | One TLS connection, in the project's codec, with an ordered queue for the guard. Heartbeats and handshakes bypass it. | `net/rpc` or HTTP, which do not keep a certificate ahead of the vote that needs it. |

The signer reads its clock when the node first names a proposal's hash. Reading it only at the vote would fail every header that needs an audit.

## Figures

Four members in one process, on a shared 32-core host with a load average of 70 to 900, so the tails are noise.

`go test ./internal/signer/remote -run '^$' -bench Vote -benchtime 70x -count 3` times a member from a proposal or prepare certificate to its vote, sync included:

| Keys | prepare p50, ms | commit p50, ms |
| --- | --- | --- |
| local | 16.1 (disturbed), 2.2, 1.8 | 17.3 (disturbed), 2.1, 1.8 |
| signer on loopback | 2.4, 3.7, 4.1 | 2.5, 3.0, 3.1 |
| signer at a round trip of 1 ms | 4.4, 4.2, 4.3 | 4.5, 4.1, 4.1 |
| local, four later runs | 2.1, 2.4, 2.1, 2.0 | 2.1, 2.4, 2.1, 2.1 |
| 1 ms, alternating with those | 4.7, 5.5, 4.5, 4.5 | 4.7, 4.5, 4.5, 4.4 |

The commit vote costs no more than the prepare vote although the signer checks a pairing for it, because the node passes the certificate on before its own check.

`-bench Failover -benchtime 10x` times a standby from the fault to its first anchor, at the default period:

| Primary | median, s | longest of 10, s |
| --- | --- | --- |
| stopped | 1.26 | 1.50 |
| cut from the signer | 1.71 | 1.95 |
| cut from its peers | 2.24 | 2.39 |

`standby-on-both-sides` on the same host had no conflicting statement, no lost vote and no accusation in any run. Its pace varied with the host's other load:

| Members (with a standby) | Statements checked | Served from 48 s, against 95% |
| --- | --- | --- |
| 30 (9), three runs | 1,917; 3,126; 4,714 | 0%; 8%; 100% |
| 60 (19) | 2,647 | 0% |
| 100 (33) | 15,478 | 62% |
| 300 (99) | none: the members never linked through the router | |

The runs with 0% also failed the check of progress; status requests took 2 to 7 s at p99 in them. `signer-outage` served all 960 pairs at 12 members, and did not become ready at 300.

## Wrong guesses

- Publishing the new address seemed enough. In `standby-on-both-sides` with 12 members, three standbys took over together and then
  lacked each other's addresses for 11.7 s, because the search for moved members had backed off while they had no links. A new holder now restarts that search.
- A fixed limit on handshakes seemed to protect the signer's port. It let callers without a certificate fill the listen backlog. The port now evicts as the peer port does.

## Later changes

[Leases in a stall](../bugs/lease-in-stall.md), [the rule for lag](../bugs/lease-lag-rule.md) and [shared state](../bugs/lease-strands-state.md).
