package member

import (
	"time"

	"laketon.example/laketon/internal/lab/scenario"
	"laketon.example/laketon/internal/protocol"
)

// conditions is the immutable effect of the faults in force on one member.
type conditions struct {
	clockOffset time.Duration
	// links has an entry for each peer whose packets the member drops, or the reverse.
	links        map[protocol.MemberID]linkFault
	isUDPBlocked bool
	isMeasuring  bool
	// side is the first side of the latest partition.
	side       []protocol.MemberID
	behaviours []string
	syncDelay  time.Duration
	// diskFault is the latest of the actions that block or fail the disk, or empty.
	diskFault scenario.Action
	// replaced is closed once newer conditions are in force.
	replaced chan struct{}
}

type linkFault struct{ dropsIncoming, dropsOutgoing, isUDPBlocked bool }

func (fault linkFault) isCut() bool { return fault.dropsIncoming && fault.dropsOutgoing }

func computeConditions(settings *Settings, self protocol.MemberID) *conditions {
	result := &conditions{isMeasuring: settings.IsMeasuring, behaviours: settings.Behaviours, links: make(map[protocol.MemberID]linkFault), replaced: make(chan struct{})}
	for _, fault := range settings.Faults {
		switch {
		case fault.Action == scenario.ActionPartition:
			if result.side = fault.Sides[0]; fault.IsOneWay || !settings.HasRouter {
				result.addPartition(fault, self)
			}
		case fault.Action == scenario.ActionBlockedUDP && !settings.HasRouter:
			result.isUDPBlocked = result.isUDPBlocked || fault.HasMember(self)
			for _, id := range fault.Members {
				link := result.links[id]
				link.isUDPBlocked = true
				result.links[id] = link
			}
		case !fault.HasMember(self):
		case fault.Action == scenario.ActionClockStep:
			result.clockOffset += fault.ComputeClockOffset(self)
		case fault.Action == scenario.ActionSetBehaviours:
			result.behaviours = fault.Behaviours
		case fault.Action == scenario.ActionSlowDisk:
			result.syncDelay += time.Duration(fault.Delay)
		case fault.Action.IsDiskFault():
			result.diskFault = fault.Action
		}
	}
	return result
}

func (c *conditions) addPartition(partition scenario.Occurrence, self protocol.MemberID) {
	ownIndex := partition.FindSide(self) - 1
	for index, side := range partition.Sides {
		if ownIndex < 0 || index == ownIndex {
			continue
		}
		for _, id := range side {
			link := c.links[id]
			link.dropsIncoming, link.dropsOutgoing = !partition.IsOneWay || index < ownIndex, !partition.IsOneWay || index > ownIndex
			c.links[id] = link
		}
	}
}

// listBlockedSenders returns the peers whose datagrams do not arrive.
func (c *conditions) listBlockedSenders() (senders []uint32) {
	for id, link := range c.links {
		if link.dropsIncoming || link.isUDPBlocked {
			senders = append(senders, uint32(id))
		}
	}
	return senders
}
