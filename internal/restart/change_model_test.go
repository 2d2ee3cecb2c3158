package restart

import (
	"fmt"
	"math/bits"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/slowtest"
)

// This model searches all runs of one member with three machines across member changes. A violation is a process that matches confirm,
// although its log lacks a statement of another machine. It drives Presentation.UpdateRecord, LogNonces.AcceptsRecord, and a Fence on real member sets.
//
// Peers do not interact, so a state holds for each honest peer the set of all records that some delivery order permits. That set is closed under the loss
// of the record, and the delay, loss and repetition of every request. A faulty peer replies to every request and matches every nonce.
// A machine without a marker may have a copy of any earlier disk, and so supersedes every nonce that was ever stored.
//
// It assumes that the horizon covers all earlier statements, that replies count only in the latest member set, and that one process signs at a time.

const (
	machineCount = 3
	// A nonce is initialNonce + drawIndex*nonceStride + incrementCount, so that a set of records fits in 32 bits.
	initialNonce = 4
	nonceStride  = 6
)

// The mutations each remove one rule.
const (
	mutationCurrentSetOnly     = "matches count only in the current set"
	mutationJoinerWitness      = "a joiner needs only q witnesses"
	mutationNoIncrement        = "a floor keeps the log nonce"
	mutationQueryIsWitness     = "a query's reply is a witness"
	mutationSetOfLastVote      = "the last vote gives the confirmed set"
	mutationUnsignedAnnouncing = "a node announces without its signer"
)

type changeMachine struct {
	supersededNonces uint32
	// nonce is that of the marker, or of a paused process without one, or 0.
	nonce, confirmedSet   uint8
	hasMarker, isComplete bool
}

type changeState struct {
	records [maxPeerCount]uint32
	// machines[0] has the process that logState describes.
	machines                      [machineCount]changeMachine
	storedNonces, sentNonces      uint32
	logState                      LogState
	set, drawnCount, fencingCount uint8
}

type changeSearch struct {
	changeScenario
	mutation        string
	maxFencingCount uint8
	// These cache the results of package restart. Their keys pack the arguments.
	closures     map[uint64]uint32
	matchResults map[[3]uint32]bool
}

func (c *changeSearch) isFaulty(s *changeState, index int) bool {
	return c.peers[index].faultySet <= int(s.set)
}

// updateRecords returns the records that a presentation makes of records.
func updateRecords(records uint32, nonce uint8, kind PresentationKind) (updated uint32) {
	for ; records != 0; records &= records - 1 {
		updated |= 1 << Presentation{LogNonce: uint64(nonce), Kind: kind}.UpdateRecord(uint64(bits.TrailingZeros32(records))).Record
	}
	return updated
}

// closeRecords adds every value that optional deliveries can give the record of peer index.
func (c *changeSearch) closeRecords(s *changeState, index int) uint32 {
	p, records := c.peers[index], s.records[index]|1<<signer.RecordUnknown
	switch {
	case c.isFaulty(s, index) || p.lastSet < int(s.set):
		return 0
	case p.firstSet > int(s.set)+1:
		return records
	case c.hasCompromisedNode && c.mutation == mutationUnsignedAnnouncing:
		records |= s.sentNonces
	case s.logState == LogConfirmed:
		records |= updateRecords(records, s.machines[0].nonce, KindFreshAnnouncement)
	}
	key := uint64(records)<<32 | uint64(s.sentNonces)
	if c.closures[key] == 0 {
		for previous := uint32(0); previous != records; {
			previous = records
			for nonces := s.sentNonces; nonces != 0; nonces &= nonces - 1 {
				for _, kind := range []PresentationKind{KindRequest, KindQuery, KindAnnouncement} {
					records |= updateRecords(records, uint8(bits.TrailingZeros32(nonces)), kind)
				}
			}
		}
		c.closures[key] = records
	}
	return c.closures[key]
}

// normalizeState applies the statements of the running process and the optional deliveries, and sorts interchangeable peers and machines.
func (c *changeSearch) normalizeState(s changeState) changeState {
	for index := range s.machines {
		log := &s.machines[index]
		log.isComplete = log.isComplete && (index == 0 || s.logState == LogUnconfirmed || int(s.set) < c.firstSet)
		if log.nonce != 0 {
			s.sentNonces |= 1 << log.nonce
		}
		if log.nonce != 0 && c.hasCompromisedNode {
			// The node can present any increment. No feasible number of them leads from one random nonce to another.
			s.sentNonces |= (1<<(nonceStride-1) - 1) << (log.nonce - (log.nonce-initialNonce)%nonceStride)
		}
	}
	if log := &s.machines[0]; s.logState == LogConfirmed || s.logState == LogWitnessed && log.hasMarker && c.mutation == mutationSetOfLastVote {
		log.confirmedSet = s.set
	}
	for index := range c.peers {
		s.records[index] = c.closeRecords(&s, index)
	}
	for start, end := 0, 0; start < len(c.peers); start = end {
		for end < len(c.peers) && c.peers[end] == c.peers[start] {
			end++
		}
		slices.Sort(s.records[start:end])
	}
	slices.SortFunc(s.machines[countFlag(s.logState != LogUnconfirmed):], func(a, b changeMachine) int { return int(b.nonce) - int(a.nonce) })
	return s
}

// isSufficient reports whether replies from the peers in the mask group give a fence its witnesses or, if isMatch, its matches.
func (c *changeSearch) isSufficient(group uint32, confirmedSet, set uint8, isMatch bool) bool {
	self, key := c.network.self, [3]uint32{group, uint32(confirmedSet)<<8 | uint32(set), uint32(countFlag(isMatch))}
	result, isCached := c.matchResults[key]
	if isCached {
		return result
	}
	if c.mutation == mutationCurrentSetOnly {
		confirmedSet = set
	}
	if c.mutation == mutationJoinerWitness && int(set) < c.firstSet {
		self = 0
	}
	fence := c.network.newFence(self, int(confirmedSet), int(set))
	for ; group != 0; group &= group - 1 {
		fence.AddReply(c.network.peerIDs[bits.TrailingZeros32(group)], Reply{Round: 1, IsMatch: isMatch, IsWitness: !isMatch})
	}
	fence.UpdateConfirmation()
	c.matchResults[key] = fence.HasWitnesses() || fence.GetLogState() == LogConfirmed
	return c.matchResults[key]
}

// visitFencings visits each smallest group of witnesses. Requests to further peers are optional deliveries.
func (c *changeSearch) visitFencings(s changeState, visit func(changeState, string)) {
	log, kind := &s.machines[0], GetRequestKind(c.mutation != mutationQueryIsWitness)
	if log.nonce == 0 {
		s.drawnCount++
		log.nonce = initialNonce + s.drawnCount*nonceStride
	}
	s.logState, s.fencingCount = LogWitnessed, s.fencingCount+1
	var faulty, honest uint32
	for index, p := range c.peers {
		faulty |= uint32(countFlag(p.isMember(int(s.set)) && c.isFaulty(&s, index))) << index
		honest |= uint32(countFlag(p.isMember(int(s.set)) && !c.isFaulty(&s, index))) << index
	}
	for group := honest; group != 0; group = (group - 1) & honest {
		if !c.isSufficient(group|faulty, 0, s.set, false) || c.isSufficient(group&(group-1)|faulty, 0, s.set, false) {
			continue
		}
		next := s
		for members := group; members != 0; members &= members - 1 {
			index := bits.TrailingZeros32(members)
			next.records[index] = updateRecords(s.records[index], log.nonce, kind)
		}
		visit(next, "obtains witnesses")
	}
}

func (c *changeSearch) recordFloor(s changeState) changeState {
	nonce := s.machines[0].nonce + uint8(countFlag(c.mutation != mutationNoIncrement))
	s.machines[0] = changeMachine{nonce: nonce, supersededNonces: s.storedNonces, hasMarker: true, isComplete: true}
	s.storedNonces, s.logState = s.storedNonces|1<<nonce, LogConfirmed
	return s
}

// listMatches returns the mask of the current members whose reply to a query of log can match.
func (c *changeSearch) listMatches(s *changeState, log changeMachine) (group uint32) {
	accepted := log.supersededNonces
	for record := range uint64(32) {
		accepted |= uint32(countFlag(signer.LogNonces{Current: uint64(log.nonce)}.AcceptsRecord(record))) << record
	}
	for index, p := range c.peers {
		group |= uint32(countFlag(p.isMember(int(s.set)) && (c.isFaulty(s, index) || updateRecords(s.records[index], log.nonce, KindQuery)&accepted != 0))) << index
	}
	return group
}

// visitSuccessors reports whether matches confirm an incomplete log in s.
func (c *changeSearch) visitSuccessors(s changeState, visit func(changeState, string)) (isViolated bool) {
	if next := s; int(s.set)+1 < c.setCount {
		next.set++
		visit(next, "handover")
	}
	if next := s; s.logState != LogUnconfirmed {
		next.logState = LogUnconfirmed
		visit(next, "stops or is paused")
		// A lost log records a second floor without further witnesses.
		if s.fencingCount += uint8(countFlag(s.logState == LogConfirmed)); s.fencingCount <= c.maxFencingCount {
			visit(c.recordFloor(s), "records a floor")
		}
		return false
	}
	for index, log := range s.machines {
		next := s
		next.machines[index] = changeMachine{}
		visit(next, "a machine reboots or is restored")
		next = s
		next.machines[0], next.machines[index] = log, s.machines[0]
		if s.fencingCount < c.maxFencingCount {
			c.visitFencings(next, visit)
		}
		if log.hasMarker && c.isSufficient(c.listMatches(&s, log), log.confirmedSet, s.set, true) {
			if !log.isComplete {
				return true
			}
			next.logState = LogConfirmed
			visit(next, "is confirmed by matches")
		}
	}
	return false
}

// findCounterexample returns a shortest run that ends before a violation, or "".
func (c *changeSearch) findCounterexample() (counterexample string, stateCount int) {
	c.closures, c.matchResults = make(map[uint64]uint32), make(map[[3]uint32]bool)
	initial := changeState{storedNonces: 1 << initialNonce}
	initial.machines[0] = changeMachine{nonce: initialNonce, hasMarker: true, isComplete: true}
	for index := range c.peers {
		initial.records[index] = 1<<signer.RecordEmpty | 1<<signer.RecordJoined
	}
	type node struct {
		changeState
		parentIndex int
		action      string
	}
	initial = c.normalizeState(initial)
	visited, nodes := map[changeState]bool{initial: true}, []node{{changeState: initial}}
	for index := 0; index < len(nodes); index++ {
		if !c.visitSuccessors(nodes[index].changeState, func(next changeState, action string) {
			if next = c.normalizeState(next); !visited[next] {
				visited[next], nodes = true, append(nodes, node{next, index, action})
			}
		}) {
			continue
		}
		var actions []string
		for ; index > 0; index = nodes[index].parentIndex {
			actions = append(actions, nodes[index].action)
		}
		slices.Reverse(actions)
		return fmt.Sprintf("%s peers=%v: %s", c.description, c.peers, strings.Join(actions, "; ")), len(nodes)
	}
	return "", len(nodes)
}

func TestModelConfirmsOnlyCompleteLogAcrossMemberChanges(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	var workers errgroup.Group
	var totalCount atomic.Int64
	workers.SetLimit(runtime.GOMAXPROCS(0))
	scenarios := listScenarios()
	for _, scenario := range scenarios {
		workers.Go(func() error {
			counterexample, stateCount := (&changeSearch{changeScenario: scenario, maxFencingCount: uint8(2 + countFlag(*hasLargeModels))}).findCounterexample()
			if totalCount.Add(int64(stateCount)); counterexample != "" {
				return fmt.Errorf("an incomplete log is confirmed: %s", counterexample)
			}
			return nil
		})
	}
	require.NoError(t, workers.Wait())
	t.Logf("scenarioCount=%d stateCount=%d", len(scenarios), totalCount.Load())
}

func TestModelFindsForkWithoutEachRule(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		mutation string
		scenario changeScenario
	}{
		{mutationCurrentSetOnly, buildScenario(6, false, memberChange{leaverCount: 2})},
		{mutationCurrentSetOnly, buildScenario(6, false, memberChange{leaverCount: 1, joinerCount: 1})},
		{mutationCurrentSetOnly, buildScenario(4, false, memberChange{joinerCount: 1})},
		{mutationJoinerWitness, buildScenario(6, true, memberChange{leaverCount: 1})},
		{mutationNoIncrement, buildScenario(4, false)},
		{mutationQueryIsWitness, buildScenario(4, false)},
		{mutationSetOfLastVote, buildScenario(4, false, memberChange{leaverCount: 1, joinerCount: 1})},
		{mutationUnsignedAnnouncing, buildScenario(4, false)},
	} {
		test.scenario.hasCompromisedNode = test.mutation == mutationUnsignedAnnouncing
		require.True(t, slices.ContainsFunc(listFaultAssignments(test.scenario, 0), func(scenario changeScenario) bool {
			counterexample, _ := (&changeSearch{changeScenario: scenario, mutation: test.mutation, maxFencingCount: 2}).findCounterexample()
			return counterexample != ""
		}), "mutation=%q %s", test.mutation, test.scenario.description)
	}
}
