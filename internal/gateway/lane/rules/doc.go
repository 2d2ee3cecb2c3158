// Package rules is the state machine of one gateway on lanes. Events and the time go in, and [Actions] come out.
// It does no I/O, reads no clock, starts no goroutine and sees only the headers of chunks. Its caller runs each [Job],
// which holds all signing and verification, on another goroutine.
//
// # Fault assumptions
//
// Of n members, f = (n-1)/3 may lie as owners, signers, leaders and sources of repair. Of the honest signers of a chunk, at most
// protocol.ComputeShardLossLimit may lose their disks before it is delivered. A member may run several gateways, and copies of one.
// Messages may be lost, delayed, repeated and reordered, but their sender's member is authentic.
// Consensus gives all gateways the same final cuts, and an honest gateway has accepted each of them in [Machine.CheckCut].
//
// # Invariants
//
//  1. A gateway acknowledges a tip only if it has synced a chain, of that member and generation, from its applied lane to the tip.
//  2. It deletes a chunk only once its synced, applied state makes that chunk obsolete.
//  3. It accepts a cut only if it could acknowledge, has delivered, or has verified the certificate of each tip.
//     With 1 and 2, honest gateways hold every chunk that a final cut needs.
//  4. An accepted cut delivers at most lane.ComputeCutBound, and a member's undelivered chunks occupy at most twice that.
//  5. A process takes entries only between the Open with its own chunk key and the end of that generation.
//     It has then applied every chunk that an earlier generation can deliver, and its own form one chain.
//  6. A process that another has superseded opens again only after the heartbeats of the other have stopped.
//
// docs/internals/lanes.md derives the guarantees from these.
package rules
