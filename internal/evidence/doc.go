// Package evidence finds the members that signed conflicting statements, and
// brings a proof against each to every node. It is a state machine without I/O,
// clock or goroutine, and needs no quorum.
//
// A node holds the certificates of each round and, unverified, the statements
// that it received first-hand. A statement is expected if a certificate or a
// certified header agrees with it. While at most f members are faulty, two
// expected statements never conflict, so every conflict has an unexpected half.
// Its holder announces that half as a claim without a signature: a vote to every
// peer, and a proposal or seal, which has many holders, to a secret sample, which forwards it.
// A peer that holds the other half requests the signature and builds the proof.
// Signatures are verified only then, and as sums where possible.
//
// A claim may arrive before the expected statement that it conflicts with. The
// receiver therefore compares it again once its round has settled, and announces
// whatever arrives for a round after that, expected or not.
//
// A node accepts one proof for each accused member, only on its own request,
// and ignores all further statements of that member. Time is divided into turns
// of about one period, each with a budget of signature checks, frames and bytes.
package evidence
