package handoverlog

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/protocol"
)

// SetNumberFileName is beside vote_log_file, so that it outlasts the data directory.
// It holds the network id and the number of the latest member set whose handover is durable.
const SetNumberFileName = "member.set"

// TrackSetNumber makes Sync maintain the file SetNumberFileName in directory, and returns the number that the file held. Every earlier
// member set was retired before this process started, whatever the holders of its keys claim. A file that is missing, damaged or of another network counts as 0.
func (log *Log) TrackSetNumber(directory string) uint32 {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.setNumberPath = filepath.Join(directory, SetNumberFileName)
	content, _ := os.ReadFile(log.setNumberPath)
	networkID := log.trust.GetLatestVerifier().NetworkID
	if _, err := fmt.Sscanf(string(content), networkID.String()+" %d", &log.setNumber); err != nil || !bytes.Equal(content, EncodeSetNumber(networkID, log.setNumber)) {
		log.setNumber = 0
	}
	storedNumber := log.setNumber
	log.saveSetNumber()
	return storedNumber
}

// EncodeSetNumber returns the content of the file SetNumberFileName. Its last field is the CRC-32 of the text before it.
func EncodeSetNumber(networkID protocol.Hash, number uint32) []byte {
	content := fmt.Appendf(nil, "%s %d ", networkID, number)
	return fmt.Appendf(content, "%08x\n", crc32.ChecksumIEEE(content))
}

// saveSetNumber never lowers the number. After an error the next Sync tries again, because no vote depends on the file.
func (log *Log) saveSetNumber() {
	number := uint32(log.recordCount)
	if log.setNumberPath != "" && number > log.setNumber && atomicfile.WriteFile(log.setNumberPath, EncodeSetNumber(log.trust.GetLatestVerifier().NetworkID, number), 0o644) == nil {
		log.setNumber = number
	}
}
