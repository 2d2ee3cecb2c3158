package samples

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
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

// FuzzVerifyEncodedVersion3 is like FuzzVerifyEncoded, but another form of a seal may prove another true outcome.
func FuzzVerifyEncodedVersion3(f *testing.F) {
	history := BuildVersion3History()
	for _, certificate := range history.Chain[47:] {
		f.Add(codec.Encode(certificate))
		f.Add(codec.Encode(new(protocol.BuildSealProof(certificate, certificate.Header.Batch-2))))
	}
	f.Add(codec.Encode(history.Trust.GetHandover(6)))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		for _, value := range []codec.Value{new(protocol.LeaderCertificate), new(protocol.SealProof), new(protocol.Handover)} {
			if codec.Decode(encoded, value) == nil {
				require.Equal(t, encoded, codec.Encode(value))
			}
		}
		rendered := history.renderEncoded(encoded)
		if rendered == nil {
			return
		}
		result, err := document.Verify(history.Trust, document.Encode(rendered))
		if err != nil {
			return
		}
		switch proof := result.Proof.(type) {
		case *document.Seal:
			require.Equal(t, ComputeSealDigest(proof.Batch), proof.Digest)
		case *document.Certificate:
			require.Equal(t, history.Chain[proof.Batch-1].Header.ComputeHash(), proof.HeaderHash)
		default:
			require.Equal(t, codec.Encode(history.Trust.GetHandover(proof.(*document.Handover).MemberSetNumber)), encoded)
		}
	})
}
