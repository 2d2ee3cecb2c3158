package lanekeys_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/gateway/lanekeys"
	"laketon.example/laketon/internal/protocol"
)

func TestPossessionBindsKeyMessageAndCiphersuite(t *testing.T) {
	keys, other, message := lanekeys.New([32]byte{1}), lanekeys.New([32]byte{2}), []byte("message")
	possession := keys.ProvePossession(message)
	require.True(t, other.VerifyPossession(keys.GetStorageKey(), message, possession))
	require.False(t, other.VerifyPossession(other.GetStorageKey(), message, possession))
	require.False(t, other.VerifyPossession(keys.GetStorageKey(), []byte("other"), possession))
	require.False(t, other.VerifyPossession(protocol.VoteKey{0xc0}, message, protocol.VoteSignature{0xc0}), "the identity")
	acknowledgement, _ := keys.NewKeySet(nil).AggregateShares([]protocol.VoteShare{keys.SignStorage(message)})
	require.False(t, other.VerifyPossession(keys.GetStorageKey(), message, acknowledgement))
}

func TestKeySetVerifiesOnlySignersWithKeys(t *testing.T) {
	const memberCount, keylessIndex = 5, 1
	var signers []*lanekeys.Keys
	storageKeys := make([]protocol.VoteKey, memberCount)
	for index := range memberCount {
		signers = append(signers, lanekeys.New([32]byte{byte(index)}))
		storageKeys[index] = signers[index].GetStorageKey()
	}
	storageKeys[keylessIndex] = protocol.VoteKey{}
	keySet := signers[0].NewKeySet(storageKeys)
	buildAggregate := func(message string, indexes ...int) protocol.Aggregate {
		var shares []protocol.VoteShare
		for _, index := range indexes {
			shares = append(shares, signers[index].SignStorage([]byte(message)))
		}
		signature, isValid := keySet.AggregateShares(shares)
		require.True(t, isValid)
		return protocol.Aggregate{Message: []byte(message), Signers: protocol.NewBitmap(memberCount, indexes...), Signature: signature}
	}
	valid := []protocol.Aggregate{buildAggregate("a", 0, 2, 3), buildAggregate("b", 4), buildAggregate("c", 0, 2, 3, 4)}
	require.True(t, keySet.VerifyAggregates(valid))
	require.True(t, keySet.VerifyAggregates(valid[:1]))

	withKeyless, withAbsent, otherMessage, otherSize := buildAggregate("a", 0, 2), buildAggregate("a", 0, 2), valid[0], valid[0]
	withKeyless.Signers.Add(keylessIndex)
	withAbsent.Signers.Add(3)
	otherMessage.Message, otherSize.Signers = []byte("b"), protocol.NewBitmap(memberCount+1, 0, 2, 3)
	for index, invalid := range []protocol.Aggregate{withKeyless, withAbsent, otherMessage, otherSize} {
		require.False(t, keySet.VerifyAggregates([]protocol.Aggregate{invalid}), "index=%d", index)
		require.False(t, keySet.VerifyAggregates([]protocol.Aggregate{valid[1], invalid}), "index=%d", index)
	}
}

// BenchmarkThreeHundredMembers measures each operation on certificates with 184 random signers.
func BenchmarkThreeHundredMembers(b *testing.B) {
	const memberCount, threshold, groupSize = 300, 184, 16
	var signers []*lanekeys.Keys
	var storageKeys []protocol.VoteKey
	for index := range memberCount {
		signers = append(signers, lanekeys.New([32]byte{byte(index), byte(index >> 8)}))
		storageKeys = append(storageKeys, signers[index].GetStorageKey())
	}
	keys, keySet, random := signers[0], signers[0].NewKeySet(storageKeys), rand.New(rand.NewPCG(1, 1))
	var aggregates []protocol.Aggregate
	var shares []protocol.VoteShare
	for message := range byte(groupSize) {
		indexes := random.Perm(memberCount)[:threshold]
		shares = nil
		for _, index := range indexes {
			shares = append(shares, signers[index].SignStorage([]byte{message}))
		}
		sum, _ := keySet.AggregateShares(shares)
		bitmap := protocol.NewBitmap(memberCount, indexes...)
		aggregates = append(aggregates, protocol.Aggregate{Message: []byte{message}, Signers: bitmap, Signature: sum})
	}
	possession, callCount := keys.ProvePossession(nil), 0
	for name, operation := range map[string]func() bool{
		"acknowledge": func() bool { return keys.SignStorage(nil) != protocol.VoteShare{} },
		"certify": func() bool {
			callCount++ // Other signers than in the last call, whose key would be cached.
			_, isPoint := keySet.AggregateShares(shares)
			return isPoint && keySet.VerifyAggregates(aggregates[callCount%groupSize:][:1])
		},
		"verify_16_certificates": func() bool { return keySet.VerifyAggregates(aggregates) },
		"verify_possession":      func() bool { return keys.VerifyPossession(keys.GetStorageKey(), nil, possession) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				require.True(b, operation())
			}
		})
	}
}
