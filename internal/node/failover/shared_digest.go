package failover

import (
	"cmp"

	"laketon.example/laketon/internal/node/members"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/signer/remote"
	"laketon.example/laketon/internal/wire"
)

// digestPage holds the result of the holder's comparison of handovers, which a standby has no links for. It never decodes as another page.
type digestPage struct {
	// digest is nil unless the publisher has the member's links.
	digest  *wire.HandoverDigest
	verdict members.DigestVerdict
}

// Transcode implements [codec.Value].
func (page *digestPage) Transcode(c *codec.Codec) {
	c.Constant("pageKind", 0xfe)
	codec.Optional(c, &page.digest)
	c.Bool(&page.verdict.IsDisputed)
	c.Bool(&page.verdict.IsConfirmed)
}

// exchangeDigest follows a complete read, because the pages of ended sessions precede that of the current holder.
func (state *sharedState) exchangeDigest() {
	published := new(digestPage)
	if state.client.HasLinks.Load() {
		state.holderDigest.Store(nil)
		published.digest, published.verdict = state.config.Members.ExportDigest()
	}
	received := cmp.Or(state.holderDigest.Load(), new(digestPage))
	state.config.Members.SetHolderDigest(received.digest, received.verdict)
	// An empty page only withdraws this node's digest. The signer keeps few copies of a page, so those of a standby's sessions would displace the holder's.
	if published.digest != nil || state.hasPublishedDigest {
		state.publishPage(pageKey{remote.TopicMember, digestPageNumber}, published)
	}
	state.hasPublishedDigest = published.digest != nil
}
