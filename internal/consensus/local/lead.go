package local

import (
	"time"

	"laketon.example/laketon/internal/protocol"
)

// A quorum that needs every honest member waits for the last anchor, so a longer lead gains nothing unless all members use it.
// The lead of a batch is therefore that of a header which every member holds before the batch opens. Whatever that
// header says, the lead lies between round_lead_ms and GetLeadLimit. See journal/decisions/common-lead.md.

// leadDistance is the number of batches from a header to the one whose lead it sets.
// A member anchors a batch before its parent is prepared.
const leadDistance = 2

// GetLeadLimit returns the longest lead. It is round_lead_ms unless the round is pipelined, in version 3, with a seal lag above 2.
func (m *Member) GetLeadLimit() time.Duration {
	parameters := m.GetParameters()
	if !m.IsPipelined {
		return parameters.GetRoundLead()
	}
	// An anchor without the due seal waits for its deadline, and none precedes the prepare vote for its parent, which needs the time bound.
	sealLimit := time.Duration(parameters.SealLag)*parameters.GetPeriod() - parameters.ComputeSealDeadline()
	parentLimit := parameters.GetPeriod() + time.Duration(parameters.MaxTimeErrorMillis)*time.Millisecond
	return min(parameters.GetMaxRoundLead(), sealLimit, parentLimit)
}

// ClampLead returns the allowed lead that is nearest to lead.
func (m *Member) ClampLead(lead time.Duration) time.Duration {
	return max(m.GetParameters().GetRoundLead(), min(lead, m.GetLeadLimit()))
}

// GetHeaderLead returns the lead that header sets.
func (m *Member) GetHeaderLead(header *protocol.Header) time.Duration {
	return m.ClampLead(time.Duration(header.LeadMillis) * time.Millisecond)
}

// GetLead returns how long before its slot batch opens. batch is the next one or its child. The tip stands in for a header that is missing.
func (m *Member) GetLead(batch uint64) time.Duration {
	if stored := m.FindBatch(batch - leadDistance); stored != nil {
		return m.GetHeaderLead(stored.Header)
	}
	return m.GetHeaderLead(m.Tip.Header)
}
