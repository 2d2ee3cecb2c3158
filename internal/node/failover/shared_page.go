package failover

import (
	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/node/health"
	"laketon.example/laketon/internal/node/lottery"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/signer/remote"
	"laketon.example/laketon/internal/storage/seallog"
	"laketon.example/laketon/internal/wire"
)

// The page numbers of remote.TopicMember. Each pending request has a page from firstRequestPage on.
const (
	sealsPage = remote.SealsPage + iota
	lotteryPage
	addressesPage
	healthPage
	forkPage
	firstRequestPage
)

// The pages of remote.TopicMember that hold a historyPage or a digestPage.
const (
	historyRequestPage uint16 = 1<<15 + iota
	historyOfferPage
	digestPageNumber
)

// In remote.TopicEvidence, the pages below firstClaimsPage hold transfers. Each of the others holds the claims of up to maxPageClaimantCount members.
const (
	firstClaimsPage      = 1 << 15
	maxPageClaimantCount = 16
)

// sharedPage is the content of a page that a node publishes through its signer. Every field is optional.
type sharedPage struct {
	seals   []seallog.Seal
	lottery *lottery.State
	// nodeAddress is the publisher's advertised address, and directory holds its address records and the named set.
	nodeAddress wire.NodeAddress
	directory   *wire.Directory
	health      *sharedHealth
	requests    *wire.SetRequests
	transfer    *evidence.Transfer
	fork        *evidence.Fork
	claims      []evidence.RecentClaims
}

// Transcode implements [codec.Value].
func (page *sharedPage) Transcode(c *codec.Codec) {
	codec.Slice(c, &page.seals, wire.MaxOpenSealCount)
	codec.Optional(c, &page.lottery)
	page.nodeAddress.Transcode(c)
	codec.Optional(c, &page.directory)
	codec.Optional(c, &page.health)
	codec.Optional(c, &page.requests)
	codec.Optional(c, &page.transfer)
	codec.Optional(c, &page.fork)
	codec.Slice(c, &page.claims, maxPageClaimantCount)
}

// sharedHealth is the result of the holder's survey, which a standby cannot take.
type sharedHealth health.MemberHealth

// Transcode implements [codec.Value].
func (health *sharedHealth) Transcode(c *codec.Codec) {
	for _, field := range []*int{&health.VoterCount, &health.CompleteHistoryCount} {
		count := uint16(*field)
		if c.Uint16(&count); c.IsDecoding() {
			*field = int(count)
		}
	}
}
