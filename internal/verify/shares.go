package verify

import (
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// shareGroupCount is the number of sums that a search for invalid shares checks first. One
// invalid share among 200 then costs 29 checks and 99 cost 216, in two parallel
// steps; bisection would take 368 checks in eight steps for the latter.
const shareGroupCount = 16

// AggregationJob adds the shares of distinct members for Vote, or for Complaint if that is set.
// It verifies only their sum, unless that is invalid.
type AggregationJob struct {
	Verifier  *protocol.Verifier
	Vote      protocol.Statement
	Complaint *protocol.Complaint
	// Shares loses the invalid ones in Run. The sum of the first ValidCount is known to be valid.
	Shares     []protocol.MemberShare
	ValidCount int
	// Invalid holds the removed shares. Shares whose errors cancel may remain, so those are valid only together.
	Invalid []protocol.MemberShare
	result  *aggregate
}

type aggregate struct {
	signers   protocol.Bitmap
	signature protocol.VoteSignature
}

// GetThreshold returns the number of shares that make a certificate.
func (job *AggregationJob) GetThreshold() int {
	if job.Complaint != nil {
		return ComputeComplaintThreshold(job.Verifier.GetMemberCount())
	}
	return job.Verifier.QuorumSize
}

// Run implements [Job].
func (job *AggregationJob) Run() {
	if job.result = job.addShares(job.Shares); job.result != nil {
		return
	}
	suspects := job.Shares[job.ValidCount:]
	if len(suspects) > shareGroupCount {
		suspects = job.selectInvalidGroups(suspects, (len(suspects)+shareGroupCount-1)/shareGroupCount)
	}
	job.Invalid = job.selectInvalidGroups(suspects, 1)
	job.Shares = slices.DeleteFunc(job.Shares, func(share protocol.MemberShare) bool { return slices.Contains(job.Invalid, share) })
	if len(job.Shares) >= job.GetThreshold() {
		job.result = job.addShares(job.Shares)
	}
}

// addShares returns nil unless the sum of shares is valid.
func (job *AggregationJob) addShares(shares []protocol.MemberShare) *aggregate {
	buildMessage := job.Vote.BuildMessage
	if job.Complaint != nil {
		buildMessage = job.Complaint.BuildMessage
	}
	signers, signature, isValid := job.Verifier.AggregateShares(buildMessage(job.Verifier.NetworkID), shares)
	if !isValid {
		return nil
	}
	return &aggregate{signers, signature}
}

func (job *AggregationJob) selectInvalidGroups(shares []protocol.MemberShare, groupSize int) []protocol.MemberShare {
	groups := slices.Collect(slices.Chunk(shares, groupSize))
	var workers errgroup.Group
	workers.SetLimit(runtime.NumCPU())
	for index, group := range groups {
		workers.Go(func() error {
			if job.addShares(group) != nil {
				groups[index] = nil
			}
			return nil
		})
	}
	_ = workers.Wait() // No worker returns an error.
	return slices.Concat(groups...)
}

// IsComplete reports whether Run has produced a certificate.
func (job *AggregationJob) IsComplete() bool {
	return job.result != nil && len(job.Shares) >= job.GetThreshold()
}

// GetCertificate returns the certificate for Vote, or the zero value.
func (job *AggregationJob) GetCertificate() Certificate {
	if !job.IsComplete() || job.Complaint != nil {
		return Certificate{}
	}
	return Certificate{&wire.Certificate{SignedStatement: protocol.SignedStatement{Statement: job.Vote, Signers: job.result.signers, VoteSignature: job.result.signature}}}
}

// GetComplaintCertificate returns the certificate for Complaint of a complete job.
func (job *AggregationJob) GetComplaintCertificate() *wire.ComplaintCertificate {
	return &wire.ComplaintCertificate{Complaint: *job.Complaint, Signers: job.result.signers, Signature: job.result.signature}
}
