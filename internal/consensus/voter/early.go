package voter

import (
	"slices"

	"laketon.example/laketon/internal/consensus/safety"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// HandleLoggedVote sends vote, or leaves a commit vote to ReleaseCommits.
func (v *Voter) HandleLoggedVote(vote *wire.Vote) {
	if vote.Statement.Type == protocol.TypeCommit {
		v.heldCommits = append(v.heldCommits, vote)
	} else {
		v.releaseVote(vote)
	}
}

func (v *Voter) releaseVote(vote *wire.Vote) {
	v.pacemaker.NoteSent(&vote.Statement)
	v.sendVote(vote)
}

// ReleaseCommits sends each held commit vote whose header's time has come.
func (v *Voter) ReleaseCommits() {
	m := v.member
	v.heldCommits = slices.DeleteFunc(v.heldCommits, func(vote *wire.Vote) bool {
		if m.HaltReason != "" || !m.IsVoteUseful(&vote.Statement) {
			return true
		}
		header := m.FindPreparedHeader(vote.Statement.Round)
		if header == nil {
			return false
		}
		if hold := safety.ComputeCommitHold(header, m.Now); hold > 0 {
			m.ScheduleAfter(min(hold, m.ScalePeriod(1)))
			return false
		}
		v.releaseVote(vote)
		return true
	})
}
