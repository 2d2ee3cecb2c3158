package protocol

import (
	"hash/crc32"
	"slices"

	"laketon.example/laketon/internal/protocol/codec"
)

// KeyChecksums stand for the keys of a [MemberRecord] in a query, which has no room for them. They detect mistakes, not forgeries.
type KeyChecksums struct {
	OwnerKey, OnlineKeys uint32
}

// Transcode implements [codec.Value].
func (checksums *KeyChecksums) Transcode(c *codec.Codec) {
	c.Uint32(&checksums.OwnerKey)
	c.Uint32(&checksums.OnlineKeys)
}

// ComputeKeyChecksums returns the CRC-32 of the owner key, and that of the identity, ticket and vote keys.
func (record *MemberRecord) ComputeKeyChecksums() KeyChecksums {
	return KeyChecksums{crc32.ChecksumIEEE(record.OwnerKey[:]), crc32.ChecksumIEEE(slices.Concat(record.IdentityKey[:], record.TicketKey[:], record.VoteKey[:]))}
}
