package evidence

import (
	"math"
	"slices"
	"time"

	"laketon.example/laketon/internal/curve"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

const (
	maxTransferProofCount     = 64
	maxTransferStatementCount = 128
	// maxSignerTransferCount is how many statements of one member's quota, and maxNodeTransferCount of the node's, precede the older ones.
	maxSignerTransferCount, maxNodeTransferCount = 64, 8192
)

// Transfer holds evidence of a node that has no link, because its member has left or it is a standby. It verifies by itself, so anyone may send it.
type Transfer struct {
	Proofs     []protocol.Evidence
	Statements []protocol.SignedStatement
}

// Transcode implements [codec.Value].
func (transfer *Transfer) Transcode(c *codec.Codec) {
	c.Constant("uploadType", 'E')
	codec.Slice(c, &transfer.Proofs, maxTransferProofCount)
	codec.Slice(c, &transfer.Statements, maxTransferStatementCount)
}

// ListTransfers returns the proofs that accuse and have not convicted, and then the announced statements.
// It queues the checks of those that are unverified, which a later result includes.
func (m *Machine) ListTransfers() []Transfer {
	var proofs []protocol.Evidence
	for _, proof := range m.proofs.held {
		if slices.ContainsFunc(proof.verifier.MemberSet.ListIDs(proof.accused), func(id protocol.MemberID) bool {
			return m.proofs.accusations[id] == proof && !HasConvicted(m.config.Trust, m.chain.getHead(), proof.verifier, id)
		}) {
			proofs = append(proofs, *proof.evidence)
		}
	}
	latest, _ := m.listAnnounced()
	return buildTransfers(proofs, m.listVerified(latest, maxUnverifiedCount))
}

// ListExpectedTransfers is like ListTransfers for the latest statements that are not announced.
// It leaves certificates, and the statements that the node acted on, to [Machine.AnswerClaims].
func (m *Machine) ListExpectedTransfers() []Transfer {
	m.store.flushChanges()
	var records []*record
	for _, o := range m.store.ownerList {
		remainingCount, prefix := o.getTransferLimit(), buildOwnerKey(orderIndex, o.id)
		for _, entryKey := range m.config.Table.ScanRange(prefix, appendNumber(prefix, math.MaxUint64), true) {
			if remainingCount--; remainingCount < 0 {
				break
			}
			if r := m.store.findRecord(entryKey); r != nil && !r.isListed && r.class < ClassAccepted {
				records = append(records, r)
			}
		}
	}
	return buildTransfers(nil, m.listVerified(records, maxUnverifiedCount))
}

// ListOlderTransfers returns the announced statements beyond the limits of ListTransfers.
func (m *Machine) ListOlderTransfers() []Transfer {
	_, older := m.listAnnounced()
	// The latest check goes first, so the older records must not fill the queue.
	return buildTransfers(nil, m.listVerified(older, maxSignerTransferCount))
}

func (o *owner) getTransferLimit() int {
	if o.id == nodeOwner {
		return maxNodeTransferCount
	}
	return maxSignerTransferCount
}

// listAnnounced returns the announced records in memory, newest first for each owner.
func (m *Machine) listAnnounced() (latest, older []*record) {
	for _, o := range m.store.ownerList {
		records := slices.DeleteFunc(slices.Clone(o.announced), (*record).isWithdrawn)
		slices.Reverse(records)
		count := min(len(records), o.getTransferLimit())
		latest, older = append(latest, records[:count]...), append(older, records[count:]...)
	}
	return latest, older
}

// ListSharedTransfers returns, for the member's other nodes, all proofs and, if includesStatements is set, the announced statements.
func (m *Machine) ListSharedTransfers(includesStatements bool) []Transfer {
	proofs := make([]protocol.Evidence, len(m.proofs.held))
	for index, proof := range m.proofs.held {
		proofs[index] = *proof.evidence
	}
	if !includesStatements {
		return buildTransfers(proofs, nil)
	}
	latest, older := m.listAnnounced()
	return buildTransfers(proofs, m.listVerified(append(latest, older...), maxUnverifiedCount))
}

// GetFork returns the fork on which the node has halted, or nil.
func (m *Machine) GetFork() *Fork { return m.fork.proof }

// AdoptStatement stores and announces a verified statement that another node of this member cannot announce.
func (m *Machine) AdoptStatement(signed *protocol.SignedStatement) {
	verifier := m.findSignersVerifier(signed)
	if verifier == nil {
		return
	}
	added := newVerifiedRecord(verifier, signed, ClassShared)
	if signed.Type.IsVote() && signed.Signers.CountMembers() == 1 {
		if points, isDecoded := curve.DecodeSignatures(signed.VoteSignature); isDecoded {
			added.signerIndex, added.signature = findFirst(signed.Signers), points[0].RawBytes()
		}
	}
	if added.signerIndex != noSigner {
		// It can then displace only its signer's statements.
		added.class = ClassSigned
	}
	switch held := m.store.findVerified(added.getSubject(), signed); {
	case m.isExpired(added):
	case held == nil:
		m.holdRecord(added)
		m.classifyRecord(added, true)
	case held.log == 0:
		m.classifyRecord(held, true)
	}
}

func buildTransfers(proofs []protocol.Evidence, statements []protocol.SignedStatement) (transfers []Transfer) {
	for chunk := range slices.Chunk(proofs, maxTransferProofCount) {
		transfers = append(transfers, Transfer{Proofs: chunk})
	}
	for chunk := range slices.Chunk(statements, maxTransferStatementCount) {
		transfers = append(transfers, Transfer{Statements: chunk})
	}
	return transfers
}

// listVerified returns the signatures of records. It queues the check of an unverified one, unless its signer has maxQueuedCount waiting.
func (m *Machine) listVerified(records []*record, maxQueuedCount int) (statements []protocol.SignedStatement) {
	isIncluded := make(map[*protocol.SignedStatement]bool)
	for _, r := range records {
		switch {
		case m.isExpired(r) || isIncluded[r.verified]:
		case r.verified != nil:
			isIncluded[r.verified], statements = true, append(statements, *r.verified)
		case len(m.getMember(r.getSignerID()).unverified) < maxQueuedCount:
			m.queueVerification(m.getMember(r.getSignerID()), r)
		}
	}
	return statements
}

// HandleTransfer takes a transfer from an unauthenticated sender. It verifies only what would prove a further member faulty, and stops at the first invalid entry.
func (m *Machine) HandleTransfer(transfer *Transfer) {
	for _, proof := range transfer.Proofs {
		verifier := m.findSignersVerifier(&proof.First)
		if verifier == nil || findFirst(m.proofs.selectAccusable(verifier, &proof)) < 0 {
			continue
		}
		if m.countChecks(2); !verifier.VerifyEvidenceBatch([]*protocol.Evidence{&proof}) {
			return
		}
		m.proofs.addProof(verifier, &proof)
	}
	for _, signed := range transfer.Statements {
		verifier := m.findSignersVerifier(&signed)
		needsCounterpart := func(half *record) bool { return half.counterpart == nil || half.counterpart.verified == nil }
		if verifier == nil || !slices.ContainsFunc(m.findConflicts(verifier, &signed.Statement, signed.Signers), needsCounterpart) {
			continue
		}
		if !m.verifySignature(verifier, &signed) {
			return
		}
		m.compareRecord(newVerifiedRecord(verifier, &signed, ClassShared))
	}
}

// HandleLeaverTransfer is like HandleTransfer for a transfer that the former member from has signed.
// It also stores the statements in the quota of from, and announces the unexpected ones.
func (m *Machine) HandleLeaverTransfer(now time.Duration, from protocol.MemberID, transfer *Transfer) {
	m.now, m.intake.source = now, sourceUploaded
	m.HandleTransfer(transfer)
	for _, signed := range transfer.Statements {
		m.addRelayed(from, signed)
	}
}

// findSignersVerifier returns nil if the member set of signed is unknown, or its signers do not fit that set.
func (m *Machine) findSignersVerifier(signed *protocol.SignedStatement) *protocol.Verifier {
	if verifier, err := m.config.Trust.FindVerifier(signed.MemberSetHash); err == nil && signed.Signers.GetSize() == verifier.GetMemberCount() {
		return verifier
	}
	return nil
}
