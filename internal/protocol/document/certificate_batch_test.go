package document_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/protocol/document"
)

func TestVerifyCertificatePrefixStopsAtInvalidDocument(t *testing.T) {
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	var documents [][]byte
	var expected []*document.Certificate
	for _, decoded := range network.BuildChain(8, nil) {
		certificate, err := document.NewCertificate(network.Trust, decoded)
		require.NoError(t, err)
		documents, expected = append(documents, document.Encode(certificate)), append(expected, certificate)
	}
	encodePrefix := func(documents [][]byte) [][]byte {
		encoded := [][]byte{}
		for _, certificate := range document.VerifyCertificatePrefix(network.Trust, documents) {
			encoded = append(encoded, document.Encode(certificate))
		}
		return encoded
	}
	require.Equal(t, documents, encodePrefix(documents))
	for name, edit := range map[string]func(*document.Certificate, *protocol.LeaderCertificate){
		"type":           func(certificate *document.Certificate, _ *protocol.LeaderCertificate) { certificate.Type = "round" },
		"readable field": func(certificate *document.Certificate, _ *protocol.LeaderCertificate) { certificate.Leader++ },
		"signature":      func(_ *document.Certificate, decoded *protocol.LeaderCertificate) { decoded.VoteRound++ },
		"member set":     func(_ *document.Certificate, decoded *protocol.LeaderCertificate) { decoded.Header.MemberSetHash[0]++ },
	} {
		for index := range documents {
			edited, certificate, decoded := slices.Clone(documents), *expected[index], *expected[index].GetDecoded()
			edit(&certificate, &decoded)
			certificate.Encoded = codec.Encode(&decoded)
			edited[index] = document.Encode(&certificate)
			require.Equal(t, documents[:index], encodePrefix(edited), name)
		}
	}
}
