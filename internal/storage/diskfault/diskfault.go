// Package diskfault lets tests and the lab delay or fail the file accesses of every store.
package diskfault

// Operation is a kind of file access.
type Operation string

// The operations that a [Hook] receives.
const (
	OperationRead  Operation = "read"
	OperationWrite Operation = "write"
	OperationSync  Operation = "sync"
)

// Hook precedes an access to the file at path, possibly concurrently. Its error fails that access.
type Hook func(operation Operation, path string) error

// InjectFault calls hook unless it is nil.
func (hook Hook) InjectFault(operation Operation, path string) error {
	if hook == nil {
		return nil
	}
	return hook(operation, path)
}
