package archive

import (
	"encoding/binary"
	"hash/crc32"
)

const checksumSize = 4

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// computeSeriesSeed returns the checksum of the context that all records of one
// series share. It binds a record to its network and purpose.
func computeSeriesSeed(networkID [32]byte, series string) uint32 {
	return crc32.Checksum(append(networkID[:], series...), castagnoliTable)
}

// computeRecordSeed extends seriesSeed, so that a record is valid only at position.
func computeRecordSeed(seriesSeed uint32, position uint64) uint32 {
	return crc32.Update(seriesSeed, castagnoliTable, binary.BigEndian.AppendUint64(nil, position))
}

// appendChecksum appends the CRC-32C of payload, continued from seed.
func appendChecksum(seed uint32, payload []byte) []byte {
	return binary.BigEndian.AppendUint32(payload, crc32.Update(seed, castagnoliTable, payload))
}

// verifyChecksum reverses appendChecksum. It refuses a payload of only zero
// bytes, which unwritten space would otherwise pass for with one seed in 2^32.
func verifyChecksum(seed uint32, record []byte) (payload []byte, isValid bool) {
	size := len(record) - checksumSize
	if size < 0 || binary.BigEndian.Uint32(record[size:]) != crc32.Update(seed, castagnoliTable, record[:size]) {
		return nil, false
	}
	for _, value := range record[:size] {
		if value != 0 {
			return record[:size:size], true
		}
	}
	return nil, false
}
