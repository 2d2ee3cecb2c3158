package verify

import (
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// A search for invalid shares checks sums of shareBlockSize, within the first invalid one sums of shareGroupSize, and then single shares.
const (
	shareBlockSize = 64
	shareGroupSize = 4
)

// AggregationJob adds the shares of distinct members for Vote, or for Complaint if that is set.
// It verifies only their sum. If that is invalid, it removes the invalid shares of one block.
type AggregationJob struct {
	Verifier  *protocol.Verifier
	Vote      protocol.Statement
	Complaint *protocol.Complaint
	// Shares loses the invalid ones in Run. The sum of the first ValidCount, which Run raises, is known to be valid.
	Shares     []protocol.MemberShare
	ValidCount int
	// OmitsSearch makes Run change nothing if the sum is invalid.
	OmitsSearch bool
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
	return job.Vote.Type.ComputeThreshold(job.Verifier.GetMemberCount())
}

// Run implements [Job].
func (job *AggregationJob) Run() {
	if job.result = job.addShares(job.Shares); job.result != nil {
		job.ValidCount = len(job.Shares)
		return
	}
	if job.OmitsSearch {
		return
	}
	// In this order, the members that a search for another statement has cleared fill whole blocks.
	slices.SortFunc(job.Shares[job.ValidCount:], func(a, b protocol.MemberShare) int { return a.SignerIndex - b.SignerIndex })
	for len(job.Invalid) == 0 && job.ValidCount < len(job.Shares) {
		block := job.Shares[job.ValidCount:min(job.ValidCount+shareBlockSize, len(job.Shares))]
		if job.addShares(block) == nil {
			job.Invalid = job.selectInvalidGroups(job.selectInvalidGroups(block, shareGroupSize), 1)
		}
		job.ValidCount += len(block) - len(job.Invalid)
	}
	job.Shares = slices.DeleteFunc(job.Shares, func(share protocol.MemberShare) bool { return slices.Contains(job.Invalid, share) })
	if job.ValidCount >= job.GetThreshold() {
		job.Shares = job.Shares[:job.ValidCount]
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
	workers.SetLimit(runtime.GOMAXPROCS(0))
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
