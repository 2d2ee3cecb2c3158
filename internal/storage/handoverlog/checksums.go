package handoverlog

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// ChecksumFileName holds the CRC-32 of each verified handover's encoding, in order, and then the CRC-32 of those checksums.
// It is never synced, and counts as empty if it is damaged.
const ChecksumFileName = "handovers.crc"

func appendChecksum(output, content []byte) []byte {
	return binary.BigEndian.AppendUint32(output, crc32.ChecksumIEEE(content))
}

func readChecksums(directory string) []byte {
	content, _ := os.ReadFile(filepath.Join(directory, ChecksumFileName))
	checksums := content[:max(0, len(content)/crc32.Size-1)*crc32.Size]
	if !bytes.Equal(content[len(checksums):], appendChecksum(nil, checksums)) {
		return nil
	}
	return checksums
}

// saveChecksums keeps the stored checksums after recordCount, because the log may still hold their damaged records. After an error, the next Sync tries again.
func (log *Log) saveChecksums() {
	if log.checksumCount == log.recordCount {
		return
	}
	var checksums []byte
	for _, handover := range log.trust.ListHandovers()[:log.recordCount] {
		codec.UseEncoding(func(encoded []byte) { checksums = appendChecksum(checksums, encoded) }, handover)
	}
	stored := readChecksums(log.directory)
	checksums = append(checksums, stored[min(len(stored), len(checksums)):]...)
	if bytes.Equal(checksums, stored) || log.monitor.WriteUnsyncedFile(filepath.Join(log.directory, ChecksumFileName), appendChecksum(checksums, checksums), 0o644) == nil {
		log.checksumCount = log.recordCount
	}
}

// ReadIntactHandovers is [ReadHandovers] for a caller that cannot verify them. The result ends before the first
// record that differs from its stored checksum, and then has the copy in LastRecordFileName if that matches the next checksum.
func ReadIntactHandovers(dataDirectory string) ([]*protocol.Handover, error) {
	handovers, err := ReadHandovers(dataDirectory)
	if err != nil {
		return nil, err
	}
	checksums := readChecksums(dataDirectory)
	for index := range len(checksums) / crc32.Size {
		isIntact := func(handover *protocol.Handover) bool {
			return crc32.ChecksumIEEE(codec.Encode(handover)) == binary.BigEndian.Uint32(checksums[index*crc32.Size:])
		}
		if index < len(handovers) && isIntact(handovers[index]) {
			continue
		}
		if last := readLastRecord(dataDirectory); last != nil && isIntact(last) {
			return append(handovers[:index], last), nil
		}
		return handovers[:index], nil
	}
	return handovers, nil
}
