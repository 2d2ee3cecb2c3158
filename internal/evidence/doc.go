// Package evidence finds the members that signed conflicting statements, and
// brings a proof against each to every node. It is a state machine without I/O
// or goroutine, and needs no quorum.
//
// A node holds the certificates, proposals and seals that it acted on and,
// unverified, the statements that it received. A statement is expected
// if a certificate or a certified header agrees with it. While at most f members
// are faulty, two expected statements never conflict, so every conflict has an
// unexpected half. Its holder appends that half to a [Log], which peers read by
// long poll: a vote as a claim without a signature, for every peer, and a proposal
// or seal, which has many holders, signed, for the peers that sample this node.
// A reader that holds the other half of a claim returns it, and the claim's
// holder builds the proof. Votes are verified only then, and as sums.
//
// Every check of a peer's proof or conflicting half convicts a member or exposes an
// offender, so their number is bounded. All other work is charged to the member that caused it.
package evidence
