package proofs

import (
	"slices"
	"sync/atomic"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// recentCertificateCount covers the certificates of two rounds.
const recentCertificateCount = 4

// recentCertificates holds the latest that the engine has verified. The node stores those on its own account, so an identical copy adds nothing.
type recentCertificates struct {
	certificates atomic.Pointer[[]consensus.RoundCertificate]
}

// addCertificates runs on the voting loop.
func (recent *recentCertificates) addCertificates(added []consensus.RoundCertificate) {
	if len(added) == 0 {
		return
	}
	if held := recent.certificates.Load(); held != nil {
		added = slices.Concat(*held, added)
	}
	recent.certificates.Store(new(added[max(0, len(added)-recentCertificateCount):]))
}

// isCopy reports whether body is a certificate with the statement, signers and signature of a recent one.
func (recent *recentCertificates) isCopy(body wire.Body) bool {
	received, isCertificate := body.(*wire.Certificate)
	held := recent.certificates.Load()
	return isCertificate && held != nil && slices.ContainsFunc(*held, func(verified consensus.RoundCertificate) bool {
		return isSameCertificate(verified.SignedStatement, &received.SignedStatement)
	})
}

func isSameCertificate(first, second *protocol.SignedStatement) bool {
	return first.VoteSignature == second.VoteSignature && first.Statement == second.Statement && first.Signers.Equal(second.Signers)
}
