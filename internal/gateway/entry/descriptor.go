package entry

import (
	"cmp"
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

const (
	domainCursors    protocol.Domain = "laketon/cursors"
	domainDescriptor protocol.Domain = "laketon/descriptor"
	domainStream     protocol.Domain = "laketon/stream"
)

// Cursor is the sequence of the next entry that the stream delivers for Member.
type Cursor struct {
	Member       protocol.MemberID
	NextSequence uint64
	// LastTag is that of the last delivered entry of Member, or 0.
	LastTag uint64
}

// Transcode implements [codec.Value].
func (cursor *Cursor) Transcode(c *codec.Codec) {
	cursor.Member.Transcode(c)
	c.Uint64(&cursor.NextSequence)
	c.Uint64(&cursor.LastTag)
}

// Cursors has one element for each member of a member set, in the order of that set.
type Cursors []Cursor

// Transcode implements [codec.Value].
func (cursors *Cursors) Transcode(c *codec.Codec) {
	codec.Slice(c, (*[]Cursor)(cursors), protocol.MaxMemberCount)
}

// ComputeHash returns the CursorsHash of a [Descriptor].
func (cursors Cursors) ComputeHash() protocol.Hash { return domainCursors.ComputeHash(&cursors) }

// GetCursor returns the cursor of member, which is at 0 if it is not listed.
func (cursors Cursors) GetCursor(member protocol.MemberID) Cursor {
	index, isListed := slices.BinarySearchFunc(cursors, member, func(cursor Cursor, id protocol.MemberID) int { return cmp.Compare(cursor.Member, id) })
	if !isListed {
		return Cursor{Member: member}
	}
	return cursors[index]
}

// Link commits to the entries that one batch delivered. Only a batch with entries extends the stream hash.
type Link struct {
	Batch          uint64
	TimeUnixMillis int64
	EntryCount     uint32
	Root           protocol.Hash
}

// Transcode implements [codec.Value].
func (link *Link) Transcode(c *codec.Codec) {
	c.Uint64(&link.Batch)
	c.Int64(&link.TimeUnixMillis)
	c.Uint32(&link.EntryCount)
	link.Root.Transcode(c)
}

// ExtendStream returns the stream hash after link, given the one before it.
func (link *Link) ExtendStream(previous protocol.Hash) protocol.Hash {
	return domainStream.ComputeHash(&previous, link)
}

// cutFlag exceeds every size that a storer of runs has signed. Such a storer did not read the content, which therefore cannot show its kind.
const cutFlag = 1 << 31

// Descriptor commits to the shards of a batch. Storers sign its digest, and the leader seals it.
type Descriptor struct {
	Batch       uint64
	HeaderHash  protocol.Hash
	ContentSize uint32
	// IsCut is set if the content is a cut of lanes, and not runs. It is encoded as cutFlag in ContentSize.
	IsCut     bool
	ShardRoot protocol.Hash
	// StreamHash and CursorsHash are the state after the batch that is [ComputeStateLag] before Batch.
	StreamHash, CursorsHash protocol.Hash
}

// Transcode implements [codec.Value].
func (descriptor *Descriptor) Transcode(c *codec.Codec) {
	c.Uint64(&descriptor.Batch)
	descriptor.HeaderHash.Transcode(c)
	sizeAndKind := descriptor.ContentSize
	if descriptor.IsCut {
		sizeAndKind |= cutFlag
	}
	c.Uint32(&sizeAndKind)
	if c.IsDecoding() {
		descriptor.ContentSize, descriptor.IsCut = sizeAndKind&^cutFlag, sizeAndKind&cutFlag != 0
	}
	descriptor.ShardRoot.Transcode(c)
	descriptor.StreamHash.Transcode(c)
	descriptor.CursorsHash.Transcode(c)
}

// ComputeDigest returns the digest of the batch's seal.
func (descriptor *Descriptor) ComputeDigest() protocol.Hash {
	return domainDescriptor.ComputeHash(descriptor)
}

// ComputeStateLag returns the distance from a descriptor's batch back to the batch whose state it holds.
func ComputeStateLag(parameters protocol.Parameters) uint64 { return uint64(parameters.SealLag) + 2 }
