package document_test

import (
	"bytes"
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/protocol/document"
)

func TestEachFunctionVerifiesOnlyItsOwnType(t *testing.T) {
	var file bytes.Buffer
	for _, name := range []string{"genesis", "handovers", "certificate", "seal-sealed", "receipt-digest", "seal-open"} {
		content, err := os.ReadFile("../../testdata/version-1/documents/" + name + ".json")
		require.NoError(t, err)
		require.NoError(t, json.Compact(&file, content))
		file.WriteByte('\n')
	}
	documents := document.SplitDocuments(file.Bytes())
	require.Len(t, documents, 6)
	genesis, err := document.ParseGenesis(documents[0])
	require.NoError(t, err)
	trust, err := genesis.NewTrustStore()
	require.NoError(t, err)
	_, err = document.Verify(trust, documents[1])
	require.NoError(t, err)
	for index, data := range documents[2:] {
		_, certificateErr := document.VerifyCertificate(trust, data)
		_, sealErr := document.VerifySeal(trust, data)
		_, receiptErr := document.VerifyReceipt(trust, data)
		for typeIndex, err := range []error{certificateErr, sealErr, receiptErr} {
			require.Equal(t, typeIndex == index, err == nil, "index=%d typeIndex=%d: %v", index, typeIndex, err)
		}
	}
}
