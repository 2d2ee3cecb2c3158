package signer

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
)

func TestMarkerFileIsPrivateAndOutlastsProcess(t *testing.T) {
	var ownerKey protocol.PublicKey
	copy(ownerKey[:], rand.Text())
	path := GetMarkerPath(ownerKey)
	require.NoError(t, CreateMarkerFile(ownerKey))
	t.Cleanup(func() { require.NoError(t, os.Remove(path)) })
	marker, err := OpenMarkerFile(path)
	require.NoError(t, err)
	f := openWithMarker(t, newFixture(t).getContents(), marker)
	require.True(t, f.IsConfirmed(0))
	require.NoError(t, marker.Close())
	f.requireRefused(buildPrepare(1), ErrLogFailed)

	link := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(path, link))
	_, err = OpenMarkerFile(link)
	require.Error(t, err)
	require.NoError(t, os.Chmod(path, 0o666))
	_, err = OpenMarkerFile(path)
	require.ErrorContains(t, err, "with mode 0600")
}
