package load

import (
	"context"
	"errors"

	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// verifyAcrossHandovers calls verify, and while that lacks a member set, fetches and records the handovers of m.
func (g *generator) verifyAcrossHandovers(ctx context.Context, m *member, verify func() error) error {
	for {
		known := g.trust.GetLatestVerifier()
		if err := verify(); !errors.Is(err, protocol.ErrUnknownMemberSet) || !g.fetchHandovers(ctx, m, known) {
			return err
		}
	}
}

// fetchHandovers reports whether a member set after known is trusted now.
func (g *generator) fetchHandovers(ctx context.Context, m *member, known *protocol.Verifier) bool {
	g.handoverMutex.Lock()
	defer g.handoverMutex.Unlock()
	if g.trust.GetLatestVerifier() == known {
		r := m.requestNumbered(ctx, history.RequestHandovers, "/v1/handovers?after=%d", uint64(known.MemberSet.Number))
		g.recordReply(r)
		_, _ = document.VerifyHandovers(g.trust, r.body) // The checker reports an invalid page.
	}
	return g.trust.GetLatestVerifier() != known
}
