package health

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/storage/archive"
	"laketon.example/laketon/internal/wire"
)

const (
	// SurveyTimeout is how long a peer may take to answer before it counts as unresponsive.
	SurveyTimeout = time.Second
	// A slow path extends that to its last round trip and roundTripMargin.
	roundTripMargin  = 250 * time.Millisecond
	maxSurveyTimeout = 1500 * time.Millisecond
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
	// maxNonvoterReportAge is the age beyond which an overview waits for the successor of a report without CanVote. An open page never reaches it.
	maxNonvoterReportAge = 2 * surveyInterval
	reportPollInterval   = 10 * time.Millisecond
)

// Survey learns which members can vote. A signature in the latest certificate shows that for a
// quorum. The other members are asked, but only for the metrics, for the status page or during a stall,
// so a healthy node that nobody monitors sends nothing (journal/decisions/node-health.md).
type Survey struct {
	self  protocol.MemberID
	trust *protocol.TrustStore
	clock *core.Clock
	links *core.Links

	// isCurrent reports that the latest certificate is young.
	isCurrent func() bool
	// isVoteMissing overrides the claim of a member that it can vote.
	isVoteMissing func(protocol.MemberID) bool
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
	// reportAskedAt is the time of the request that report answers.
	reportAskedAt time.Duration
	// roundTrip is how long the latest answer took.
	roundTrip time.Duration
}

func (peer *peerHealth) getTimeout() time.Duration {
	return min(max(peer.roundTrip+roundTripMargin, SurveyTimeout), maxSurveyTimeout)
}

func (peer *peerHealth) isResponsive(now time.Duration) bool {
	return !peer.isAwaited || now-peer.awaitedSince < peer.getTimeout()
}

func (peer *peerHealth) isPending(now time.Duration) bool {
	return peer.isAwaited && peer.isResponsive(now)
}

// hasOutdatedNonvoterReport reports whether a report without CanVote was older than maxNonvoterReportAge at the unanswered request.
func (peer *peerHealth) hasOutdatedNonvoterReport() bool {
	return peer.isAwaited && peer.report != nil && !peer.report.CanVote && peer.awaitedSince-peer.reportAskedAt-peer.roundTrip > maxNonvoterReportAge
}

func (peer *peerHealth) markAsked(now time.Duration) {
	if peer.askedAt = now; !peer.isAwaited {
		peer.isAwaited, peer.awaitedSince = true, now
	}
}

// MemberHealth counts members of the current set, this one included.
type MemberHealth struct{ VoterCount, CompleteHistoryCount int }

func NewSurvey(status *Board, trust *protocol.TrustStore, links *core.Links, stored *archive.Archive, isVoteMissing func(protocol.MemberID) bool) *Survey {
	return &Survey{
		isVoteMissing: isVoteMissing,
		self:          status.self, trust: trust, clock: status.Clock, links: links, peers: make(map[protocol.MemberID]*peerHealth),
		isCurrent: func() bool { return !status.Freshness.GetState().IsStale },
		buildReport: func() wire.HealthReport {
			current := status.GetStatus()
			return wire.HealthReport{
				CanVote:            status.CanVote(),
				HasCompleteHistory: !current.IsCatchingUp && stored.FindStoredBatch(1) == min(1, current.Batch) && stored.CountMissingBatches() == 0,
			}
		},
	}
}

func (survey *Survey) HandleLinkState(id protocol.MemberID, isLinked bool) {
	survey.mutex.Lock()
	defer survey.mutex.Unlock()
	if delete(survey.peers, id); isLinked {
		survey.peers[id] = new(peerHealth)
	}
}

func (survey *Survey) HandleMessage(from protocol.MemberID, message *wire.Message) {
	switch body := message.Body.(type) {
	case *wire.HealthRequest:
		// Admission bounds the rate of requests, and a report is about as small.
		progress := wire.Progress{Round: message.Progress.Round}
		survey.links.SendMessage(&wire.Message{Progress: progress, Body: new(survey.buildReport())}, from)
	case *wire.HealthReport:
		survey.recordReport(from, body, message.Progress)
	}
}

// recordReport ignores the second answer to a repeated request, which would pass for a quick answer to the next one.
// progress.Round returns the time of the request.
func (survey *Survey) recordReport(from protocol.MemberID, report *wire.HealthReport, progress wire.Progress) {
	survey.mutex.Lock()
	defer survey.mutex.Unlock()
	if peer := survey.peers[from]; peer != nil && progress.Round >= uint64(peer.awaitedSince) {
		if peer.isAwaited {
			peer.roundTrip = survey.clock.ReadMonotonic() - peer.awaitedSince
		}
		peer.report, peer.isAwaited = report, false
		peer.reportAskedAt = peer.awaitedSince
	}
}

// FollowActions runs on the voting loop. It reports whether a quorum could certify batches without this node and the members that answer it.
func (survey *Survey) FollowActions(now time.Duration, actions *consensus.Actions) (isIsolated bool) {
	// A check visits every peer, and a collector has thousands of passes a second.
	if len(actions.Commits) == 0 && now < survey.nextCheckAt {
		return survey.isIsolated
	}
	verifier := survey.trust.GetLatestVerifier()
	period := verifier.MemberSet.Parameters.GetPeriod()
	survey.mutex.Lock()
	defer survey.mutex.Unlock()
	if count := len(actions.Commits); count > 0 {
		survey.latest, survey.latestAt, survey.isIsolated = actions.Commits[count-1].Certificate, now, false
		survey.stallSurveyAt = now + firstStallSurveyDelay*period
		survey.nextCheckAt = survey.stallSurveyAt
		return false
	}
	if survey.latest != nil && now >= survey.stallSurveyAt && !survey.clock.Pressure.DefersPolls(now, verifier.GetMemberCount()) {
		survey.stallSurveyAt = now + min(now-survey.latestAt, maxStallSurveyInterval*period)
		survey.sendRequestsLocked(now, survey.sizeStallSurveyLocked(now))
	}
	silentCount := verifier.GetMemberCount() - 1
	for id, peer := range survey.peers {
		if peer.isResponsive(now) && verifier.MemberSet.FindMember(id) != nil {
			silentCount--
		}
	}
	survey.isIsolated, survey.nextCheckAt = silentCount >= verifier.QuorumSize, now+isolationCheckInterval
	return survey.isIsolated
}

func (survey *Survey) GetCertificateAge() time.Duration {
	survey.mutex.Lock()
	defer survey.mutex.Unlock()
	return survey.clock.ReadMonotonic() - survey.latestAt
}

// isRecentSignerLocked reports whether id signed a certificate that arrived within the last two periods.
func (survey *Survey) isRecentSignerLocked(now time.Duration, id protocol.MemberID) bool {
	verifier := survey.trust.GetLatestVerifier()
	index, isMember := verifier.MemberSet.FindIndex(id)
	return isMember && survey.latest != nil && survey.latest.Header.MemberSetHash == verifier.MemberSetHash &&
		now-survey.latestAt < firstStallSurveyDelay*verifier.MemberSet.Parameters.GetPeriod() && survey.latest.Signers.Contains(index) && survey.isCurrent()
}

// sizeStallSurveyLocked returns how many peers to ask. All nodes stall together, and requests from all to all would
// delay the retry. So a node asks everyone only if most of its samples in this stall have not answered.
func (survey *Survey) sizeStallSurveyLocked(now time.Duration) int {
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

func (survey *Survey) surveyAllLocked(now time.Duration) {
	// Any client can ask for a survey.
	if now < survey.nextSurveyAt {
		return
	}
	survey.nextSurveyAt = now + surveyInterval
	survey.sendRequestsLocked(now, len(survey.peers))
}

// sendRequestsLocked asks up to maxCount peers, starting with those asked least recently.
func (survey *Survey) sendRequestsLocked(now time.Duration, maxCount int) {
	var recipients []protocol.MemberID
	refreshCount := 0
	for _, id := range slices.SortedFunc(maps.Keys(survey.peers), func(a, b protocol.MemberID) int {
		return cmp.Compare(survey.peers[a].askedAt, survey.peers[b].askedAt)
	}) {
		if len(recipients) == maxCount {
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
		recipients = append(recipients, id)
	}
	if len(recipients) == 0 {
		return
	}
	// The fan-out takes milliseconds, and the voting loop needs the mutex.
	go func() {
		survey.links.SendMessage(&wire.Message{Progress: wire.Progress{Round: uint64(now)}, Body: new(wire.HealthRequest)}, recipients...)
	}()
}

// waitForReportsLocked waits at most timeout until no peer that satisfies isRequired is pending, and returns the monotonic time. It releases the mutex meanwhile.
func (survey *Survey) waitForReportsLocked(timeout time.Duration, isRequired func(*peerHealth) bool) time.Duration {
	now := survey.clock.ReadMonotonic()
	isPending := func(peer *peerHealth) bool { return isRequired(peer) && peer.isPending(now) }
	for deadline := now + timeout; now < deadline && slices.ContainsFunc(slices.Collect(maps.Values(survey.peers)), isPending); now = survey.clock.ReadMonotonic() {
		survey.mutex.Unlock()
		time.Sleep(reportPollInterval)
		survey.mutex.Lock()
	}
	return now
}

// ListNonvoters implements api.OverviewSource. It waits only for peers with an outdated report that they cannot vote. The other answers to its requests serve the next call.
func (survey *Survey) ListNonvoters() (ids []protocol.MemberID) {
	if !survey.buildReport().CanVote || survey.isVoteMissing(survey.self) {
		ids = append(ids, survey.self)
	}
	survey.mutex.Lock()
	defer survey.mutex.Unlock()
	survey.surveyAllLocked(survey.clock.ReadMonotonic())
	now := survey.waitForReportsLocked(maxSurveyTimeout, (*peerHealth).hasOutdatedNonvoterReport)
	for _, member := range survey.trust.GetLatestVerifier().MemberSet.Members {
		if peer := survey.peers[member.ID]; member.ID != survey.self && (peer == nil || survey.isVoteMissing(member.ID) || !peer.isResponsive(now) || peer.report != nil && !peer.report.CanVote) {
			ids = append(ids, member.ID)
		}
	}
	return ids
}

// ListResponsivePeers asks the peers, and returns those that answer within maxSurveyTimeout. An idle link outlasts a partition by a minute or more.
func (survey *Survey) ListResponsivePeers() (ids []protocol.MemberID) {
	survey.mutex.Lock()
	defer survey.mutex.Unlock()
	survey.sendRequestsLocked(survey.clock.ReadMonotonic(), len(survey.peers))
	now := survey.waitForReportsLocked(maxSurveyTimeout, func(*peerHealth) bool { return true })
	for id, peer := range survey.peers {
		if peer.isResponsive(now) {
			ids = append(ids, id)
		}
	}
	return ids
}

// SurveyMembers asks the peers, and waits at most surveyTimeout for their answers.
func (survey *Survey) SurveyMembers() (health MemberHealth) {
	own := &peerHealth{report: new(survey.buildReport())}
	survey.mutex.Lock()
	defer survey.mutex.Unlock()
	survey.surveyAllLocked(survey.clock.ReadMonotonic())
	now := survey.waitForReportsLocked(SurveyTimeout, func(*peerHealth) bool { return true })
	for _, member := range survey.trust.GetLatestVerifier().MemberSet.Members {
		peer := survey.peers[member.ID]
		if member.ID == survey.self {
			peer = own
		}
		if peer == nil || peer.report == nil || !peer.isResponsive(now) {
			continue
		}
		if peer.report.CanVote && !survey.isVoteMissing(member.ID) {
			health.VoterCount++
		}
		if peer.report.HasCompleteHistory {
			health.CompleteHistoryCount++
		}
	}
	return health
}
