package failover

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/membership"
	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/node/health"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/signer/remote"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

const (
	// Surveys begin after reachStallPeriodCount periods without a round, and at least minReachStallDuration.
	reachStallPeriodCount = 3
	minReachStallDuration = 1500 * time.Millisecond
	// The interval between them is half the stall's duration, up to maxStalledReachInterval.
	maxStalledReachInterval = 10 * time.Second
	// A node that has lost the lease leaves the peer ports to its successor's handshakes for formerHolderDelay.
	formerHolderDelay = 3 * time.Second
	// Without a stall a standby surveys only for the addresses: firstReachDelay after it became one, and then once in idleReachInterval.
	firstReachDelay         = time.Second
	idleReachInterval       = time.Minute
	minConcurrentQueryCount = 64
	// These are the intervals between the queries of one survey.
	stalledQueryInterval = 10 * time.Millisecond
	idleQueryInterval    = 100 * time.Millisecond
)

// addressDirectory is the part of the membership service that directs queries.
type addressDirectory interface {
	GetAddress(protocol.MemberID) string
	RequestDirectory(address string)
}

// reachSurvey finds out which nodes of the other members this one can reach, so that the signer
// can choose between its nodes in a stall, and so that standbys that take over together find each other.
type reachSurvey struct {
	self               protocol.MemberID
	trust              *protocol.TrustStore
	client             *SignerClient
	links              *core.Links
	health             *health.Survey
	membership         addressDirectory
	shared             *sharedState
	bootstrapAddresses []string

	// The signer has reported progress since progressAt.
	progress   wire.Progress
	progressAt time.Time
	// quickSurveyAt is when the latest quick survey was due.
	quickSurveyAt time.Time
	// nodeAddresses holds what each member has answered about its nodes. It only directs queries.
	nodeAddresses map[protocol.MemberID][]wire.NodeAddress
	addressFile   nodeAddressFile
	relay         addressRelay
	// hasSurveyed is set once a survey of this process has ended.
	hasSurveyed bool
}

// reachTarget is a peer port, and its answer or nil. The member of a bootstrap address is membership.NoMember.
type reachTarget struct {
	member  protocol.MemberID
	address string
	answer  *wire.NodesResponse
}

// measureStall returns for how long no round has ended, or 0 if that is no stall yet.
func (survey *reachSurvey) measureStall() time.Duration {
	if progress := survey.client.GetStatus().Progress; progress != survey.progress || survey.progressAt.IsZero() {
		survey.progress, survey.progressAt = progress, time.Now()
	}
	if duration := time.Since(survey.progressAt); duration >= max(minReachStallDuration, reachStallPeriodCount*core.GetPeriod(survey.trust)) {
		return duration
	}
	return 0
}

func (survey *reachSurvey) runSurveys(ctx context.Context) {
	survey.addressFile.loadAddresses(survey.nodeAddresses)
	var previous remote.Status
	var idleDueAt, stalledDueAt, relayDueAt, heldAt time.Time
	for channels.WaitForDelay(ctx, leaseCheckInterval) {
		status, stallDuration, now := survey.client.GetStatus(), survey.measureStall(), time.Now()
		if status.Session != previous.Session || status.Role != previous.Role {
			previous, idleDueAt, stalledDueAt = status, now.Add(firstReachDelay), time.Time{}
			if status.Role != remote.RoleHolder {
				stalledDueAt = heldAt.Add(formerHolderDelay)
			}
		}
		if status.Role == remote.RoleHolder {
			heldAt = now
		}
		if status.Role == remote.RoleHolder && survey.shared.hasOtherNode.Load() && now.After(relayDueAt) {
			survey.relayNodeAddresses(now, status.Session)
			relayDueAt = now.Add(relayInterval)
		}
		switch {
		case status.Session == nil:
		case survey.takeQuickSurvey(now) && survey.shared.hasOtherNode.Load():
			survey.reportReach(status, survey.measureQuickReach(ctx, status), now)
		case stallDuration > 0 && now.After(stalledDueAt) && (survey.shared.hasOtherNode.Load() || len(survey.nodeAddresses) > 0):
			survey.reportReach(status, survey.surveyNodes(ctx, status), now)
			survey.addressFile.saveAddresses(survey.nodeAddresses)
			stalledDueAt = time.Now().Add(min(stallDuration/2, maxStalledReachInterval))
		case stallDuration == 0 && now.After(idleDueAt) && status.Role == remote.RoleStandby:
			survey.surveyNodes(ctx, status)
			survey.addressFile.saveAddresses(survey.nodeAddresses)
			idleDueAt = time.Now().Add(idleReachInterval)
		}
	}
}

func (survey *reachSurvey) reportReach(status remote.Status, reach remote.Reach, startedAt time.Time) {
	status.Session.ReportReach(reach)
	survey.shared.logger.Info("rounds have stalled; this node reports its reach to the signer", "member_count", reach.MemberCount, "has_quorum", reach.HasQuorum,
		"is_quick", reach.IsQuick, "duration", time.Since(startedAt).Round(time.Millisecond))
}

// getQueryInterval gives the first survey the rate of a stall: until that survey ends, a partition can cut off the nodes that name the other standbys.
func (survey *reachSurvey) getQueryInterval(stallDuration time.Duration) time.Duration {
	if stallDuration > 0 || !survey.hasSurveyed {
		return stalledQueryInterval
	}
	return idleQueryInterval
}

// queryTargets sets the answers of targets, and records the addresses in them.
func (survey *reachSurvey) queryTargets(ctx context.Context, targets []reachTarget) {
	var queries errgroup.Group
	queries.SetLimit(max(minConcurrentQueryCount, survey.trust.GetLatestVerifier().GetMemberCount()-survey.links.CountPeers()))
	for _, index := range rand.Perm(len(targets)) {
		queries.Go(func() error { return survey.queryTarget(ctx, &targets[index]) })
		channels.WaitForDelay(ctx, survey.getQueryInterval(survey.measureStall()))
	}
	_ = queries.Wait() // A failed query leaves its target without an answer.
	survey.hasSurveyed = true
	for _, answer := range listAnswersWithStandby(targets) {
		survey.nodeAddresses[answer.Member] = answer.Addresses
	}
}

func listAnswersWithStandby(targets []reachTarget) (answers []wire.NodesResponse) {
	for _, target := range targets {
		if target.answer != nil && len(target.answer.Addresses) > 1 {
			answers = append(answers, *target.answer)
		}
	}
	return answers
}

func (survey *reachSurvey) surveyNodes(ctx context.Context, status remote.Status) remote.Reach {
	return survey.measureReach(ctx, status, readRelayedAddresses(status.Session, survey.trust.GetLatestVerifier().MemberSet))
}

func (survey *reachSurvey) measureReach(ctx context.Context, status remote.Status, relayedAddresses map[protocol.MemberID][]wire.NodeAddress) remote.Reach {
	verifier := survey.trust.GetLatestVerifier()
	peers := survey.health.ListResponsivePeers()
	targets := survey.listTargets(verifier.MemberSet, peers, relayedAddresses)
	survey.queryTargets(ctx, targets)
	return survey.computeReach(status, peers, targets)
}

func (survey *reachSurvey) computeReach(status remote.Status, peers []protocol.MemberID, targets []reachTarget) remote.Reach {
	verifier := survey.trust.GetLatestVerifier()
	// isHolder has an entry for each member that was reached.
	isHolder := map[protocol.MemberID]bool{survey.self: status.Role == remote.RoleHolder}
	for _, id := range peers {
		isHolder[id] = true
	}
	for _, target := range targets {
		if answer := target.answer; answer != nil {
			isHolder[answer.Member] = isHolder[answer.Member] || answer.HasLinks
		}
	}
	reach := remote.Reach{Progress: status.Progress, LowestHolder: membership.NoMember}
	for _, member := range verifier.MemberSet.Members {
		hasLease, isReached := isHolder[member.ID]
		if isReached {
			reach.MemberCount++
		}
		if hasLease {
			reach.LowestHolder = min(reach.LowestHolder, member.ID)
		}
	}
	reach.HasQuorum = int(reach.MemberCount) >= verifier.QuorumSize
	reach.IsIsolated = verifier.GetMemberCount()-int(reach.MemberCount) >= verifier.QuorumSize
	return reach
}

// listTargets returns the known peer ports of the members outside peers, this member's other nodes included.
func (survey *reachSurvey) listTargets(set *protocol.MemberSet, peers []protocol.MemberID, relayedAddresses map[protocol.MemberID][]wire.NodeAddress) (targets []reachTarget) {
	for _, member := range set.Members {
		addresses := append(slices.Concat(survey.nodeAddresses[member.ID], relayedAddresses[member.ID]), wire.NodeAddress(survey.membership.GetAddress(member.ID)))
		slices.Sort(addresses)
		for _, address := range slices.Compact(addresses) {
			if address != "" && address != survey.shared.address && !slices.Contains(peers, member.ID) {
				targets = append(targets, reachTarget{member: member.ID, address: string(address)})
			}
		}
	}
	for _, address := range survey.bootstrapAddresses {
		targets = append(targets, reachTarget{member: membership.NoMember, address: address})
	}
	return targets
}

func queryNodes(ctx context.Context, target *reachTarget, networkID protocol.Hash) (*wire.NodesResponse, error) {
	encoded, err := transport.SendQuery(ctx, target.address, networkID, codec.Encode(new(wire.NodesRequest)))
	if err != nil {
		return nil, err
	}
	answer := new(wire.NodesResponse)
	return answer, codec.Decode(encoded, answer)
}

func (survey *reachSurvey) queryTarget(ctx context.Context, target *reachTarget) error {
	verifier := survey.trust.GetLatestVerifier()
	answer, err := queryNodes(ctx, target, verifier.NetworkID)
	if err != nil || !answer.HasSigner || verifier.MemberSet.FindMember(answer.Member) == nil || target.member != membership.NoMember && target.member != answer.Member {
		return err
	}
	target.answer = answer
	if answer.HasLinks && survey.membership.GetAddress(answer.Member) != target.address {
		survey.membership.RequestDirectory(target.address)
	}
	return nil
}
