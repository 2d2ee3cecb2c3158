package check

import (
	"laketon.example/laketon/internal/gateway/chain"
	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// maxGatewaySilence is the documented number of batches after which a firm with a silent gateway stands out of the lottery.
const maxGatewaySilence = 12

// gatewayPresence derives from the applications' streams which members had to take part in an election.
type gatewayPresence struct {
	*availability
	// streamedAt holds, for each member and batch, when its application first read that batch.
	streamedAt map[protocol.MemberID]map[uint64]history.Instant
	isSealed   map[uint64]bool
}

func newGatewayPresence(available *availability) *gatewayPresence {
	c := &gatewayPresence{available, make(map[protocol.MemberID]map[uint64]history.Instant), make(map[uint64]bool)}
	for _, record := range c.Records {
		if record.Entries == nil || record.Entries.Streamed == nil {
			continue
		}
		member, streamed := record.Entries.Member, record.Entries.Streamed
		if c.streamedAt[member] == nil {
			c.streamedAt[member] = make(map[uint64]history.Instant)
		}
		if _, isKnown := c.streamedAt[member][streamed.Batch]; !isKnown {
			c.streamedAt[member][streamed.Batch] = record.At
		}
		c.isSealed[streamed.Batch] = streamed.Status == document.SealSealed
	}
	return c
}

// mayStandOut reports whether the gateway of member can have been silent while others sealed, when the ticket for header was drawn.
// It was not if, since the member's last start, an honest leader dispersed a recent batch whose state the gateway had already streamed.
// If all recent batches are void, only an outage or a stream that lags at one of them shows a silence.
func (c *gatewayPresence) mayStandOut(member protocol.MemberID, header *certifiedHeader) bool {
	// The ticket is drawn after the certificate of header.Batch-3 and before that of header.Batch.
	const minAge, maxAge = 4, maxGatewaySilence + 1
	if len(c.streamedAt) == 0 {
		return false
	}
	outages := uniteSpans(c.listGatewayOutages(member), c.faults.listFaults(member, history.FaultGatewaySlowDisk))
	isExcused := header.Batch <= maxAge
	for age := uint64(1); age <= maxAge && age < header.Batch; age++ {
		stored := c.byBatch[header.Batch-age]
		if stored == nil {
			isExcused = true
			continue
		}
		streamedAt, isStreamed := c.streamedAt[member][chain.ComputeStateBatch(stored.Batch, c.getParameters(stored.Header))]
		isCurrent := isStreamed && streamedAt <= stored.firstSeen && !outages.overlaps(span{stored.firstSeen, header.firstSeen})
		if isCurrent && age >= minAge && c.isSealed[stored.Batch] && !c.isLiar[stored.Leader] {
			return false
		}
		isExcused = isExcused || !isCurrent || c.isSealed[stored.Batch]
	}
	return isExcused
}
