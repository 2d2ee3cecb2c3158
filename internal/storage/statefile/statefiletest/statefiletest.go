// Package statefiletest changes files in the ways that package statefile detects.
package statefiletest

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/atomicfile"
)

// RunLosses runs test in three parallel subtests, in which loseFile deletes, replaces or truncates the existing file at path.
func RunLosses(t *testing.T, test func(t *testing.T, loseFile func(path string))) {
	for name, changeFile := range map[string]func(path string) error{
		"deleted":   os.Remove,
		"replaced":  func(path string) error { return atomicfile.WriteFile(path, nil, 0o600) },
		"truncated": func(path string) error { return os.Truncate(path, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, func(path string) {
				require.FileExists(t, path)
				require.NoError(t, changeFile(path))
			})
		})
	}
}
