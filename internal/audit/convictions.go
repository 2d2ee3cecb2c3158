package audit

import (
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// Conviction is a member that a certified header lists as convicted.
type Conviction struct {
	Member
	// Batch and Time are those of the first header in the bundle that lists the member.
	Batch uint64 `json:"batch"`
	Time  string `json:"time"`
	// IsExact is false if the bundle lacks that header's parent, so the conviction may be older.
	IsExact bool `json:"exact"`
	// IsFromHandover means that only a handover in the bundle has that header, so no checkpoint authenticates it.
	IsFromHandover bool `json:"from_handover,omitempty"`
	// ReinstatedBySet is the number of the member set that ended the conviction, or 0.
	ReinstatedBySet uint32 `json:"reinstated_by_set,omitempty"`
	// Evidence is a conflict after the member's previous reinstatement, or nil if the bundle has none.
	Evidence *document.Evidence `json:"evidence"`
	// AuthenticatedBy covers the conviction and its reinstatement. No checkpoint authenticates Evidence.
	AuthenticatedBy Authenticator `json:"authenticated_by"`

	// setNumber is the member set of Batch.
	setNumber                   uint32
	isReinstatedAfterCheckpoint bool
}

// Accusation is a valid proof for which no header in the bundle convicts the member.
type Accusation struct {
	Member
	// RetiredAt is the time at which the proof's member set was retired, if it was.
	// Whoever has obtained its keys since then could have made the proof.
	RetiredAt string `json:"retired_at,omitempty"`
	// ReinstatedBySet is the number of the first later member set that reinstated the member, or 0.
	ReinstatedBySet uint32             `json:"reinstated_by_set,omitempty"`
	Evidence        *document.Evidence `json:"evidence"`
	AuthenticatedBy Authenticator      `json:"authenticated_by"`
}

// convictionKey identifies a member between two of its reinstatements, during which it is convicted at most once.
type convictionKey struct {
	member          protocol.MemberID
	reinstatedBySet uint32
}

// convictionTracker pairs convictions with their proofs. It receives all handovers, then all headers, then all evidence.
type convictionTracker struct {
	trust             *protocol.TrustStore
	convictions       []*Conviction
	accusations       []*Accusation
	unlinkedHandovers []UnlinkedHandover

	convictionByKey map[convictionKey]*Conviction
	isAccused       map[convictionKey]bool
	// pendingHandovers are those after previous, the last header.
	pendingHandovers []*protocol.Handover
	previous         *protocol.Header
}

func newConvictionTracker(trust *protocol.TrustStore) *convictionTracker {
	return &convictionTracker{
		trust: trust, convictions: []*Conviction{}, accusations: []*Accusation{},
		convictionByKey: map[convictionKey]*Conviction{}, isAccused: map[convictionKey]bool{}, previous: new(protocol.Header),
	}
}

func (tracker *convictionTracker) buildKey(member protocol.MemberID, setNumber uint32) convictionKey {
	return convictionKey{member, tracker.trust.FindReinstatement(member, setNumber)}
}

func (tracker *convictionTracker) addHandover(handover *protocol.Handover) {
	tracker.pendingHandovers = append(tracker.pendingHandovers, handover)
}

// addHeader adds the new convictions in header, which belongs to set.
func (tracker *convictionTracker) addHeader(set *protocol.MemberSet, header *protocol.Header) {
	for ; len(tracker.pendingHandovers) > 0 && tracker.pendingHandovers[0].Certificate.Header.Batch < header.Batch; tracker.pendingHandovers = tracker.pendingHandovers[1:] {
		if handover := tracker.pendingHandovers[0]; handover.Certificate.Header.Batch != tracker.previous.Batch {
			tracker.addEndedConvictions(handover)
		}
	}
	previous := tracker.previous
	if tracker.previous = header; header.MemberSetHash == previous.MemberSetHash && header.Convicted.Equal(previous.Convicted) {
		return
	}
	for _, id := range set.ListIDs(header.Convicted) {
		if conviction := tracker.addConviction(set, id, header); conviction != nil {
			conviction.IsExact = header.Batch == previous.Batch+1
		}
	}
}

// addEndedConvictions adds the convictions that no later header shows, because handover removes or reinstates the member.
// The header of handover is not among the bundle's certificates.
func (tracker *convictionTracker) addEndedConvictions(handover *protocol.Handover) {
	header, number := &handover.Certificate.Header, handover.Update.Number
	members := slices.Concat(handover.Update.Removed, handover.Update.Reinstated)
	if len(members) == 0 {
		return
	}
	tracker.unlinkedHandovers = append(tracker.unlinkedHandovers, UnlinkedHandover{number, header.Batch, members})
	set, next := tracker.trust.GetVerifier(number-1).MemberSet, tracker.trust.GetVerifier(number).MemberSet
	for _, id := range set.ListIDs(header.Convicted) {
		if next.FindMember(id) != nil && !slices.Contains(next.Reinstated, id) {
			continue
		}
		if conviction := tracker.addConviction(set, id, header); conviction != nil {
			conviction.IsFromHandover = true
		}
	}
}

// addConviction returns nil if an earlier header has shown the same conviction.
func (tracker *convictionTracker) addConviction(set *protocol.MemberSet, id protocol.MemberID, header *protocol.Header) *Conviction {
	key := tracker.buildKey(id, set.Number)
	if tracker.convictionByKey[key] != nil {
		return nil
	}
	conviction := &Conviction{
		Member: Member{id, set.FindMember(id).Name}, Batch: header.Batch, Time: document.FormatTime(header.TimeUnixMillis),
		ReinstatedBySet: key.reinstatedBySet, setNumber: set.Number,
	}
	tracker.convictionByKey[key], tracker.convictions = conviction, append(tracker.convictions, conviction)
	return conviction
}

// addEvidence adds verified evidence of the member set of verifier. A conviction keeps the
// first proof of the latest set up to its own. A conflict in a later set cannot have caused it.
func (tracker *convictionTracker) addEvidence(verifier *protocol.Verifier, evidence *protocol.Evidence) error {
	proof, err := document.NewEvidence(tracker.trust, evidence)
	if err != nil {
		return err
	}
	for index, id := range proof.Accused {
		key := tracker.buildKey(id, proof.MemberSetNumber)
		if conviction := tracker.convictionByKey[key]; conviction != nil && proof.MemberSetNumber <= conviction.setNumber {
			if conviction.Evidence == nil || proof.MemberSetNumber > conviction.Evidence.MemberSetNumber {
				conviction.Evidence = proof
			}
		} else if !tracker.isAccused[key] {
			accusation := &Accusation{Member: Member{id, proof.AccusedNames[index]}, ReinstatedBySet: key.reinstatedBySet, Evidence: proof}
			if timeUnixMillis, isRetired := tracker.trust.GetTerm(verifier).GetRetirementTime(); isRetired {
				accusation.RetiredAt = document.FormatTime(timeUnixMillis)
			}
			tracker.isAccused[key], tracker.accusations = true, append(tracker.accusations, accusation)
		}
	}
	return nil
}
