package adversary

import (
	"math"

	"laketon.example/laketon/internal/protocol"
)

// listLeadBehaviours returns the behaviours that need format version 3. [All] does not select them.
func listLeadBehaviours() []entry {
	return []entry{
		{"longest_lead", groupCoordinator, covert, setLead(func(*protocol.Header) uint32 { return math.MaxUint32 })},
		{"shortest_lead", groupCoordinator, covert, setLead(func(*protocol.Header) uint32 { return 0 })},
		{"alternating_lead", groupCoordinator, covert, setLead(func(header *protocol.Header) uint32 {
			return uint32(header.Batch%2) * math.MaxUint32
		})},
	}
}

// ListLeadBehaviours returns the names of the behaviours that attack the adaptive lead.
func ListLeadBehaviours() []string { return listNames(listLeadBehaviours()) }

func setLead(chooseLeadMillis func(*protocol.Header) uint32) editFunc {
	return func(_ *Liar, d draft) bool {
		if d.header.Format < protocol.FormatV3 {
			return false
		}
		d.header.LeadMillis = chooseLeadMillis(d.header)
		return true
	}
}
