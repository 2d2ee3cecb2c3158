// Package evidence finds the members that signed conflicting statements, and
// brings a proof against each to every node. It is a state machine without I/O
// or goroutine, and needs no quorum.
//
// A node keeps the statements that it received, mostly unverified, in a [Table]
// with a quota for each sender. A statement is expected if a certificate or a
// certified header agrees with it. While at most f members are faulty, two
// expected statements never conflict, so every conflict has an unexpected one.
// Its holder appends it to a [Log], which peers read by long poll: a vote as a
// claim without a signature, for every peer, and a proposal or seal, which has
// many holders, signed, for the peers that sample this node. A reader that holds
// a conflicting statement returns it, and the claim's holder builds the proof.
//
// Every check of a peer's proof or conflicting statement convicts a member or exposes an
// offender, so their number is bounded. All other work is charged to the member that caused it.
//
// A message passes through intake, classifier and detector into store, which retention
// limits. announcer fills the logs, linkExchange and pageReader exchange them, and
// transferExchange serves nodes without links. proofTable alone decides who is accused,
// and forkTracker whether the node halts.
package evidence
