package members

import (
	"fmt"
	"os"
	"path/filepath"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/storage/statefile"
)

// archiveChange stores change for auditors. It keeps an earlier copy, because a faulty peer can repeat a change with fewer approvals.
func archiveChange(stateFiles *statefile.Monitor, dataDirectory string, change *protocol.ApprovedChange) error {
	directory := filepath.Join(dataDirectory, "approved-changes")
	path := filepath.Join(directory, fmt.Sprintf("%d-%s.json", change.ChangeCounter, change.ComputeHash()))
	if _, err := os.Stat(path); err == nil {
		return nil
	}
	if err := atomicfile.MakeDirectory(directory, 0o700); err != nil {
		return err
	}
	return stateFiles.WriteFile(path, document.EncodeIndented(document.NewChange(change)), 0o600)
}
