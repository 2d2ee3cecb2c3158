package node

import "laketon.example/laketon/internal/replica/overflowlog"

func (n *node) readOverflowLog() (overflowlog.Records, error) {
	return overflowlog.ReadRecords(n.config.DataDirectory, n.getVerifier().NetworkID)
}

// loadOverflowHandovers trusts the handovers that a full disk kept out of the handover log.
func (n *node) loadOverflowHandovers() error {
	overflow, err := n.readOverflowLog()
	for _, handover := range overflow.Handovers {
		// AddHandover fails if the handover log has lost the predecessor. Peers then supply both.
		_, _ = n.trust.AddHandover(handover)
	}
	return err
}
