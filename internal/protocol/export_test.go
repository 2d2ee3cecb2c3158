package protocol

import (
	"laketon.example/laketon/internal/curve"
)

// VerifyWithCiphersuite runs the pairing check of votes under another ciphersuite.
func VerifyWithCiphersuite(key VoteKey, message []byte, ciphersuite string, signature VoteSignature) bool {
	return verifyPairing(computeLines(curve.DecodeTrustedKey(key)), message, ciphersuite, signature)
}

// HashToCurve returns the uncompressed G1 point that verification derives from message.
func HashToCurve(message []byte, ciphersuite string) []byte {
	return new(curve.HashToG1(ciphersuite, message)[0].RawBytes())[:]
}

// VerifyPossessionBatch runs the batch check of records without the fallback to single checks.
func VerifyPossessionBatch(members []Member) bool {
	var records []*MemberRecord
	var keys []*curve.G2
	for _, member := range members {
		records, keys = append(records, &member.MemberRecord), append(keys, curve.DecodeTrustedKey(member.VoteKey))
	}
	return verifyPossessionBatch(records, keys)
}

// VerifyCertificateBatch runs the batch check of certificates without the fallback to single checks.
func VerifyCertificateBatch(v *Verifier, certificates []LeaderCertificate) bool {
	return v.verifyCertificateBatch(v.Scheme.(*curveScheme), certificates)
}

// IsPrecomputed reports whether v holds the Miller loop of statement for its latest signers.
func IsPrecomputed(v *Verifier, statement Statement) bool {
	key := v.Scheme.(*curveScheme).lastVerified.Load()
	return key != nil && key.findLoop(statement.BuildMessage(v.NetworkID)) != nil
}

// AddRun is the batch check alone, without the single checks that follow its failure.
func (store *TrustStore) AddRun(run []*Handover) bool { return store.addRun(run) }
