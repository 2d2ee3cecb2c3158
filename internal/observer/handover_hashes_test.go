package observer

import (
	"bytes"
	"crypto/sha256"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
)

// FuzzLoadHandoverHashes requires that a file refuses a handover exactly if it is valid and has another hash for setNumber.
func FuzzLoadHandoverHashes(f *testing.F) {
	headerHash := new(protocol.Header).ComputeHash()
	for setNumber := range uint32(4) {
		f.Add(slices.Concat(make([]byte, sha256.Size), headerHash[:]), true, setNumber)
	}
	f.Add(make([]byte, 2*sha256.Size), false, uint32(1))
	f.Add(make([]byte, sha256.Size+1), true, uint32(1))
	f.Fuzz(func(t *testing.T, content []byte, isChecksumAppended bool, setNumber uint32) {
		if isChecksumAppended {
			content = appendChecksum(content)
		}
		var expectedHashes [][]byte
		if size := len(content) - sha256.Size; size >= 0 && size%sha256.Size == 0 && sha256.Sum256(content[:size]) == [sha256.Size]byte(content[size:]) {
			expectedHashes = slices.Collect(slices.Chunk(content[:size], sha256.Size))
		}
		s := &store{directory: t.TempDir(), logger: slog.New(slog.DiscardHandler)}
		require.NoError(t, os.WriteFile(filepath.Join(s.directory, handoverHashFileName), content, 0o600))
		s.loadHandoverHashes()
		require.Len(t, expectedHashes, s.savedHashCount)
		var handover protocol.Handover
		handover.Update.Number = setNumber
		hasOtherHash := setNumber > 0 && setNumber <= uint32(len(expectedHashes)) && !bytes.Equal(expectedHashes[setNumber-1], headerHash[:])
		require.Equal(t, hasOtherHash, s.checkHandoverHash(&handover) != nil)
	})
}
