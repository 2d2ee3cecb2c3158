package member

import (
	"encoding/json"
	"io/fs"
	"os"
	"syscall"
	"time"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/storage/diskfault"
)

// GatewayDiskFaults holds the faults in force on the disk of one gateway.
type GatewayDiskFaults struct {
	SyncDelay time.Duration `json:"sync_delay_ns"`
	IsFull    bool          `json:"full"`
}

// WriteFile applies faults to the gateway whose hook reads the file at path.
func (faults GatewayDiskFaults) WriteFile(path string) error {
	content, err := json.Marshal(faults)
	if err != nil {
		return err
	}
	return atomicfile.WriteFile(path, content, 0o644)
}

// AddGatewayDiskFaults returns a hook that applies the faults in faultsFile at the time of each access, and then calls next.
func AddGatewayDiskFaults(faultsFile string, next diskfault.Hook) diskfault.Hook {
	return func(operation diskfault.Operation, path string) error {
		content, err := os.ReadFile(faultsFile)
		if err != nil {
			return err
		}
		var faults GatewayDiskFaults
		if err := json.Unmarshal(content, &faults); err != nil {
			return err
		}
		if operation == diskfault.OperationWrite && faults.IsFull {
			return &fs.PathError{Op: "write", Path: path, Err: syscall.ENOSPC}
		}
		if operation == diskfault.OperationSync {
			time.Sleep(faults.SyncDelay)
		}
		return next.InjectFault(operation, path)
	}
}
