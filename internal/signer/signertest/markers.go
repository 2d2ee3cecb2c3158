package signertest

import "os"

// PrivateMarkers runs tests, and the processes that they start, with a marker directory that it removes afterwards.
type PrivateMarkers struct{ Tests interface{ Run() int } }

// Run implements testscript.TestingM.
func (markers PrivateMarkers) Run() int {
	// A system without /dev/shm has no markers.
	if directory, err := os.MkdirTemp("/dev/shm", "laketon-test-"); err == nil {
		defer func() { _ = os.RemoveAll(directory) }()
		_ = os.Setenv("LAKETON_MARKER_DIRECTORY", directory) // The name and the value are valid.
	}
	return markers.Tests.Run()
}
