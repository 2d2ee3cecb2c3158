package evidence

import (
	"math"
	"slices"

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

// transferExchange exchanges evidence with the nodes that have no link to this one.
type transferExchange struct {
	*environment
	chain    *chainView
	store    *store
	proofs   *proofTable
	detector *detector
	// hasUnknownSetClaim is set from a claim that names an unknown member set until the next set is adopted.
	hasUnknownSetClaim bool
}

func (x *transferExchange) listTransfers() []Transfer {
	var proofs []protocol.Evidence
	for _, proof := range x.proofs.held {
		if slices.ContainsFunc(proof.verifier.MemberSet.ListIDs(proof.accused), func(id protocol.MemberID) bool {
			return x.proofs.accusations[id] == proof && !HasConvicted(x.config.Trust, x.chain.getHead(), proof.verifier, id)
		}) {
			proofs = append(proofs, *proof.evidence)
		}
	}
	latest, _ := x.listAnnounced()
	return buildTransfers(proofs, x.listVerified(latest, maxUnverifiedCount))
}

func (x *transferExchange) listExpectedTransfers() []Transfer {
	x.store.flushChanges()
	var records []*record
	for _, o := range x.store.ownerList {
		remainingCount, prefix := o.getTransferLimit(), buildOwnerKey(orderIndex, o.id)
		for _, entryKey := range x.config.Table.ScanRange(prefix, appendNumber(prefix, math.MaxUint64), true) {
			remainingCount--
			if remainingCount < 0 {
				break
			}
			if r := x.store.findRecord(entryKey); r != nil && !r.isListed && r.class < ClassAccepted {
				records = append(records, r)
			}
		}
	}
	return buildTransfers(nil, x.listVerified(records, maxUnverifiedCount))
}

func (x *transferExchange) listOlderTransfers() []Transfer {
	_, older := x.listAnnounced()
	// The latest check goes first, so the older records must not fill the queue.
	return buildTransfers(nil, x.listVerified(older, maxSignerTransferCount))
}

func (o *owner) getTransferLimit() int {
	if o.id == nodeOwner {
		return maxNodeTransferCount
	}
	return maxSignerTransferCount
}

// listAnnounced returns the announced records in memory, newest first for each owner.
func (x *transferExchange) listAnnounced() (latest, older []*record) {
	for _, o := range x.store.ownerList {
		records := slices.DeleteFunc(slices.Clone(o.announced), (*record).isWithdrawn)
		slices.Reverse(records)
		count := min(len(records), o.getTransferLimit())
		latest, older = append(latest, records[:count]...), append(older, records[count:]...)
	}
	return latest, older
}

func (x *transferExchange) listSharedTransfers(includesStatements bool) []Transfer {
	proofs := make([]protocol.Evidence, len(x.proofs.held))
	for index, proof := range x.proofs.held {
		proofs[index] = *proof.evidence
	}
	if !includesStatements {
		return buildTransfers(proofs, nil)
	}
	latest, older := x.listAnnounced()
	return buildTransfers(proofs, x.listVerified(append(latest, older...), maxUnverifiedCount))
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
func (x *transferExchange) listVerified(records []*record, maxQueuedCount int) (statements []protocol.SignedStatement) {
	isIncluded := make(map[*protocol.SignedStatement]bool)
	for _, r := range records {
		switch {
		case x.proofs.isExpired(r) || isIncluded[r.verified]:
		case r.verified != nil:
			isIncluded[r.verified], statements = true, append(statements, *r.verified)
		case len(x.detector.getCheckQueue(r.getSignerID()).records) < maxQueuedCount:
			x.detector.queueVerification(r.getSignerID(), r)
		}
	}
	return statements
}

func (x *transferExchange) handleTransfer(transfer *Transfer) {
	for _, proof := range transfer.Proofs {
		verifier := x.findSignersVerifier(&proof.First)
		if verifier == nil || findFirst(x.proofs.selectAccusable(verifier, &proof)) < 0 {
			continue
		}
		x.countChecks(2)
		if !verifier.VerifyEvidenceBatch([]*protocol.Evidence{&proof}) {
			return
		}
		x.proofs.addProof(verifier, &proof)
	}
	for _, signed := range transfer.Statements {
		verifier := x.findSignersVerifier(&signed)
		needsCounterpart := func(half *record) bool { return half.counterpart == nil || half.counterpart.verified == nil }
		if verifier == nil || !slices.ContainsFunc(x.detector.findConflicts(verifier, &signed.Statement, signed.Signers), needsCounterpart) {
			continue
		}
		if !x.verifySignature(verifier, &signed) {
			return
		}
		x.detector.compareRecord(newVerifiedRecord(verifier, &signed, ClassShared))
	}
}
