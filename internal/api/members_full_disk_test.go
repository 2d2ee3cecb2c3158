package api

import (
	"fmt"
	"io/fs"
	"net/http"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol/document"
)

func TestSubmissionToFullDiskIsUnavailable(t *testing.T) {
	for _, cause := range []error{syscall.ENOSPC, syscall.EDQUOT} {
		var actual *document.Problem
		require.ErrorAs(t, convertMembershipError(fmt.Errorf("store: %w", &fs.PathError{Op: "write", Path: "/private", Err: cause})), &actual)
		require.Equal(t, http.StatusServiceUnavailable, actual.Status)
		require.NotContains(t, actual.Detail, "/private")
	}
}
