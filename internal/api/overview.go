package api

import (
	"time"

	"laketon.example/laketon/internal/feed"
	"laketon.example/laketon/internal/protocol"
)

// OverviewSource supplies the parts of the overview that the server does not hold. Its functions are called concurrently.
type OverviewSource struct {
	IsLinked func(protocol.MemberID) bool
	// ListNonvoters returns the members that are unlinked, do not answer or report that they cannot vote. It may be nil.
	ListNonvoters func() []protocol.MemberID
	ReadWallClock func() time.Time
}

// overview is the node's unsigned view of the members and of its recent waits.
type overview struct {
	NowUnixMillis int64               `json:"now_unix_ms"`
	Parameters    protocol.Parameters `json:"parameters"`
	QuorumSize    int                 `json:"quorum_size"`
	IsIsolated    bool                `json:"isolated"`
	Members       []overviewMember    `json:"members"`
	Waits         []*feed.BatchWait   `json:"waits"`
}

type overviewMember struct {
	ID          protocol.MemberID `json:"id"`
	Name        string            `json:"name"`
	IsLinked    bool              `json:"linked"`
	CanVote     bool              `json:"can_vote"`
	HasSigned   bool              `json:"signed"`
	IsAccused   bool              `json:"accused"`
	IsConvicted bool              `json:"convicted"`
}

func (server *Server) buildOverview(source OverviewSource) *overview {
	verifier, status := server.config.Trust.GetLatestVerifier(), server.config.GetStatus()
	set := verifier.MemberSet
	result := &overview{
		NowUnixMillis: source.ReadWallClock().UnixMilli(), Parameters: set.Parameters, QuorumSize: verifier.QuorumSize,
		Members: make([]overviewMember, len(set.Members)), Waits: server.config.Feed.ListWaits(), IsIsolated: status.IsIsolated,
	}
	for index := range set.Members {
		member := &set.Members[index]
		result.Members[index] = overviewMember{ID: member.ID, Name: member.Name, IsLinked: member.ID == status.Member || source.IsLinked(member.ID), CanVote: true}
	}
	markMembers := func(ids []protocol.MemberID, mark func(*overviewMember)) {
		for _, id := range ids {
			if index, isMember := set.FindIndex(id); isMember {
				mark(&result.Members[index])
			}
		}
	}
	markMembers(server.config.Accused.ListAccused(), func(member *overviewMember) { member.IsAccused = true })
	if source.ListNonvoters != nil {
		markMembers(source.ListNonvoters(), func(member *overviewMember) { member.CanVote = false })
	}
	signers, convicted := server.listLatestMembers()
	markMembers(signers, func(member *overviewMember) { member.HasSigned = true })
	markMembers(convicted, func(member *overviewMember) { member.IsConvicted = true })
	return result
}
