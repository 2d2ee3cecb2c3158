package health

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/consensus/catchup"
	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/storage/archive"
	"laketon.example/laketon/internal/wire"
)

const (
	// SurveyTimeout is how long a peer may take to answer before it counts as unresponsive.
	SurveyTimeout = time.Second
	// A slow path extends that to its last round trip and roundTripMargin. Beyond maxSurveyTimeout, the delay could hide stalePeriodCount default periods.
	roundTripMargin  = 250 * time.Millisecond
	maxSurveyTimeout = 1500 * time.Millisecond
	// maxClockAllowance is the part of the time bound by which a recent certificate may seem older than it is.
	maxClockAllowance = 250 * time.Millisecond
	// maxClockSampleWait is how long after its start a node with peers trusts its wall clock without a sample of theirs.
	maxClockSampleWait = 5 * time.Second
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
	// stalePeriodCount periods after its last recent certificate, a node needs its peers' reports in order to be current.
	stalePeriodCount = 4
	// maxReportDelay is the age of a request beyond which its report no longer confirms the head.
	maxReportDelay = 4 * SurveyTimeout
	// maxNonvoterReportAge is the age beyond which an overview waits for the successor of a report without CanVote. An open page never reaches it.
	maxNonvoterReportAge = 2 * surveyInterval
	reportPollInterval   = 10 * time.Millisecond
)

// Survey learns which members can vote. A signature in the latest certificate shows that for a
// quorum. The other members are asked, but only for the metrics, for the status page or during a stall,
// so a healthy node that nobody monitors sends nothing (journal/node-health.md).
type Survey struct {
	self  protocol.MemberID
	trust *protocol.TrustStore
	clock *core.Clock
	links *core.Links

	clockMonitor *ClockMonitor
	// isVoteMissing overrides the claim of a member that it can vote.
	isVoteMissing func(protocol.MemberID) bool
	// buildReport returns this member's own report.
	buildReport func() wire.HealthReport

	// These three fields belong to the voting loop.
	stallSurveyAt, nextCheckAt time.Duration
	freshness                  HeadFreshness

	mutex sync.Mutex
	// peers holds the linked peers.
	peers                  map[protocol.MemberID]*peerHealth
	latest                 *protocol.LeaderCertificate
	latestAt, nextSurveyAt time.Duration
	// recentAt is the arrival of the last certificate whose certified time was recent, and recentUntil is stalePeriodCount periods later.
	recentAt, recentUntil time.Duration
	// isUnconfirmed lasts from a pause or an isolation, at unconfirmedSince, until a recent certificate or enough new reports.
	isUnconfirmed    bool
	unconfirmedSince time.Duration
	// Until pauseGraceEndsAt, an isolated node counts as catching up, because the API's grace period for it excludes a system suspend.
	pauseGraceEndsAt time.Duration
}

// HeadFreshness describes whether the cluster may have certified batches after the node's latest.
type HeadFreshness struct {
	// IsIsolated means that a quorum could certify batches without this node and the members that answer it.
	IsIsolated bool
	// IsUnconfirmed means that the node hears from peers again, but has no evidence yet that it has reached their batch.
	IsUnconfirmed bool
	// validUntil is a monotonic time. Without a pass of the voting loop by then, the process has been paused.
	validUntil time.Duration
}

type peerHealth struct {
	// askedAt is the time of the latest request, and awaitedSince that of the oldest unanswered one.
	askedAt, awaitedSince time.Duration
	isAwaited             bool
	// report is nil until the peer has answered on its present link.
	report *wire.HealthReport
	// reportedBatch was the peer's latest at some time after reportAskedAt.
	reportedBatch uint64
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

// isAhead reports whether the peer has a later batch than headBatch, which has had the time to arrive.
func (peer *peerHealth) isAhead(now time.Duration, headBatch uint64) bool {
	return peer.reportedBatch > headBatch && now-peer.reportAskedAt >= SurveyTimeout
}

// confirmsHead reports whether the peer had no later batch than headBatch after minAskedAt. One that is behind and cannot vote may have lost its data.
func (peer *peerHealth) confirmsHead(minAskedAt time.Duration, headBatch uint64) bool {
	return peer.report != nil && peer.reportAskedAt >= minAskedAt && (peer.reportedBatch == headBatch || peer.reportedBatch < headBatch && peer.report.CanVote)
}

func (peer *peerHealth) markAsked(now time.Duration) {
	if peer.askedAt = now; !peer.isAwaited {
		peer.isAwaited, peer.awaitedSince = true, now
	}
}

// MemberHealth counts members of the current set, this one included.
type MemberHealth struct{ VoterCount, CompleteHistoryCount int }

func NewSurvey(status *Board, clockMonitor *ClockMonitor, stored *archive.Archive, isVoteMissing func(protocol.MemberID) bool) *Survey {
	return &Survey{
		isVoteMissing: isVoteMissing,
		self:          status.self, trust: clockMonitor.trust, clock: status.Clock, links: clockMonitor.links, clockMonitor: clockMonitor, peers: make(map[protocol.MemberID]*peerHealth),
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
		survey.mutex.Lock()
		progress := wire.Progress{Round: message.Progress.Round, Batch: survey.getHeadBatchLocked()}
		survey.mutex.Unlock()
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
		peer.reportedBatch, peer.reportAskedAt = progress.Batch, peer.awaitedSince
	}
}

func (survey *Survey) getHeadBatchLocked() uint64 {
	if survey.latest == nil {
		return 0
	}
	return survey.latest.Header.Batch
}

// FollowActions runs on the voting loop, and may lower actions.Deadline.
func (survey *Survey) FollowActions(now consensus.Instant, actions *consensus.Actions) HeadFreshness {
	freshness := &survey.freshness
	wasPaused := now.Monotonic > freshness.validUntil
	// A check visits every peer, and a collector has thousands of passes a second.
	if wasPaused || len(actions.Commits) > 0 || now.Monotonic >= survey.nextCheckAt {
		survey.nextCheckAt = now.Monotonic + isolationCheckInterval
		survey.checkIsolation(now, actions, wasPaused)
	}
	// The engine schedules a pass in each StatusInterval.
	freshness.validUntil = now.Monotonic + max((catchup.StatusInterval+1)*core.GetPeriod(survey.trust), SurveyTimeout)
	if freshness.IsUnconfirmed {
		actions.Deadline = min(actions.Deadline, survey.nextCheckAt)
	}
	return *freshness
}

// isCertificateRecentLocked is false for a certificate that a socket buffer or a faulty peer has held back, and if the node cannot tell its age.
// The measured clock offset corrects a slow clock fully. It corrects a fast one only within the time bound, which limits what lying peers gain by distorting it.
func (survey *Survey) isCertificateRecentLocked(now consensus.Instant, certificate *protocol.LeaderCertificate, parameters protocol.Parameters) bool {
	timeBound := time.Duration(parameters.MaxTimeErrorMillis) * time.Millisecond
	allowance, maxDelay := min(timeBound, maxClockAllowance), max(firstStallSurveyDelay*parameters.GetPeriod(), SurveyTimeout)
	origin := survey.clockMonitor.medianOriginUnixNanos.Load()
	if survey.clockMonitor.areSamplesOutdated.Load() {
		origin = nil
	}
	// With a long period, round trips above maxClockRoundTrip can be healthy. Their bound can only overstate the age.
	if origin == nil && maxDelay > maxClockRoundTrip {
		origin = survey.clockMonitor.maxOriginUnixNanos.Load()
	}
	// The lack of an origin shows long round trips, which a slow clock could hide.
	if origin == nil && len(survey.peers) > 0 && now.Monotonic > maxClockSampleWait {
		return false
	}
	age := time.Unix(0, now.UnixNanos).Add(-min(computeClockOffset(now, origin), timeBound-allowance)).Sub(time.UnixMilli(certificate.Header.TimeUnixMillis))
	return age >= -maxDelay-timeBound && age <= maxDelay+allowance
}

// checkIsolation updates survey.freshness.
func (survey *Survey) checkIsolation(instant consensus.Instant, actions *consensus.Actions, wasPaused bool) {
	now, verifier := instant.Monotonic, survey.trust.GetLatestVerifier()
	period := verifier.MemberSet.Parameters.GetPeriod()
	survey.mutex.Lock()
	defer survey.mutex.Unlock()
	if count := len(actions.Commits); count > 0 {
		survey.latest, survey.latestAt = actions.Commits[count-1].Certificate, now
		if survey.isCertificateRecentLocked(instant, survey.latest, verifier.MemberSet.Parameters) {
			// A stale node stays so for this pass, which the durability gate extends until the batch is delivered.
			survey.freshness = HeadFreshness{IsUnconfirmed: wasPaused || survey.isUnconfirmed && now >= survey.recentUntil}
			survey.recentAt, survey.stallSurveyAt = now, now+firstStallSurveyDelay*period
			survey.recentUntil, survey.isUnconfirmed, survey.nextCheckAt = now+stalePeriodCount*period, false, now
			return
		}
		// With clocks that are far apart, every certificate seems delayed, and only the peers can show a lag.
		survey.stallSurveyAt = min(survey.stallSurveyAt, now+max(stalePeriodCount*period, surveyInterval))
	}
	if !wasPaused && !survey.isUnconfirmed && now+(stalePeriodCount-firstStallSurveyDelay)*period < survey.recentUntil {
		survey.freshness = HeadFreshness{}
		return
	}
	if survey.latest != nil && now >= survey.stallSurveyAt {
		survey.stallSurveyAt = now + min(now-survey.recentAt, maxStallSurveyInterval*period)
		survey.sendRequestsLocked(now, survey.sizeStallSurveyLocked(now))
	}
	headBatch := survey.getHeadBatchLocked()
	isIsolated := !survey.intersectsQuorumsLocked(verifier, func(peer *peerHealth) bool { return peer.isResponsive(now) })
	hasOnlyDelayedCertificates := now >= survey.recentUntil && now-survey.latestAt < stalePeriodCount*period
	isBehind := isIsolated || !survey.intersectsQuorumsLocked(verifier, func(peer *peerHealth) bool {
		return peer.isResponsive(now) && !peer.isAhead(now, headBatch) && (!hasOnlyDelayedCertificates || peer.roundTrip <= maxSurveyTimeout)
	})
	if wasPaused && survey.freshness.validUntil > 0 {
		survey.pauseGraceEndsAt = now + stalePeriodCount*period
	}
	if wasPaused || isBehind && !survey.isUnconfirmed {
		survey.isUnconfirmed, survey.unconfirmedSince = true, now
	}
	if survey.isUnconfirmed && !isIsolated {
		survey.isUnconfirmed = !survey.intersectsQuorumsLocked(verifier, func(peer *peerHealth) bool {
			maxDelay := maxReportDelay
			if hasOnlyDelayedCertificates {
				// A report that is as delayed as the certificates always matches the head.
				maxDelay = peer.getTimeout()
			}
			return peer.confirmsHead(max(survey.unconfirmedSince, now-maxDelay), headBatch)
		})
		if survey.isUnconfirmed {
			survey.surveyAllLocked(now)
		}
	}
	survey.freshness = HeadFreshness{IsIsolated: isIsolated, IsUnconfirmed: survey.isUnconfirmed && (!isIsolated || now < survey.pauseGraceEndsAt || hasOnlyDelayedCertificates)}
}

// intersectsQuorumsLocked reports whether every quorum includes this member or a peer that satisfies isCounted.
func (survey *Survey) intersectsQuorumsLocked(verifier *protocol.Verifier, isCounted func(*peerHealth) bool) bool {
	otherCount := verifier.GetMemberCount() - 1
	for id, peer := range survey.peers {
		if otherCount < verifier.QuorumSize {
			break
		}
		if isCounted(peer) && verifier.MemberSet.FindMember(id) != nil {
			otherCount--
		}
	}
	return otherCount < verifier.QuorumSize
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
		now-survey.recentAt < firstStallSurveyDelay*verifier.MemberSet.Parameters.GetPeriod() && survey.latest.Signers.Contains(index)
}

// sizeStallSurveyLocked returns how many peers to ask. All nodes stall together, and requests from all to all would
// delay the retry. So a node asks everyone only if most of its samples in this stall have not answered.
func (survey *Survey) sizeStallSurveyLocked(now time.Duration) int {
	askedCount, silentCount := 0, 0
	for _, peer := range survey.peers {
		if peer.askedAt > max(survey.recentAt, survey.latestAt-maxReportDelay) {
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
		if !survey.isUnconfirmed && peer.report != nil && peer.report.CanVote && survey.isRecentSignerLocked(now, id) {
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
