package node

import "laketon.example/laketon/internal/storage/overflowlog"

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

// openOverflowLog adds the log's certificates to the archive, from which the engine, clients and peers read them, also on a full disk.
func (n *node) openOverflowLog() error {
	records, err := n.readOverflowLog()
	if err != nil {
		return err
	}
	log, err := overflowlog.Open(n.config.DataDirectory, n.getVerifier().NetworkID, n.environment.FaultHook)
	if err != nil {
		return err
	}
	log.WatchFile(n.stateFiles)
	n.services.overflow, n.services.overflowCertificates, n.closers = log, records.Certificates, append(n.closers, log.Close)
	// A killed process may have left records that are readable but not durable.
	isDurable := len(records.Certificates) > 0 && log.PutRecords(records) == nil
	return n.archive.AddUnwritten(records.Certificates, isDurable)
}
