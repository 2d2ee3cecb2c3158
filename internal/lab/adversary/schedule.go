package adversary

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// All selects every behaviour.
const All = "all"

// A behaviour implements one or more of rewriter, interceptor, planner and flooder.
type behaviour any

// rewriter replaces an outgoing packet with any number of packets, or returns false to leave it.
type rewriter interface {
	rewritePacket(l *Liar, p packet) (replacement []packet, isRewritten bool)
}

// interceptor returns true to keep an incoming message from the engine.
type interceptor interface {
	interceptMessage(l *Liar, from protocol.MemberID, message *wire.Message) bool
}

// rewriteBody is a rewriter for the messages with a body of type B.
type rewriteBody[B wire.Body] func(l *Liar, p packet, body B) ([]packet, bool)

func (rewrite rewriteBody[B]) rewritePacket(l *Liar, p packet) ([]packet, bool) {
	if body, isMatch := p.message.Body.(B); isMatch {
		return rewrite(l, p, body)
	}
	return nil, false
}

// group holds behaviours that act on the same messages and would mask each
// other. One of each group is in force at a time, and an outgoing message passes
// through the groups in this order.
type group uint8

const (
	groupCoordinator group = iota
	groupTickets
	groupAnchors
	groupVotes
	groupSeals
	groupStamps
	groupChanges
	groupCollector
	groupComplaints
	groupCatchUp
	groupRecovery
	groupFlood
	// groupTiming masks all other groups, so in a mix it is idle for most batches.
	groupTiming
	groupCount
)

// timingIdleWeight is how many draws of groupTiming select no behaviour in a mix.
const timingIdleWeight = 8

// exposure is the consequence that a behaviour has for its liar. It masks the
// behaviours of lower exposure from then on, so in a mix a third of the
// coalition stays covert and another third forges nothing.
type exposure uint8

const (
	// covert leaves no proof.
	covert exposure = iota
	// provable leads to a conviction, which ends the liar's terms as coordinator.
	provable
	// forging makes the receiver ignore the liar.
	forging
	exposureCount
)

type entry struct {
	name      string
	group     group
	exposure  exposure
	behaviour behaviour
}

type schedule struct {
	groups [groupCount][]entry
	// minExposure is the lowest exposure among the active behaviours.
	minExposure exposure
	activeCount int
	isComplete  bool
	flood       floodState
	// latestChoices caches the draw of each group.
	latestChoices [groupCount]choice
}

type choice struct {
	key     uint64
	isDrawn bool
	entry   entry
}

// ListBehaviours returns the name of every behaviour.
func ListBehaviours() []string { return listNames(buildCatalog()) }

// ListCovertBehaviours returns the behaviours that leave no proof.
func ListCovertBehaviours() []string {
	return listNames(slices.DeleteFunc(buildCatalog(), func(listed entry) bool { return listed.exposure != covert }))
}

// ListTimedBehaviours returns the behaviours in which a coordinator times its messages against the pacemaker.
func ListTimedBehaviours() []string { return listNames(listTimingPlans()) }

func listNames(entries []entry) []string {
	var names []string
	for _, listed := range entries {
		names = append(names, listed.name)
	}
	return names
}

// ValidateBehaviours returns an error unless each of names is [All] or the name of a behaviour.
func ValidateBehaviours(names []string) error {
	known := slices.Concat(ListBehaviours(), ListAvailabilityBehaviours(), ListParentSealBehaviours(), ListPipelineBehaviours(),
		ListLeadBehaviours())
	for _, name := range names {
		if name != All && !slices.Contains(known, name) {
			return fmt.Errorf("behaviour=%q, expected %s or one of %s", name, All, strings.Join(known, ", "))
		}
	}
	return nil
}

// SetBehaviours replaces the active behaviours and resets their state. With no
// name, the liar is honest. On an error, nothing changes.
func (l *Liar) SetBehaviours(names []string) error {
	if err := ValidateBehaviours(names); err != nil {
		return err
	}
	l.schedule = schedule{minExposure: forging, isComplete: slices.Contains(names, All)}
	named := slices.Concat(listAvailabilityBehaviours(), listParentSealBehaviours(), listPipelineBehaviours(), listLeadBehaviours())
	named = slices.DeleteFunc(named, func(listed entry) bool { return !slices.Contains(names, listed.name) })
	for _, listed := range append(buildCatalog(), named...) {
		if slices.Contains(names, All) || slices.Contains(names, listed.name) {
			l.schedule.groups[listed.group] = append(l.schedule.groups[listed.group], listed)
			l.schedule.minExposure = min(l.schedule.minExposure, listed.exposure)
			l.schedule.activeCount++
		}
	}
	return nil
}

// chooseBehaviour returns the behaviour of current that is in force for body,
// or the zero entry. Coordinators draw for each round, and voters for each batch.
func (l *Liar) chooseBehaviour(current group, body wire.Body) entry {
	active := l.schedule.groups[current]
	if len(active) == 0 {
		return entry{}
	}
	key := l.findDrawKey(current, body)
	cached := &l.schedule.latestChoices[current]
	if cached.isDrawn && cached.key == key {
		return cached.entry
	}
	*cached = choice{key: key, isDrawn: true}
	drawCount := len(active)
	if current == groupTiming && l.schedule.activeCount > len(active) {
		drawCount += timingIdleWeight
	}
	index := l.drawIndex("behaviour", key*uint64(groupCount)+uint64(current), drawCount)
	// A liar that may not take the drawn behaviour takes the next one that it may.
	for offset := 0; index < len(active) && offset < len(active); offset++ {
		if candidate := active[(index+offset)%len(active)]; candidate.exposure <= l.getExposureLimit(current) {
			cached.entry = candidate
			break
		}
	}
	return cached.entry
}

func (l *Liar) findDrawKey(current group, body wire.Body) uint64 {
	if current == groupCoordinator {
		if round, hasRound := findRound(body); hasRound {
			return round
		}
		return l.view.progress.Round
	}
	switch body := body.(type) {
	case *wire.Ticket:
		return body.Batch
	case *wire.Citation:
		return body.Batch
	case *wire.RecoveryRequest:
		return body.Nonce
	case *wire.RecoveryReply:
		return body.Nonce
	default:
		return l.view.progress.Batch + 1
	}
}

// getExposureLimit divides the coalition into three runs, so that neighbours can form pairs. An exposed liar
// never coordinates again, so with every behaviour active, a third of the liars expose themselves only as coordinators.
func (l *Liar) getExposureLimit(current group) exposure {
	liarCount := len(l.view.liars)
	position, isMember := slices.BinarySearch(l.view.liars, l.config.Self)
	if !isMember || l.schedule.isComplete && current != groupCoordinator && l.drawIndex("coordinator only", uint64(position/2), 3) == 0 {
		return covert
	}
	offset := l.drawIndex("exposure", 0, int(exposureCount))
	return max(l.schedule.minExposure, exposure((position*int(exposureCount)/liarCount+offset)%int(exposureCount)))
}

// drawHash returns a value that is the same for every liar of the coalition.
func (l *Liar) drawHash(purpose string, key uint64) protocol.Hash {
	return sha256.Sum256(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte(purpose), l.config.Seed), key))
}

// drawIndex returns a value below count that is the same for every liar of the coalition.
func (l *Liar) drawIndex(purpose string, key uint64, count int) int {
	hash := l.drawHash(purpose, key)
	return int(binary.BigEndian.Uint64(hash[:]) % uint64(count))
}

// drawMembers returns up to count consecutive members of ids, from a shared
// random offset and in ascending order.
func (l *Liar) drawMembers(purpose string, key uint64, ids []protocol.MemberID, count int) []protocol.MemberID {
	if len(ids) == 0 {
		return nil
	}
	offset, drawn := l.drawIndex(purpose, key, len(ids)), make([]protocol.MemberID, min(count, len(ids)))
	for index := range drawn {
		drawn[index] = ids[(offset+index)%len(ids)]
	}
	slices.Sort(drawn)
	return drawn
}
