package document

import (
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// VerifyCertificatePrefix verifies the first of documents as one batch, and returns
// what [VerifyCertificate] would for each. It stops before the first document that
// is invalid or of another member set than the first. VerifyCertificate gives the verdict on that one.
func VerifyCertificatePrefix(trust *protocol.TrustStore, documents [][]byte) []*Certificate {
	certificates, decoded := make([]*Certificate, 0, len(documents)), make([]protocol.LeaderCertificate, len(documents))
	for index, data := range documents {
		var unverified Certificate
		if decodeStrictly(data, TypeCertificate, &unverified) != nil || codec.Decode(unverified.Encoded, &decoded[index]) != nil {
			break
		}
		header := &decoded[index].Header
		if _, err := trust.CheckHeader(header); err != nil || header.MemberSetHash != decoded[0].Header.MemberSetHash {
			break
		}
		// The copy keeps one retained certificate from retaining the whole batch.
		certificate, err := NewCertificate(trust, new(decoded[index]))
		if err != nil || compareFields(&unverified, certificate) != nil {
			break
		}
		certificates = append(certificates, certificate)
	}
	if len(certificates) > 0 {
		if invalidIndex, err := certificates[0].verifier.VerifyCertificates(decoded[:len(certificates)]); err != nil {
			return certificates[:invalidIndex]
		}
	}
	return certificates
}
