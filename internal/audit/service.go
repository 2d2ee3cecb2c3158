package audit

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// Service is what the reported batches prove about the service. It omits signers, which differ between copies of a certificate.
type Service struct {
	// SlotCount counts the slots from the first reported batch to the last. ServedSlotCount of them have a batch.
	SlotCount       uint64           `json:"slot_count"`
	ServedSlotCount uint64           `json:"served_slot_count"`
	Outages         []Outage         `json:"outages"`
	Members         []*MemberService `json:"members"`
}

// Outage is a run of slots without a batch. It ends at the slot of NextBatch.
type Outage struct {
	From      string `json:"from"`
	To        string `json:"to"`
	SlotCount uint64 `json:"slot_count"`
	NextBatch uint64 `json:"next_batch"`
}

// MemberService counts a member's batches. The sealed and void ones are among those that it led.
type MemberService struct {
	Member
	LedCount         uint64 `json:"led"`
	SealedCount      uint64 `json:"sealed"`
	VoidCount        uint64 `json:"void"`
	CoordinatedCount uint64 `json:"coordinated"`
}

func (service *Service) describeSlots() string {
	return fmt.Sprintf("%d of %d, with %d outages", service.ServedSlotCount, service.SlotCount, len(service.Outages))
}

func (outage *Outage) describeSlots() string {
	return fmt.Sprintf("outage of %d slots from %s to %s", outage.SlotCount, outage.From, outage.To)
}

func (member *MemberService) describeCounts() string {
	return fmt.Sprintf("%d led, %d sealed, %d void, %d coordinated", member.LedCount, member.SealedCount, member.VoidCount, member.CoordinatedCount)
}

// serviceCounter accumulates a [Service] from the reported headers, in order.
type serviceCounter struct {
	service Service
	members map[protocol.MemberID]*MemberService
	// recentLeaders is indexed by batch modulo its length.
	recentLeaders [protocol.MaxSealLag]*MemberService
	// memberSetHash and timeUnixMillis are those of the previous header.
	memberSetHash  protocol.Hash
	timeUnixMillis int64
}

func newServiceCounter() *serviceCounter {
	return &serviceCounter{service: Service{Outages: []Outage{}}, members: make(map[protocol.MemberID]*MemberService)}
}

func (counter *serviceCounter) addHeader(verifier *protocol.Verifier, header *protocol.Header) {
	for index := 0; header.MemberSetHash != counter.memberSetHash && index < verifier.GetMemberCount(); index++ {
		if member := &verifier.MemberSet.Members[index]; counter.members[member.ID] == nil {
			counter.members[member.ID] = &MemberService{Member: Member{member.ID, member.Name}}
		}
	}
	service, period := &counter.service, int64(verifier.MemberSet.Parameters.PeriodMillis)
	if due, actual := verifier.ComputeSlotStart(counter.timeUnixMillis)+period, verifier.ComputeSlotStart(header.TimeUnixMillis); service.SlotCount > 0 && actual > due {
		outage := Outage{document.FormatTime(due), document.FormatTime(actual), uint64((actual - due) / period), header.Batch}
		service.Outages, service.SlotCount = append(service.Outages, outage), service.SlotCount+outage.SlotCount
	}
	service.SlotCount, service.ServedSlotCount = service.SlotCount+1, service.ServedSlotCount+1
	counter.memberSetHash, counter.timeUnixMillis = header.MemberSetHash, header.TimeUnixMillis
	counter.recentLeaders[header.Batch%protocol.MaxSealLag] = counter.members[header.Leader]
	counter.members[header.Leader].LedCount++
	if coordinator := counter.members[header.Coordinator]; coordinator != nil {
		coordinator.CoordinatedCount++
	}
}

func (counter *serviceCounter) addSeal(batch uint64, isSealed bool) {
	switch leader := counter.recentLeaders[batch%protocol.MaxSealLag]; {
	case leader == nil: // The bundle lacks that batch, and is refused.
	case isSealed:
		leader.SealedCount++
	default:
		leader.VoidCount++
	}
}

func (counter *serviceCounter) finishService() Service {
	counter.service.Members = slices.SortedFunc(maps.Values(counter.members), func(a, b *MemberService) int { return cmp.Compare(a.ID, b.ID) })
	return counter.service
}
