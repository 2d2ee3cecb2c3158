package load

import (
	"context"

	"laketon.example/laketon/internal/audit"
	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/protocol"
)

// auditBundle downloads the bundle of all batches of m, audits it from the genesis alone, and records the result.
func (g *generator) auditBundle(ctx context.Context, m *member) {
	r := m.sendGet(ctx, history.RequestExport, "/v1/export")
	if r.Outcome == history.OutcomeOK {
		trust := protocol.NewTrustStoreWithVerifier(g.trust.GetGenesis(), g.trust.GetVerifier(0))
		// r.body is trimmed as text, which can cut a bundle short.
		report, err := audit.VerifyBundle(ctx, trust, r.buffer, audit.Options{})
		if err != nil {
			r.markInvalid(err)
		} else {
			r.Bundle = summarizeBundle(report)
		}
	}
	if r.releaseBody(); ctx.Err() == nil {
		g.recordReply(r)
	}
}

func summarizeBundle(report *audit.Report) *history.Bundle {
	bundle := &history.Bundle{LatestBatch: report.LatestBatch, LatestHeaderHash: report.LatestHeaderHash}
	for _, conviction := range report.Convictions {
		if conviction.Evidence == nil {
			bundle.Unproved = append(bundle.Unproved, conviction.ID)
		}
	}
	return bundle
}
