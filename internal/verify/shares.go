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

// PartialSum is a sum of votes that the member at SenderIndex has made.
type PartialSum struct {
	*protocol.SignedStatement
	SenderIndex int
	// isValid is set once a job has verified the sum alone.
	isValid bool
}

// AggregationJob adds the shares of distinct members for Vote, or for Complaint if that is set. It verifies only
// their sum. If that is invalid, it finds the invalid ones of Sums, or else removes the invalid shares of one block.
type AggregationJob struct {
	Verifier  *protocol.Verifier
	Vote      protocol.Statement
	Complaint *protocol.Complaint
	// Shares loses the invalid ones in Run. The sum of the first ValidCount, which Run raises, is known to be valid.
	Shares     []protocol.MemberShare
	ValidCount int
	// Sums are added too. They have no signer in common with each other or with Shares. Run copies the invalid ones to InvalidSums.
	Sums, InvalidSums []*PartialSum
	// OmitsSearch makes Run leave Shares unchanged if the sum is invalid.
	OmitsSearch bool
	// IsPartial asks for GetSum after a search too, however few the valid shares are.
	IsPartial bool
	// Invalid holds the shares that the latest Run removed. Shares whose errors cancel may remain, so those are valid only together.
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

// Run implements [Job]. A further call continues the search.
func (job *AggregationJob) Run() {
	job.Invalid = nil
	if job.result = job.addShares(job.Shares, job.Sums...); job.result != nil {
		job.ValidCount = len(job.Shares)
		return
	}
	job.InvalidSums = selectInvalid(job.Sums, func(sum *PartialSum) bool {
		sum.isValid = sum.isValid || job.addShares(nil, sum) != nil
		return sum.isValid
	})
	if job.OmitsSearch || len(job.InvalidSums) > 0 {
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
	if job.ValidCount+job.CountSummed() >= job.GetThreshold() {
		job.Shares = job.Shares[:job.ValidCount]
		job.result = job.addShares(job.Shares, job.Sums...)
	} else if job.IsPartial {
		job.result = job.addShares(job.Shares[:job.ValidCount])
	}
}

// CountSummed returns the number of signers of Sums.
func (job *AggregationJob) CountSummed() (count int) {
	for _, sum := range job.Sums {
		count += sum.Signers.CountMembers()
	}
	return count
}

// addShares returns nil unless the sum of shares and sums is valid.
func (job *AggregationJob) addShares(shares []protocol.MemberShare, sums ...*PartialSum) *aggregate {
	buildMessage := job.Vote.BuildMessage
	if job.Complaint != nil {
		buildMessage = job.Complaint.BuildMessage
	}
	statements := make([]*protocol.SignedStatement, len(sums))
	for index, sum := range sums {
		statements[index] = sum.SignedStatement
	}
	signers, signature, isValid := job.Verifier.AggregateShares(buildMessage(job.Verifier.NetworkID), shares, statements...)
	if !isValid {
		return nil
	}
	return &aggregate{signers, signature}
}

func (job *AggregationJob) selectInvalidGroups(shares []protocol.MemberShare, groupSize int) []protocol.MemberShare {
	groups := slices.Collect(slices.Chunk(shares, groupSize))
	return slices.Concat(selectInvalid(groups, func(group []protocol.MemberShare) bool { return job.addShares(group) != nil })...)
}

// selectInvalid calls isValid for all items concurrently.
func selectInvalid[T any](items []T, isValid func(T) bool) (invalid []T) {
	results := make([]bool, len(items))
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for index, item := range items {
		workers.Go(func() error {
			results[index] = isValid(item)
			return nil
		})
	}
	_ = workers.Wait() // No worker returns an error.
	for index, item := range items {
		if !results[index] {
			invalid = append(invalid, item)
		}
	}
	return invalid
}

// IsComplete reports whether Run has produced a certificate.
func (job *AggregationJob) IsComplete() bool {
	return job.result != nil && job.result.signers.CountMembers() >= job.GetThreshold()
}

// GetSum returns the valid sum of votes that Run has produced, or nil.
func (job *AggregationJob) GetSum() *protocol.SignedStatement {
	if job.result == nil {
		return nil
	}
	return &protocol.SignedStatement{Statement: job.Vote, Signers: job.result.signers, VoteSignature: job.result.signature}
}

// GetCertificate returns the certificate for Vote, or the zero value.
func (job *AggregationJob) GetCertificate() Certificate {
	if !job.IsComplete() || job.Complaint != nil {
		return Certificate{}
	}
	return Certificate{&wire.Certificate{SignedStatement: *job.GetSum()}}
}

// GetComplaintCertificate returns the certificate for Complaint of a complete job.
func (job *AggregationJob) GetComplaintCertificate() *wire.ComplaintCertificate {
	return &wire.ComplaintCertificate{Complaint: *job.Complaint, Signers: job.result.signers, Signature: job.result.signature}
}
