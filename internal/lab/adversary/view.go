package adversary

import (
	"cmp"
	"slices"
	"time"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/wire"
)

const (
	retainedHeaderCount = 32
	// retainedSignatureCount bounds the caches that make a retransmission cost no signature.
	retainedSignatureCount = 32
)

type knownHeader struct {
	*protocol.Header
	hash protocol.Hash
}

// view holds what a liar has learned from the messages in both directions.
type view struct {
	verifiers         map[protocol.Hash]*protocol.Verifier
	verifiersByNumber map[uint32]*protocol.Verifier
	keys              map[protocol.MemberID]signer.Keys
	signJointVote     func(ids []protocol.MemberID, message []byte) protocol.VoteShare

	// progress is that of the engine's latest message, and verifier that of its member set.
	progress wire.Progress
	verifier *protocol.Verifier
	// liars, honest and each of halves are in ascending order.
	liars, honest []protocol.MemberID
	halves        [2][]protocol.MemberID
	side          []protocol.MemberID

	// headers holds the latest proposed or certified headers, oldest first.
	headers []knownHeader
	// anchors holds each honest member's latest anchor.
	anchors map[protocol.MemberID]*protocol.Anchor
	rounds  [retainedRoundCount]roundView
	// order caches getOrder for the epoch of orderSeed.
	order      protocol.CoordinatorOrder
	orderSeed  protocol.Hash
	collectors collectorView
	// delays holds the one-way delay to each member, and maxDelay the longest so far.
	delays   map[protocol.MemberID]time.Duration
	maxDelay time.Duration

	shares           map[signedMessage]protocol.VoteShare
	anchorSignatures map[signedMessage]protocol.Signature
}

type signedMessage struct {
	signer  protocol.MemberID
	message string
}

func signOnce[Signature any](cache map[signedMessage]Signature, id protocol.MemberID, message []byte, sign func([]byte) Signature) Signature {
	key := signedMessage{id, string(message)}
	signature, isCached := cache[key]
	if !isCached {
		if len(cache) == retainedSignatureCount {
			clear(cache)
		}
		signature = sign(message)
		cache[key] = signature
	}
	return signature
}

func newView(genesis *protocol.Verifier, keys map[protocol.MemberID]signer.Keys) view {
	v := view{
		verifiers:         map[protocol.Hash]*protocol.Verifier{genesis.MemberSetHash: genesis},
		verifiersByNumber: make(map[uint32]*protocol.Verifier),
		keys:              keys,
		anchors:           make(map[protocol.MemberID]*protocol.Anchor),
		delays:            make(map[protocol.MemberID]time.Duration),
		shares:            make(map[signedMessage]protocol.VoteShare),
		anchorSignatures:  make(map[signedMessage]protocol.Signature),
	}
	v.enterMemberSet(genesis)
	v.noteHeader(genesis.BuildGenesisHeader())
	v.getOrder()
	return v
}

func (v *view) isLiar(id protocol.MemberID) bool { return v.keys[id] != nil }

func (v *view) followProgress(progress wire.Progress) {
	v.progress = progress
	if next := v.verifiersByNumber[progress.SetNumber]; next != nil && next != v.verifier {
		v.enterMemberSet(next)
	}
}

func (v *view) enterMemberSet(verifier *protocol.Verifier) {
	ids := make([]protocol.MemberID, verifier.GetMemberCount())
	for index, member := range verifier.MemberSet.Members {
		ids[index] = member.ID
	}
	v.verifier, v.rounds = verifier, [retainedRoundCount]roundView{}
	v.liars, v.honest = splitMembers(ids, v.isLiar)
	v.splitHonest()
}

// splitHonest makes the first half the larger, which has a quorum with f liars.
func (v *view) splitHonest() {
	middle := (len(v.honest) + 1) / 2
	v.halves = [2][]protocol.MemberID{v.honest[:middle], v.honest[middle:]}
	if len(v.side) > 0 {
		v.halves[0], v.halves[1] = splitMembers(v.honest, func(id protocol.MemberID) bool { return slices.Contains(v.side, id) })
	}
}

func (v *view) noteMessage(now consensus.Instant, from protocol.MemberID, message *wire.Message) {
	switch body := message.Body.(type) {
	case *wire.AnchorBundle:
		for _, anchor := range body.ListAnchors() {
			v.noteMessage(now, anchor.Member, &wire.Message{Progress: message.Progress, Body: &anchor})
		}
	case *wire.Anchor:
		if !v.isLiar(from) {
			v.anchors[from] = &body.Anchor
		}
		if round := v.getRound(body.Round); round.anchoredAt == 0 && body.Round == message.Progress.Round {
			round.anchoredAt = now.Monotonic - v.delays[from]
		}
	case *wire.Proposal:
		if round := v.getRound(body.Statement.Round); v.isLiar(from) {
			round.isLying, round.coordinator, round.anchoredAt = true, from, cmp.Or(round.anchoredAt, now.Monotonic)
		}
		v.noteNamedHeader(body.Statement.HeaderHash, &body.Header)
	case *wire.ForwardedProposal:
		v.noteMessage(now, body.Coordinator, &wire.Message{Body: &body.Proposal})
	case *wire.Certificate:
		v.noteNamedHeader(body.HeaderHash, body.Header)
	case *wire.Chain:
		for index := range body.Commits {
			v.noteHeader(&body.Commits[index].Header)
		}
	}
}

func (v *view) noteNamedHeader(hash protocol.Hash, header *protocol.Header) {
	if header != nil && v.findHeader(hash) == nil {
		v.noteHeader(header)
	}
}

func (v *view) noteHeader(header *protocol.Header) {
	if hash := header.ComputeHash(); v.findHeader(hash) == nil {
		v.headers = append(v.headers[max(0, len(v.headers)+1-retainedHeaderCount):], knownHeader{header, hash})
	}
}

func (v *view) findHeader(hash protocol.Hash) *protocol.Header {
	for _, known := range slices.Backward(v.headers) {
		if known.hash == hash {
			return known.Header
		}
	}
	return nil
}

// findBatch returns the latest known header of batch, which is usually the committed one, or nil.
func (v *view) findBatch(batch uint64) *protocol.Header {
	for _, known := range slices.Backward(v.headers) {
		if known.Batch == batch {
			return known.Header
		}
	}
	return nil
}

// deriveChild returns nil if parent is nil or its member set is unknown.
func (v *view) deriveChild(parent *protocol.Header) *protocol.Header {
	if parent == nil || v.verifiers[parent.MemberSetHash] == nil || parent.MemberSetHash != v.verifier.MemberSetHash && parent.NextMemberSetHash != v.verifier.MemberSetHash {
		return nil
	}
	return v.verifier.DeriveChild(parent, v.verifiers[parent.MemberSetHash])
}

func (v *view) getIndex(id protocol.MemberID) int {
	index, _ := v.verifier.MemberSet.FindIndex(id)
	return index
}

func (v *view) scalePeriod(factor float64) time.Duration {
	return time.Duration(factor * float64(v.verifier.MemberSet.Parameters.GetPeriod()))
}

// scaleBoundMillis returns factor times the bound on the certified time's error.
func (v *view) scaleBoundMillis(factor float64) int64 {
	return int64(factor * float64(v.verifier.MemberSet.Parameters.MaxTimeErrorMillis))
}

func (v *view) signVote(id protocol.MemberID, statement protocol.Statement) protocol.VoteShare {
	return signOnce(v.shares, id, statement.BuildMessage(v.verifier.NetworkID), v.keys[id].SignVote)
}

func (v *view) signIdentity(id protocol.MemberID, statement protocol.Statement) protocol.Signature {
	return v.keys[id].SignIdentity(statement.BuildMessage(v.verifier.NetworkID))
}

// signAnchor returns anchor with the signature of anchor.Member, which must be a liar.
func (v *view) signAnchor(anchor protocol.Anchor) protocol.Anchor {
	message := anchor.BuildMessage(v.verifier.NetworkID, v.verifier.MemberSetHash)
	anchor.Signature = signOnce(v.anchorSignatures, anchor.Member, message, v.keys[anchor.Member].SignIdentity)
	return anchor
}

func (v *view) buildStatement(statementType protocol.StatementType, round uint64, headerHash protocol.Hash) protocol.Statement {
	return protocol.Statement{Type: statementType, MemberSetHash: v.verifier.MemberSetHash, Round: round, HeaderHash: headerHash}
}

// aggregateVotes adds the votes of the first liarCount liars to honestShares.
func (v *view) aggregateVotes(statement protocol.Statement, honestShares []protocol.MemberShare, liarCount int) protocol.SignedStatement {
	signed := protocol.SignedStatement{Statement: statement, Signers: protocol.NewBitmap(v.verifier.GetMemberCount())}
	var shares []protocol.VoteShare
	for _, share := range honestShares {
		signed.Signers.Add(share.SignerIndex)
		shares = append(shares, share.Share)
	}
	for _, id := range v.liars[:liarCount] {
		signed.Signers.Add(v.getIndex(id))
		if v.signJointVote == nil {
			shares = append(shares, v.signVote(id, statement))
		}
	}
	if v.signJointVote != nil && liarCount > 0 {
		shares = append(shares, v.signJointVote(v.liars[:liarCount], statement.BuildMessage(v.verifier.NetworkID)))
	}
	signed.VoteSignature, _ = v.verifier.Scheme.AggregateShares(shares)
	return signed
}

// forgeCertificate returns the coalition's aggregate vote. With isPadded, the
// bitmap names every member and the signature is invalid; without, the signature
// is valid and the signers are too few.
func (v *view) forgeCertificate(statement protocol.Statement, isPadded bool) protocol.SignedStatement {
	forged := v.aggregateVotes(statement, nil, min(len(v.liars), v.verifier.QuorumSize-1))
	if isPadded {
		fillBitmap(forged.Signers)
	}
	return forged
}

func fillBitmap(bitmap protocol.Bitmap) {
	for index := range bitmap.GetSize() {
		bitmap.Add(index)
	}
}
