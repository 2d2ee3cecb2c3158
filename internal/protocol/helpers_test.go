package protocol_test

import (
	"bytes"
	"encoding/hex"
	"iter"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// The shared networks must not be modified; cloneGenesis returns a private copy.
var (
	getSmallNetwork = sync.OnceValue(func() *testnet.Network { return newNetwork(7, 1) })
	getLargeNetwork = sync.OnceValue(func() *testnet.Network { return newNetwork(300, 1) })
)

func newNetwork(memberCount int, seed byte) *testnet.Network {
	return testnet.New(memberCount, seed, protocol.GetDefaultParameters())
}

func cloneGenesis(network *testnet.Network) *protocol.Genesis {
	genesis := *network.Genesis
	genesis.MemberSet.Members = slices.Clone(genesis.MemberSet.Members)
	return &genesis
}

// editRecord returns network's genesis with one record changed and signed again by its owner.
func editRecord(network *testnet.Network, index int, edit func(*protocol.MemberRecord)) *protocol.Genesis {
	genesis := cloneGenesis(network)
	record := &genesis.MemberSet.Members[index].MemberRecord
	edit(record)
	record.OwnerSignature = network.Owners[index].SignMessage(record.BuildMessage())
	return genesis
}

func requireInvalidGenesis(t *testing.T, genesis *protocol.Genesis, expectedText string) {
	t.Helper()
	_, err := protocol.NewTrustStore(genesis)
	require.ErrorIs(t, err, protocol.ErrInvalidMemberSet)
	require.ErrorContains(t, err, expectedText)
}

// buildStatement returns a statement of round or batch 9 whose header hash, or digest for a seal, starts with content.
func buildStatement(verifier *protocol.Verifier, statementType protocol.StatementType, content byte) protocol.Statement {
	statement := protocol.Statement{Type: statementType, MemberSetHash: verifier.MemberSetHash}
	switch statementType {
	case protocol.TypeSeal:
		statement.Batch, statement.Digest = 9, protocol.Hash{content}
	case protocol.TypeSkip:
		statement.Round = 9
	default:
		statement.Round, statement.HeaderHash = 9, protocol.Hash{content}
	}
	return statement
}

// listIndexes returns start to end-1.
func listIndexes(start, end int) []int {
	var indexes []int
	for index := start; index < end; index++ {
		indexes = append(indexes, index)
	}
	return indexes
}

// iterateMutations yields each byte offset of encoded with a copy in which that byte is XORed with a mask.
func iterateMutations(encoded []byte, masks ...byte) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		for offset := range encoded {
			for _, mask := range masks {
				mutated := bytes.Clone(encoded)
				mutated[offset] ^= mask
				if !yield(offset, mutated) {
					return
				}
			}
		}
	}
}

func decodeValue[T any, P codec.Pointer[T]](encoded []byte) (*T, error) {
	value := new(T)
	return value, codec.Decode(encoded, P(value))
}

// hexBytes is a byte string that JSON holds as hex.
type hexBytes []byte

func (value hexBytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, value), nil }

func (value *hexBytes) UnmarshalText(text []byte) (err error) {
	*value, err = hex.AppendDecode(nil, text)
	return err
}
