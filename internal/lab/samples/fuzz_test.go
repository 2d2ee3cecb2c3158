package samples

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol/document"
)

// FuzzVerifyEncoded changes the canonical bytes of a document and derives its
// readable fields from them, so that only the signatures and paths can refuse it.
func FuzzVerifyEncoded(f *testing.F) {
	history := BuildHistory(32)
	documents := history.BuildDocuments()
	// Verify refuses every open seal, so ParseSeal checks those.
	verifySignatures := func(content []byte) (document.Proof, error) {
		if result, err := document.Verify(history.Trust, content); err == nil {
			return result.Proof, nil
		}
		return document.ParseSeal(history.Trust, content)
	}
	var signedSummaries []string
	for _, name := range listSortedKeys(documents) {
		var fields struct{ Encoded document.HexBytes }
		content := document.Encode(documents[name])
		if require.NoError(f, json.Unmarshal(content, &fields)); len(fields.Encoded) > 0 {
			f.Add([]byte(fields.Encoded))
			signedSummaries = append(signedSummaries, requireValue(verifySignatures(content)).FormatSummary())
		}
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if rendered := history.renderEncoded(encoded); rendered != nil {
			if proof, err := verifySignatures(document.Encode(rendered)); err == nil {
				require.Contains(t, signedSummaries, proof.FormatSummary())
			}
		}
	})
}
