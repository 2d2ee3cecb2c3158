// Package lanesim holds, as tests, the seeded simulation of gateway/lane/rules. See docs/internals/lanes.md.
//
// The state machine, the formats and the stream are the production code. Consensus, signatures, sockets, disks,
// the coding of chunks and cuts, and the queue of entries are models.
package lanesim
