package members

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/signer/remote"
)

func TestUnreadKeyFileIsNotReportedAsLackingKeys(t *testing.T) {
	var output strings.Builder
	service := &Service{logger: slog.New(slog.NewTextHandler(&output, nil)), identity: new(Identity)}
	service.reportMissingKeys(remote.ErrDisconnected)
	require.NotContains(t, output.String(), "lacks")
	service.areKeysMissing = true
	for _, err := range []error{remote.ErrDisconnected, nil, nil} {
		service.reportMissingKeys(err)
	}
	require.Equal(t, 1, strings.Count(output.String(), "could not read"))
	require.Equal(t, 1, strings.Count(output.String(), "lacks"))
}
