package protocol

import (
	"laketon.example/laketon/internal/protocol/codec"
)

// SealProof is the state of one batch's seal, with the certificate that supports it.
type SealProof struct {
	// IsFinal means that Certificate belongs to the batch SealLag later, whose
	// header records the digest or void. Otherwise it belongs to the batch itself.
	IsFinal bool
	// EarlyDistance, unless it is 0, needs IsFinal. Certificate then instead belongs to the batch
	// EarlyDistance later, whose header has the digest among its EarlySeals.
	EarlyDistance uint8
	Certificate   LeaderCertificate
	// Claim is the leader's signature, if one is known. A final proof has none.
	Claim *SealClaim
}

// Transcode implements [codec.Value].
func (proof *SealProof) Transcode(c *codec.Codec) {
	KindSeal.TranscodePrefix(c)
	const openForm, recordedForm, maxForm = 0, 1, 1 + MaxEarlySealCount
	form := uint8(openForm)
	if proof.IsFinal {
		form = recordedForm + proof.EarlyDistance
	}
	c.Uint8(&form)
	if form > maxForm {
		c.Fail("sealForm=%d, expected 0 to %d", form, maxForm)
	} else if c.IsDecoding() {
		proof.IsFinal, proof.EarlyDistance = form != openForm, max(form, recordedForm)-recordedForm
	}
	proof.Certificate.Transcode(c)
	if !proof.IsFinal {
		codec.Optional(c, &proof.Claim)
	}
}

// FindRecordedBatch returns the batch whose seal header records. header belongs
// to v's member set. The first SealLag headers record none.
func (v *Verifier) FindRecordedBatch(header *Header) (batch uint64, exists bool) {
	if sealLag := uint64(v.MemberSet.Parameters.SealLag); header.Batch > sealLag {
		return header.Batch - sealLag, true
	}
	return 0, false
}

// FindOutcome reports whether header, which belongs to v's member set, proves the outcome of batch. digest is nil if that is void.
// The first header after batch for which isFinal holds is the one that made batch final, and it is at most MaxSealLag later.
func (v *Verifier) FindOutcome(header *Header, batch uint64) (digest *Hash, isFinal bool) {
	recordedBatch, exists := v.FindRecordedBatch(header)
	if exists && batch == recordedBatch {
		return header.SealDigest, true
	}
	digest = header.FindEarlySeal(batch)
	return digest, digest != nil
}

// BuildSealProof returns the final proof of batch by certificate, for whose header [Verifier.FindOutcome] holds.
func BuildSealProof(certificate *LeaderCertificate, batch uint64) SealProof {
	proof := SealProof{IsFinal: true, Certificate: *certificate}
	if certificate.Header.FindEarlySeal(batch) != nil {
		proof.EarlyDistance = uint8(certificate.Header.Batch - batch)
	}
	return proof
}
