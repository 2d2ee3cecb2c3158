package protocol

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/transparency-dev/merkle/compact"
	"github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"

	"laketon.example/laketon/internal/protocol/codec"
)

// maxTreeHeight bounds the hashes in a path or frontier.
const maxTreeHeight = 64

// hasher is the library's hasher with one heap allocation for each inner node instead of three.
type hasher struct{ *rfc6962.Hasher }

func (hasher) HashChildren(left, right []byte) []byte {
	hash := hashPrefixed(rfc6962.RFC6962NodeHashPrefix, left, right)
	return hash[:]
}

func hashPrefixed(prefix byte, first, second []byte) Hash {
	return sha256.Sum256(append(append(append(make([]byte, 0, 128), prefix), first...), second...))
}

var (
	treeHasher   = hasher{rfc6962.DefaultHasher}
	rangeFactory = compact.RangeFactory{Hash: treeHasher.HashChildren}
)

// HashLeaf returns the RFC 6962 hash of a leaf.
func HashLeaf(leaf []byte) Hash { return hashPrefixed(rfc6962.RFC6962LeafHashPrefix, leaf, nil) }

// HashNode returns the RFC 6962 hash of an inner node.
func HashNode(left, right Hash) Hash {
	return hashPrefixed(rfc6962.RFC6962NodeHashPrefix, left[:], right[:])
}

// StampLeafKind separates the leaves of stamp trees, so that a client's digest
// cannot pose as a nonce or as the root of another tree.
type StampLeafKind uint8

// The kinds of leaves in a stamp tree.
const (
	LeafDigest StampLeafKind = iota + 1
	LeafNonce
	LeafRoot
)

// HashLeaf returns the hash of the leaf that consists of kind and value.
func (kind StampLeafKind) HashLeaf(value Hash) Hash {
	return HashLeaf(append([]byte{byte(kind)}, value[:]...))
}

// NewStampsTree returns the tree whose root is a header's StampsRoot.
func NewStampsTree(stampRoots []Hash) *Tree {
	leafHashes := make([]Hash, len(stampRoots))
	for index, root := range stampRoots {
		leafHashes[index] = LeafRoot.HashLeaf(root)
	}
	return NewTree(leafHashes)
}

// Path is an RFC 6962 inclusion proof, with hashes from the leaf to the root.
type Path struct {
	LeafIndex uint64
	TreeSize  uint64
	Hashes    []Hash
}

// Transcode implements [codec.Value].
func (path *Path) Transcode(c *codec.Codec) {
	c.Uint64(&path.LeafIndex)
	c.Uint64(&path.TreeSize)
	codec.Slice(c, &path.Hashes, maxTreeHeight)
}

// ComputeRoot returns the root of the tree in which path leads up from leafHash.
func (path *Path) ComputeRoot(leafHash Hash) (Hash, error) {
	root, err := proof.RootFromInclusionProof(treeHasher, path.LeafIndex, path.TreeSize, leafHash[:], convertToSlices(path.Hashes))
	if err != nil {
		return Hash{}, fmt.Errorf("%w: %w", ErrInvalidPath, err)
	}
	return Hash(root), nil
}

// BuildPath returns the path of one leaf in a tree of treeSize leaves.
// readNode supplies the root of a perfect subtree.
func BuildPath(leafIndex, treeSize uint64, readNode func(compact.NodeID) (Hash, error)) (Path, error) {
	nodes, err := proof.Inclusion(leafIndex, treeSize)
	if err != nil {
		return Path{}, fmt.Errorf("%w: %w", ErrInvalidPath, err)
	}
	hashes := make([]Hash, len(nodes.IDs))
	for index, id := range nodes.IDs {
		if hashes[index], err = readNode(id); err != nil {
			return Path{}, err
		}
	}
	rehashed, err := nodes.Rehash(convertToSlices(hashes), rangeFactory.Hash)
	return Path{LeafIndex: leafIndex, TreeSize: treeSize, Hashes: convertToHashes(rehashed)}, err
}

// Tree is an RFC 6962 tree in memory.
type Tree struct {
	// levels[l][i] is the root of the i-th perfect subtree of height l.
	levels [][]Hash
	size   uint64
	root   Hash
}

// NewTree builds the tree over leafHashes.
func NewTree(leafHashes []Hash) *Tree {
	tree := &Tree{size: uint64(len(leafHashes))}
	storeNode := func(id compact.NodeID, hash []byte) {
		if int(id.Level) == len(tree.levels) {
			tree.levels = append(tree.levels, make([]Hash, 0, len(leafHashes)>>id.Level))
		}
		tree.levels[id.Level] = append(tree.levels[id.Level], Hash(hash))
	}
	leaves := rangeFactory.NewEmptyRange(0)
	for index := range leafHashes {
		requireSuccess(leaves.Append(leafHashes[index][:], storeNode))
	}
	tree.root = computeRangeRoot(leaves)
	return tree
}

// GetRoot returns the root hash.
func (tree *Tree) GetRoot() Hash { return tree.root }

// BuildPath returns the path of the leaf at leafIndex, which must exist.
func (tree *Tree) BuildPath(leafIndex int) Path {
	path, err := BuildPath(uint64(leafIndex), tree.size, func(id compact.NodeID) (Hash, error) {
		return tree.levels[id.Level][id.Index], nil
	})
	requireSuccess(err)
	return path
}

// Frontier holds the roots of the perfect subtrees of the history tree, which
// is enough to extend it. Leaf i is the hash of the header of batch i+1. The
// zero value is the empty tree.
type Frontier struct {
	size   uint64
	hashes []Hash
}

// Transcode implements [codec.Value].
func (frontier *Frontier) Transcode(c *codec.Codec) {
	c.Uint64(&frontier.size)
	codec.Slice(c, &frontier.hashes, maxTreeHeight)
	if expected := compact.RangeSize(0, frontier.size); len(frontier.hashes) != expected {
		c.Fail("frontierHashCount=%d, expected %d for size %d", len(frontier.hashes), expected, frontier.size)
	}
}

// GetSize returns the number of headers in the tree.
func (frontier Frontier) GetSize() uint64 { return frontier.size }

// ListHashes returns the roots of the perfect subtrees, from left to right.
func (frontier Frontier) ListHashes() []Hash { return slices.Clone(frontier.hashes) }

// AppendHeader returns the frontier with one more leaf.
func (frontier Frontier) AppendHeader(headerHash Hash) Frontier {
	leaves := frontier.buildRange()
	leafHash := HashLeaf(headerHash[:])
	requireSuccess(leaves.Append(leafHash[:], nil))
	return Frontier{size: leaves.End(), hashes: convertToHashes(leaves.Hashes())}
}

// AppendSubtrees returns the frontier of size leaves, which is at least GetSize. resolveNode returns the root of a perfect subtree.
func (frontier Frontier) AppendSubtrees(size uint64, resolveNode func(compact.NodeID) (Hash, error)) (Frontier, error) {
	var hashes []Hash
	for _, id := range compact.RangeNodes(frontier.size, size, nil) {
		hash, err := resolveNode(id)
		if err != nil {
			return Frontier{}, err
		}
		hashes = append(hashes, hash)
	}
	leaves := frontier.buildRange()
	appended, err := rangeFactory.NewRange(frontier.size, size, convertToSlices(hashes))
	requireSuccess(err)
	requireSuccess(leaves.AppendRange(appended, nil))
	return Frontier{size: size, hashes: convertToHashes(leaves.Hashes())}, nil
}

// ComputeRoot returns the root of the history tree.
func (frontier Frontier) ComputeRoot() Hash { return computeRangeRoot(frontier.buildRange()) }

func (frontier Frontier) buildRange() *compact.Range {
	leaves, err := rangeFactory.NewRange(0, frontier.size, convertToSlices(frontier.hashes))
	requireSuccess(err)
	return leaves
}

func computeRangeRoot(leaves *compact.Range) Hash {
	if leaves.End() == 0 {
		return Hash(rfc6962.DefaultHasher.EmptyRoot())
	}
	root, err := leaves.GetRootHash(nil)
	requireSuccess(err)
	return Hash(root)
}

func convertToSlices(hashes []Hash) [][]byte {
	converted := make([][]byte, len(hashes))
	for index := range hashes {
		converted[index] = hashes[index][:]
	}
	return converted
}

func convertToHashes(hashes [][]byte) []Hash {
	converted := slices.Grow([]Hash(nil), len(hashes))
	for _, hash := range hashes {
		converted = append(converted, Hash(hash))
	}
	return converted
}

// requireSuccess panics on an error that only a violated invariant can cause.
func requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}
