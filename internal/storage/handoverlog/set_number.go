package handoverlog

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path/filepath"
	"strings"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// SetNumberFileName is beside vote_log_file, so that it outlasts the data directory.
// It holds the network id and the number and header hash of the latest durable handover.
const SetNumberFileName = "member.set"

// TrackSetNumber is LoadSetNumber, after which Sync maintains the file.
func (log *Log) TrackSetNumber(directory string) (uint32, error) {
	storedNumber, err := log.LoadSetNumber(directory)
	if err != nil {
		return 0, err
	}
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.setNumberPath = filepath.Join(directory, SetNumberFileName)
	log.saveLastRecord()
	log.saveSetNumber()
	return storedNumber, nil
}

// LoadSetNumber returns the number in the file SetNumberFileName in directory, and writes nothing. Every earlier
// member set was retired before this process started, whatever the holders of its keys claim. A file that is missing or of another network counts as 0.
// So does one that is damaged or unreadable if the log has a handover, and otherwise that is an error.
// The trust store, which no other goroutine may use yet, then refuses every other handover of that number.
func (log *Log) LoadSetNumber(directory string) (uint32, error) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	path := filepath.Join(directory, SetNumberFileName)
	networkID, number, headerHash, err := log.readSetNumber(path)
	switch log.setNumber, log.SetNumberReadError = 0, nil; {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil && len(log.trust.ListHandovers()) == 0:
		return 0, fmt.Errorf("%w; the data directory has no handover either, so retired keys could forge a history: restore that file from a backup or a trusted member", err)
	case err != nil:
		log.SetNumberReadError = err
	case networkID == log.trust.GetLatestVerifier().NetworkID:
		log.setNumber = number
		if err := log.pinHandover(path, number, headerHash); err != nil {
			return 0, err
		}
	}
	log.loadLastRecord()
	return log.setNumber, nil
}

// readSetNumber accepts the encodings and the white space that an editor may have given the file.
func (log *Log) readSetNumber(path string) (networkID protocol.Hash, number uint32, headerHash protocol.Hash, err error) {
	content, err := log.monitor.ReadFile(path)
	if err != nil {
		return networkID, 0, headerHash, err
	}
	line := strings.Join(strings.Fields(string(document.DecodeText(content))), " ") + "\n"
	var networkBytes, hashBytes []byte
	_, _ = fmt.Sscanf(line, "%x %d %x", &networkBytes, &number, &hashBytes) // The comparison below fails after any error.
	copy(networkID[:], networkBytes)
	copy(headerHash[:], hashBytes)
	if line != string(EncodeSetNumber(networkID, number, headerHash)) {
		err = fmt.Errorf("%s is damaged: expected a network id, a number, a header hash and their CRC-32", path)
	}
	return networkID, number, headerHash, err
}

// pinHandover fails if the trust store already holds another handover to the member set number.
func (log *Log) pinHandover(path string, number uint32, expected protocol.Hash) error {
	log.trust.Hooks.CheckHandovers = func(handovers []*protocol.Handover) error {
		for _, handover := range handovers {
			if header := &handover.Certificate.Header; handover.Update.Number == number && header.ComputeHash() != expected {
				// This error marks no offender: a retired key links under the id of an honest member.
				return fmt.Errorf("%w: the handover to member set %d has headerHash=%s, expected %s from %s", protocol.ErrUnknownMemberSet, number, header.ComputeHash(), expected, path)
			}
		}
		return nil
	}
	return log.trust.Hooks.CheckHandovers(log.trust.ListHandovers())
}

// EncodeSetNumber returns the content of the file SetNumberFileName. Its last field is the CRC-32 of the text before it.
func EncodeSetNumber(networkID protocol.Hash, number uint32, headerHash protocol.Hash) []byte {
	content := fmt.Appendf(nil, "%s %d %s ", networkID, number, headerHash)
	return fmt.Appendf(content, "%08x\n", crc32.ChecksumIEEE(content))
}

// saveSetNumber never lowers the number. After an error the next Sync tries again, because no vote depends on the file.
func (log *Log) saveSetNumber() {
	number := uint32(log.recordCount)
	if log.setNumberPath == "" || number <= log.setNumber {
		return
	}
	content := EncodeSetNumber(log.trust.GetLatestVerifier().NetworkID, number, log.trust.GetHandover(number).Certificate.Header.ComputeHash())
	err := log.monitor.WriteFile(log.setNumberPath, content, 0o644)
	if err == nil {
		log.setNumber = number
		log.saveLastRecord()
	} else if !log.isSetNumberFailing && log.ReportSetNumberError != nil {
		log.ReportSetNumberError(err)
	}
	log.isSetNumberFailing = err != nil
}
