package restart

import (
	"flag"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/signer"
)

// The model searches all runs of one member with two machines that run one process at a time. Liars reply to every request and match
// every nonce. Each honest peer can lose its records, and can receive the last message of a dead process at any later time.
// Records follow Presentation.UpdateRecord, and the thresholds are measured on a Fence. TestRegistrarFollowsModel covers the tokens.

const (
	firstNonce = uint8(signer.MinLogNonce)
	// drawStride separates two random nonces. It leaves room for one floor, and a fencing request after it.
	drawStride = 3
	lastNonce  = firstNonce + 2*drawStride
)

var hasLargeModels = flag.Bool("large", false, "also search the models with three and four honest peers, and with three fenced recoveries")

type modelCase struct {
	memberCount, liarCount, stalePeerCount int
	mutation                               string
	isSafe                                 bool
}

type modelMessage struct {
	// nonce is 0 if there is no message. kind is KindFreshAnnouncement while the message's token is valid.
	nonce uint8
	kind  PresentationKind
}

type modelPeer struct {
	record               uint8
	delayed              modelMessage
	hasReplied, hasMatch bool
}

type modelMachine struct {
	// marker is a nonce, or 0. isComplete means that the log and its floor cover every signature of the member.
	marker     uint8
	isComplete bool
}

type modelState struct {
	peers [4]modelPeer
	// machines[0] runs the process, unless nonce is 0.
	machines                [2]modelMachine
	nonce, drawnNonce       uint8
	hasHorizon, isConfirmed bool
}

// deliverMessage applies message to peer, and reports whether it matched.
func (c modelCase) deliverMessage(peer *modelPeer, message modelMessage) bool {
	record := Presentation{LogNonce: uint64(message.nonce), Kind: message.kind}.UpdateRecord(uint64(peer.record)).Record
	switch isRequest := message.kind == KindRequest; {
	case isRequest && c.mutation == "record_is_not_durable":
	case isRequest && c.mutation == "request_stores_other_nonce":
		peer.record = message.nonce
	default:
		peer.record = uint8(record)
	}
	if message.kind != KindAnnouncement && peer.delayed.kind == KindFreshAnnouncement && c.mutation != "announcement_needs_no_token" {
		peer.delayed.kind = KindAnnouncement
	}
	return signer.LogNonces{Current: uint64(message.nonce)}.AcceptsRecord(record)
}

func (c modelCase) visitPeerSuccessors(s modelState, index int, visit func(modelState)) {
	visitEdited := func(edit func(*modelPeer)) {
		next := s
		edit(&next.peers[index])
		visit(next)
	}
	visitEdited(func(peer *modelPeer) {
		peer.record = uint8(signer.RecordUnknown)
		if c.mutation == "lost_file_is_empty" {
			peer.record = uint8(signer.RecordEmpty)
		}
	})
	for record := uint8(0); index < c.stalePeerCount && record < s.drawnNonce+drawStride; record++ {
		visitEdited(func(peer *modelPeer) { peer.record = record })
	}
	visitEdited(func(peer *modelPeer) {
		delayed := peer.delayed
		peer.delayed = modelMessage{}
		c.deliverMessage(peer, delayed)
	})
	if s.nonce == 0 {
		return
	}
	request := modelMessage{s.nonce, KindRequest}
	visitEdited(func(peer *modelPeer) {
		isMatch := c.deliverMessage(peer, request)
		peer.hasReplied, peer.hasMatch = true, peer.hasMatch || isMatch
	})
	messages := []modelMessage{request}
	if s.isConfirmed || s.hasHorizon && c.mutation == "announcement_before_floor" {
		messages = append(messages, modelMessage{s.nonce, KindFreshAnnouncement})
	}
	for _, message := range messages {
		visitEdited(func(peer *modelPeer) { c.deliverMessage(peer, message) })
		visitEdited(func(peer *modelPeer) { peer.delayed = message })
	}
}

func visitStarts(s modelState, visit func(modelState)) {
	swapped, restored, started := s, s, s
	swapped.machines = [2]modelMachine{s.machines[1], s.machines[0]}
	restored.machines[0] = modelMachine{}
	started.nonce = s.machines[0].marker
	if started.nonce == 0 && s.drawnNonce < lastNonce {
		started.drawnNonce += drawStride
		started.nonce = started.drawnNonce
	}
	visit(swapped)
	visit(restored)
	visit(started)
}

// visitProcessSuccessors reports whether the running process can confirm an incomplete log.
func (c modelCase) visitProcessSuccessors(s modelState, replyThreshold, matchThreshold int, visit func(modelState)) (isViolated bool) {
	replyCount, matchCount, signed := c.liarCount, c.liarCount, s
	for _, peer := range s.peers {
		replyCount, matchCount = replyCount+countFlag(peer.hasReplied), matchCount+countFlag(peer.hasMatch)
	}
	visit(modelState{peers: s.peers, machines: s.machines, drawnNonce: s.drawnNonce})
	signed.machines[1].isComplete = false
	if matchCount >= matchThreshold && (s.machines[0].marker == s.nonce || c.mutation == "matches_count_without_marker") {
		confirmed := signed
		confirmed.isConfirmed, isViolated = true, !s.machines[0].isComplete
		visit(confirmed)
	}
	if replyCount >= replyThreshold {
		signed.hasHorizon = true
		visit(signed)
		if (s.nonce-firstNonce)%drawStride == 0 {
			signed.nonce++
			signed.machines[0], signed.hasHorizon, signed.isConfirmed = modelMachine{marker: signed.nonce, isComplete: true}, false, true
			visit(signed)
		}
	}
	return isViolated
}

// reduceState drops the replies that no longer matter, and sorts the interchangeable peers.
func (c modelCase) reduceState(s modelState, peerCount int) modelState {
	for index := range s.peers {
		if s.nonce == 0 || s.isConfirmed {
			s.peers[index].hasReplied, s.peers[index].hasMatch = false, false
		}
	}
	computeKey := func(peer modelPeer) int {
		return int(peer.record)<<12 | int(peer.delayed.nonce)<<8 | int(peer.delayed.kind)<<2 | countFlag(peer.hasReplied)<<1 | countFlag(peer.hasMatch)
	}
	slices.SortFunc(s.peers[c.stalePeerCount:peerCount], func(a, b modelPeer) int { return computeKey(a) - computeKey(b) })
	return s
}

func (c modelCase) searchStates() (isSafe bool, stateCount int) {
	peerCount := c.memberCount - 1 - c.liarCount
	replyThreshold, matchThreshold := measureThresholds(c.memberCount)
	initial := modelState{machines: [2]modelMachine{{marker: firstNonce, isComplete: true}, {isComplete: true}}, drawnNonce: firstNonce}
	for index := range peerCount {
		initial.peers[index].record = uint8(signer.RecordEmpty)
	}
	switch c.mutation {
	case "one_reply_fewer":
		replyThreshold--
	case "one_match_fewer":
		matchThreshold--
	case "stale_marker_before_records":
		initial.machines[1], initial.drawnNonce = modelMachine{marker: firstNonce + drawStride}, firstNonce+drawStride
	}
	visited, queue := map[modelState]bool{initial: true}, []modelState{initial}
	visit := func(next modelState) {
		next = c.reduceState(next, peerCount)
		if !visited[next] {
			visited[next], queue = true, append(queue, next)
		}
	}
	for ; len(queue) > 0; queue = queue[1:] {
		s := queue[0]
		for index := range peerCount {
			c.visitPeerSuccessors(s, index, visit)
		}
		if s.nonce == 0 {
			visitStarts(s, visit)
		} else if c.visitProcessSuccessors(s, replyThreshold, matchThreshold, visit) {
			return false, len(visited)
		}
	}
	return true, len(visited)
}

func TestModelConfirmsOnlyCompleteLog(t *testing.T) {
	cases := []modelCase{{4, 1, 0, "", true}, {4, 1, 1, "", false}}
	if *hasLargeModels {
		cases = append(cases, []modelCase{{4, 0, 1, "", true}, {5, 1, 1, "", true}, {6, 1, 0, "", true}, {7, 2, 0, "", true}}...)
	}
	for _, mutation := range []string{
		"lost_file_is_empty", "announcement_before_floor", "announcement_needs_no_token", "record_is_not_durable", "request_stores_other_nonce",
		"one_reply_fewer", "one_match_fewer", "matches_count_without_marker", "stale_marker_before_records",
	} {
		cases = append(cases, modelCase{4, 1, 0, mutation, false})
	}
	for _, c := range cases {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			t.Parallel()
			isSafe, stateCount := c.searchStates()
			t.Logf("stateCount=%d", stateCount)
			require.Equal(t, c.isSafe, isSafe)
		})
	}
}
