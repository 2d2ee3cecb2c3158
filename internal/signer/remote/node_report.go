package remote

import (
	"crypto/x509"
	"slices"
	"time"

	"laketon.example/laketon/internal/protocol/codec"
)

// diskFaultTimeout ends the lease of a holder whose disk keeps it from voting, if the standby's has worked for as long.
const diskFaultTimeout = 5 * time.Second

// NodeReport is what a node says about itself in each heartbeat. Nothing proves it, so it only moves the lease.
type NodeReport struct {
	// IsStarted is false until the node has opened its archive, whose highest batch is LatestBatch.
	IsStarted   bool
	LatestBatch uint64
	// HasDiskFault means that a late or failing sync of the archive keeps the node from voting.
	HasDiskFault bool
}

// Transcode implements [codec.Value].
func (report *NodeReport) Transcode(c *codec.Codec) {
	c.Bool(&report.IsStarted)
	c.Uint64(&report.LatestBatch)
	c.Bool(&report.HasDiskFault)
}

func (node *contender) setReport(now time.Time, report NodeReport) {
	if report.HasDiskFault != node.report.HasDiskFault || report.IsStarted != node.report.IsStarted {
		node.diskChangedAt = now
	}
	node.report = report
}

// hasLastingDiskState reports whether node has reported hasFault throughout the last diskFaultTimeout.
func (node *contender) hasLastingDiskState(now time.Time, hasFault bool) bool {
	return node.report.IsStarted && node.report.HasDiskFault == hasFault && now.Sub(node.diskChangedAt) >= diskFaultTimeout
}

// restoration lasts from a start with a vote log that `recover` has recreated until the signer learns a later batch.
// The holder then replies for the member with its own history, of which `import` may have given another node more.
type restoration struct {
	// absentNodes holds the listed certificates with which no node has reported its archive.
	absentNodes []*x509.Certificate
	// latestBatch is the highest that the signer holds or a node has reported.
	latestBatch uint64
}

func (state *restoration) addReport(certificate *x509.Certificate, report NodeReport) {
	if state != nil && report.IsStarted {
		state.absentNodes, state.latestBatch = slices.DeleteFunc(state.absentNodes, certificate.Equal), max(state.latestBatch, report.LatestBatch)
	}
}

// awaitsNodes reports whether only an absent node could hold a batch.
func (state *restoration) awaitsNodes() bool {
	return state != nil && state.latestBatch == 0 && len(state.absentNodes) > 0
}

// admitsHolder reports whether a node with report lacks no batch that another has shown and the signer, at signerBatch, cannot supply.
func (state *restoration) admitsHolder(report NodeReport, signerBatch uint64) bool {
	return state == nil || report.IsStarted && max(report.LatestBatch, signerBatch) >= state.latestBatch && !state.awaitsNodes()
}
