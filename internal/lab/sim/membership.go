package sim

import (
	"cmp"
	"crypto/sha512"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/lab/sim/model"
	"laketon.example/laketon/internal/membership"
	"laketon.example/laketon/internal/node/route"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/wire"
)

// modelChecker accepts only the results of signAsOwner. Records and addresses carry no signature.
type modelChecker struct{}

func signAsOwner(ownerKey protocol.PublicKey, message []byte) protocol.Signature {
	return sha512.Sum512(append(ownerKey[:], message...))
}

func (modelChecker) VerifyRecord(*protocol.MemberRecord) (*protocol.ValidatedRecord, error) {
	return nil, nil
}
func (modelChecker) VerifyAddress(*protocol.AddressRecord) error { return nil }

func (checker modelChecker) VerifyRotation(rotation *protocol.Rotation) error {
	return checker.VerifyApproval(&protocol.Approval{OwnerKey: rotation.Record.OwnerKey, Signature: rotation.OwnerSignature}, rotation.BuildMessage())
}

func (modelChecker) VerifyApproval(approval *protocol.Approval, message []byte) error {
	if approval.Signature != signAsOwner(approval.OwnerKey, message) {
		return protocol.ErrInvalidSignature
	}
	return nil
}

func (checker modelChecker) VerifyReadiness(signature *wire.ReadinessSignature, message []byte) error {
	return checker.VerifyApproval(&protocol.Approval{OwnerKey: signature.IdentityKey, Signature: signature.Signature}, message)
}

// owners holds what the firms have signed. It is empty unless the scenario changes members.
type owners struct {
	keys       map[protocol.PublicKey]signer.Keys
	authorized map[protocol.MemberRecord]bool
	// changes holds the changes that a quorum approved.
	changes      []*protocol.Change
	keySequences map[protocol.MemberID]uint32
	readiness    map[signedReadiness]bool
}

type signedReadiness struct {
	signer    protocol.MemberID
	statement protocol.Readiness
}

// addApplicants creates the members that may join. They follow the chain from the start.
func (s *Simulation) addApplicants() {
	s.owners = owners{keys: make(map[protocol.PublicKey]signer.Keys), authorized: make(map[protocol.MemberRecord]bool), keySequences: make(map[protocol.MemberID]uint32)}
	s.owners.readiness = make(map[signedReadiness]bool)
	for range s.scenario.ApplicantCount {
		id, keys := protocol.MemberID(len(s.members)), model.GenerateKeys(s.random)
		s.members = append(s.members, s.newMember(id, keys, keys.BuildRecord(fmt.Sprintf("member-%04d", id))))
	}
	for _, m := range s.members {
		s.owners.keys[m.record.IdentityKey], s.owners.authorized[m.record] = m.keys, true
	}
}

// findKeys implements signer.Options.FindKeys.
func (m *member) findKeys(memberSetHash protocol.Hash) signer.Keys {
	if s := m.simulation; memberSetHash != s.verifier.MemberSetHash {
		if member := s.oracle.verifiers[memberSetHash].MemberSet.FindMember(m.id); member != nil {
			return s.owners.keys[member.IdentityKey]
		}
		return nil
	}
	return m.keys
}

// signRotation gives an honest member new keys. A liar gets new encodings of the keys that its coalition holds.
func (s *Simulation) signRotation(m *member) *wire.SetRequests {
	s.owners.keySequences[m.id]++
	record, keys := m.record, m.keys
	if m.isHonest() {
		generated := model.GenerateKeys(s.random)
		record, keys = generated.BuildRecord(record.Name), generated
	}
	record.KeySequence = s.owners.keySequences[m.id]
	for _, key := range [][]byte{record.IdentityKey[:], record.TicketKey[:], record.VoteKey[:]} {
		copy(key[8:], fmt.Sprint(record.KeySequence))
	}
	s.owners.keys[record.IdentityKey], s.owners.authorized[record] = keys, true
	rotation := protocol.Rotation{NetworkID: s.verifier.NetworkID, Member: m.id, Record: record}
	rotation.OwnerSignature = signAsOwner(record.OwnerKey, rotation.BuildMessage())
	return &wire.SetRequests{Rotations: []protocol.Rotation{rotation}}
}

// buildReplacement returns the change that replaces leaving with the next applicant, approved by everyone for whom isSigner holds and forged for the rest.
func (s *Simulation) buildReplacement(leaving protocol.MemberID, isSigner func(*member) bool) *wire.SetRequests {
	return s.buildChange(s.newReplacementEdit(leaving), isSigner)
}

func (s *Simulation) newReplacementEdit(leaving protocol.MemberID) func(*protocol.Change) {
	return func(change *protocol.Change) {
		record := s.members[s.oracle.getCurrentVerifier().MemberSet.NextMemberID].record
		change.Leaving = []protocol.MemberID{leaving}
		change.Joining = []protocol.Applicant{{MemberRecord: record, AddressRecord: protocol.AddressRecord{IdentityKey: record.IdentityKey, Address: record.Name}}}
	}
}

func (s *Simulation) buildChange(edit func(*protocol.Change), isSigner func(*member) bool) *wire.SetRequests {
	verifier := s.oracle.getCurrentVerifier()
	change := &protocol.ApprovedChange{Change: protocol.Change{
		NetworkID: verifier.NetworkID, ChangeCounter: verifier.MemberSet.ChangeCounter,
		ExpiryUnixMillis: verifier.StartTimeUnixMillis + (s.now + pickDuration(s.random, time.Second, 3, 1000, 1000)).Milliseconds(),
	}}
	edit(&change.Change)
	for _, owner := range verifier.MemberSet.Members {
		approval := protocol.Approval{OwnerKey: owner.OwnerKey}
		if isSigner(s.members[owner.ID]) {
			approval.Signature = signAsOwner(owner.OwnerKey, change.BuildApprovalMessage())
		}
		change.Approvals = append(change.Approvals, approval)
	}
	return &wire.SetRequests{Change: change}
}

func (s *Simulation) approveReplacement(leaving protocol.MemberID) *wire.SetRequests {
	return s.approveChange(s.newReplacementEdit(leaving))
}

// approveChange returns the change of the current member set that edit describes, approved by everyone.
func (s *Simulation) approveChange(edit func(*protocol.Change)) *wire.SetRequests {
	requests := s.buildChange(edit, func(*member) bool { return true })
	s.owners.changes = append(s.owners.changes, &requests.Change.Change)
	return requests
}

// submitRequests hands requests to m's process, if it has one. They may be out of date by then.
func (m *member) submitRequests(requests *wire.SetRequests) {
	for _, p := range m.processes {
		p.membership.postCall(func() { _ = p.membership.manager.SubmitRequests(requests) })
	}
}

// scheduleMemberChanges submits rotations and replacements at random, and lets liars send forged ones.
func (s *Simulation) scheduleMemberChanges() {
	if s.scenario.MeanChangeInterval == 0 {
		return
	}
	s.scheduleBeforeHeal(s.drawDuration(2*s.scenario.MeanChangeInterval), func() {
		s.scheduleMemberChanges()
		set := s.oracle.getCurrentVerifier().MemberSet
		subject, submitter := s.members[pickOne(s.random, set.Members...).ID], s.members[pickOne(s.random, set.Members...).ID]
		canReplace := int(set.NextMemberID) < len(s.members)
		switch choice := s.random.IntN(4); {
		case choice == 0 && canReplace:
			submitter.submitRequests(s.approveReplacement(subject.id))
		case choice == 1 && submitter.isLiar && len(submitter.processes) > 0:
			forged := s.signRotation(subject)
			delete(s.owners.authorized, forged.Rotations[0].Record)
			if forged.Rotations[0].OwnerSignature[0]++; canReplace && s.drawChance(0.5) {
				forged = s.buildReplacement(subject.id, func(m *member) bool { return m.isLiar })
			}
			s.counts["forged request"]++
			submitter.processes[0].sendMessages([]consensus.Send{{To: set.ListIDs(s.drawBitmap(len(set.Members))), Message: &wire.Message{Body: forged}}})
		default:
			submitter.submitRequests(s.signRotation(subject))
		}
	})
}

func (s *Simulation) drawBitmap(size int) protocol.Bitmap {
	return protocol.NewBitmap(size, s.random.Perm(size)[:s.random.IntN(size+1)]...)
}

// membershipService does for one manager what the node does. Its methods accept a nil receiver.
type membershipService struct {
	*process
	trust   *protocol.TrustStore
	manager *membership.Manager
	head    *protocol.LeaderCertificate
	// timerAt is the monotonic time of the earliest scheduled call, or 0.
	timerAt time.Duration
}

// connectMembership returns nil unless the scenario changes members. It completes config.
func (p *process) connectMembership(config *consensus.Config) *membershipService {
	s := p.simulation
	if !s.scenario.HasMemberChanges {
		return nil
	}
	service := &membershipService{process: p, trust: protocol.NewTrustStoreWithVerifier(s.trust.GetGenesis(), s.verifier)}
	for _, handover := range p.storage.handovers {
		_, err := service.trust.AddHandover(handover)
		requireSuccess(err)
	}
	config.Trust = service.trust
	service.manager = membership.New(membership.Config{
		Trust: service.trust, Self: p.id, Checker: modelChecker{}, Random: rand.New(rand.NewPCG(s.random.Uint64(), 0)),
		SignAddress: func(protocol.PublicKey, uint64) (protocol.AddressRecord, bool) {
			return protocol.AddressRecord{}, false
		},
		ApplicantKey: &p.record.IdentityKey, Offenders: config.Offenders,
		SignReadiness: func(identityKey protocol.PublicKey, statement protocol.Readiness) (protocol.Signature, bool) {
			s.owners.readiness[signedReadiness{p.id, statement}] = true
			return signAsOwner(identityKey, statement.BuildMessage(s.verifier.NetworkID)), true
		},
		SaveState: func(state []byte) error {
			service.saveHandovers()
			p.storage.membershipState = state
			return nil
		},
	}, p.readClocks(), p.storage.membershipState)
	return service
}

func (service *membershipService) saveHandovers() {
	if service != nil {
		service.storage.handovers = service.trust.ListHandovers()
	}
}

func (service *membershipService) supplyCandidates(now consensus.Instant) {
	if service == nil {
		return
	}
	candidates := service.manager.ListCandidates()
	for _, candidate := range candidates {
		service.simulation.oracle.verifiers[candidate.Verifier.MemberSetHash] = candidate.Verifier
	}
	service.engine.SetCandidates(now, candidates)
}

// postCall makes call, and then advances the manager.
func (service *membershipService) postCall(call func()) {
	service.postEvent(func(now consensus.Instant) {
		service.manager.SetHead(now, service.head)
		call()
		actions := service.manager.AdvanceState()
		for _, send := range actions.Sends {
			if service.isLiar && service.simulation.drawChance(0.3) {
				send.To = send.To[:len(send.To)/2]
			}
			service.sendMessages([]consensus.Send{send})
		}
		for _, query := range actions.ReadinessQueries {
			service.queryApplicant(query)
		}
		if actions.AreSetsChanged {
			service.supplyCandidates(now)
		}
		if actions.Deadline != membership.NoDeadline && (service.timerAt <= now.Monotonic || actions.Deadline < service.timerAt) {
			service.timerAt = actions.Deadline
			service.runAfter(actions.Deadline-now.Monotonic, func() {
				if service.timerAt == actions.Deadline {
					service.postCall(func() {})
				}
			})
		}
	})
}

// queryApplicant reaches each process of the applicant whose name is the query's address.
func (service *membershipService) queryApplicant(query membership.ReadinessQuery) {
	for _, applicant := range service.simulation.listMembers(func(m *member) bool { return m.record.Name == query.Address }) {
		for _, p := range applicant.processes {
			p.membership.postCall(func() {
				if response := p.membership.manager.AnswerReadinessRequest(query.Request); response != nil && (!query.Request.NeedsMarker || p.signer.MatchesMarker()) {
					service.postCall(func() { service.manager.HandleReadinessResponse(response) })
				}
			})
		}
	}
}

func (service *membershipService) handleLinkState(id protocol.MemberID, processCount int) {
	if service != nil {
		service.postCall(func() { service.manager.HandleLinkState(id, processCount > 0) })
	}
}

// consumeMessage reports whether message is for the manager alone. A liar acknowledges every offer unseen.
func (service *membershipService) consumeMessage(from protocol.MemberID, message *wire.Message) bool {
	if service == nil {
		return false
	}
	if number := message.Progress.SetNumber; number > service.trust.GetLatestVerifier().MemberSet.Number {
		service.postCall(func() { service.manager.HandleClaim(from, number) })
	}
	if offer, isOffer := message.Body.(*wire.SetOffer); isOffer && offer.Step == wire.StepOffer && service.isLiar {
		acknowledgement := &wire.SetOffer{Step: wire.StepAcknowledge, MemberSetHash: offer.MemberSetHash}
		service.sendMessages([]consensus.Send{{To: []protocol.MemberID{from}, Message: &wire.Message{Body: acknowledgement}}})
		return true
	}
	isConsumed := route.ClassifyMessage(message.Body) == route.ServiceMembership
	if isConsumed {
		service.postCall(func() { service.manager.HandleMessage(from, message.Body) })
	}
	return isConsumed
}

func (service *membershipService) followActions(actions *consensus.Actions) {
	if service == nil {
		return
	}
	if count := len(actions.Commits); count > 0 {
		service.head = actions.Commits[count-1].Certificate
		service.postCall(func() {})
	}
	if missing := actions.MissingSet; missing != nil {
		service.simulation.counts["missing set"]++
		service.postCall(func() { service.manager.HandleMissingSet(*missing) })
	}
	if omitted := actions.OmittedSet; omitted != nil {
		service.postCall(func() { service.manager.HandleOmittedSet(*omitted) })
	}
	for number := uint32(1); service.liar != nil && number <= service.trust.GetLatestVerifier().MemberSet.Number; number++ {
		service.liar.AddMemberSet(service.trust.GetVerifier(number))
	}
}

// getRound orders the rounds of all member sets. In the genesis set it is statement.Round.
func (o *oracle) getRound(statement protocol.Statement) uint64 {
	return uint64(o.verifiers[statement.MemberSetHash].MemberSet.Number)<<32 | statement.Round
}

// getChildVerifier returns the verifier of the set that certifies the batch after parent.
func (o *oracle) getChildVerifier(parent *protocol.Header) *protocol.Verifier {
	verifier := o.verifiers[parent.MemberSetHash]
	if parent.Batch+1-parent.EpochStart == uint64(verifier.MemberSet.Parameters.EpochLength) {
		return o.verifiers[parent.NextMemberSetHash]
	}
	return verifier
}

func (o *oracle) getCurrentVerifier() *protocol.Verifier {
	return o.getChildVerifier(o.chain[len(o.chain)-1].header)
}

func (m *member) isInOffice() bool {
	return m.simulation.oracle.getCurrentVerifier().MemberSet.FindMember(m.id) != nil
}

func (o *oracle) countLiars(memberSetHash protocol.Hash) int {
	return len(o.simulation.listMembers(func(m *member) bool { return m.isLiar && o.verifiers[memberSetHash].MemberSet.FindMember(m.id) != nil }))
}

// checkNextSet requires that header, whose parent names no set, names one only
// in the first quarter of its epoch, only as the owners have signed, and with other members only if they are ready.
func (o *oracle) checkNextSet(header *protocol.Header) {
	signed, current, named := &o.simulation.owners, o.verifiers[header.MemberSetHash].MemberSet, o.verifiers[header.NextMemberSetHash]
	if named == nil || named.MemberSet.PreviousHash != header.MemberSetHash || 4*(header.Batch-header.EpochStart+1) > uint64(current.Parameters.EpochLength) {
		o.reportViolation(PropertyChain, "batch=%d names member set %s, which is unknown, no successor or too late", header.Batch, header.NextMemberSetHash)
		return
	}
	var leaving []protocol.MemberID
	for _, member := range current.Members {
		if named.MemberSet.FindMember(member.ID) == nil {
			leaving = append(leaving, member.ID)
		}
	}
	isApproved := slices.ContainsFunc(signed.changes, func(change *protocol.Change) bool {
		return change.ChangeCounter == current.ChangeCounter && slices.Equal(change.Leaving, leaving) && header.TimeUnixMillis < change.ExpiryUnixMillis &&
			slices.Equal(change.Reinstated, named.MemberSet.Reinstated) && *cmp.Or(change.Parameters, &current.Parameters) == named.MemberSet.Parameters
	})
	if named.MemberSet.ChangeCounter != current.ChangeCounter && !isApproved || slices.ContainsFunc(named.MemberSet.Members, func(member protocol.Member) bool { return !signed.authorized[member.MemberRecord] }) {
		o.reportViolation(PropertyChain, "batch=%d names a member set with leaving=%v that its owners have not signed", header.Batch, leaving)
	}
	unready := slices.DeleteFunc(slices.Clone(named.MemberSet.Members), func(member protocol.Member) bool {
		return signed.readiness[signedReadiness{member.ID, protocol.Readiness{MemberSetHash: header.MemberSetHash, Seed: header.Seed}}]
	})
	hasOtherMembers := len(leaving) > 0 || named.MemberSet.NextMemberID > current.NextMemberID
	if hasOtherMembers && len(unready) > 0 && (named.GetMemberCount()-len(unready) < named.QuorumSize || unready[len(unready)-1].ID >= current.NextMemberID) {
		o.reportViolation(PropertyChain, "batch=%d names a member set with unreadyCount=%d, expected a ready quorum and ready joiners", header.Batch, len(unready))
	}
}
