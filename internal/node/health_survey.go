package node

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/wire"
)

const (
	// surveyTimeout is how long a peer may take to answer before it counts as unresponsive.
	surveyTimeout = time.Second
	// surveyInterval is the shortest time between two surveys, and surveyRetryInterval that before an unanswered request is repeated.
	surveyInterval         = time.Second
	surveyRetryInterval    = 10 * time.Second
	isolationCheckInterval = 100 * time.Millisecond
	// surveyRefreshCount is the number of signers that a survey asks too, for their archives.
	surveyRefreshCount = 16
	// A node surveys its peers after these numbers of periods without a certificate, doubling in between.
	firstStallSurveyDelay  = 2
	maxStallSurveyInterval = 64
	stallSampleSize        = 8
)

// healthSurvey learns which members can vote. A signature in the latest certificate shows that for a
// quorum. The other members are asked, but only for the metrics, for the status page or during a stall,
// so a healthy node that nobody monitors sends nothing (journal/node-health.md).
type healthSurvey struct {
	self  protocol.MemberID
	trust *protocol.TrustStore
	clock *clock
	links *peerLinks
	// buildReport returns this member's own report.
	buildReport func() wire.HealthReport

	// These three fields belong to the voting loop.
	stallSurveyAt, nextCheckAt time.Duration
	isIsolated                 bool

	mutex sync.Mutex
	// peers holds the linked peers.
	peers                  map[protocol.MemberID]*peerHealth
	latest                 *protocol.LeaderCertificate
	latestAt, nextSurveyAt time.Duration
}

type peerHealth struct {
	// askedAt is the time of the latest request, and awaitedSince that of the oldest unanswered one.
	askedAt, awaitedSince time.Duration
	isAwaited             bool
	// report is nil until the peer has answered on its present link.
	report *wire.HealthReport
	// isHistoryKnown is not set for a peer of wire.Version1, which sends no report.
	isHistoryKnown bool
}

func (peer *peerHealth) isResponsive(now time.Duration) bool {
	return !peer.isAwaited || now-peer.awaitedSince < surveyTimeout
}

func (peer *peerHealth) markAsked(now time.Duration) {
	if peer.askedAt = now; !peer.isAwaited {
		peer.isAwaited, peer.awaitedSince = true, now
	}
}

// memberHealth counts members of the current set, this one included.
type memberHealth struct{ voterCount, completeHistoryCount, unknownHistoryCount int }

func (n *node) newHealthSurvey() *healthSurvey {
	status, stored := n.status, n.archive
	return &healthSurvey{
		self: n.identity.id, trust: n.trust, clock: n.clock, links: n.links, peers: make(map[protocol.MemberID]*peerHealth),
		buildReport: func() wire.HealthReport {
			current := status.getStatus()
			return wire.HealthReport{
				CanVote:            current.State == document.StateVoting || current.State == document.StateStalled,
				HasCompleteHistory: !current.IsCatchingUp && stored.FindStoredBatch(1) == min(1, current.Batch) && stored.CountMissingBatches() == 0,
			}
		},
	}
}

func (survey *healthSurvey) handleLinkState(id protocol.MemberID, isLinked bool) {
	survey.mutex.Lock()
	defer survey.mutex.Unlock()
	if delete(survey.peers, id); isLinked {
		survey.peers[id] = new(peerHealth)
	}
}

func (survey *healthSurvey) handleMessage(from protocol.MemberID, body wire.Body) {
	switch body := body.(type) {
	case *wire.HealthRequest:
		// Admission bounds the rate of requests, and a report is about as small.
		survey.links.SendMessage(&wire.Message{Body: new(survey.buildReport())}, from)
	case *wire.HealthReport:
		survey.recordReport(from, body, true)
	case *wire.ClockReply:
		if survey.links.getPath(from).Version < wire.Version2 {
			survey.recordReport(from, &wire.HealthReport{CanVote: true}, false)
		}
	}
}

func (survey *healthSurvey) recordReport(from protocol.MemberID, report *wire.HealthReport, isHistoryKnown bool) {
	survey.mutex.Lock()
	defer survey.mutex.Unlock()
	if peer := survey.peers[from]; peer != nil {
		peer.report, peer.isHistoryKnown, peer.isAwaited = report, isHistoryKnown, false
	}
}

// followActions runs on the voting loop. It reports whether the node is isolated: a quorum
// could certify batches without it and the members that answer it.
func (survey *healthSurvey) followActions(now time.Duration, actions *consensus.Actions) bool {
	// A check visits every peer, and a collector has thousands of passes a second.
	if len(actions.Commits) > 0 || now >= survey.nextCheckAt {
		survey.isIsolated, survey.nextCheckAt = survey.checkIsolation(now, actions), now+isolationCheckInterval
	}
	return survey.isIsolated
}

func (survey *healthSurvey) checkIsolation(now time.Duration, actions *consensus.Actions) bool {
	verifier := survey.trust.GetLatestVerifier()
	period := verifier.MemberSet.Parameters.GetPeriod()
	survey.mutex.Lock()
	defer survey.mutex.Unlock()
	if count := len(actions.Commits); count > 0 {
		survey.latest, survey.latestAt, survey.stallSurveyAt = actions.Commits[count-1].Certificate, now, now+firstStallSurveyDelay*period
	}
	stallDuration := now - survey.latestAt
	if survey.latest != nil && stallDuration < firstStallSurveyDelay*period {
		return false
	}
	if survey.latest != nil && now >= survey.stallSurveyAt {
		survey.stallSurveyAt = now + min(stallDuration, maxStallSurveyInterval*period)
		survey.sendRequestsLocked(now, survey.sizeStallSurveyLocked(now))
	}
	unheardCount := verifier.GetMemberCount() - 1
	for id, peer := range survey.peers {
		if unheardCount < verifier.QuorumSize {
			break
		}
		if peer.isResponsive(now) && verifier.MemberSet.FindMember(id) != nil {
			unheardCount--
		}
	}
	return unheardCount >= verifier.QuorumSize
}

func (survey *healthSurvey) getCertificateAge() time.Duration {
	survey.mutex.Lock()
	defer survey.mutex.Unlock()
	return survey.clock.readMonotonic() - survey.latestAt
}

// isRecentSignerLocked reports whether id signed a certificate that arrived within the last two periods.
func (survey *healthSurvey) isRecentSignerLocked(now time.Duration, id protocol.MemberID) bool {
	verifier := survey.trust.GetLatestVerifier()
	index, isMember := verifier.MemberSet.FindIndex(id)
	return isMember && survey.latest != nil && survey.latest.Header.MemberSetHash == verifier.MemberSetHash &&
		now-survey.latestAt < firstStallSurveyDelay*verifier.MemberSet.Parameters.GetPeriod() && survey.latest.Signers.Contains(index)
}

// sizeStallSurveyLocked returns how many peers to ask. All nodes stall together, and requests from all to all would
// delay the retry. So a node asks everyone only if most of its samples in this stall have not answered.
func (survey *healthSurvey) sizeStallSurveyLocked(now time.Duration) int {
	askedCount, silentCount := 0, 0
	for _, peer := range survey.peers {
		if peer.askedAt > survey.latestAt {
			if askedCount++; !peer.isResponsive(now) {
				silentCount++
			}
		}
	}
	if 2*silentCount > askedCount {
		return len(survey.peers)
	}
	return stallSampleSize
}

func (survey *healthSurvey) surveyAllLocked(now time.Duration) {
	// Any client can ask for a survey.
	if now < survey.nextSurveyAt {
		return
	}
	survey.nextSurveyAt = now + surveyInterval
	survey.sendRequestsLocked(now, len(survey.peers))
}

// sendRequestsLocked asks up to maxCount peers, starting with those asked least recently.
func (survey *healthSurvey) sendRequestsLocked(now time.Duration, maxCount int) {
	var recipients, version1Recipients []protocol.MemberID
	refreshCount := 0
	for _, id := range slices.SortedFunc(maps.Keys(survey.peers), func(a, b protocol.MemberID) int {
		return cmp.Compare(survey.peers[a].askedAt, survey.peers[b].askedAt)
	}) {
		if len(recipients)+len(version1Recipients) == maxCount {
			break
		}
		peer := survey.peers[id]
		if peer.isAwaited && now-peer.askedAt < surveyRetryInterval {
			continue
		}
		// A signer whose last report was good has nothing urgent to add.
		if peer.report != nil && peer.report.CanVote && survey.isRecentSignerLocked(now, id) {
			if refreshCount++; refreshCount > surveyRefreshCount {
				continue
			}
		}
		peer.markAsked(now)
		if survey.links.getPath(id).Version < wire.Version2 {
			version1Recipients = append(version1Recipients, id)
		} else {
			recipients = append(recipients, id)
		}
	}
	// The fan-out takes milliseconds, and the voting loop needs the mutex.
	go func() {
		survey.links.SendMessage(&wire.Message{Body: new(wire.HealthRequest)}, recipients...)
		survey.links.SendMessage(&wire.Message{Body: new(wire.ClockRequest)}, version1Recipients...)
	}()
}

// listNonvoters implements api.OverviewSource. It does not wait: the answers to its requests serve the next call.
func (survey *healthSurvey) listNonvoters() (ids []protocol.MemberID) {
	if !survey.buildReport().CanVote {
		ids = append(ids, survey.self)
	}
	survey.mutex.Lock()
	defer survey.mutex.Unlock()
	now := survey.clock.readMonotonic()
	survey.surveyAllLocked(now)
	for _, member := range survey.trust.GetLatestVerifier().MemberSet.Members {
		if peer := survey.peers[member.ID]; member.ID != survey.self && (peer == nil || !peer.isResponsive(now) || peer.report != nil && !peer.report.CanVote) {
			ids = append(ids, member.ID)
		}
	}
	return ids
}

// surveyMembers asks the peers, and waits at most surveyTimeout for their answers.
func (survey *healthSurvey) surveyMembers() (health memberHealth) {
	const pollInterval = 10 * time.Millisecond
	own := &peerHealth{report: new(survey.buildReport()), isHistoryKnown: true}
	survey.mutex.Lock()
	defer survey.mutex.Unlock()
	startedAt := survey.clock.readMonotonic()
	survey.surveyAllLocked(startedAt)
	now := startedAt
	isPending := func(peer *peerHealth) bool { return peer.isAwaited && peer.isResponsive(now) }
	for ; now < startedAt+surveyTimeout && slices.ContainsFunc(slices.Collect(maps.Values(survey.peers)), isPending); now = survey.clock.readMonotonic() {
		survey.mutex.Unlock()
		time.Sleep(pollInterval)
		survey.mutex.Lock()
	}
	for _, member := range survey.trust.GetLatestVerifier().MemberSet.Members {
		peer := survey.peers[member.ID]
		if member.ID == survey.self {
			peer = own
		}
		if peer == nil || peer.report == nil || !peer.isResponsive(now) {
			continue
		}
		if peer.report.CanVote {
			health.voterCount++
		}
		if !peer.isHistoryKnown {
			health.unknownHistoryCount++
		} else if peer.report.HasCompleteHistory {
			health.completeHistoryCount++
		}
	}
	return health
}
