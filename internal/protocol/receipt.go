package protocol

import (
	"fmt"
	"time"

	"laketon.example/laketon/internal/protocol/codec"
)

// Limits on a [Receipt].
const (
	MaxNonceSize        = 64
	MaxReceiptPathCount = 8
)

// StampLeaf is a value that a client asked to have stamped: a SHA-256 digest,
// or a nonce of 1 to MaxNonceSize bytes.
type StampLeaf struct {
	// Kind is LeafDigest or LeafNonce.
	Kind StampLeafKind
	// Value holds raw bytes, not text.
	Value string
}

// NewDigestLeaf returns the leaf that stamps digest.
func NewDigestLeaf(digest Hash) StampLeaf {
	return StampLeaf{Kind: LeafDigest, Value: string(digest[:])}
}

// NewNonceLeaf returns the leaf of a time request with nonce.
func NewNonceLeaf(nonce []byte) StampLeaf { return StampLeaf{Kind: LeafNonce, Value: string(nonce)} }

// Transcode implements [codec.Value].
func (leaf *StampLeaf) Transcode(c *codec.Codec) {
	c.Uint8((*uint8)(&leaf.Kind))
	c.String(&leaf.Value, MaxNonceSize)
	size := len(leaf.Value)
	if isValid := leaf.Kind == LeafDigest && size == len(Hash{}) || leaf.Kind == LeafNonce && size > 0; !isValid {
		c.Fail("leafKind=%d valueSize=%d, expected a digest of %d bytes or a nonce of 1 to %d", leaf.Kind, size, len(Hash{}), MaxNonceSize)
	}
}

// ComputeHash returns the RFC 6962 leaf hash of the kind byte followed by the value.
func (leaf StampLeaf) ComputeHash() Hash {
	return HashLeaf(append([]byte{byte(leaf.Kind)}, leaf.Value...))
}

// PathChain leads through nested stamp trees. The root that one path reaches is
// a leaf of kind LeafRoot in the tree of the next.
type PathChain []Path

// Transcode implements [codec.Value].
func (chain *PathChain) Transcode(c *codec.Codec) {
	codec.Slice(c, (*[]Path)(chain), MaxReceiptPathCount)
}

// VerifyInclusion returns nil if chain leads from leafHash to the stamps root of header.
func (chain PathChain) VerifyInclusion(leafHash Hash, header *Header) error {
	for index := range chain {
		root, err := chain[index].ComputeRoot(leafHash)
		if err != nil {
			return err
		}
		if index == len(chain)-1 && root == header.StampsRoot {
			return nil
		}
		leafHash = LeafRoot.HashLeaf(root)
	}
	return fmt.Errorf("%w: pathCount=%d does not lead to stampsRoot=%s of batch %d", ErrInvalidPath, len(chain), header.StampsRoot, header.Batch)
}

// LinksStampRoot reports whether path leads from a member's root to the stamps root of header.
func (path *Path) LinksStampRoot(root Hash, header *Header) bool {
	reached, err := path.ComputeRoot(LeafRoot.HashLeaf(root))
	return err == nil && reached == header.StampsRoot
}

// Receipt proves that Leaf existed before the header of Certificate was
// proposed. After that proposal, and before the certificate existed, the honest
// members' median clock was within the maximum time error of the header's time.
type Receipt struct {
	Leaf        StampLeaf
	Paths       PathChain
	Certificate LeaderCertificate
}

// Transcode implements [codec.Value]. The certificate is last, so the receipts
// of one batch end in the same bytes.
func (receipt *Receipt) Transcode(c *codec.Codec) {
	KindReceipt.TranscodePrefix(c)
	receipt.Leaf.Transcode(c)
	receipt.Paths.Transcode(c)
	receipt.Certificate.Transcode(c)
}

// VerifyInclusion returns nil if the header covers the leaf. The caller verifies the certificate.
func (receipt *Receipt) VerifyInclusion() error {
	return receipt.Paths.VerifyInclusion(receipt.Leaf.ComputeHash(), &receipt.Certificate.Header)
}

// GetStampTimeout returns how long a node lets a time or stamp request wait: 5.2
// periods and at least 2.6 s, so that a refusal arrives within 3 s by default. A
// coordinator that censors a request can delay its receipt by almost that long.
func (parameters Parameters) GetStampTimeout() time.Duration {
	return max(parameters.GetPeriod(), 500*time.Millisecond) * 26 / 5
}
