package protocol

// MemberShare is a vote share with its signer's index.
type MemberShare struct {
	SignerIndex int
	Share       VoteShare
}

// AggregateShares adds shares and partialSums, no two of which have a signer in common, and reports whether the sum is their signature of message.
func (v *Verifier) AggregateShares(message []byte, shares []MemberShare, partialSums ...*SignedStatement) (signers Bitmap, sum VoteSignature, isValid bool) {
	signers = NewBitmap(v.GetMemberCount())
	points := make([]VoteShare, len(shares))
	for position, share := range shares {
		signers.Add(share.SignerIndex)
		points[position] = share.Share
	}
	for _, partial := range partialSums {
		point, isPoint := v.Scheme.ExpandSignature(partial.VoteSignature)
		if !isPoint {
			return signers, sum, false
		}
		points = append(points, point)
		for index := range partial.Signers.IterateIndexes() {
			signers.Add(index)
		}
	}
	sum, isPoint := v.Scheme.AggregateShares(points)
	return signers, sum, isPoint && v.Scheme.VerifyAggregate(message, signers, sum)
}

// AggregateVotes is AggregateShares for the votes for statement.
func (v *Verifier) AggregateVotes(statement Statement, shares []MemberShare) (*SignedStatement, bool) {
	signers, sum, isValid := v.AggregateShares(statement.BuildMessage(v.NetworkID), shares)
	return &SignedStatement{Statement: statement, Signers: signers, VoteSignature: sum}, isValid && statement.Type.IsVote() && statement.MemberSetHash == v.MemberSetHash
}
