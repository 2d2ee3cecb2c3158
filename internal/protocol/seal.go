package protocol

import (
	"laketon.example/laketon/internal/protocol/codec"
)

// SealProof is the state of one batch's seal, with the certificate that supports it.
type SealProof struct {
	// IsFinal means that Certificate belongs to the batch SealLag later, whose
	// header records the digest or void. Otherwise it belongs to the batch itself.
	IsFinal bool
	// IsEarly, which needs IsFinal, means that Certificate instead belongs to the next batch, whose ParentSeal is the digest.
	IsEarly     bool
	Certificate LeaderCertificate
	// Claim is the leader's signature, if one is known. A final proof has none.
	Claim *SealClaim
}

// Transcode implements [codec.Value].
func (proof *SealProof) Transcode(c *codec.Codec) {
	KindSeal.TranscodePrefix(c)
	const openForm, recordedForm, earlyForm = 0, 1, 2
	form := uint8(openForm)
	if proof.IsEarly {
		form = earlyForm
	} else if proof.IsFinal {
		form = recordedForm
	}
	if c.Uint8(&form); form > earlyForm {
		c.Fail("sealForm=%d, expected 0 to %d", form, earlyForm)
	} else if c.IsDecoding() {
		proof.IsFinal, proof.IsEarly = form != openForm, form == earlyForm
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

// RepeatsParentSeal reports whether h, the child of parent, records the digest that parent made final, if any.
func (h *Header) RepeatsParentSeal(parent *Header) bool {
	return parent.ParentSeal == nil || h.SealDigest != nil && *h.SealDigest == *parent.ParentSeal
}
