package transport

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUploadIsConfirmedOnlyIfTakenAndWithinItsLimit(t *testing.T) {
	config, bodies := createConfigs(t, 1)[0], make(chan []byte, 3)
	config.HandleUpload = func(body []byte) bool {
		bodies <- body
		return len(body) > 1
	}
	startNode(t, config)
	address, expected := config.Listener.Addr().String(), bytes.Repeat([]byte{7}, MaxUploadSize)
	require.Error(t, SendUpload(t.Context(), address, config.NetworkID, make([]byte, MaxUploadSize+1)))
	require.NoError(t, SendUpload(t.Context(), address, config.NetworkID, expected))
	require.Equal(t, expected, <-bodies)
	require.Error(t, SendUpload(t.Context(), address, config.NetworkID, []byte{7}))
}
