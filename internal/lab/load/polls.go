package load

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

const (
	defaultStatusInterval = 2 * time.Second
	stalledStatusInterval = 700 * time.Millisecond
)

// recordReply writes r with its body, if it has one.
func (g *generator) recordReply(r *reply) {
	if r.Outcome == history.OutcomeOK && r.body != nil {
		r.Document = g.writer.StoreDocument(r.body)
	}
	g.writer.BufferRecord(history.Record{At: r.end, Answer: &r.Answer})
}

// decodeBody parses the body of a successful r into destination, without verification, and drops it.
func (r *reply) decodeBody(destination any) {
	if r.Outcome == history.OutcomeOK {
		if err := json.Unmarshal(r.body, destination); err != nil {
			r.markInvalid(err)
		}
	}
	r.body = nil
}

// repeatEvery calls poll once per interval, at a random phase, until ctx ends.
func repeatEvery(ctx context.Context, interval time.Duration, poll func()) {
	for delay := rand.N(interval); devnet.SleepFor(ctx, delay) == nil; delay = interval {
		poll()
	}
}

func (m *member) requestStatus(ctx context.Context) *reply {
	r := m.sendGet(ctx, history.RequestStatus, "/v1/status")
	var status document.Status
	r.decodeBody(&status)
	r.State, r.Reason = string(status.State), status.Reason
	return r
}

// pollStatus records each change of the state of m. It asks every stalledStatusInterval while m delivers nothing or is not voting.
func (g *generator) pollStatus(ctx context.Context, m *member) {
	previous := &reply{}
	interval := cmp.Or(time.Duration(g.Config.StatusInterval), defaultStatusInterval)
	var latest *document.Certificate
	repeatEvery(ctx, min(interval, stalledStatusInterval), func() {
		isProgressing := m.latest.Load() != latest && previous.State == string(document.StateVoting)
		if latest = m.latest.Load(); isProgressing && history.ReadClock().Sub(previous.Start) < interval {
			return
		}
		r := m.requestStatus(ctx)
		if ctx.Err() == nil && (r.Outcome != previous.Outcome || r.State != previous.State || r.Reason != previous.Reason) {
			g.recordReply(r)
		}
		previous = r
	})
}

func (m *member) requestAccused(ctx context.Context) *reply {
	r := m.sendGet(ctx, history.RequestAccused, "/v1/evidence?proofs=false")
	var list document.EvidenceList
	r.decodeBody(&list)
	r.Accused = list.Accused
	return r
}

// pollEvidence records each change of the members that m accuses, and a proof against each. The checker verifies the proofs.
func (g *generator) pollEvidence(ctx context.Context, m *member) {
	previous := &reply{}
	hasProof := make(map[protocol.MemberID]bool)
	repeatEvery(ctx, time.Duration(g.Config.EvidenceInterval), func() {
		r := m.requestAccused(ctx)
		if ctx.Err() == nil && (r.Outcome != previous.Outcome || !slices.Equal(r.Accused, previous.Accused)) {
			g.recordReply(r)
			maps.DeleteFunc(hasProof, func(id protocol.MemberID, _ bool) bool { return !slices.Contains(r.Accused, id) })
		}
		previous = r
		for _, id := range r.Accused {
			if hasProof[id] {
				continue
			}
			proof := m.requestNumbered(ctx, history.RequestProof, "/v1/evidence/%d", uint64(id))
			if ctx.Err() != nil || proof.Outcome == history.OutcomeNoAnswer {
				return
			}
			g.recordReply(proof)
			var covered struct{ Accused []protocol.MemberID }
			proof.decodeBody(&covered)
			for _, accused := range covered.Accused {
				hasProof[accused] = true
			}
		}
	})
}
