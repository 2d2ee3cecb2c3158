// Package consensus holds one member's voting rules as a state machine without
// I/O, clock or goroutine. The caller passes events to the Handle methods, then
// calls [Engine.AdvanceState] and performs the returned [Actions].
//
// At most f of the members are Byzantine, and the network is partially
// synchronous. The skeleton is Simplex (Chan and Pass, 2023):
//
//  1. A member leaves round r when it holds a prepare, commit or skip
//     certificate for r or a later round. It signs only in its current round; the
//     commit vote for r is signed at the moment it leaves r.
//  2. It prepares a header only with a prepare or commit certificate for some
//     header g in a round p < r and a skip certificate for every round between.
//     The header is a new child of g, where g is committed, or g itself.
//  3. It commits on a prepare certificate, and skips on a timeout.
//
// The signer refuses a second prepare, and a commit together with a skip, in one
// round. A commit certificate for r therefore excludes a skip certificate for r,
// and every header prepared later is that header or descends from it.
//
// The deviations from Simplex are these. Votes go to a coordinator, which sends
// back one aggregate. A prepared header is repeated until it has a commit
// certificate of its own, so every batch is verifiable alone. The coordinator is
// not the elected leader, and changes only on a failure or a new epoch.
package consensus
