package evidence

import (
	"maps"
	"slices"

	"laketon.example/laketon/internal/protocol"
)

// compareRefetched compares all held statements with the archive again. A certificate is expected,
// so whatever conflicts with it is announced. Announcing a day of certificates instead would displace the accepted statements.
func (d *detector) compareRefetched() {
	chain := d.chain
	chain.needsComparison, chain.nextComparisonAt = false, d.now+exchangeIntervals[LogClaims]
	chain.reloadCertificates()
	d.uncompared = nil
	for _, sequence := range slices.Sorted(maps.Keys(d.store.active)) {
		d.uncompared = append(d.uncompared, d.store.active[sequence])
	}
	d.scheduler.addJob(&d.comparisonJob)
}

// rereadClaims reads all peers' claims from the start.
func (x *linkExchange) rereadClaims() {
	for _, peer := range x.peers {
		for log := LogClaims; log < logCount; log++ {
			peer.readers[log].needsRewind = peer.readers[log].page.Cursor.End > 0
		}
		x.scheduler.addJob(&peer.exchangeJob)
	}
	x.rewindReaders()
}

func (d *detector) compareNextRecord() (hasMore bool) {
	d.scheduler.cost += entryCost
	if len(d.uncompared) > 0 {
		if r := takeFirst(&d.uncompared); !r.isRemoved {
			d.compareRecord(r)
		}
	}
	return len(d.uncompared) > 0
}

// reloadCertificates drops the cached certificates, except for those of recent rounds, which the archive may still lack.
func (chain *chainView) reloadCertificates() {
	for s, cached := range chain.stored {
		if s.kind != protocol.TypePrepare {
			continue
		}
		if !chain.isWithin(s, recentDistance) {
			delete(chain.stored, s)
			continue
		}
		for _, certificate := range chain.config.ReadCertificates(s.setNumber, s.number) {
			if !slices.ContainsFunc(cached, func(r *record) bool { return r.includesSigned(certificate) }) {
				chain.stored[s] = append(chain.stored[s], newVerifiedRecord(chain.config.Trust.GetVerifier(s.setNumber), certificate, ClassAccepted))
			}
		}
	}
}
