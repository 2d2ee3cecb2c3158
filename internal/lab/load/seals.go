package load

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/protocol/document"
)

// handleSeals acts as the application of m, which has just delivered certificate. It does not block.
func (g *generator) handleSeals(ctx context.Context, m *member, certificate *document.Certificate) {
	mix := g.Config.Seals
	if mix == nil {
		return
	}
	period := g.getPeriod()
	if certificate.Leader != m.ID {
		if len(g.Population) > 0 && !slices.Contains(g.Population, certificate.Leader) {
			g.group.Go(func() { g.recordOpenSeal(ctx, m, certificate) })
		}
		return
	}
	g.group.Go(func() {
		parameters := g.trust.GetLatestVerifier().MemberSet.Parameters
		sealWindow := parameters.ComputeSealDeadline()
		random := g.newRandom(1<<63 | certificate.Batch)
		switch choice := random.Float64(); {
		case choice < mix.NeverShare:
		case choice < mix.NeverShare+mix.LateShare:
			// The delays lie on both sides of the deadline, where the outcome is a race.
			if devnet.SleepFor(ctx, sealWindow-period/2+time.Duration(random.Int64N(int64(period)))) == nil {
				g.putSeal(ctx, m, certificate.Batch)
			}
		default:
			g.putSeal(ctx, m, certificate.Batch)
		}
		// Every member's outcome also arrives on its event stream.
		if r := g.drawMember().requestNumbered(ctx, history.RequestGetSeal, "/v1/batches/%d/seal?wait=4s", certificate.Batch); ctx.Err() == nil {
			g.recordReply(r)
		}
	})
}

// recordOpenSeal records the seal that m shows for the batch of a Byzantine leader, shortly before the outcome is final.
func (g *generator) recordOpenSeal(ctx context.Context, m *member, certificate *document.Certificate) {
	if devnet.SleepFor(ctx, g.getPeriod()*5/4) != nil {
		return
	}
	var seal document.Seal
	if r := m.requestNumbered(ctx, history.RequestGetSeal, "/v1/batches/%d/seal", certificate.Batch); json.Unmarshal(r.body, &seal) == nil && !seal.IsFinal && seal.Digest != nil {
		g.recordReply(r)
	}
}

// putSeal records the request as unanswered before it sends it, because its digest may be certified after this process is killed.
func (g *generator) putSeal(ctx context.Context, m *member, batch uint64) {
	// An unreadable token shows as the node's refusal, which the checker reports.
	token, _ := os.ReadFile(m.TokenFile)
	digest := generateHash()
	g.writer.WriteRecord(history.Record{Answer: &history.Answer{
		Kind: history.RequestPutSeal, Member: m.ID, Key: batch, Start: history.ReadClock(), Outcome: history.OutcomeNoAnswer, Digest: digest,
	}})
	r := m.sendRequest(ctx, history.RequestPutSeal, m.buildRequest(http.MethodPut, fmt.Sprintf("/v1/batches/%d/seal", batch),
		"Authorization: Bearer "+strings.TrimSpace(string(token))+"\r\n", document.Encode(document.SealRequest{Digest: digest})))
	r.Key, r.Digest = batch, digest
	g.recordReply(r)
}
