# A kill lost a proof that clients had fetched, or on which a header had convicted

**Found by** a model testing evidence under kills. Four nodes served a proof, got SIGKILL 0.5 s later, and then accused nobody.
At a period of 200 ms a header had convicted by then, so `export` failed on every node for good.

**Cause.** The node gave a proof to the API and the engine at once, and wrote it 2 s later. The engine also voted on a proof from a proposal as soon as it had verified it.

**Fix.** A goroutine of its own syncs the proofs, at once and then at most every 250 ms. Clients, exports and the engine get only synced proofs.
A member neither proposes nor prepares a new conviction before that, so more than f honest disks hold the proof of each conviction.
Gossip and the restriction of the accused do not wait: the first only adds copies, and would otherwise cost a sync for each hop.

The same review found that a damaged `proofs` file ended the halt on a fork, and that an unreadable one prevented the start.
The fork now has a second copy, and EIO counts as damage.

**Tests.** `node.ProofIsDurableBeforeClientsOrTheEngineGetIt`, `payload.ConvictionWaitsForDurableProof`, `evidencelog.ForkSurvivesDamageToEitherCopy`.

**Cost.** A proof is served two syncs later, and up to 250 ms more in a storm. A node that cannot write serves no new proof and prepares no new conviction.
