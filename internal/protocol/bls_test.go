package protocol_test

import (
	"math/big"
	"math/rand/v2"
	"sync"
	"testing"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	blst "github.com/supranational/blst/bindings/go"

	"laketon.example/laketon/internal/protocol"
)

// offsetSignature adds multiple times the G1 generator to a compressed or uncompressed point.
func offsetSignature(t *testing.T, encoded []byte, multiple int64) *bls.G1Affine {
	var point bls.G1Affine
	require.NoError(t, point.Unmarshal(encoded))
	return point.Add(&point, new(bls.G1Affine).ScalarMultiplicationBase(big.NewInt(multiple)))
}

func aggregateShares(t *testing.T, scheme protocol.Scheme, shares ...protocol.VoteShare) protocol.VoteSignature {
	signature, isValid := scheme.AggregateShares(shares)
	require.True(t, isValid)
	return signature
}

// The reference is blst's FastAggregateVerify, which shares no pairing code with VerifyAggregate.
func TestVerifyAggregateMatchesReference(t *testing.T) {
	network, random := getLargeNetwork(), rand.New(rand.NewPCG(1, 1))
	for _, signerCount := range []int{1, 2, 15, 16, 17, 100, 149, 150, 151, 200, 200, 299, 300} {
		indexes := random.Perm(300)[:signerCount]
		signed := network.SignStatement(buildStatement(network.Verifier, protocol.TypeCommit, byte(signerCount)), indexes...)
		message := signed.BuildMessage(network.Verifier.NetworkID)
		for _, claimed := range [][]int{indexes, indexes[1:], random.Perm(300)[:signerCount], indexes} {
			var keys []*blst.P2Affine
			for _, index := range claimed {
				keys = append(keys, new(blst.P2Affine).Uncompress(network.Genesis.MemberSet.Members[index].VoteKey[:]))
			}
			signers := protocol.NewBitmap(300, claimed...)
			expected := new(blst.P1Affine).Uncompress(signed.VoteSignature[:]).FastAggregateVerify(true, keys, message, []byte(protocol.VoteCiphersuite))
			require.Equal(t, signers.Equal(signed.Signers), expected)
			require.Equal(t, expected, network.Verifier.Scheme.VerifyAggregate(message, signers, signed.VoteSignature), "signerCount=%d", signerCount)
		}
	}
}

func TestRefuseShareCountedTwice(t *testing.T) {
	network, message := getSmallNetwork(), []byte("message")
	scheme, share := network.Verifier.Scheme, network.Keys[0].SignVote(message)
	signature := aggregateShares(t, scheme, share, share, network.Keys[1].SignVote(message))
	require.False(t, scheme.VerifyAggregate(message, protocol.NewBitmap(7, 0, 1), signature))
}

func TestRefuseAggregateWithShareOutsideSubgroup(t *testing.T) {
	network, message := getSmallNetwork(), []byte("message")
	scheme := network.Verifier.Scheme
	signature := aggregateShares(t, scheme, addTorsion(t, network.Keys[0].SignVote(message)).RawBytes(), network.Keys[1].SignVote(message))
	require.False(t, scheme.VerifyAggregate(message, protocol.NewBitmap(7, 0, 1), signature))
}

func TestConvictWithAggregateOfInvalidShares(t *testing.T) {
	network := getSmallNetwork()
	verifier := network.Verifier
	commit := buildStatement(verifier, protocol.TypeCommit, 1)
	message := commit.BuildMessage(verifier.NetworkID)
	var shares []protocol.VoteShare
	for index, multiple := range []int64{5, -5} {
		share := network.Keys[index].SignVote(message)
		shares = append(shares, offsetSignature(t, share[:], multiple).RawBytes())
		require.False(t, verifier.Scheme.VerifyAggregate(message, protocol.NewBitmap(7, index), aggregateShares(t, verifier.Scheme, shares[index])))
	}
	aggregate := &protocol.SignedStatement{Statement: commit, Signers: protocol.NewBitmap(7, 0, 1), VoteSignature: aggregateShares(t, verifier.Scheme, shares...)}
	accused, err := verifier.VerifyEvidence(protocol.NewEvidence(aggregate, network.SignStatement(buildStatement(verifier, protocol.TypeSkip, 0), 1)))
	require.NoError(t, err)
	require.Equal(t, []protocol.MemberID{1}, accused)
}

func TestVerifyWithKeysThatSumToIdentity(t *testing.T) {
	network := getSmallNetwork()
	genesis := cloneGenesis(network)
	var secrets []*blst.SecretKey
	for index, value := range []int64{7, -7} {
		scalar := new(fr.Element).SetInt64(value).Bytes()
		secret := new(blst.SecretKey).Deserialize(scalar[:])
		secrets = append(secrets, secret)
		genesis.MemberSet.Members[index] = editRecord(network, index, func(record *protocol.MemberRecord) {
			record.VoteKey = protocol.VoteKey(new(blst.P2Affine).From(secret).Compress())
			record.Possession = protocol.VoteSignature(new(blst.P1Affine).Sign(secret, record.BuildPossessionMessage(), []byte(protocol.PossessionCiphersuite)).Compress())
		}).MemberSet.Members[index]
	}
	verifier, err := protocol.NewVerifier(genesis)
	require.NoError(t, err)
	scheme, message := verifier.Scheme, []byte("message")
	var shares []protocol.VoteShare
	for index, secret := range secrets {
		shares = append(shares, protocol.VoteShare(new(blst.P1Affine).Sign(secret, message, []byte(protocol.VoteCiphersuite)).Serialize()))
		require.True(t, scheme.VerifyAggregate(message, protocol.NewBitmap(7, index), aggregateShares(t, scheme, shares[index])))
	}
	require.False(t, scheme.VerifyAggregate(message, protocol.NewBitmap(7, 0, 1), aggregateShares(t, scheme, shares...)))

	// The pair can add itself to any aggregate, but cannot add an honest member.
	honestSignature := aggregateShares(t, scheme, network.Keys[2].SignVote(message))
	require.False(t, scheme.VerifyAggregate(message, protocol.NewBitmap(7, 0, 1), honestSignature))
	require.True(t, scheme.VerifyAggregate(message, protocol.NewBitmap(7, 0, 1, 2), honestSignature))
	require.False(t, scheme.VerifyAggregate(message, protocol.NewBitmap(7, 0, 1, 2, 3), honestSignature))
}

func TestVerifyAggregateWithRepeatedSigners(t *testing.T) {
	network := getSmallNetwork()
	scheme := network.Verifier.Scheme
	var group sync.WaitGroup
	for workerIndex := range 4 {
		signed := network.SignStatement(buildStatement(network.Verifier, protocol.TypeCommit, byte(workerIndex)), listIndexes(workerIndex/2, 6)...)
		message := signed.BuildMessage(network.Verifier.NetworkID)
		group.Go(func() {
			for range 5 {
				assert.True(t, scheme.VerifyAggregate(message, signed.Signers, signed.VoteSignature))
				assert.False(t, scheme.VerifyAggregate(message[1:], signed.Signers, signed.VoteSignature))
				// The cached key must not follow a change to the caller's bitmap.
				signed.Signers.Add(6)
				assert.False(t, scheme.VerifyAggregate(message, signed.Signers, signed.VoteSignature))
				signed.Signers.Remove(6)
			}
		})
	}
	group.Wait()
}

func BenchmarkVerifyAggregate(b *testing.B) {
	network, random := getLargeNetwork(), rand.New(rand.NewPCG(1, 1))
	statement := buildStatement(network.Verifier, protocol.TypeCommit, 1)
	message := statement.BuildMessage(network.Verifier.NetworkID)
	first, second := network.SignStatement(statement, random.Perm(300)[:200]...), network.SignStatement(statement, random.Perm(300)[:200]...)
	for name, certificates := range map[string][]*protocol.SignedStatement{"changing signers": {first, second}, "repeated signers": {first}} {
		b.Run(name, func(b *testing.B) {
			for index := 0; b.Loop(); index++ {
				certificate := certificates[index%len(certificates)]
				require.True(b, network.Verifier.Scheme.VerifyAggregate(message, certificate.Signers, certificate.VoteSignature))
			}
		})
	}
}
