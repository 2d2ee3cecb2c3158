package nodetest

import (
	"sync/atomic"
	"syscall"

	"laketon.example/laketon/internal/storage/archive"
	"laketon.example/laketon/internal/storage/diskfault"
)

// SetArchiveHook sets [archive.Options.FaultHook] from the member's next start on.
func (member *Member) SetArchiveHook(hook diskfault.Hook) {
	member.Environment.OpenArchive = func(directory string, options archive.Options) (*archive.Archive, error) {
		options.FaultHook = hook
		return archive.Open(directory, options)
	}
}

// InjectFullDisk makes the member's archive writes fail while isFull is set.
func (member *Member) InjectFullDisk(isFull *atomic.Bool) {
	member.SetArchiveHook(func(operation diskfault.Operation, _ string) error {
		if isFull.Load() && operation == diskfault.OperationWrite {
			return syscall.ENOSPC
		}
		return nil
	})
}
