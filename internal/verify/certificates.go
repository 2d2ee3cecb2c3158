package verify

import (
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// Certificate is a valid prepare, commit, skip or abstention certificate. Its header, if present, is the one voted for.
// The zero value is no certificate.
type Certificate struct{ message *wire.Certificate }

// GetMessage returns the certificate, which must not be modified, or nil for the zero value.
func (c Certificate) GetMessage() *wire.Certificate { return c.message }

// AttachHeader returns c with header, if c lacks its header and that is the one.
func (c Certificate) AttachHeader(header *protocol.Header) Certificate {
	if c.message == nil || c.message.Header != nil || header == nil || header.ComputeHash() != c.message.HeaderHash {
		return c
	}
	return Certificate{&wire.Certificate{SignedStatement: c.message.SignedStatement, Header: header}}
}

// BuildCommit returns c, which verifier has verified, as a leader certificate. It fails unless c is a commit certificate with its header.
func (c Certificate) BuildCommit(verifier *protocol.Verifier) (Commit, bool) {
	m := c.message
	if m == nil || m.Type != protocol.TypeCommit || m.Header == nil {
		return Commit{}, false
	}
	return Commit{UnverifiedCommit{&protocol.LeaderCertificate{Header: *m.Header, VoteRound: m.Round, Signers: m.Signers, Signature: m.VoteSignature}, verifier}}, true
}

// UnverifiedCommit is a leader certificate with the verifier of the member set that it names.
type UnverifiedCommit struct {
	Certificate *protocol.LeaderCertificate
	Verifier    *protocol.Verifier
}

// Commit is a valid leader certificate.
type Commit struct{ content UnverifiedCommit }

// GetContent returns the certificate, which must not be modified, and the verifier of its member set.
func (c Commit) GetContent() (*protocol.LeaderCertificate, *protocol.Verifier) {
	return c.content.Certificate, c.content.Verifier
}

// Chain holds verified certificates.
type Chain struct {
	// Frontier, if set, is the history tree before the last of Commits.
	Frontier     *protocol.Frontier
	Commits      []Commit
	Certificates []Certificate
}

// ChainJob verifies leader certificates, and round certificates of the member set of Verifier.
type ChainJob struct {
	Frontier     *protocol.Frontier
	Commits      []UnverifiedCommit
	Verifier     *protocol.Verifier
	Certificates []*wire.Certificate
	isValid      bool
}

// Run implements [Job]. It stops at the first invalid certificate.
func (job *ChainJob) Run() {
	job.isValid = !slices.ContainsFunc(job.Commits, func(commit UnverifiedCommit) bool {
		return commit.Verifier.VerifyCertificate(commit.Certificate) != nil
	}) && !slices.ContainsFunc(job.Certificates, func(certificate *wire.Certificate) bool {
		return certificate.Header != nil && certificate.Header.ComputeHash() != certificate.HeaderHash ||
			job.Verifier.VerifyQuorum(&certificate.SignedStatement) != nil
	})
}

// GetResult fails unless Run has found every certificate valid.
func (job *ChainJob) GetResult() (Chain, bool) {
	if !job.isValid {
		return Chain{}, false
	}
	return job.TrustStored(), true
}

// TrustStored returns the result without Run. It is only for certificates that this node verified before it stored them.
func (job *ChainJob) TrustStored() Chain {
	chain := Chain{Frontier: job.Frontier}
	for _, commit := range job.Commits {
		chain.Commits = append(chain.Commits, Commit{commit})
	}
	for _, certificate := range job.Certificates {
		chain.Certificates = append(chain.Certificates, Certificate{certificate})
	}
	return chain
}

// ComplaintJob verifies a complaint certificate.
type ComplaintJob struct {
	Verifier    *protocol.Verifier
	Certificate *wire.ComplaintCertificate
	IsValid     bool
}

// ComputeComplaintThreshold returns half of memberCount, rounded up. Faulty members alone are fewer,
// and so are they together with the honest members whose clocks run ahead.
func ComputeComplaintThreshold(memberCount int) int { return (memberCount + 1) / 2 }

// Run implements [Job].
func (job *ComplaintJob) Run() {
	certificate, memberCount := job.Certificate, job.Verifier.GetMemberCount()
	job.IsValid = certificate.Signers.GetSize() == memberCount && certificate.Signers.CountMembers() >= ComputeComplaintThreshold(memberCount) &&
		job.Verifier.Scheme.VerifyAggregate(certificate.Complaint.BuildMessage(job.Verifier.NetworkID), certificate.Signers, certificate.Signature)
}

// ProofJob verifies evidence of the member set of Verifier.
type ProofJob struct {
	Verifier *protocol.Verifier
	Evidence *protocol.Evidence
	IsValid  bool
}

// Run implements [Job].
func (job *ProofJob) Run() {
	_, err := job.Verifier.VerifyEvidence(job.Evidence)
	job.IsValid = err == nil
}

// StatementJob verifies one signed statement.
type StatementJob struct {
	Verifier  *protocol.Verifier
	Statement *protocol.SignedStatement
	IsValid   bool
}

// Run implements [Job].
func (job *StatementJob) Run() { job.IsValid = job.Verifier.VerifyStatement(job.Statement) == nil }
