package signer

import (
	"crypto/sha512"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer/signertest"
)

var (
	testNetworkID = protocol.Hash{0xaa}
	testSetHash   = protocol.Hash{0xbb}
	testOptions   = Options{OwnerKey: protocol.PublicKey{0xcc}, BlockCount: MinBlockCount, IsSequential: true}
)

// hashKeys implements Keys with a keyed hash.
type hashKeys byte

func (keys hashKeys) SignIdentity(message []byte) protocol.Signature {
	return sha512.Sum512(append([]byte{byte(keys)}, message...))
}

func (keys hashKeys) SignVote(message []byte) (share protocol.VoteShare) {
	signature := keys.SignIdentity(message)
	copy(share[:], signature[:])
	return share
}

func (keys hashKeys) ProveTicket([]byte) protocol.TicketProof {
	return protocol.TicketProof{byte(keys)}
}

// buildRequest uses value as the header hash, or as the digest of a seal for batch round.
func buildRequest(statementType protocol.StatementType, round uint64, value byte) Request {
	statement := protocol.Statement{Type: statementType, MemberSetHash: testSetHash}
	switch statementType {
	case protocol.TypeSeal:
		statement.Batch, statement.Digest = round, protocol.Hash{value}
	case protocol.TypeSkip, protocol.TypeAbstain:
		statement.Round = round
	default:
		statement.Round, statement.HeaderHash = round, protocol.Hash{value}
	}
	return Request{Position: Position{Round: round}, Statement: statement, Attachment: []byte{value}}
}

func buildPrepare(round uint64) Request { return buildRequest(protocol.TypePrepare, round, 1) }

// fixture is a signer with in-memory copies.
type fixture struct {
	*Signer
	t     testing.TB
	files [2]*signertest.File
}

func newFixture(t testing.TB) *fixture {
	f := &fixture{t: t, files: [2]*signertest.File{{}, {}}}
	for _, file := range f.files {
		require.NoError(t, InitializeLog(file, testOptions))
	}
	return f.restartSigner()
}

func loadFixture(t testing.TB, contents [2][]byte) *fixture {
	return &fixture{t: t, files: [2]*signertest.File{signertest.NewFile(contents[0]), signertest.NewFile(contents[1])}}
}

func (f *fixture) getCopies() [2]File { return [2]File{f.files[0], f.files[1]} }

// getContents pads both copies to their full size.
func (f *fixture) getContents() (contents [2][]byte) {
	for index, file := range f.files {
		contents[index] = make([]byte, MinBlockCount*blockSize)
		copy(contents[index], file.GetContent())
	}
	return contents
}

func (f *fixture) openSigner() (err error) {
	f.Signer, err = Open(testNetworkID, hashKeys(1), f.getCopies(), testOptions)
	return err
}

func (f *fixture) restartSigner() *fixture {
	f.t.Helper()
	require.NoError(f.t, f.openSigner())
	return f
}

func (f *fixture) losePower(random *rand.Rand) {
	for _, file := range f.files {
		file.LosePower(random)
	}
}

func (f *fixture) requireSigned(request Request) Signed {
	f.t.Helper()
	signed, err := f.Sign(request)
	require.NoError(f.t, err)
	return signed
}

func (f *fixture) setKeys(keysBySet map[protocol.Hash]Keys) {
	f.findKeys = func(memberSetHash protocol.Hash) Keys { return keysBySet[memberSetHash] }
}

func (f *fixture) requireUnlogged(request UnloggedRequest) UnloggedResult {
	f.t.Helper()
	result, err := f.SignUnlogged(request)
	require.NoError(f.t, err)
	return result
}

func (f *fixture) requireRefused(request Request, expected error) {
	f.t.Helper()
	signed, err := f.Sign(request)
	require.ErrorIs(f.t, err, expected)
	require.Zero(f.t, signed)
}

// signRounds signs and releases a prepare vote in each round.
func (f *fixture) signRounds(firstRound, lastRound uint64) *fixture {
	for round := firstRound; round <= lastRound; round++ {
		f.Release(f.GetSequence())
		f.requireSigned(buildPrepare(round))
	}
	f.Release(f.GetSequence())
	return f
}

// requireIntact checks that the log is not lost and protects the prepare votes up to lastRound.
func (f *fixture) requireIntact(lastRound uint64) {
	f.t.Helper()
	require.False(f.t, f.IsLost())
	f.requireRefused(buildRequest(protocol.TypePrepare, lastRound, 2), ErrConflict)
	for round := range lastRound {
		require.True(f.t, f.Contains(Position{Round: round + 1}, buildPrepare(round+1).Statement), "round=%d", round+1)
	}
}

func computeRecordOffset(startBlock uint64) int {
	return (superblockCount + int(startBlock)%(MinBlockCount-superblockCount)) * blockSize
}
