package replica

import (
	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/protocol"
)

// OfferCertificates queues descending certificates from another node of member self, which get the checks of a peer's response. It never blocks.
func (service *Backfill) OfferCertificates(self protocol.MemberID, certificates []protocol.LeaderCertificate) {
	if len(certificates) > 0 {
		channels.TrySend(service.offers, peerMessage[[]protocol.LeaderCertificate]{self, certificates})
	}
}

func (service *Backfill) storeOffer(self protocol.MemberID, certificates []protocol.LeaderCertificate) {
	service.refreshGaps()
	for _, gap := range service.gaps {
		switch newest := &certificates[0]; {
		case !gap.ContainsBatch(newest.Header.Batch):
			continue
		case newest.Header.Batch < gap.To:
			if service.splitGap(gap, self, newest) {
				delete(service.gaps, gap.From)
			}
		case !service.reportForgedHandover(certificates) && !service.storeByHash(gap.Gap, certificates):
			service.storeChain(certificates[:min(uint64(len(certificates)), gap.CountBatches())])
		}
		return
	}
}
