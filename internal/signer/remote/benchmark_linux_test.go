package remote_test

import (
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

func createQuietFixture(b *testing.B, parameters protocol.Parameters) *fixture {
	f := createFixture(b, parameters)
	for _, member := range f.Members {
		member.Environment.Logger = slog.New(slog.DiscardHandler)
	}
	return f
}

func reportQuantiles(b *testing.B, name string, durations []time.Duration) {
	slices.Sort(durations)
	for suffix, percentile := range map[string]int{"-p50-ms": 50, "-p90-ms": 90, "-p99-ms": 99} {
		b.ReportMetric(durations[len(durations)*percentile/100].Seconds()*1000, name+suffix)
	}
}

// BenchmarkVote times member 0 from a proposal or prepare certificate to its vote, over b.N batches. Use -benchtime 300x.
func BenchmarkVote(b *testing.B) {
	for _, name := range []string{"local", "loopback", "round_trip_1ms"} {
		b.Run(name, func(b *testing.B) {
			f := createQuietFixture(b, nodetest.GetParameters())
			if name != "local" {
				f.createSigner(0).startProcess()
			}
			if name == "round_trip_1ms" {
				f.insertProxy(0, 500*time.Microsecond)
			}
			var mutex sync.Mutex
			promptedAt, durations := make(map[protocol.Statement]time.Time), make(map[protocol.StatementType][]time.Duration)
			notePrompt := func(statement protocol.Statement, voteType protocol.StatementType) {
				statement.Type = voteType
				promptedAt[statement] = time.Now()
			}
			f.insertPeerFilter(0, func(body wire.Body, isOutbound bool) {
				mutex.Lock()
				defer mutex.Unlock()
				switch body := body.(type) {
				case *wire.Proposal:
					notePrompt(body.Statement, protocol.TypePrepare)
				case *wire.Certificate:
					if body.Type == protocol.TypePrepare {
						notePrompt(body.Statement, protocol.TypeCommit)
					}
				case *wire.Vote:
					if start, isPrompted := promptedAt[body.Statement]; isPrompted && isOutbound {
						durations[body.Statement.Type] = append(durations[body.Statement.Type], time.Since(start))
						delete(promptedAt, body.Statement)
					}
				}
			})
			f.StartAll()
			f.requireVotes(0)
			for batch := f.WaitForProgress(0, 1).Batch; b.Loop(); batch++ {
				f.WaitForBatch(1, batch)
			}
			f.StopMember(0)
			for voteType, measured := range durations {
				reportQuantiles(b, voteType.String(), measured)
			}
		})
	}
}

// BenchmarkFailover times a standby from a fault of the primary to its first anchor or proposal, from which on it takes full part.
// The faults are spread over a slot. Use -benchtime 10x.
func BenchmarkFailover(b *testing.B) {
	for name, prepareFault := range primaryFaults {
		b.Run(name, func(b *testing.B) {
			var durations []time.Duration
			for b.Loop() {
				parameters := protocol.GetDefaultParameters()
				f := createQuietFixture(b, parameters)
				process, standby := f.createSigner(0).startProcess(), f.addStandby(0)
				injectFault, anchoredAt := prepareFault(f), make(chan time.Time, 1)
				noteAnchor := sync.OnceFunc(func() { anchoredAt <- time.Now() })
				f.insertPeerFilter(standby, func(body wire.Body, isOutbound bool) {
					// A coordinator sends its anchor to nobody.
					_, isProposal := body.(*wire.Proposal)
					if _, isAnchor := body.(*wire.Anchor); isOutbound && (isProposal || isAnchor) {
						noteAnchor()
					}
				})
				f.startStandby(standby)
				time.Sleep(parameters.GetPeriod() * time.Duration(len(durations)%10) / 10)
				start := time.Now()
				injectFault()
				durations = append(durations, (<-anchoredAt).Sub(start))
				process.stopProcess()
				for index := range f.Members {
					f.StopMember(index)
				}
			}
			reportQuantiles(b, "anchor", durations)
		})
	}
}
