package lanekeys_test

import (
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
