package handoverlog

import (
	"fmt"
	"os"
	"path/filepath"

	"laketon.example/laketon/internal/atomicfile"
)

// SetNumberFileName is beside vote_log_file, so that it outlasts the data directory.
// It holds the network id and the number of the latest member set whose handover is durable.
const SetNumberFileName = "member.set"

// TrackSetNumber makes Sync maintain the file SetNumberFileName in directory, and returns the number that the file holds. Every earlier
// member set is retired, whatever the holders of its keys claim. A file that is missing, damaged or of another network counts as 0.
func (log *Log) TrackSetNumber(directory string) uint32 {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.setNumberPath = filepath.Join(directory, SetNumberFileName)
	content, _ := os.ReadFile(log.setNumberPath)
	_, _ = fmt.Sscanf(string(content), log.getSetNumberFormat(), &log.setNumber)
	log.saveSetNumber()
	return log.setNumber
}

func (log *Log) getSetNumberFormat() string {
	return log.trust.GetLatestVerifier().NetworkID.String() + " %d\n"
}

// saveSetNumber never lowers the number. After an error the next Sync tries again, because no vote depends on the file.
func (log *Log) saveSetNumber() {
	number := uint32(log.recordCount)
	if log.setNumberPath != "" && number > log.setNumber && atomicfile.WriteFile(log.setNumberPath, fmt.Appendf(nil, log.getSetNumberFormat(), number), 0o644) == nil {
		log.setNumber = number
	}
}
