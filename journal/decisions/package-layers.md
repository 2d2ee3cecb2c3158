# Layers of packages

**Problem.** `internal/node` had 7,900 lines, and its services read each other's fields. Nothing kept a state machine
from doing I/O: `membership` read and wrote its own files. The services are now packages, in the layers of
[the code map](../../docs/internals/code-map.md).

**Enforcement.** A test in `internal/architecture` parses every non-test file under `internal/`, in 0.3 s. The linters
`depguard` and `forbidigo` were not tried: they need a list per package instead of one ordered table, and do not run in
`go test`. The test checks direct imports and names only. State machines import `signer` and `verify` for their types,
so I/O behind a method of those packages, or behind a callback, is not detected.

**Queries.** A peer port tried each request's decoder in turn, and told a directory request by its size. Every query
now starts with a kind byte, which `wire.DecodeQuery` looks up in one table. The directory request grew by one byte.

**Address tables.** The plan was one table in `membership`. The others stay, because they differ in trust:

| Table | Content | Why it must not choose a link's address |
| --- | --- | --- |
| `node/proofs` | Records that a leaver learns from later handovers | Leaked retired keys can forge those handovers. |
| `node/failover` | Addresses of standbys, queried or relayed | They are unsigned, and only direct further queries. |

One table would need a trust label on each entry, and a check of it at each reader.
