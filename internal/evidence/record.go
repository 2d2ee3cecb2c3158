package evidence

import (
	"math/big"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// Record is a statement that a node stores, other than a relayed certificate.
type Record struct {
	Statement protocol.Statement
	// Aggregate is set for a verified sum of votes. Otherwise the record holds the signature
	// of the member at SignerIndex, which is known to be valid only in ClassAccepted.
	Aggregate   *protocol.SignedStatement
	SignerIndex uint16
	// Signature is a vote share, or an Ed25519 signature followed by zeros.
	Signature protocol.VoteShare
	Class     Class
	// IsUnexpected marks a statement that the node announces.
	IsUnexpected bool
}

// Transcode implements [codec.Value].
func (r *Record) Transcode(c *codec.Codec) {
	c.Uint8((*uint8)(&r.Class))
	if r.Class >= ClassRelayed {
		c.Fail("class=%d, expected less than %d", r.Class, ClassRelayed)
	}
	c.Bool(&r.IsUnexpected)
	codec.Optional(c, &r.Aggregate)
	if r.Aggregate != nil {
		if c.IsDecoding() {
			r.Statement = r.Aggregate.Statement
		}
		if r.Class < ClassShared {
			c.Fail("class=%d with an aggregate, expected at least %d", r.Class, ClassShared)
		}
		return
	}
	r.Statement.Transcode(c)
	c.Uint16(&r.SignerIndex)
	c.Fixed(r.Signature[:])
}

// buildRecord returns nil if r does not fit the member set of verifier.
func (r *Record) buildRecord(verifier *protocol.Verifier) *record {
	switch index := int(r.SignerIndex); {
	case r.Statement.MemberSetHash != verifier.MemberSetHash:
	case r.Aggregate != nil && r.Aggregate.Signers.GetSize() == verifier.GetMemberCount():
		return newVerifiedRecord(verifier, r.Aggregate, r.Class)
	case r.Aggregate == nil && index < verifier.GetMemberCount():
		built := &record{verifier: verifier, statement: new(r.Statement), signerIndex: index, signature: r.Signature, class: r.Class}
		if r.Class == ClassAccepted {
			built.verified, _ = sumSignatures([]*record{built})
		}
		return built
	}
	return nil
}

const (
	// noSigner is the signerIndex of a record that came as a verified sum of votes.
	noSigner = -1
	// relayedSigners is the signerIndex of a record of ClassRelayed.
	relayedSigners = -2
)

// record is one signature in memory.
type record struct {
	verifier  *protocol.Verifier
	statement *protocol.Statement
	// signature is that of the member at signerIndex, as in [Record].
	signerIndex int
	signature   protocol.VoteShare
	// relayed holds the certificate and its sender in ClassRelayed, and is otherwise nil.
	relayed *Received
	// verified, once set, is a valid signature of statement that includes the signer. Records that were verified as a sum share it.
	verified *protocol.SignedStatement
	// claimants has a bit for the id of each peer whose claim conflicts with the record while it is unverified.
	claimants *big.Int
	// counterpart, while the record is unverified, is one that conflicts with it. It makes the check proceed although either has left the store.
	counterpart *record
	// finishCheck is set while the record waits outside its subject. It follows the record's turn in a queue of checks.
	finishCheck func()
	// sequence orders the entries by arrival. It is 0 for a record that is not in the store.
	sequence uint64
	// state, backlogSequence and receivedAtUnixMillis are as in [storedEntry].
	state                entryState
	backlogSequence      uint64
	receivedAtUnixMillis int64
	// isWritten is set once the table has the record, and isChanged while it lacks its latest state.
	isWritten, isChanged bool
	// isListed is set while the record is in [owner.announced].
	isListed bool
	class    Class
	// log is where the record was last announced, or 0.
	log Log
	// isAnnouncementDue is set while the record must be verified before it is announced.
	isAnnouncementDue bool
	// isMetered is set until the record is classified, if its owner is then to be charged for it.
	isMetered bool
	// isSuspect is set once the record has been queued because it conflicts with another.
	isSuspect, isRemoved, isInvalid bool
}

func newVerifiedRecord(verifier *protocol.Verifier, signed *protocol.SignedStatement, class Class) *record {
	r := &record{verifier: verifier, statement: &signed.Statement, signerIndex: noSigner, verified: signed, class: class}
	if !signed.Type.IsVote() {
		r.signerIndex, r.signature = findFirst(signed.Signers), padSignature(signed.Signature)
	}
	return r
}

func padSignature(signature protocol.Signature) (padded protocol.VoteShare) {
	copy(padded[:], signature[:])
	return padded
}

func (r *record) getSubject() subject { return getSubject(r.verifier, r.statement) }

// getOwnerID returns the member whose quota holds r, or nodeOwner.
func (r *record) getOwnerID() protocol.MemberID {
	if r.class == ClassShared || r.class == ClassAccepted {
		return nodeOwner
	}
	return r.getSignerID()
}

// needsCheck reports whether nothing would repeat the queued check of r.
func (r *record) needsCheck() bool {
	return r.verified == nil && !r.isInvalid && (r.hasCounterpart() || !r.isRemoved && (r.isSuspect || r.isAnnouncementDue || r.finishCheck != nil))
}

func (r *record) hasCounterpart() bool { return r.counterpart != nil && !r.counterpart.isInvalid }

func (r *record) isSum() bool { return r.signerIndex < 0 }

// getSignerID returns the member that vouches for r, which for a relayed certificate is its sender.
func (r *record) getSignerID() protocol.MemberID {
	if r.relayed != nil {
		return r.relayed.From
	}
	return r.verifier.MemberSet.Members[r.signerIndex].ID
}

// hasContent reports whether r conflicts with exactly what statement, which has r's subject, conflicts with.
func (r *record) hasContent(statement *protocol.Statement) bool {
	return r.statement.Type == statement.Type && getContent(r.statement) == getContent(statement)
}

// includesSigned reports whether r can replace signed, which has r's subject, in any proof.
func (r *record) includesSigned(signed *protocol.SignedStatement) bool {
	return r.verified != nil && r.hasContent(&signed.Statement) && findFirst(signed.Signers.Subtract(r.verified.Signers)) < 0
}

// buildClaim describes records, which have one statement.
func buildClaim(records []*record) *Claim {
	first, s := records[0], records[0].getSubject()
	claim := &Claim{SetNumber: s.setNumber, Type: first.statement.Type, Number: s.number, Content: getContent(first.statement), Signers: listSigners(records...)}
	if claim.Signers.CountMembers() == 1 {
		claim.Signers, claim.SignerIndex = protocol.Bitmap{}, uint16(findFirst(claim.Signers))
	}
	return claim
}

// listSigners returns the union of the signers of records.
func listSigners(records ...*record) protocol.Bitmap {
	if first := records[0]; len(records) == 1 && first.relayed != nil {
		return first.relayed.Certificate.Signers
	} else if len(records) == 1 && first.signerIndex == noSigner {
		return first.verified.Signers
	}
	signers := protocol.NewBitmap(records[0].verifier.GetMemberCount())
	for _, r := range records {
		if r.isSum() {
			addAll(signers, listSigners(r))
		} else {
			signers.Add(r.signerIndex)
		}
	}
	return signers
}

// sumSignatures combines one proposal, seal or relayed certificate, or the votes of distinct members for one statement. It verifies nothing.
func sumSignatures(records []*record) (signed *protocol.SignedStatement, isWellFormed bool) {
	first := records[0]
	if first.relayed != nil {
		return first.relayed.Certificate, true
	}
	signed = &protocol.SignedStatement{Statement: *first.statement, Signers: listSigners(records...)}
	if !signed.Type.IsVote() {
		copy(signed.Signature[:], first.signature[:])
		return signed, true
	}
	shares := make([]protocol.VoteShare, len(records))
	for position, r := range records {
		shares[position] = r.signature
	}
	signed.VoteSignature, isWellFormed = first.verifier.Scheme.AggregateShares(shares)
	return signed, isWellFormed
}
