// Package members finds the member that a node runs as, and drives the membership state machine.
package members

import (
	"context"
	"log/slog"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/membership"
	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/storage/handoverlog"
	"laketon.example/laketon/internal/storage/membershipstate"
	"laketon.example/laketon/internal/storage/statefile"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

const (
	// claimRate is how often a second one peer's claim of a later member set is noted.
	claimRate = 2
	// keyFileInterval is the number of periods between reads of a key file that lacks the member's keys.
	keyFileInterval = 2
	// maxQueryCount bounds the queries in progress of each type, so that slow answers to one type delay no other.
	maxQueryCount = 64
)

// Service drives the membership manager on a goroutine of its own.
type Service struct {
	logger              *slog.Logger
	stateFiles          *statefile.Monitor
	trust               *protocol.TrustStore
	clock               *core.Clock
	identity            *Identity
	links               *core.Links
	engine              *core.EngineHandle
	handleSuspectedFork func(*evidence.Fork)
	isHistoryDisputed   *atomic.Bool
	addSignerHandovers  func(*protocol.TrustStore)

	claimQuota *admission.Quota
	// events bounds each peer's messages. Its calls run on the service's goroutine.
	events *core.Inbox
	head   atomic.Pointer[protocol.LeaderCertificate]
	// handoverChain ends with the latest handover that has been the engine's head, or is nil.
	handoverChain atomic.Pointer[wire.Chain]
	// setNumber is that of the latest member set that the manager has seen.
	setNumber atomic.Uint32
	// namedSet is the named set at the latest listPeers, or nil.
	namedSet atomic.Pointer[protocol.Verifier]
	// needsKeyReload is set while a remote signer may hold other keys than it has listed.
	needsKeyReload atomic.Bool
	// failureReports limits the wake-ups that failed handshakes cause.
	failureReports    rate.Sometimes
	readinessWarnings rate.Sometimes

	// mutex guards the fields below. The voting loop never takes it.
	mutex   sync.Mutex
	manager *membership.Manager
	digests digestComparison
	// queriedAddresses holds those with a query in progress, by the type of its response.
	queriedAddresses map[reflect.Type]map[string]bool
	// applicantKey is nil unless the node waits for its admission.
	applicantKey *protocol.PublicKey
	// linkKeys are those that the transport presents.
	linkKeys         Keys
	areKeysMissing   bool
	hasKeyLoadFailed bool
	nextKeyFileRead  time.Duration
	afterAdvance     func()
	// While hasDisputeWriteFailed is set, the file disputeFileName is written again at nextDisputeWrite.
	hasDisputeWriteFailed bool
	nextDisputeWrite      time.Duration
}

// Config holds the dependencies of a [Service].
type Config struct {
	StateFiles       *statefile.Monitor
	Logger           *slog.Logger
	Trust            *protocol.TrustStore
	Clock            *core.Clock
	Identity         *Identity
	Links            *core.Links
	Engine           *core.EngineHandle
	Handovers        *handoverlog.Log
	GenesisAddresses []protocol.AddressRecord
	// Offenders is nil for a node that waits for its admission.
	Offenders *admission.Offenders
	// CanVote is called concurrently. The service signs readiness only while it returns true.
	CanVote             func() bool
	HandleSuspectedFork func(*evidence.Fork)
	// IsHistoryDisputed is set by the service. It is nil for a node that waits for its admission.
	IsHistoryDisputed *atomic.Bool
	// AddSignerHandovers, which may be nil, is a further source of FetchHandovers.
	AddSignerHandovers func(*protocol.TrustStore)
}

// New returns the service of a member. It precedes the voting loop.
func New(config Config) (*Service, error) {
	service, err := newService(config, nil)
	if err != nil {
		return nil, err
	}
	service.linkKeys = service.chooseLinkKeys()
	service.afterAdvance = service.watchKeyFile
	config.Engine.Engine.SetCandidates(config.Clock.ReadInstant(), service.manager.ListCandidates())
	return service, service.loadDispute()
}

func newService(config Config, applicantKey *protocol.PublicKey) (*Service, error) {
	settings := config.Identity.config
	state, err := membershipstate.ReadState(config.StateFiles, settings.DataDirectory)
	if err != nil {
		return nil, err
	}
	service := &Service{
		logger: config.Logger, stateFiles: config.StateFiles, trust: config.Trust, clock: config.Clock, identity: config.Identity, links: config.Links, engine: config.Engine, handleSuspectedFork: config.HandleSuspectedFork,
		claimQuota: admission.NewQuota(admission.Rate{PerSecond: claimRate, Burst: claimRate}, admission.Rate{}),
		events:     core.NewInbox(), queriedAddresses: make(map[reflect.Type]map[string]bool),
		digests: digestComparison{trust: config.Trust, self: config.Identity.ID}, isHistoryDisputed: config.IsHistoryDisputed,
		addSignerHandovers: config.AddSignerHandovers,
		applicantKey:       applicantKey, readinessWarnings: rate.Sometimes{Interval: 10 * time.Second},
	}
	service.failureReports.Interval = time.Second / claimRate
	changes, err := openChangeArchive(config.StateFiles, settings.DataDirectory)
	if err != nil {
		config.Logger.Error("the approvals of a change are lost; copy each file from a backup or another member, or remove its line from approved-changes.index", "error", err)
	}
	hasFailed := false
	service.manager = membership.New(membership.Config{
		Trust: config.Trust, Self: config.Identity.ID, GenesisAddresses: config.GenesisAddresses, Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		BootstrapAddresses: settings.BootstrapAddresses, AdvertisedAddress: settings.AdvertisedAddress,
		SignAddress: func(identityKey protocol.PublicKey, sequence uint64) (protocol.AddressRecord, bool) {
			if keys := config.Identity.FindKeys(identityKey); keys != nil {
				record, err := keys.RequestAddress(settings.AdvertisedAddress, sequence)
				return record, err == nil
			}
			return protocol.AddressRecord{}, false
		},
		ApplicantKey: applicantKey, Offenders: config.Offenders,
		SignReadiness: func(identityKey protocol.PublicKey, statement protocol.Readiness) (protocol.Signature, bool) {
			if keys := config.Identity.FindKeys(identityKey); keys != nil && config.CanVote() {
				signature, err := keys.RequestReadiness(statement)
				return signature, err == nil
			}
			return protocol.Signature{}, false
		},
		ArchiveChange: func(change *protocol.ApprovedChange) {
			if err := changes.addChange(change); err != nil {
				config.Logger.Error("the approvals of a change are not stored; copy them from another member", "change", change.ComputeHash(), "error", err)
			}
		},
		SaveState: func(state []byte) error {
			err := config.Handovers.Sync()
			if err == nil {
				err = membershipstate.WriteState(config.StateFiles, settings.DataDirectory, state)
			}
			if err != nil && !hasFailed {
				config.Logger.Error("this node supports no new member set until its data directory is writable", "error", err)
			}
			hasFailed = err != nil
			return err
		},
	}, config.Clock.ReadInstant(), state)
	service.setNumber.Store(config.Trust.GetLatestVerifier().MemberSet.Number)
	return service, nil
}

// ObserveProgress sees the claim in each message, on the goroutine that read it.
func (service *Service) ObserveProgress(from protocol.MemberID, progress wire.Progress) {
	if number := progress.SetNumber; number > service.setNumber.Load() && service.claimQuota.AdmitCost(service.clock.ReadMonotonic(), from, 1) {
		service.events.PushCall(func(consensus.Instant) { service.manager.HandleClaim(from, number) })
	}
}

// ObserveChain looks for a certificate of an unknown member set from a peer that claims no later set.
func (service *Service) ObserveChain(from protocol.MemberID, message *wire.Message) {
	chain, isChain := message.Body.(*wire.Chain)
	if !isChain || len(chain.Commits) == 0 || message.Progress.SetNumber > service.setNumber.Load() {
		return
	}
	if _, isKnown := service.trust.FindSetNumber(chain.Commits[0].Header.MemberSetHash); !isKnown && service.claimQuota.AdmitCost(service.clock.ReadMonotonic(), from, 1) {
		service.events.PushCall(func(consensus.Instant) { service.manager.HandleForeignSet(from) })
	}
}

// HandleFailedHandshake implements transport.Config.HandleFailedHandshake.
func (service *Service) HandleFailedHandshake() {
	service.failureReports.Do(func() {
		service.events.PushCall(func(consensus.Instant) { service.manager.HandleFailedHandshake() })
	})
}

func (service *Service) HandleMessage(from protocol.MemberID, message *wire.Message, byteCount int) {
	service.events.PushMessage(from, message, byteCount)
}

func (service *Service) HandleLinkState(peer protocol.MemberID, isLinked bool) {
	service.events.PushCall(func(consensus.Instant) {
		if service.manager.HandleLinkState(peer, isLinked); isLinked {
			service.digests.sendDigest(peer)
		}
	})
}

// FollowActions runs on the voting loop, and wakes the service only when a header names a set or hands over.
func (service *Service) FollowActions(_ consensus.Instant, actions *consensus.Actions) {
	if count := len(actions.Commits); count > 0 {
		head := actions.Commits[count-1].Certificate
		if chain := service.engine.Engine.BuildHandoverChain(); chain != nil {
			service.handoverChain.Store(chain)
		}
		previous, latest := service.head.Swap(head), service.trust.GetLatestVerifier()
		if previous == nil || previous.Header.NextMemberSetHash != head.Header.NextMemberSetHash ||
			latest.MemberSet.Number != service.setNumber.Load() || latest.IsHandover(&head.Header) {
			channels.SendSignal(service.events.Wake)
		}
	}
	if len(actions.Leaderless) > 0 {
		service.events.PushCall(func(consensus.Instant) { service.manager.HandleLeaderlessRound() })
	}
	if missing := actions.MissingSet; missing != nil {
		service.events.PushCall(func(consensus.Instant) { service.manager.HandleMissingSet(*missing) })
	}
	if omitted := actions.OmittedSet; omitted != nil {
		service.events.PushCall(func(consensus.Instant) { service.manager.HandleOmittedSet(*omitted) })
	}
}

func (service *Service) RunManager(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	var events []core.Event
	for {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		case <-service.events.Wake:
		}
		events = service.events.TakeEvents(events)
		deadline := service.advanceManager(ctx, events)
		if timer.Stop(); deadline != membership.NoDeadline {
			timer.Reset(deadline - service.clock.ReadMonotonic())
		}
	}
}

// lockManager brings the manager's time and head up to date, and returns the function that unlocks it.
func (service *Service) lockManager() (unlock func()) {
	service.mutex.Lock()
	service.manager.SetHead(service.clock.ReadInstant(), service.head.Load())
	return service.mutex.Unlock
}

func (service *Service) advanceManager(ctx context.Context, events []core.Event) (deadline time.Duration) {
	defer service.lockManager()()
	for _, next := range events {
		if next.Call != nil {
			next.Call(service.clock.ReadInstant())
		} else if digest, isDigest := next.Message.Body.(*wire.HandoverDigest); isDigest {
			service.digests.addDigest(next.From, digest)
		} else {
			service.manager.HandleMessage(next.From, next.Message.Body)
		}
	}
	actions := service.manager.AdvanceState()
	if set := service.trust.GetLatestVerifier().MemberSet; service.setNumber.Swap(set.Number) != set.Number {
		service.logger.Info("member set changed", "member_set", set.Number, "member_count", len(set.Members))
		channels.SendSignal(service.events.Wake) // The engine may have added the set after SetHead.
		service.digests.sendDigest(service.links.SamplePeers(math.MaxInt)...)
	}
	if service.reportDispute(); service.hasDisputeWriteFailed {
		if service.clock.ReadMonotonic() >= service.nextDisputeWrite {
			service.storeDispute()
		}
		actions.Deadline = min(actions.Deadline, service.nextDisputeWrite)
	}
	for _, query := range actions.Queries {
		startQuery(ctx, service, query.Address, query.Request, func(directory *wire.Directory) { service.manager.HandleQueryResponse(query.Address, directory) })
	}
	for _, query := range actions.ReadinessQueries {
		request := &wire.ApplicantRequest{ReadinessRequest: *query.Request, Checksums: query.Checksums}
		startQuery(ctx, service, query.Address, request, service.manager.HandleReadinessResponse)
	}
	for _, query := range actions.ChainQueries {
		startQuery(ctx, service, query.Address, query.Request, func(chain *wire.Chain) {
			service.engine.SubmitCall(func(engine *consensus.Engine, now consensus.Instant) { engine.HandleHandoverChain(now, chain) })
		})
	}
	for _, query := range actions.HandoverQueries {
		startQuery(ctx, service, query.Address, query.Request, func(response *wire.HandoverResponse) { service.manager.HandleHandoverResponse(query, response) })
	}
	for _, fork := range actions.SuspectedForks {
		service.handleSuspectedFork(&evidence.Fork{First: *fork.Held, Second: *fork.Received})
	}
	if hash := actions.LostSetHash; hash != nil {
		service.logger.Error("no peer has supplied the named member set; unless one does, submit its change and rotations again, or batches end at its handover", "member_set_hash", *hash)
	}
	for _, notice := range actions.Notices {
		service.logger.Warn("member set request has not taken effect", "request", notice.DescribeRequest(), "outcome", notice.Outcome, "reason", notice.Reason)
	}
	if service.links.Network != nil {
		service.links.PerformSends(append(actions.Sends, service.digests.takeSends()...))
		if actions.ArePeersChanged {
			service.links.Network.SetPeers(service.listPeers())
		}
		if actions.AreSetsChanged {
			service.supplyCandidates()
		}
	}
	if service.afterAdvance(); service.areKeysMissing || service.needsKeyReload.Load() {
		return min(actions.Deadline, service.nextKeyFileRead)
	}
	return actions.Deadline
}

func (service *Service) supplyCandidates() {
	candidates := service.manager.ListCandidates()
	service.engine.SubmitCall(func(engine *consensus.Engine, now consensus.Instant) { engine.SetCandidates(now, candidates) })
}

func (service *Service) listPeers() (peers []transport.Peer) {
	service.namedSet.Store(service.manager.GetNamedSet())
	for _, peer := range service.manager.ListPeers() {
		peers = append(peers, transport.Peer{ID: transport.PeerID(peer.ID), IdentityKey: peer.IdentityKey, Address: peer.Address})
	}
	return peers
}

// listOwnKeys returns this member's keys in the current and the named set, with nil for those that the key file lacks.
func (service *Service) listOwnKeys() (keys []Keys) {
	for _, verifier := range []*protocol.Verifier{service.trust.GetLatestVerifier(), service.manager.GetNamedSet()} {
		if verifier == nil {
			continue
		}
		if verifier.MemberSet.FindMember(service.identity.ID) != nil {
			keys = append(keys, service.identity.FindMemberKeys(verifier.MemberSet))
		}
	}
	return keys
}

// chooseLinkKeys prefers the named set's keys, so that links are renewed before the handover.
func (service *Service) chooseLinkKeys() Keys {
	chosen := service.identity.keys
	if service.linkKeys != nil {
		chosen = service.linkKeys
	}
	for _, keys := range service.listOwnKeys() {
		if keys != nil {
			chosen = keys
		}
	}
	return chosen
}

// RequestKeyReload may run on any goroutine.
func (service *Service) RequestKeyReload() {
	if !service.needsKeyReload.Swap(true) {
		channels.SendSignal(service.events.Wake)
	}
}

// watchKeyFile reads the key file again while it lacks keys that the member has or is about to have.
func (service *Service) watchKeyFile() {
	isMissing := func() bool { return slices.Contains(service.listOwnKeys(), nil) }
	if now := service.clock.ReadMonotonic(); now >= service.nextKeyFileRead && (service.needsKeyReload.Swap(false) || isMissing()) {
		err := service.identity.LoadKeys()
		service.nextKeyFileRead = now + keyFileInterval*core.GetPeriod(service.trust)
		if service.supplyCandidates(); !isMissing() {
			service.manager.RefreshOwnAddress()
			channels.SendSignal(service.events.Wake)
		} else {
			service.reportMissingKeys(err)
		}
	}
	service.areKeysMissing = isMissing()
	if keys := service.chooseLinkKeys(); keys.GetIdentityKey() != service.linkKeys.GetIdentityKey() {
		service.linkKeys = keys
		service.links.Network.SetIdentity(keys.GetLinkSigner())
	}
}

// reportMissingKeys logs each change of the cause. After loadErr, the key file may well hold the keys.
func (service *Service) reportMissingKeys(loadErr error) {
	if service.areKeysMissing && service.hasKeyLoadFailed == (loadErr != nil) {
		return
	}
	if service.hasKeyLoadFailed = loadErr != nil; service.hasKeyLoadFailed {
		service.logger.Error("could not read key_file for this member's rotated keys; retrying", "key_file", service.identity.Source, "error", loadErr)
	} else {
		service.logger.Error("key_file lacks this member's rotated keys; the node cannot vote with them until it has them", "key_file", service.identity.Source)
	}
}

// startQuery passes the response to request to handleResponse, on the service's goroutine. It does
// nothing while address has such a query in progress; the manager asks again. The caller holds the mutex.
func startQuery[T any, Response interface {
	*T
	codec.Value
}](ctx context.Context, service *Service, address string, request codec.Value, handleResponse func(Response)) {
	queried := service.queriedAddresses[reflect.TypeFor[T]()]
	if queried == nil {
		queried = make(map[string]bool)
		service.queriedAddresses[reflect.TypeFor[T]()] = queried
	}
	if queried[address] || len(queried) == maxQueryCount {
		return
	}
	queried[address] = true
	go func() {
		encoded, err := transport.SendQuery(ctx, address, service.trust.GetLatestVerifier().NetworkID, codec.Encode(request))
		service.events.PushCall(func(consensus.Instant) {
			delete(queried, address)
			if response := Response(new(T)); err == nil && codec.Decode(encoded, response) == nil {
				handleResponse(response)
			}
		})
	}()
}

// AnswerQuery returns the encoded response to a result of [wire.DecodeQuery], or nil to decline it.
func (service *Service) AnswerQuery(callerHost string, request codec.Value) []byte {
	switch request := request.(type) {
	case *wire.HeadRequest:
		if head := service.head.Load(); head != nil && head.Header.Batch > request.AfterBatch {
			return codec.Encode(head)
		}
	case *wire.HandoverChainRequest:
		if chain := service.handoverChain.Load(); chain != nil && chain.Commits[len(chain.Commits)-1].Header.Batch == request.Batch {
			return codec.Encode(chain)
		}
	case *wire.DirectoryRequest:
		defer service.lockManager()()
		// Another joiner would take a joiner's response for contact with the network.
		if service.applicantKey == nil {
			return codec.Encode(service.manager.BuildDirectory(request))
		}
	case *wire.HandoverRequest:
		var response *wire.HandoverResponse
		if request.IsReadOnly() {
			response = membership.BuildHandoverResponse(service.trust, request.MaxNumber)
		} else {
			defer service.lockManager()()
			channels.SendSignal(service.events.Wake)
			response = service.manager.AnswerHandoverRequest(callerHost, request)
		}
		if response != nil {
			return codec.Encode(response)
		}
	case *wire.ApplicantRequest:
		defer service.lockManager()()
		return service.answerReadinessQuery(&request.ReadinessRequest, &request.Checksums)
	}
	return nil
}

// SubmitRequests implements api.Membership.
func (service *Service) SubmitRequests(requests *wire.SetRequests) error {
	for index := range requests.Rotations {
		if err := service.identity.checkOwnRotation(&requests.Rotations[index]); err != nil {
			return err
		}
	}
	service.needsKeyReload.Store(true)
	defer channels.SendSignal(service.events.Wake)
	defer service.lockManager()()
	if service.manager.HasLeft() {
		return api.ErrNotMember
	}
	return service.manager.SubmitRequests(requests)
}

// BuildReport implements api.Membership.
func (service *Service) BuildReport() (*document.Membership, error) {
	defer service.lockManager()()
	if service.manager.HasLeft() {
		return nil, api.ErrNotMember
	}
	return service.manager.BuildReport(), nil
}

// RequestDirectory asks the peer port at address for the handovers and address records that this node lacks.
func (service *Service) RequestDirectory(address string) {
	service.events.PushCall(func(consensus.Instant) { service.manager.QueryAddress(address) })
}
