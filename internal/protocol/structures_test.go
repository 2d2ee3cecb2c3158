package protocol_test

import (
	"bytes"
	"crypto/sha256"
	"maps"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

func TestMedianMatchesReference(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	times := []int64{math.MinInt64, -1, 0, 1, 2, 3, 5, 8, math.MaxInt64}
	for range 2000 {
		anchors := make([]protocol.Anchor, 1+random.IntN(12))
		for index := range anchors {
			anchors[index].TimeUnixMillis = times[random.IntN(len(times))]
		}
		// The lower median is the least time that at least half of the anchors do not exceed.
		expectedIndex := slices.IndexFunc(times, func(time int64) bool {
			notLater := slices.DeleteFunc(slices.Clone(anchors), func(anchor protocol.Anchor) bool { return anchor.TimeUnixMillis > time })
			return 2*len(notLater) >= len(anchors)
		})
		require.Equal(t, times[expectedIndex], protocol.ComputeMedianTime(anchors))
	}
}

// computeReferenceRoot is the recursive definition of RFC 6962, section 2.1.
func computeReferenceRoot(leaves [][]byte) protocol.Hash {
	switch len(leaves) {
	case 0:
		return sha256.Sum256(nil)
	case 1:
		return sha256.Sum256(slices.Concat([]byte{0}, leaves[0]))
	}
	split := 1 << (bits.Len(uint(len(leaves)-1)) - 1)
	left, right := computeReferenceRoot(leaves[:split]), computeReferenceRoot(leaves[split:])
	return sha256.Sum256(slices.Concat([]byte{1}, left[:], right[:]))
}

func TestTreeAndFrontierMatchReference(t *testing.T) {
	var leaves [][]byte
	var leafHashes []protocol.Hash
	frontier := &protocol.Frontier{}
	for size := range 70 {
		expected, tree := computeReferenceRoot(leaves), protocol.NewTree(leafHashes)
		require.Equal(t, expected, tree.GetRoot())
		for index, leafHash := range leafHashes {
			path := tree.BuildPath(index)
			actual, err := path.ComputeRoot(leafHash)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
			path.Hashes = append(path.Hashes, leafHash)
			_, err = path.ComputeRoot(leafHash)
			require.ErrorIs(t, err, protocol.ErrInvalidPath)
		}

		leaf := protocol.Hash{byte(size)}
		leaves, leafHashes = append(leaves, leaf[:]), append(leafHashes, protocol.HashLeaf(leaf[:]))
		extended := frontier.AppendHeader(leaf)
		require.Equal(t, expected, frontier.ComputeRoot(), "AppendHeader must not modify its receiver")
		require.EqualValues(t, size, frontier.GetSize())
		var err error
		frontier, err = decodeValue[protocol.Frontier](codec.Encode(&extended))
		require.NoError(t, err)
	}
}

func TestAnchorsAndStampsRootsMatchReference(t *testing.T) {
	anchors := []protocol.Anchor{{Member: 1}, {Member: 2, StampRoot: &protocol.Hash{1}}}
	require.Equal(t, computeReferenceRoot([][]byte{codec.Encode(&anchors[0]), codec.Encode(&anchors[1])}), protocol.ComputeAnchorsRoot(anchors))
	root := protocol.Hash{1}
	require.Equal(t, computeReferenceRoot([][]byte{append([]byte{3}, root[:]...)}), protocol.NewStampsTree([]protocol.Hash{root}).GetRoot())
}

func TestAnchorSignatureCoversEveryField(t *testing.T) {
	anchor := buildSampleAnchor()
	message, encoded := anchor.BuildMessage(protocol.Hash{1}, protocol.Hash{2}), codec.Encode(anchor)
	require.True(t, bytes.HasSuffix(message, encoded[:len(encoded)-len(anchor.Signature)]))
	require.NotEqual(t, message, anchor.BuildMessage(protocol.Hash{3}, protocol.Hash{2}))
	require.NotEqual(t, message, anchor.BuildMessage(protocol.Hash{1}, protocol.Hash{3}))
}

func TestSignedMessagesStartWithDomainTag(t *testing.T) {
	verifier := getSmallNetwork().Verifier
	for tag, message := range map[string][]byte{
		"member":     new(protocol.MemberRecord).BuildMessage(),
		"possession": new(protocol.MemberRecord).BuildPossessionMessage(),
		"address":    new(protocol.AddressRecord).BuildMessage(),
		"anchor":     new(protocol.Anchor).BuildMessage(verifier.NetworkID, verifier.MemberSetHash),
		"statement":  (&protocol.Statement{Type: protocol.TypeSkip}).BuildMessage(verifier.NetworkID),
		"round-seed": verifier.BuildTicketInput(protocol.Hash{}, 1),
	} {
		require.True(t, bytes.HasPrefix(message, []byte("laketon/"+tag+"\x00\x01")), tag)
	}
}

func TestBitmapMatchesReference(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 500 {
		size := 1 + random.IntN(40)
		bitmaps, sets := [2]protocol.Bitmap{protocol.NewBitmap(size), protocol.NewBitmap(size)}, [2]map[int]bool{{}, {}}
		for range 3 * size {
			if side, index := random.IntN(2), random.IntN(size); random.IntN(3) > 0 {
				bitmaps[side].Add(index)
				sets[side][index] = true
			} else {
				bitmaps[side].Remove(index)
				delete(sets[side], index)
			}
		}
		bitmaps[0].Clone().Add(0)
		difference, intersection := bitmaps[0].Subtract(bitmaps[1]), bitmaps[0].Intersect(bitmaps[1])
		for index := -1; index < size+9; index++ {
			require.Equal(t, sets[0][index], bitmaps[0].Contains(index))
			require.Equal(t, sets[0][index] && !sets[1][index], difference.Contains(index))
			require.Equal(t, sets[0][index] && sets[1][index], intersection.Contains(index))
		}
		require.Equal(t, slices.Sorted(maps.Keys(sets[0])), slices.Collect(bitmaps[0].IterateIndexes()))
		require.Equal(t, len(sets[0]), bitmaps[0].CountMembers())
		require.Equal(t, maps.Equal(sets[0], sets[1]), bitmaps[0].Equal(bitmaps[1]))
	}
}

func TestRefuseMalformedBitmap(t *testing.T) {
	bitmap := protocol.NewBitmap(300, 299)
	encoded := codec.Encode(&bitmap)
	require.Len(t, encoded, 2+38)
	malformed := [][]byte{encoded[:2+37], slices.Concat(encoded, []byte{0}), slices.Concat([]byte{0x10, 0x01}, make([]byte, 513))}
	for index := 300; index < 304; index++ {
		malformed = append(malformed, slices.Concat(encoded[:2+37], []byte{1 << (index % 8)}))
	}
	for _, input := range malformed {
		_, err := decodeValue[protocol.Bitmap](input)
		require.ErrorIs(t, err, protocol.ErrMalformed, "%x", input)
	}
}
