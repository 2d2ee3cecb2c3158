package observer

import (
	"bytes"
	"context"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSecondReadYieldsNoChangedByte(t *testing.T) {
	content := make([]byte, 5<<19)
	readBundle := requireSameContent(func(_ context.Context, consume func(io.Reader) error) error { return consume(bytes.NewReader(content)) })
	var actual []byte
	readAll := func(bundle io.Reader) (err error) {
		actual, err = io.ReadAll(bundle)
		return err
	}
	for range 2 {
		require.NoError(t, readBundle(t.Context(), readAll))
		require.Len(t, actual, len(content))
	}
	content[3<<19] = 1
	require.ErrorContains(t, readBundle(t.Context(), readAll), "changed after its audit")
	require.Equal(t, -1, bytes.IndexByte(actual, 1))
}
