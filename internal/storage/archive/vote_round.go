package archive

import "laketon.example/laketon/internal/protocol"

// FindByVoteRound returns the certificate whose commit votes are of round, or nil. It ignores the rounds whose round certificates are no longer retained.
func (a *Archive) FindByVoteRound(round uint64) (*protocol.LeaderCertificate, error) {
	if round>>roundSegmentHeight < a.computeFirstRoundSegment() {
		return nil, nil
	}
	found, err := a.searchBoundary(round, func(header *protocol.Header) uint64 { return header.Round })
	if err != nil || found.lower == nil || found.lower.VoteRound != round {
		return nil, err
	}
	return found.lower, nil
}
