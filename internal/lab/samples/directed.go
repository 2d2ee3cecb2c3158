package samples

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"
	"unicode/utf16"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

const year10000UnixMillis = 253_402_300_800_000

// The directed cases are correctly signed, so that each isolates one rule that no random mutant reaches.
func (b *corpusBuilder) addDirectedCases() {
	b.addCertificateCases()
	b.addAnswerCases()
	b.addEvidenceCases()
	b.addHandoverCases()
	b.addGenesisCases()
	b.addVersion2Cases()
	b.addVersion3Cases()
}

// certifyEdited returns the header of batch after edit, signed by a quorum of its member set.
func (b *corpusBuilder) certifyEdited(batch int, edit func(*protocol.Header)) *protocol.LeaderCertificate {
	header, network := cloneValue(&b.Chain[batch-1].Header), b.Networks[min((batch-1)/8, len(b.Networks)-1)]
	edit(header)
	return network.CertifyHeader(header, network.ListQuorum()...)
}

func (b *corpusBuilder) addCertificateCases() {
	for number, network := range b.Networks {
		indexes := b.random.Perm(len(network.Keys))
		for signerCount := 1; signerCount <= len(indexes); signerCount++ {
			certificate := network.CertifyHeader(&b.Chain[8*number+1].Header, indexes[:signerCount]...)
			b.addValue(fmt.Sprintf("certificate: %d signers in member set %d", signerCount, number), TrustHandovers, certificate)
		}
	}
	edits := map[string]func(*protocol.Header){
		"another leader":              func(h *protocol.Header) { h.Leader = 4 },
		"another seed":                func(h *protocol.Header) { h.Seed[0]++ },
		"unreduced ticket scalar":     func(h *protocol.Header) { addGroupOrder(h.TicketProof[48:]) },
		"convicted of another size":   func(h *protocol.Header) { h.Convicted = protocol.NewBitmap(9) },
		"excluded of another size":    func(h *protocol.Header) { h.Excluded = protocol.NewBitmap(0) },
		"round above 2^53":            func(h *protocol.Header) { h.Round = 1<<53 + 1 },
		"highest round":               func(h *protocol.Header) { h.Round = math.MaxUint64 },
		"round 1":                     func(h *protocol.Header) { h.Round = 1 },
		"time before the start":       func(h *protocol.Header) { h.TimeUnixMillis = -1234 },
		"time a day later":            func(h *protocol.Header) { h.TimeUnixMillis += 86_400_000 },
		"the last time of 9999":       func(h *protocol.Header) { h.TimeUnixMillis = year10000UnixMillis - 1 },
		"the year 10000":              func(h *protocol.Header) { h.TimeUnixMillis = year10000UnixMillis },
		"the lowest time":             func(h *protocol.Header) { h.TimeUnixMillis = math.MinInt64 },
		"another anchors root":        func(h *protocol.Header) { h.AnchorsRoot[0]++ },
		"coordinator is not a member": func(h *protocol.Header) { h.Coordinator = 99 },
	}
	for _, name := range listSortedKeys(edits) {
		for _, batch := range []int{3, 8, 11, 43, 59} {
			b.addValue(fmt.Sprintf("certificate: batch %d with %s", batch, name), TrustHandovers, b.certifyEdited(batch, edits[name]))
		}
		b.addValue("certificate: before any handover with "+name, TrustGenesis, b.certifyEdited(3, edits[name]))
	}
	for _, name := range listSortedKeys(b.points.VoteSignatures) {
		certificate := cloneValue(b.Chain[0])
		certificate.Signature = b.points.VoteSignatures[name]
		b.addValue("certificate: signature "+name, TrustHandovers, certificate)
	}
	for _, name := range listSortedKeys(b.points.EdwardsKeys) {
		point := b.points.EdwardsKeys[name]
		b.addValue("certificate: Gamma "+name, TrustHandovers, b.certifyEdited(3, func(h *protocol.Header) { copy(h.TicketProof[:], point[:]) }))
	}
	network := b.Networks[0]
	for _, size := range []int{6, 8, 16} {
		certificate := cloneValue(b.Chain[0])
		certificate.Signers = protocol.NewBitmap(size, network.ListQuorum()...)
		b.addValue(fmt.Sprintf("certificate: signers of size %d", size), TrustHandovers, certificate)
	}
	for _, voteType := range []protocol.StatementType{protocol.TypePrepare, protocol.TypeCommit} {
		certificate := cloneValue(b.Chain[0])
		certificate.VoteRound += 3
		vote := certificate.BuildCommit().Statement
		vote.Type = voteType
		certificate.Signature = network.SignStatement(vote, network.ListQuorum()...).VoteSignature
		b.addValue(fmt.Sprintf("certificate: %s votes of a later round", voteType), TrustHandovers, certificate)
	}
	for _, trust := range []TrustLevel{TrustGenesis, TrustHandovers} {
		b.addValue("certificate: batch 9 by the genesis set", trust, network.BuildChain(9, nil)[8])
	}
}

// addGroupOrder adds the order of edwards25519's prime subgroup to a little-endian scalar.
func addGroupOrder(scalar []byte) {
	order := [32]byte{0xed, 0xd3, 0xf5, 0x5c, 0x1a, 0x63, 0x12, 0x58, 0xd6, 0x9c, 0xf7, 0xa2, 0xde, 0xf9, 0xde, 0x14, 31: 0x10}
	carry := 0
	for index := range order {
		carry += int(scalar[index]) + int(order[index])
		scalar[index], carry = byte(carry), carry>>8
	}
}

// addAnswerCases covers rounds, seals and receipts.
func (b *corpusBuilder) addAnswerCases() {
	retried := requireValue(document.NewCertificate(b.Trust, b.Chain[RetriedBatch-1]))
	for round := uint64(RetriedBatch - 1); round <= RetriedBatch+3; round++ {
		for _, template := range []uint64{RetriedBatch, RetriedBatch + 2} {
			answer := requireValue(document.NewFinalRound(template, retried))
			answer.Round = round
			b.addCase(fmt.Sprintf("round: %d as %s", round, answer.Status), TrustHandovers, document.Encode(answer))
		}
	}
	b.addCase("round: not final", TrustHandovers, document.Encode(document.NewOpenRound(40, document.RoundLeaderless, "no_quorum")))

	for batch := 1; batch <= 3; batch++ {
		b.addValue(fmt.Sprintf("seal: final from batch %d", batch), TrustHandovers, &protocol.SealProof{IsFinal: true, Certificate: *b.Chain[batch-1]})
	}
	late := b.certifyEdited(59, func(h *protocol.Header) { h.TimeUnixMillis = year10000UnixMillis })
	b.addValue("seal: final in the year 10000", TrustHandovers, &protocol.SealProof{IsFinal: true, Certificate: *late})
	sealed := b.Chain[9]
	b.addValue("seal: open without a digest", TrustHandovers, &protocol.SealProof{Certificate: *sealed})
	for signerIndex := range b.Networks[1].Keys {
		claim := &protocol.SealClaim{Signature: b.Networks[1].SignStatement(sealed.Header.BuildSealStatement(protocol.Hash{}), signerIndex).Signature}
		b.addValue(fmt.Sprintf("seal: signed by index %d", signerIndex), TrustHandovers, &protocol.SealProof{Certificate: *sealed, Claim: claim})
		addGroupOrder(claim.Signature[32:])
		b.addValue(fmt.Sprintf("seal: unreduced scalar by index %d", signerIndex), TrustHandovers, &protocol.SealProof{Certificate: *sealed, Claim: claim})
	}

	receipt := protocol.Receipt{Leaf: stampedLeaves[0]}
	for root := receipt.Leaf.ComputeHash(); len(receipt.Paths) <= protocol.MaxReceiptPathCount; root = protocol.LeafRoot.HashLeaf(root) {
		receipt.Certificate = *b.certifyEdited(3, func(h *protocol.Header) { h.StampsRoot = root })
		if len(receipt.Paths) == 0 {
			b.addValue("receipt: no path", TrustHandovers, &receipt)
		}
		receipt.Paths = append(receipt.Paths, protocol.Path{TreeSize: 1})
		rendered := document.NewReceipt(requireValue(document.NewCertificate(b.Trust, &receipt.Certificate)), receipt.Leaf, receipt.Paths)
		b.addCase(fmt.Sprintf("receipt: %d nested trees", len(receipt.Paths)), TrustHandovers, document.Encode(rendered))
	}
}

// addEvidenceCases pairs every two statement types, with one difference each.
func (b *corpusBuilder) addEvidenceCases() {
	network := b.Networks[1]
	edits := map[string]func(*protocol.Statement){
		"same fields":              func(*protocol.Statement) {},
		"another header":           func(s *protocol.Statement) { s.HeaderHash[0]++ },
		"another digest":           func(s *protocol.Statement) { s.Digest[0]++ },
		"another round and header": func(s *protocol.Statement) { s.Round, s.HeaderHash[0] = 1, 1 },
		"another batch and digest": func(s *protocol.Statement) { s.Batch, s.Digest[0] = 1, 1 },
		"another member set": func(s *protocol.Statement) {
			s.MemberSetHash, s.HeaderHash[0], s.Digest[0] = b.Networks[2].Verifier.MemberSetHash, 1, 1
		},
	}
	for firstType := protocol.TypePrepare; firstType <= protocol.TypeAbstain; firstType++ {
		for secondType := protocol.TypePrepare; secondType <= protocol.TypeAbstain; secondType++ {
			for _, name := range listSortedKeys(edits) {
				first := protocol.Statement{Type: firstType, MemberSetHash: network.Verifier.MemberSetHash, Round: 12, Batch: 10}
				second := first
				second.Type = secondType
				edits[name](&second)
				for _, signers := range [][2][]int{{{4}, {4}}, {{4}, {5}}, {{4, 5, 7}, {4, 7}}} {
					evidence := &protocol.Evidence{First: *network.SignStatement(first, signers[0]...), Second: *network.SignStatement(second, signers[1]...)}
					b.addValue(fmt.Sprintf("evidence: %s by %v, %s by %v, %s", firstType, signers[0], secondType, signers[1], name), TrustHandovers, evidence)
				}
			}
		}
	}
	b.addAbstentionCases()
}

// addAbstentionCases pairs abstentions with each vote type, with signer counts on both sides of both thresholds.
func (b *corpusBuilder) addAbstentionCases() {
	network := b.Networks[1]
	quorumSize := network.Verifier.QuorumSize
	signers := append(network.ListQuorum(), quorumSize)
	signVote := func(voteType protocol.StatementType, round uint64, signerCount int) protocol.SignedStatement {
		return *network.SignStatement(protocol.Statement{Type: voteType, MemberSetHash: network.Verifier.MemberSetHash, Round: round}, signers[:signerCount]...)
	}
	others := []protocol.SignedStatement{signVote(protocol.TypeCommit, 12, quorumSize-1), signVote(protocol.TypeCommit, 13, quorumSize)}
	for _, voteType := range protocol.VoteTypes {
		others = append(others, signVote(voteType, 12, quorumSize))
	}
	for _, abstentionCount := range []int{quorumSize, quorumSize + 1} {
		abstentions := signVote(protocol.TypeAbstain, 12, abstentionCount)
		for _, other := range others {
			name := fmt.Sprintf("evidence: %d abstentions in round 12, %d %s votes in round %d", abstentionCount, other.Signers.CountMembers(), other.Type, other.Round)
			b.addValue(name, TrustHandovers, &protocol.Evidence{First: abstentions, Second: other})
			b.addValue(name+", reversed", TrustHandovers, &protocol.Evidence{First: other, Second: abstentions})
		}
	}
}

func (b *corpusBuilder) addHandoverCases() {
	network, valid := b.Networks[0], b.Trust.ListHandovers()[0]
	old := network.Verifier.MemberSet
	freshKeys := b.Networks[2].Keys[0]
	// The update removes member 1, rotates 2 and 5, and adds 7 and 8.
	replaceRotation := func(update *protocol.SetUpdate, ownerIndex int, name string, keySequence uint32) {
		update.Updated[0].MemberRecord = network.Owners[ownerIndex].SignMemberRecord(name, keySequence, freshKeys)
	}
	edits := map[string]func(*protocol.SetUpdate){
		"no edit":                  func(*protocol.SetUpdate) {},
		"number skipped":           func(u *protocol.SetUpdate) { u.Number++ },
		"change counter unchanged": func(u *protocol.SetUpdate) { u.ChangeCounter-- },
		"change counter skipped":   func(u *protocol.SetUpdate) { u.ChangeCounter++ },
		"next id too high":         func(u *protocol.SetUpdate) { u.NextMemberID++ },
		"id skipped":               func(u *protocol.SetUpdate) { u.Updated[3].ID, u.NextMemberID = 9, 10 },
		"another seal lag":         func(u *protocol.SetUpdate) { u.Parameters.SealLag++ },
		"another period":           func(u *protocol.SetUpdate) { u.Parameters.PeriodMillis = 20 },
		"period too short":         func(u *protocol.SetUpdate) { u.Parameters.PeriodMillis = 19 },
		"removed twice":            func(u *protocol.SetUpdate) { u.Removed = []protocol.MemberID{1, 1} },
		"removed descending":       func(u *protocol.SetUpdate) { u.Removed = []protocol.MemberID{4, 1} },
		"removed unknown":          func(u *protocol.SetUpdate) { u.Removed = []protocol.MemberID{1, 40} },
		"removed and updated":      func(u *protocol.SetUpdate) { u.Removed = []protocol.MemberID{1, 2} },
		"four members remain":      func(u *protocol.SetUpdate) { u.Removed = []protocol.MemberID{0, 1, 3, 4, 6} },
		"three members remain": func(u *protocol.SetUpdate) {
			u.Removed, u.Updated = []protocol.MemberID{0, 1, 2, 3, 4, 6}, u.Updated[1:]
		},
		"updated descending":         func(u *protocol.SetUpdate) { slices.Reverse(u.Updated) },
		"updated without difference": func(u *protocol.SetUpdate) { u.Updated[0] = old.Members[2] },
		"reinstated":                 func(u *protocol.SetUpdate) { u.Reinstated = []protocol.MemberID{0, 3} },
		"reinstated descending":      func(u *protocol.SetUpdate) { u.Reinstated = []protocol.MemberID{3, 0} },
		"reinstated leaver":          func(u *protocol.SetUpdate) { u.Reinstated = []protocol.MemberID{1} },
		"reinstated joiner":          func(u *protocol.SetUpdate) { u.Reinstated = []protocol.MemberID{7} },
		"rotation skips a sequence":  func(u *protocol.SetUpdate) { replaceRotation(u, 2, old.Members[2].Name, 5) },
		"rotation keeps a sequence":  func(u *protocol.SetUpdate) { replaceRotation(u, 2, old.Members[2].Name, 0) },
		"rotation renames":           func(u *protocol.SetUpdate) { replaceRotation(u, 2, "Renamed", 1) },
		"rotation changes the owner": func(u *protocol.SetUpdate) { replaceRotation(u, 1, old.Members[2].Name, 1) },
		"invalid owner signature":    func(u *protocol.SetUpdate) { u.Updated[2].OwnerSignature[0]++ },
		"joiner copies a member":     func(u *protocol.SetUpdate) { u.Updated[2].MemberRecord = old.Members[0].MemberRecord },
		"leaver joins again":         func(u *protocol.SetUpdate) { u.Updated[2].MemberRecord = old.Members[1].MemberRecord },
		"only rotations": func(u *protocol.SetUpdate) {
			u.Removed, u.Updated, u.NextMemberID, u.ChangeCounter = nil, u.Updated[:2], 7, 0
		},
		"only rotations, counted": func(u *protocol.SetUpdate) { u.Removed, u.Updated, u.NextMemberID = nil, u.Updated[:2], 7 },
		"no difference":           func(u *protocol.SetUpdate) { u.Removed, u.Updated, u.NextMemberID, u.ChangeCounter = nil, nil, 7, 0 },
	}
	for _, name := range listSortedKeys(edits) {
		handover := cloneValue(valid)
		edits[name](&handover.Update)
		handover.Certificate = *b.certifyEdited(8, func(h *protocol.Header) { h.NextMemberSetHash = computeUpdatedSetHash(old, &handover.Update) })
		b.addValue("handover: "+name, TrustGenesis, handover)
		b.addValue("handover: after the trusted one, "+name, TrustHandovers, handover)
	}
	b.addValue("handover: before the epoch's end", TrustGenesis, &protocol.Handover{Certificate: *b.Chain[6], Update: valid.Update})
	b.addValue("handover: without a quorum", TrustGenesis,
		&protocol.Handover{Certificate: *network.CertifyHeader(&valid.Certificate.Header, network.ListQuorum()[1:]...), Update: valid.Update})
	b.addValue("handover: out of order", TrustGenesis, b.Trust.ListHandovers()[1])
	b.addValue("handover: another header for the trusted set", TrustHandovers,
		&protocol.Handover{Certificate: *b.certifyEdited(8, func(h *protocol.Header) { h.AnchorsRoot[0]++ }), Update: valid.Update})
}

// computeUpdatedSetHash applies update even if it is not canonical, which Verifier.ApplyUpdate refuses.
func computeUpdatedSetHash(old *protocol.MemberSet, update *protocol.SetUpdate) protocol.Hash {
	kept := slices.DeleteFunc(slices.Clone(old.Members), func(member protocol.Member) bool {
		return slices.Contains(update.Removed, member.ID) || slices.ContainsFunc(update.Updated, func(other protocol.Member) bool { return other.ID == member.ID })
	})
	next := protocol.MemberSet{
		Number: update.Number, PreviousHash: old.ComputeHash(), ChangeCounter: update.ChangeCounter, NextMemberID: update.NextMemberID,
		Parameters: update.Parameters, Members: append(kept, update.Updated...), Reinstated: update.Reinstated,
	}
	slices.SortFunc(next.Members, func(a, b protocol.Member) int { return cmp.Compare(a.ID, b.ID) })
	return next.ComputeHash()
}

func (b *corpusBuilder) addGenesisCases() {
	network := b.Networks[0]
	addGenesis := func(name string, parameters protocol.Parameters, memberCount int, editFirst func(*document.Member)) {
		var members []*document.Member
		for _, member := range b.Genesis.Members[:memberCount] {
			members = append(members, document.NewMember(member.MemberRecord, member.AddressRecord))
		}
		editFirst(members[0])
		members[0].OwnerSignature = network.Owners[0].SignMessage(members[0].BuildMessage())
		b.addCase("genesis: "+name, TrustNone, document.Encode(document.NewGenesis(network.Genesis.StartTimeUnixMillis, parameters, members)))
	}
	addEdit := func(name string, editFirst func(*document.Member)) {
		addGenesis(name, b.Genesis.Parameters, 4, editFirst)
	}
	addGenesis("three members", b.Genesis.Parameters, 3, func(*document.Member) {})
	for _, p := range [][4]uint32{
		{20, 1, 4, 4}, {19, 1, 4, 4}, {20, 0, 4, 4}, {20, 1, 3, 1}, {20, 1, 4, 5}, {20, 1, 4, 0},
		{3_600_000, 3_600_000, 9, 8}, {3_600_001, 1, 9, 8}, {20, 3_600_001, 9, 8}, {20, 1, 9, 9},
	} {
		parameters := protocol.Parameters{PeriodMillis: p[0], MaxTimeErrorMillis: p[1], EpochLength: p[2], SealLag: p[3]}
		addGenesis(fmt.Sprintf("parameters %v", p), parameters, 4, func(*document.Member) {})
	}
	for _, name := range []string{"", " a", "a ", "a b", "a\tb", "a\u00a0b", "a\u202eb", "e\u0301", "\ue000", "\U0002EBE0", "\U0002EBF0", memberNames[1], strings.Repeat("é", 64), strings.Repeat("é", 64) + "a"} {
		addEdit(fmt.Sprintf("name %+.20q of %d bytes", name, len(name)), func(m *document.Member) { m.Name = name })
	}
	for _, address := range []string{"[::1]:7000", "::1:7000", "[a]:007", "[a]b:1", "a]:1", "[]:1", ":1", "a", "a:", "a:0", "a:65535", "a:65536", "a:+1", "a b:1", "é:1"} {
		addEdit(fmt.Sprintf("address %q", address), func(m *document.Member) { m.AddressRecord = network.Keys[0].SignAddress(address, math.MaxUint64) })
	}
	addEdit("a name with two replacement characters", func(m *document.Member) { m.Name = "a\ufffd\ufffd" })
	b.addUnpairedSurrogates(b.cases[len(b.cases)-1].Content)
	other := b.Genesis.Members[1]
	addEdit("another member's address record", func(m *document.Member) { m.AddressRecord = other.AddressRecord })
	addEdit("another member's ticket key", func(m *document.Member) { m.TicketKey = other.TicketKey })
	addEdit("identity key as ticket key", func(m *document.Member) { m.TicketKey = m.IdentityKey })
	addEdit("a possession proof for another owner", func(m *document.Member) {
		m.VoteKey, m.Possession = b.Genesis.Members[6].VoteKey, b.Genesis.Members[6].Possession
	})
	addEdit("a vote as possession proof", func(m *document.Member) {
		m.Possession, _ = network.Verifier.Scheme.AggregateShares([]protocol.VoteShare{network.Keys[0].SignVote(m.BuildPossessionMessage())})
	})
	for _, name := range listSortedKeys(b.points.EdwardsKeys) {
		point := b.points.EdwardsKeys[name]
		addEdit("ticket key "+name, func(m *document.Member) { m.TicketKey = point })
		addEdit("identity key "+name, func(m *document.Member) {
			// Under ZIP 215, a signature of zero bytes is valid for a key of small order.
			m.IdentityKey, m.AddressRecord.IdentityKey, m.AddressRecord.Signature = point, point, protocol.Signature{}
		})
	}
	for _, name := range listSortedKeys(b.points.VoteKeys) {
		addEdit("vote key "+name, func(m *document.Member) {
			m.VoteKey, m.Possession = b.points.VoteKeys[name], b.points.VoteSignatures["identity"]
		})
	}
	for _, name := range listSortedKeys(b.points.VoteSignatures) {
		addEdit("possession "+name, func(m *document.Member) { m.Possession = b.points.VoteSignatures[name] })
	}
	for _, startTime := range []string{
		"2027-01-01T01:30:00+01:30", "2027-01-01T00:00:00.0009Z", "2027-01-01T00:00:00", "2027-01-01 00:00:00Z", "2026-12-32T00:00:00Z",
		"2027-01-01 01:00 +01", "2026-12-31t18:30:00,0009-0530", " 2027-01-01 00:00:00 UTC\n", "2027-01-01T00:00z", "2027-01-01T00:00.0Z", "2026-12-31T24:00Z",
		"2027-01-01 00:00 GMT", "2027-01-01T00:00Z\u00a0", "2027-01-01T00:00+00:",
	} {
		genesis := *b.Genesis
		genesis.StartTime = startTime
		b.addCase("genesis: start time "+startTime, TrustNone, document.Encode(&genesis))
	}
}

// addUnpairedSurrogates adds genesis in UTF-16, with surrogates in place of its two consecutive U+FFFD.
func (b *corpusBuilder) addUnpairedSurrogates(genesis []byte) {
	before, after, _ := strings.Cut(string(genesis), "\ufffd\ufffd")
	for _, surrogates := range [][]uint16{{0xdc00, 0xdc00}, {0xd800, 0xd800}, {0xdc00, 0xd800}, {0xd800, 0xdc00}, {0xdc00, 0xdc00, 0xdc00}, {0xd800}} {
		units := slices.Concat(utf16.Encode([]rune("\ufeff"+before)), surrogates, utf16.Encode([]rune(after)))
		b.addCase(fmt.Sprintf("genesis: surrogates %x", surrogates), TrustNone, requireValue(binary.Append(nil, binary.LittleEndian, units)))
	}
}
