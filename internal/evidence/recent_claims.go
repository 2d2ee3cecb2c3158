package evidence

import (
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

const maxRecentClaimCount = 64

// RecentClaims holds the latest claims that the process Session has read from Claimant, or has announced if that is its own member.
// The member's standbys, which have no links, answer them with [Machine.AnswerClaims].
type RecentClaims struct {
	Session  uint64
	Claimant protocol.MemberID
	// TotalCount includes the claims that were dropped from the start of Claims.
	TotalCount uint64
	Claims     []Claim
}

// Transcode implements [codec.Value].
func (recent *RecentClaims) Transcode(c *codec.Codec) {
	c.Uint64(&recent.Session)
	recent.Claimant.Transcode(c)
	c.Uint64(&recent.TotalCount)
	codec.Slice(c, &recent.Claims, maxRecentClaimCount)
}

// ListUnread returns the claims that follow the first readCount. hasGap reports that some of those were dropped.
func (recent *RecentClaims) ListUnread(readCount uint64) (claims []Claim, hasGap bool) {
	unreadCount, heldCount := recent.TotalCount-min(readCount, recent.TotalCount), uint64(len(recent.Claims))
	return recent.Claims[heldCount-min(unreadCount, heldCount):], unreadCount > heldCount
}

func (recent *RecentClaims) addClaim(claim *Claim) {
	recent.TotalCount, recent.Claims = recent.TotalCount+1, appendBounded(recent.Claims, *claim, maxRecentClaimCount)
}
