package failover

import (
	"context"
	"crypto/sha256"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/node/health"
	"laketon.example/laketon/internal/node/lottery"
	"laketon.example/laketon/internal/node/proofs"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/signer/remote"
	"laketon.example/laketon/internal/storage/seallog"
	"laketon.example/laketon/internal/wire"
)

const (
	memberExchangeInterval   = 200 * time.Millisecond
	evidenceExchangeInterval = time.Second
	sharedSurveyInterval     = 5 * time.Second
	// After rereadIntervalCount intervals a node reads all pages again, for those of a member set that the node lacked, or that it could not store.
	rereadIntervalCount = 25
)

type pageKey struct {
	topic  remote.Topic
	number uint16
}

// sharedState exchanges, through the signer, what a member's nodes have accepted, so that it reaches the network from whichever holds the lease.
type sharedState struct {
	logger  *slog.Logger
	trust   *protocol.TrustStore
	client  *SignerClient
	engine  *core.EngineHandle
	config  *Config
	address wire.NodeAddress
	history sharedHistory

	hasOtherNode atomic.Bool
	holderHealth atomic.Pointer[sharedHealth]
	// holderDigest is the latest page with a digest that was read, or nil while this node has the links.
	holderDigest atomic.Pointer[digestPage]
	// hasPublishedDigest belongs to the exchange of remote.TopicMember.
	hasPublishedDigest bool

	// mutex guards the fields below. Nothing blocks while it is held.
	mutex sync.Mutex
	// published holds the hash of each page that was published in session.
	session        *remote.Session
	published      map[pageKey]protocol.Hash
	seals          []seallog.Seal
	otherAddresses []wire.NodeAddress
}

func (state *sharedState) publishPage(key pageKey, page codec.Value) {
	content := codec.Encode(page)
	state.mutex.Lock()
	defer state.mutex.Unlock()
	state.publishContentLocked(key, content)
}

func (state *sharedState) publishContentLocked(key pageKey, content []byte) {
	session, hash := state.client.GetStatus().Session, sha256.Sum256(content)
	if session != state.session {
		state.session, state.published = session, make(map[pageKey]protocol.Hash)
	}
	if session != nil && state.published[key] != hash {
		state.published[key] = hash
		session.PublishPage(key.topic, key.number, content)
	}
}

// publishSeals does not block, so the voting loop passes a seal on before the node has stored it.
func (state *sharedState) publishSeals(added []consensus.VerifiedSeal) {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	for _, seal := range added {
		state.seals = slices.DeleteFunc(state.seals, func(held seallog.Seal) bool { return held.Header.Batch+protocol.MaxSealLag <= seal.Header.Batch })
		state.seals = local.AppendBounded(state.seals, seallog.Seal(seal), wire.MaxOpenSealCount)
	}
	if len(state.seals) > 0 {
		state.publishContentLocked(pageKey{remote.TopicMember, sealsPage}, codec.Encode(&sharedPage{seals: state.seals}))
	}
}

// runExchange reads the pages of topic and calls publish once in each interval, while the node has a session.
func (state *sharedState) runExchange(ctx context.Context, topic remote.Topic, interval time.Duration, adopt func(*sharedPage), publish func()) {
	var session *remote.Session
	var version uint64
	var rereadAt time.Time
	for isRunning := true; isRunning; isRunning = channels.WaitForDelay(ctx, interval) {
		if current := state.client.GetStatus().Session; current != session || time.Now().After(rereadAt) {
			session, version, rereadAt = current, 0, time.Now().Add(rereadIntervalCount*interval)
		}
		if session != nil && state.readPages(ctx, session, topic, &version, adopt) == nil {
			publish()
		}
	}
}

func (state *sharedState) readPages(ctx context.Context, session *remote.Session, topic remote.Topic, version *uint64, adopt func(*sharedPage)) error {
	hasOtherNode, err := session.ReadPages(topic, version, func(content []byte) {
		if page := new(sharedPage); ctx.Err() == nil && codec.Decode(content, page) == nil {
			adopt(page)
		} else if page := new(historyPage); codec.Decode(content, page) == nil {
			state.history.adoptRequest(page)
			state.config.Backfill.OfferCertificates(state.config.Signing.Self, page.certificates)
		} else if page := new(digestPage); codec.Decode(content, page) == nil && page.digest != nil {
			state.holderDigest.Store(page)
		}
	})
	state.hasOtherNode.Store(hasOtherNode)
	return err
}

func (state *sharedState) runMemberExchange(ctx context.Context) {
	state.runExchange(ctx, remote.TopicMember, memberExchangeInterval, state.adoptMemberPage, state.publishMemberPages)
}

// loadMemberPages precedes a new holder's first signature, which could otherwise void a seal that its predecessor held.
func (state *sharedState) loadMemberPages(ctx context.Context, session *remote.Session) {
	// It fails only with a session that has ended.
	_ = state.readPages(ctx, session, remote.TopicMember, new(uint64), state.adoptMemberPage)
}

func (state *sharedState) publishLottery(setting lottery.State) {
	state.publishPage(pageKey{remote.TopicMember, lotteryPage}, &sharedPage{lottery: &setting})
}

func (state *sharedState) publishMemberPages() {
	state.publishSeals(nil)
	state.exchangeDigest()
	state.publishLottery(state.config.Lottery.GetState())
	directory, pending := state.config.Members.ExportState()
	state.publishPage(pageKey{remote.TopicMember, addressesPage}, &sharedPage{nodeAddress: state.address, directory: directory})
	for index := range pending {
		state.publishPage(pageKey{remote.TopicMember, firstRequestPage + uint16(index)}, &sharedPage{requests: &pending[index]})
	}
	request := new(historyPage)
	if state.hasOtherNode.Load() && state.client.HasLinks.Load() {
		request = state.history.buildRequest(time.Now())
	}
	state.publishPage(pageKey{remote.TopicMember, historyRequestPage}, request)
	state.publishPage(pageKey{remote.TopicMember, historyOfferPage}, state.history.buildOffer(time.Now()))
}

func (state *sharedState) adoptMemberPage(page *sharedPage) {
	for _, seal := range page.seals {
		state.adoptSeal(seal)
	}
	if page.lottery != nil {
		if err := state.config.Lottery.AdoptState(*page.lottery); err != nil {
			state.logger.Error("could not adopt the lottery setting of this member's other node", "error", err)
		}
	}
	if page.fork != nil {
		state.config.Evidence.HandleSuspectedFork(page.fork)
	}
	if page.health != nil {
		state.holderHealth.Store(page.health)
	}
	if page.nodeAddress != "" && page.nodeAddress != state.address {
		state.addOtherAddress(page.nodeAddress)
	}
	if page.directory != nil {
		state.config.Members.MergeAddresses(page.directory.Addresses)
		state.config.Members.MergeNamedSet(page.directory.Named)
	}
	if page.requests != nil {
		state.config.Members.MergeRequests(page.requests)
	}
}

func (state *sharedState) adoptSeal(seal seallog.Seal) {
	state.mutex.Lock()
	isHeld := slices.ContainsFunc(state.seals, func(held seallog.Seal) bool { return held.Claim == seal.Claim })
	if state.mutex.Unlock(); isHeld {
		return
	}
	if seal.IsValid(state.trust) {
		state.engine.SubmitCall(func(engine *consensus.Engine, _ consensus.Instant) { engine.RestoreSeal(consensus.VerifiedSeal(seal)) })
	}
}

func (state *sharedState) addOtherAddress(address wire.NodeAddress) {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	others := slices.DeleteFunc(state.otherAddresses, func(held wire.NodeAddress) bool { return held == address })
	state.otherAddresses = local.AppendBounded(others, address, wire.MaxNodeCount-1)
}

// listNodeAddresses returns the advertised addresses of this member's nodes.
func (state *sharedState) listNodeAddresses() []wire.NodeAddress {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	return append([]wire.NodeAddress{state.address}, state.otherAddresses...)
}

// runHealthSurveys gives the standbys the quorum margin that the holder sees.
func (state *sharedState) runHealthSurveys(ctx context.Context) {
	var nextSurveyAt time.Time
	for channels.WaitForDelay(ctx, memberExchangeInterval) {
		if state.hasOtherNode.Load() && state.client.HasLinks.Load() && time.Now().After(nextSurveyAt) {
			nextSurveyAt = time.Now().Add(sharedSurveyInterval)
			state.publishPage(pageKey{remote.TopicMember, healthPage}, &sharedPage{health: new(sharedHealth(state.config.Survey.SurveyMembers()))})
		}
	}
}

// surveyMembers returns the holder's survey while this node has no links. It waits for the first one, as a holder waits for its peers.
func (state *sharedState) surveyMembers() health.MemberHealth {
	const firstSurveyTimeout = health.SurveyTimeout + 4*memberExchangeInterval
	for deadline := time.Now().Add(firstSurveyTimeout); state.client.GetStatus().Role == remote.RoleStandby && time.Now().Before(deadline); time.Sleep(leaseCheckInterval) {
		if shared := state.holderHealth.Load(); shared != nil {
			return health.MemberHealth(*shared)
		}
	}
	return state.config.Survey.SurveyMembers()
}

func (state *sharedState) runEvidenceExchange(ctx context.Context) {
	exchange := state.config.Evidence.NewExchange(&state.client.HasLinks)
	defer exchange.WaitForWorkers()
	state.runExchange(ctx, remote.TopicEvidence, evidenceExchangeInterval, func(page *sharedPage) {
		if page.transfer != nil {
			exchange.AdoptTransfer(page.transfer)
		}
		for index := range page.claims {
			exchange.AdoptClaims(ctx, page.nodeAddress, &page.claims[index])
		}
	}, func() { state.publishEvidence(exchange.CollectEvidence(ctx, state.hasOtherNode.Load())) })
}

func (state *sharedState) publishEvidence(shared proofs.SharedEvidence) {
	if shared.Fork != nil {
		state.publishPage(pageKey{remote.TopicMember, forkPage}, &sharedPage{fork: shared.Fork})
	}
	for index := range shared.Transfers {
		state.publishPage(pageKey{remote.TopicEvidence, uint16(index)}, &sharedPage{transfer: &shared.Transfers[index]})
	}
	for index, chunk := range slices.Collect(slices.Chunk(shared.Claims, maxPageClaimantCount)) {
		state.publishPage(pageKey{remote.TopicEvidence, firstClaimsPage + uint16(index)}, &sharedPage{nodeAddress: state.address, claims: chunk})
	}
}
