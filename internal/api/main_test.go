package api

import (
	"os"
	"testing"

	"laketon.example/laketon/internal/signer/signertest"
)

func TestMain(m *testing.M) { os.Exit(signertest.PrivateMarkers{Tests: m}.Run()) }
