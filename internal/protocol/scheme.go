package protocol

import (
	"runtime"
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/cache"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/ecvrf"

	"laketon.example/laketon/internal/curve"
)

// SignatureCheck is one Ed25519 signature by a member's identity key.
type SignatureCheck struct {
	SignerIndex int
	Message     []byte
	Signature   Signature
}

// Scheme holds one member set's public keys and performs the curve arithmetic
// on them. A simulator substitutes a cheaper model. Implementations are safe
// for concurrent use, and indexes and bitmaps must fit the member set.
type Scheme interface {
	// AggregateShares adds shares. It fails if there is none or one is not a
	// canonical, non-identity curve point. VerifyAggregate checks the subgroup.
	AggregateShares(shares []VoteShare) (VoteSignature, bool)
	// ExpandSignature returns signature in the encoding of a share. It fails if signature is not a point that VerifyAggregate accepts.
	ExpandSignature(signature VoteSignature) (VoteShare, bool)
	// VerifyAggregate reports whether signature is the sum of the signatures of
	// message by signers. A valid sum does not imply valid shares.
	VerifyAggregate(message []byte, signers Bitmap, signature VoteSignature) bool
	// VerifySignatures reports the validity of each check.
	VerifySignatures(checks []SignatureCheck) []bool
	// VerifyTicket returns the VRF output if proof is valid for input.
	VerifyTicket(memberIndex int, input []byte, proof TicketProof) (Ticket, bool)
	// ReadTicket returns the VRF output of proof without verifying it, so it is only for the
	// caller's own proof. It fails if proof is malformed.
	ReadTicket(proof TicketProof) (Ticket, bool)
	// NewSuccessor returns the scheme of another member set. It validates each
	// record that is neither in this scheme's set nor in validated.
	NewSuccessor(members []Member, validated []*ValidatedRecord) (Scheme, error)
}

// zip215 selects the Ed25519 rule under which single and batch verification agree.
var zip215 = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

// VerifySignature reports whether signature is valid for message under ZIP 215.
func VerifySignature(key PublicKey, message []byte, signature Signature) bool {
	return ed25519.VerifyWithOptions(key[:], message, signature[:], zip215)
}

// identityVerifier keeps recently used identity keys decompressed, with their tables, at 1.5 kB each.
var identityVerifier = cache.NewVerifier(cache.NewLRUCache(MaxMemberCount))

// curveScheme implements Scheme with BLS12-381, Ed25519 and ECVRF.
type curveScheme struct {
	*voteKeys
	members []Member
}

func newCurveScheme(members []Member, keys []*curve.G2) *curveScheme {
	return &curveScheme{voteKeys: newVoteKeys(func() []*curve.G2 { return keys }), members: members}
}

func (scheme *curveScheme) NewSuccessor(members []Member, known []*ValidatedRecord) (Scheme, error) {
	validated := make(map[MemberRecord]*curve.G2, len(members))
	for index, member := range scheme.members {
		validated[member.MemberRecord] = scheme.getKeys()[index]
	}
	for _, entry := range known {
		validated[entry.record] = entry.voteKey
	}
	var newRecords []*MemberRecord
	for index := range members {
		if record := &members[index].MemberRecord; validated[*record] == nil {
			newRecords = append(newRecords, record)
		}
	}
	newKeys, err := validateRecords(newRecords)
	if err != nil {
		return nil, err
	}
	for index, record := range newRecords {
		validated[*record] = newKeys[index]
	}
	keys := make([]*curve.G2, len(members))
	for index, member := range members {
		keys[index] = validated[member.MemberRecord]
	}
	return newCurveScheme(members, keys), nil
}

func (scheme *curveScheme) VerifySignatures(checks []SignatureCheck) []bool {
	if len(checks) == 1 {
		check := checks[0]
		return []bool{identityVerifier.VerifyWithOptions(scheme.members[check.SignerIndex].IdentityKey[:], check.Message, check.Signature[:], zip215)}
	}
	if len(checks) < 2*minSignatureBatchSize || runtime.GOMAXPROCS(0) == 1 {
		return scheme.verifySignatureBatch(checks)
	}
	chunks := slices.Collect(slices.Chunk(checks, max(minSignatureBatchSize, len(checks)/runtime.GOMAXPROCS(0)+1)))
	results := make([][]bool, len(chunks))
	var workers sync.WaitGroup
	for index, chunk := range chunks {
		workers.Go(func() { results[index] = scheme.verifySignatureBatch(chunk) })
	}
	workers.Wait()
	return slices.Concat(results...)
}

// minSignatureBatchSize is the smallest batch that is worth a thread of its own.
const minSignatureBatchSize = 8

func (scheme *curveScheme) verifySignatureBatch(checks []SignatureCheck) []bool {
	batch := ed25519.NewBatchVerifierWithCapacity(len(checks))
	for index := range checks {
		check := &checks[index]
		identityVerifier.AddWithOptions(batch, scheme.members[check.SignerIndex].IdentityKey[:], check.Message, check.Signature[:], zip215)
	}
	_, results := batch.Verify(nil)
	return results
}

func (*curveScheme) ReadTicket(proof TicketProof) (Ticket, bool) {
	output, err := ecvrf.ProofToHash(proof[:])
	if err != nil {
		return Ticket{}, false
	}
	return Ticket(output), true
}

func (scheme *curveScheme) VerifyTicket(memberIndex int, input []byte, proof TicketProof) (Ticket, bool) {
	isValid, output := ecvrf.Verify(scheme.members[memberIndex].TicketKey[:], proof[:], input)
	if !isValid {
		return Ticket{}, false
	}
	return Ticket(output), true
}
