package protocol_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/slowtest"
)

func TestVerifyCertificateAtQuorumAndBelow(t *testing.T) {
	network := getLargeNetwork()
	certificate := network.BuildChain(1, nil)[0]
	require.Equal(t, 200, certificate.Signers.CountMembers())
	require.Len(t, codec.Encode(certificate), 596)
	require.NoError(t, network.Verifier.VerifyCertificate(certificate))
	err := network.Verifier.VerifyCertificate(network.CertifyHeader(&certificate.Header, listIndexes(0, 199)...))
	require.ErrorIs(t, err, protocol.ErrNoQuorum)
	require.ErrorContains(t, err, "signerCount=199, expected at least 200")
}

func TestRefuseCertificateWithAnyByteChanged(t *testing.T) {
	slowtest.SkipIfShort(t)
	network := getLargeNetwork()
	verifyEncoding := func(encoded []byte) error {
		certificate, err := decodeValue[protocol.LeaderCertificate](encoded)
		if err == nil {
			_, err = network.Trust.VerifyCertificate(certificate)
		}
		return err
	}
	for _, sealDigest := range []*protocol.Hash{nil, {}} {
		encoded := codec.Encode(network.BuildChain(1, func(header *protocol.Header) { header.SealDigest = sealDigest })[0])
		require.NoError(t, verifyEncoding(encoded))
		for offset, mutated := range iterateMutations(encoded, 0x01, 0x20) {
			require.Error(t, verifyEncoding(mutated), "offset=%d", offset)
			require.ErrorIs(t, verifyEncoding(encoded[:offset]), protocol.ErrMalformed)
		}
		require.ErrorIs(t, verifyEncoding(append(encoded, 0)), protocol.ErrMalformed)
	}
}

func TestRefuseCertificateOfAnotherNetwork(t *testing.T) {
	network := getSmallNetwork()
	certificate := network.BuildChain(1, nil)[0]
	_, err := newNetwork(7, 2).Trust.VerifyCertificate(certificate)
	require.ErrorIs(t, err, protocol.ErrUnknownMemberSet)

	sameMembers := cloneGenesis(network)
	sameMembers.StartTimeUnixMillis++
	verifier, err := protocol.NewVerifier(sameMembers)
	require.NoError(t, err)
	require.ErrorIs(t, verifier.VerifyCertificate(certificate), protocol.ErrInvalidSignature)
}

func TestRefuseInvalidHeaderSignedByQuorum(t *testing.T) {
	network := getSmallNetwork()
	for _, test := range []struct {
		expected error
		edit     func(*protocol.Header)
	}{
		{protocol.ErrInvalidTicket, func(header *protocol.Header) { header.Leader++ }},
		{protocol.ErrInvalidTicket, func(header *protocol.Header) { header.Leader = 7 }},
		{protocol.ErrInvalidTicket, func(header *protocol.Header) { header.Batch++ }},
		{protocol.ErrInvalidTicket, func(header *protocol.Header) { header.Seed[0]++ }},
		{protocol.ErrMalformed, func(header *protocol.Header) { header.Convicted = protocol.NewBitmap(8, 7) }},
		{protocol.ErrMalformed, func(header *protocol.Header) { header.Excluded = protocol.NewBitmap(6) }},
	} {
		require.ErrorIs(t, network.Verifier.VerifyCertificate(network.BuildChain(1, test.edit)[0]), test.expected)
	}
}

func TestRefusePrepareVotesAsLeaderCertificate(t *testing.T) {
	network := getSmallNetwork()
	certificate := network.BuildChain(1, nil)[0]
	prepare := certificate.BuildCommit().Statement
	prepare.Type = protocol.TypePrepare
	certificate.Signature = network.SignStatement(prepare, network.ListQuorum()...).VoteSignature
	require.ErrorIs(t, network.Verifier.VerifyCertificate(certificate), protocol.ErrInvalidSignature)
}

func TestRefuseSignerBitmapOfAnotherSize(t *testing.T) {
	network := getLargeNetwork()
	certificate := network.BuildChain(1, nil)[0]
	for _, size := range []int{37 * 8, 299, 301, 304, 39 * 8} {
		certificate.Signers = protocol.NewBitmap(size, network.ListQuorum()...)
		require.ErrorIs(t, network.Verifier.VerifyCertificate(certificate), protocol.ErrMalformed, "size=%d", size)
	}
}

func TestRefuseProposalWithoutExactlyOneSigner(t *testing.T) {
	network := getSmallNetwork()
	proposal := network.SignStatement(buildStatement(network.Verifier, protocol.TypeProposal, 1), 0)
	require.NoError(t, network.Verifier.VerifyStatement(proposal))
	for _, indexes := range [][]int{nil, {1}, {0, 1}, network.ListQuorum()} {
		proposal.Signers = protocol.NewBitmap(7, indexes...)
		require.ErrorIs(t, network.Verifier.VerifyStatement(proposal), protocol.ErrInvalidSignature)
	}
}

func TestVerifySealOfLeaderOnly(t *testing.T) {
	network := getSmallNetwork()
	header, digest := &network.BuildChain(1, nil)[0].Header, protocol.Hash{1}
	for index := range network.Keys {
		claim := &protocol.SealClaim{Digest: digest, Signature: network.SignStatement(header.BuildSealStatement(digest), index).Signature}
		require.Equal(t, protocol.MemberID(index) == header.Leader, network.Verifier.VerifySeal(header, claim) == nil)
		claim.Digest[0]++
		require.ErrorIs(t, network.Verifier.VerifySeal(header, claim), protocol.ErrInvalidSignature)
	}
}

func TestVerifySignaturesIdentifiesInvalidChecks(t *testing.T) {
	network := getSmallNetwork()
	for validMask := range 1 << 4 {
		var checks []protocol.SignatureCheck
		var expected []bool
		for index := range 4 {
			check := protocol.SignatureCheck{SignerIndex: index, Signature: network.Keys[index].SignIdentity(nil)}
			if expected = append(expected, validMask>>index&1 == 1); !expected[index] {
				check.Signature[index*21] ^= 0x80
			}
			checks = append(checks, check)
			require.Equal(t, expected, network.Verifier.Scheme.VerifySignatures(checks))
		}
	}
	require.Empty(t, network.Verifier.Scheme.VerifySignatures(nil))
}

func TestConflictTable(t *testing.T) {
	network := getSmallNetwork()
	verifier := network.Verifier
	// Statements are keyed by type and by the header or digest, a or b, that they name.
	statements := make(map[string]protocol.Statement)
	for statementType := protocol.TypePrepare; statementType <= protocol.TypeSeal; statementType++ {
		for _, content := range []byte("ab") {
			statements[statementType.String()+":"+string(content)] = buildStatement(verifier, statementType, content)
		}
	}
	delete(statements, "skip:b")
	conflicts := []string{
		"prepare:a prepare:b", "commit:a commit:b", "prepare:a commit:b", "prepare:b commit:a",
		"commit:a skip:a", "commit:b skip:a", "proposal:a proposal:b", "seal:a seal:b",
	}
	for firstName, first := range statements {
		for secondName, second := range statements {
			name := firstName + " " + secondName
			evidence := &protocol.Evidence{First: *network.SignStatement(first, 2), Second: *network.SignStatement(second, 2)}
			accused, err := verifier.VerifyEvidence(evidence)
			if slices.Contains(conflicts, name) || slices.Contains(conflicts, secondName+" "+firstName) {
				require.NoError(t, err, name)
				require.Equal(t, []protocol.MemberID{2}, accused, name)
			} else {
				require.ErrorIs(t, err, protocol.ErrNoConflict, name)
			}
			otherSet, otherRound := second, second
			otherSet.MemberSetHash[0]++
			otherRound.Round, otherRound.Batch = second.Round+1, second.Batch+1
			require.False(t, first.ConflictsWith(&otherSet), name)
			require.False(t, first.ConflictsWith(&otherRound), name)
		}
	}
}

func TestEvidenceAccusesCommonSignersOnly(t *testing.T) {
	network := getLargeNetwork()
	signCommit := func(content byte, start, end int) *protocol.SignedStatement {
		return network.SignStatement(buildStatement(network.Verifier, protocol.TypeCommit, content), listIndexes(start, end)...)
	}
	first, second := signCommit(1, 0, 200), signCommit(2, 100, 300)
	require.Equal(t, protocol.NewEvidence(first, second), protocol.NewEvidence(second, first))
	accused, err := network.Verifier.VerifyEvidence(protocol.NewEvidence(first, second))
	require.NoError(t, err)
	require.Equal(t, network.Verifier.MemberSet.ListIDs(protocol.NewBitmap(300, listIndexes(100, 200)...)), accused)

	_, err = network.Verifier.VerifyEvidence(protocol.NewEvidence(first, signCommit(2, 200, 210)))
	require.ErrorIs(t, err, protocol.ErrNoConflict)
}

func TestRefuseEvidenceWithAnyByteChanged(t *testing.T) {
	network := getSmallNetwork()
	verifyEncoding := func(encoded []byte) error {
		evidence, err := decodeValue[protocol.Evidence](encoded)
		if err == nil {
			_, err = network.Verifier.VerifyEvidence(evidence)
		}
		return err
	}
	for _, evidence := range listSampleEvidence() {
		encoded := codec.Encode(evidence)
		require.NoError(t, verifyEncoding(encoded))
		for offset, mutated := range iterateMutations(encoded, 0x01, 0x20) {
			require.Error(t, verifyEncoding(mutated), "type=%s offset=%d", evidence.First.Type, offset)
		}
	}
}

func listSampleEvidence() []*protocol.Evidence {
	network := getSmallNetwork()
	signStatement := func(statementType protocol.StatementType, content byte, indexes ...int) *protocol.SignedStatement {
		return network.SignStatement(buildStatement(network.Verifier, statementType, content), indexes...)
	}
	return []*protocol.Evidence{
		protocol.NewEvidence(signStatement(protocol.TypePrepare, 1, 2), signStatement(protocol.TypeCommit, 2, 2)),
		protocol.NewEvidence(signStatement(protocol.TypeCommit, 1, 1, 2, 3), signStatement(protocol.TypeSkip, 0, 2, 3, 4)),
		protocol.NewEvidence(signStatement(protocol.TypeProposal, 1, 2), signStatement(protocol.TypeProposal, 2, 2)),
		protocol.NewEvidence(signStatement(protocol.TypeSeal, 1, 2), signStatement(protocol.TypeSeal, 2, 2)),
	}
}

func BenchmarkVerifyCertificate(b *testing.B) {
	network := getLargeNetwork()
	certificate := network.BuildChain(1, nil)[0]
	for b.Loop() {
		require.NoError(b, network.Verifier.VerifyCertificate(certificate))
	}
}
