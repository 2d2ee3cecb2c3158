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
		node.diskFaultBalance, node.diskChangedAt = node.computeDiskFaultBalance(now), now
	}
	node.report = report
}

// computeDiskFaultBalance returns the time with a disk fault minus that without, limited to 0 to diskFaultTimeout. A sync that ends between two hangs thus resets nothing.
func (node *contender) computeDiskFaultBalance(now time.Time) time.Duration {
	elapsed := min(now.Sub(node.diskChangedAt), diskFaultTimeout)
	if !node.report.HasDiskFault {
		elapsed = -elapsed
	}
	return min(max(node.diskFaultBalance+elapsed, 0), diskFaultTimeout)
}

// hasWorkingDisk reports whether node has reported no disk fault throughout the last diskFaultTimeout.
func (node *contender) hasWorkingDisk(now time.Time) bool {
	return node.report.IsStarted && !node.report.HasDiskFault && now.Sub(node.diskChangedAt) >= diskFaultTimeout
}

// restoration lasts from a start with a vote log that `recover` has recreated until the signer learns a later batch.
// The holder then replies for the member with its own history, of which `import` may have given another node more.
type restoration struct {
	// absentNodes holds those of listedNodes with which no connected node has reported its archive.
	listedNodes, absentNodes []*x509.Certificate
	// latestBatch is the highest that the signer holds or a node had when it connected. Later reports do not count, or two nodes that follow a running network would displace each other.
	latestBatch uint64
}

func (state *restoration) addReport(certificate *x509.Certificate, report NodeReport) {
	if state != nil && report.IsStarted {
		state.absentNodes, state.latestBatch = slices.DeleteFunc(state.absentNodes, certificate.Equal), max(state.latestBatch, report.LatestBatch)
	}
}

// addAbsentNode notes a disconnection, because `import` needs a stopped node.
func (state *restoration) addAbsentNode(certificate *x509.Certificate) {
	if state != nil && slices.ContainsFunc(state.listedNodes, certificate.Equal) {
		state.absentNodes = append(slices.DeleteFunc(state.absentNodes, certificate.Equal), certificate)
	}
}

// awaitsNodes reports whether an absent node could hold a later batch.
func (state *restoration) awaitsNodes() bool {
	return state != nil && len(state.absentNodes) > 0
}

// admitsHolder reports whether a node with report lacks no batch that another has shown and the signer, at signerBatch, cannot supply.
func (state *restoration) admitsHolder(report NodeReport, signerBatch uint64) bool {
	return state == nil || report.IsStarted && max(report.LatestBatch, signerBatch) >= state.latestBatch && !state.awaitsNodes()
}
