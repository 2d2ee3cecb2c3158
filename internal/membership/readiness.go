package membership

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"time"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// ReadinessQuery is a request for the peer port of a firm that a pending change admits.
type ReadinessQuery struct {
	Address string
	Request *wire.ReadinessRequest
	// Checksums are those of the firm's record in the change.
	Checksums protocol.KeyChecksums
}

// readinessTable holds the verified signatures of one [protocol.Readiness].
type readinessTable struct {
	protocol.Readiness
	signatures map[protocol.PublicKey]protocol.Signature
	// isRequested is set once this node or a peer holds a change that needs readiness.
	isRequested bool
	// own is this member's announcement, once it is signed.
	own           *wire.SetReadiness
	nextRequestAt time.Duration
}

func newReadinessTable(statement protocol.Readiness) readinessTable {
	return readinessTable{Readiness: statement, signatures: make(map[protocol.PublicKey]protocol.Signature)}
}

// needsReadiness reports whether change, which may be nil, gives the next set other members.
func needsReadiness(change *protocol.ApprovedChange) bool {
	return change != nil && len(change.Joining)+len(change.Leaving) > 0
}

// checkChange returns nil if change needs no readiness, or has that of every joiner and of a quorum of its set.
func (table *readinessTable) checkChange(current *protocol.MemberSet, change *protocol.ApprovedChange) error {
	if !needsReadiness(change) {
		return nil
	}
	if err := CheckJoiningKeys(current, &change.Change); err != nil {
		return err
	}
	for _, applicant := range change.Joining {
		if !table.hasSigner(applicant.IdentityKey) {
			return fmt.Errorf("the node of joining member %q at %s has not signed its readiness", applicant.Name, applicant.AddressRecord.Address)
		}
	}
	return checkNextQuorum(current, &change.Change, "readyCount", table.isReady)
}

// CheckJoiningKeys refuses a joiner with the identity key of a leaver. The leaver's node would sign its readiness, but never vote under the new id.
func CheckJoiningKeys(current *protocol.MemberSet, change *protocol.Change) error {
	for _, applicant := range change.Joining {
		if slices.ContainsFunc(current.Members, func(member protocol.Member) bool { return member.IdentityKey == applicant.IdentityKey }) {
			return fmt.Errorf("%w: joining member %q has the identity key of a current member, expected new keys from 'laketon keygen --join'", protocol.ErrInvalidChange, applicant.Name)
		}
	}
	return nil
}

func (table *readinessTable) isReady(member *protocol.Member) bool {
	return table.hasSigner(member.IdentityKey)
}

// countNextMembers counts the joiners of change with the staying members that satisfy isCounted, and all members of its set.
func countNextMembers(current *protocol.MemberSet, change *protocol.Change, isCounted func(*protocol.Member) bool) (count, memberCount int) {
	count = len(change.Joining)
	for index := range current.Members {
		if _, isLeaving := slices.BinarySearch(change.Leaving, current.Members[index].ID); !isLeaving && isCounted(&current.Members[index]) {
			count++
		}
	}
	return count, len(current.Members) + len(change.Joining) - len(change.Leaving)
}

// checkNextQuorum returns nil if the joiners of change, with the staying members that satisfy isCounted, are a quorum of its set.
func checkNextQuorum(current *protocol.MemberSet, change *protocol.Change, countName string, isCounted func(*protocol.Member) bool) error {
	count, memberCount := countNextMembers(current, change, isCounted)
	if quorumSize := protocol.ComputeQuorumSize(memberCount); count < quorumSize {
		return fmt.Errorf("%s=%d in a set of %d members, expected a quorum of %d", countName, count, memberCount, quorumSize)
	}
	return nil
}

func (table *readinessTable) hasSigner(identityKey protocol.PublicKey) bool {
	_, isHeld := table.signatures[identityKey]
	return isHeld
}

// addSignatures verifies and keeps the new signatures whose key satisfies isSigner, and returns those of other keys.
func (table *readinessTable) addSignatures(checker Checker, networkID protocol.Hash, signatures []wire.ReadinessSignature, isSigner func(protocol.PublicKey) bool) (unknown []wire.ReadinessSignature, err error) {
	message := table.BuildMessage(networkID)
	for _, entry := range signatures {
		switch {
		case table.hasSigner(entry.IdentityKey):
		case !isSigner(entry.IdentityKey):
			unknown = append(unknown, entry)
		default:
			if err := checker.VerifyReadiness(&entry, message); err != nil {
				return nil, err
			}
			table.signatures[entry.IdentityKey] = entry.Signature
		}
	}
	return unknown, nil
}

// buildProof returns all signatures of table.
func (table *readinessTable) buildProof() *wire.SetReadiness {
	proof := &wire.SetReadiness{Readiness: table.Readiness}
	for _, key := range slices.SortedFunc(maps.Keys(table.signatures), func(a, b protocol.PublicKey) int { return bytes.Compare(a[:], b[:]) }) {
		proof.Signatures = append(proof.Signatures, wire.ReadinessSignature{IdentityKey: key, Signature: table.signatures[key]})
	}
	return proof
}

// handleReadiness applies latest by itself, so that a message costs work only for its own size.
func (n *negotiator) handleReadiness(sender *peer, latest *wire.SetReadiness) {
	n.updateWindow()
	waiting := sender.readiness
	sender.readiness = &wire.SetReadiness{Readiness: latest.Readiness, Signatures: slices.Clip(latest.Signatures)}
	if n.applyReadiness(sender); waiting != nil && waiting.Readiness == latest.Readiness {
		if sender.readiness != nil && len(waiting.Signatures)+len(sender.readiness.Signatures) <= wire.MaxReadinessSignatureCount {
			waiting.Signatures = append(waiting.Signatures, sender.readiness.Signatures...)
		}
		sender.readiness = waiting
	}
	n.reviewOffer(sender)
}

// applyReadiness verifies what it can of sender's announcements. The rest waits for this node to
// reach that window, or to pool the change that admits the signer. It needs no work budget: each
// signer costs one check in a window, and each sender one more, which makes it an offender.
func (n *negotiator) applyReadiness(sender *peer) {
	if sender.readiness == nil || n.window.start == 0 || sender.readiness.Readiness != n.readiness.Readiness {
		return
	}
	n.readiness.isRequested = true
	unknown, err := n.readiness.addSignatures(n.config.Checker, n.verifier.NetworkID, sender.readiness.Signatures, n.pool.isReadinessSigner)
	if sender.readiness = nil; err != nil {
		n.markOffender(sender)
	} else if len(unknown) > 0 {
		sender.readiness = &wire.SetReadiness{Readiness: n.readiness.Readiness, Signatures: unknown}
	}
}

func (n *negotiator) applyWaitingReadiness() {
	for _, id := range slices.Sorted(maps.Keys(n.peers)) {
		n.applyReadiness(n.peers[id])
	}
}

// advanceReadiness announces this member's readiness to everyone, so that no coordinator can withhold it.
// Joiners have no link yet, so a few members query them and announce their answers.
func (n *negotiator) advanceReadiness() {
	table, set := &n.readiness, n.verifier.MemberSet
	unready := slices.DeleteFunc(slices.Clone(n.pool.changes), func(held *verifiedChange) bool { return table.checkChange(set, held.ApprovedChange) == nil })
	table.isRequested = table.isRequested || len(unready) > 0
	if self := set.FindMember(n.config.Self); self != nil && table.isRequested && table.own == nil {
		if signature, isReady := n.config.SignReadiness(self.IdentityKey, table.Readiness); isReady {
			table.signatures[self.IdentityKey] = signature
			table.own = &wire.SetReadiness{Readiness: table.Readiness, Signatures: []wire.ReadinessSignature{{IdentityKey: self.IdentityKey, Signature: signature}}}
			n.actions.sendMessage(table.own, n.peers.listLinked(nil)...)
		}
	}
	if len(unready) == 0 || !n.hasReached(table.nextRequestAt) {
		return
	}
	isNamer := n.window.namer == n.config.Self
	if isNamer && table.own != nil && table.nextRequestAt != 0 {
		n.actions.sendMessage(table.own, n.peers.listLinked(func(entry *peer) bool {
			member := set.FindMember(entry.id)
			return member != nil && !table.hasSigner(member.IdentityKey)
		})...)
	}
	table.nextRequestAt = n.scheduleAfter(1)
	isForwarder := isNamer || n.config.Random.IntN(len(set.Members)) < forwarderCount
	for _, change := range unready {
		readyCount, memberCount := countNextMembers(set, &change.Change, table.isReady)
		request := &wire.ReadinessRequest{SetNumber: set.Number, Seed: table.Seed, NeedsMarker: readyCount-1 < protocol.ComputeQuorumSize(memberCount)}
		for _, index := range n.config.Random.Perm(len(change.Joining)) {
			if applicant := &change.Joining[index]; (isForwarder || change.isLocal) && !table.hasSigner(applicant.IdentityKey) {
				n.actions.ReadinessQueries = append(n.actions.ReadinessQueries,
					ReadinessQuery{applicant.AddressRecord.Address, request, applicant.ComputeKeyChecksums()})
			}
		}
	}
}

// AnswerReadinessRequest returns the readiness of a node that waits to be admitted, or nil.
// A node that lacks handovers, or has reached no member from which to learn of its admission, is not ready, and queries again.
func (m *Manager) AnswerReadinessRequest(request *wire.ReadinessRequest) *wire.SetReadiness {
	if m.config.ApplicantKey == nil {
		return nil
	}
	if request.SetNumber != m.verifier.MemberSet.Number || !m.HasReachedNetwork() {
		m.directory.nextRepairAt = min(m.directory.nextRepairAt, m.directory.repairedAt+m.scalePeriod(minRepairInterval))
		return nil
	}
	statement := protocol.Readiness{MemberSetHash: m.verifier.MemberSetHash, Seed: request.Seed}
	signature, isReady := m.config.SignReadiness(*m.config.ApplicantKey, statement)
	if !isReady {
		return nil
	}
	return &wire.SetReadiness{Readiness: statement, Signatures: []wire.ReadinessSignature{{IdentityKey: *m.config.ApplicantKey, Signature: signature}}}
}

// HandleReadinessResponse processes the response to one of Actions.ReadinessQueries.
func (m *Manager) HandleReadinessResponse(response *wire.SetReadiness) {
	if m.negotiator.updateWindow(); len(response.Signatures) != 1 {
		return
	}
	previousCount := len(m.negotiator.readiness.signatures)
	if m.negotiator.applyReadiness(&peer{id: NoMember, readiness: response}); len(m.negotiator.readiness.signatures) > previousCount {
		m.actions.sendMessage(response, m.peers.listLinked(nil)...)
	}
}
