package voter

import (
	"slices"

	"laketon.example/laketon/internal/consensus/safety"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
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

// takeChainedAnchor anchors the child of a header that has just been prepared, if it falls due before the commit certificate arrives.
// A batch then takes three trips of the period instead of four. The parent must leave the child's inputs and coordinator unchanged.
func (v *Voter) takeChainedAnchor() {
	m, parent := v.member, v.member.FindPreparedHeader(v.member.Round-1)
	if v.votes.chainedBatch != 0 || parent == nil || parent.Batch != m.Child.Batch || parent.Round != m.Round-1 || m.FindJustification().CanExtend ||
		m.GetParameters().SealLag < 2 || m.Verifier.IsEpochEnd(parent) || !parent.Convicted.Equal(m.Child.Convicted) || !v.mayAnchor() ||
		!m.HasReached(m.ConvertToMonotonic(m.Verifier.ComputeNextSlotStart(parent)-int64(m.GetParameters().RoundLeadMillis))) {
		return
	}
	if anchor := v.payload.BuildChainedAnchor(); anchor != nil {
		v.votes.chainedBatch = anchor.Batch
		m.RequestUnlogged(signer.UnloggedRequest{Anchor: anchor})
	}
}
