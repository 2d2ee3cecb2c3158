package sim

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"laketon.example/laketon/internal/lab/sim/model"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
)

const maxLiarShare = 0.34

func TestWithholdingLiarsLeadNoMoreThanTheirShare(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const runCount = 5
	memberCount, batchCount := selectScale(10, 100), selectScale[uint64](400, 20_000)
	var runs errgroup.Group
	var liarBatchCount, lieCount atomic.Int64
	for seed := range uint64(runCount) {
		runs.Go(func() error {
			scenario := newLyingScenario(seed, memberCount)
			scenario.Behaviours, scenario.Parameters.EpochLength = []string{"withheld_tickets", "selective_tickets"}, 64
			scenario.FaultDuration = time.Duration(batchCount+100) * scenario.Parameters.GetPeriod()
			s := New(scenario)
			result, err := s.Run()
			if err != nil {
				return err
			}
			lieCount.Add(int64(result.Counts["behaviour withheld_tickets"]))
			for _, committed := range s.oracle.chain[1 : batchCount+1] {
				if s.members[committed.header.Leader].isLiar {
					liarBatchCount.Add(1)
				}
			}
			return nil
		})
	}
	require.NoError(t, runs.Wait())
	share := float64(liarBatchCount.Load()) / float64(runCount*batchCount)
	t.Logf("memberCount=%d batchCount=%d liarShare=%.4f", memberCount, runCount*batchCount, share)
	require.Positive(t, lieCount.Load())
	require.LessOrEqual(t, share, maxLiarShare)
}

// electionModel runs only the lottery, on the product's seed functions. Members below liarCount lie.
type electionModel struct {
	verifier  *protocol.Verifier
	liarCount int
}

// drawTickets returns each member's ticket for header's batch. A generator that
// is seeded with the VRF input stands in for the VRF.
func (election *electionModel) drawTickets(header *protocol.Header) (lying, honest []uint64) {
	random := rand.NewChaCha8(sha256.Sum256(election.verifier.BuildTicketInput(header.Seed, header.Batch)))
	tickets := make([]uint64, election.verifier.GetMemberCount())
	for index := range tickets {
		tickets[index] = random.Uint64()
	}
	return tickets[:election.liarCount], tickets[election.liarCount:]
}

// listPossibleWinners returns the tickets that the liars can make win, in ascending
// order. The last is the lowest honest one.
func (election *electionModel) listPossibleWinners(header *protocol.Header) []uint64 {
	lying, honest := election.drawTickets(header)
	lowestHonest := slices.Min(honest)
	lower := slices.DeleteFunc(lying, func(ticket uint64) bool { return ticket > lowestHonest })
	slices.Sort(lower)
	return append(lower, lowestHonest)
}

func (election *electionModel) applyWinner(header *protocol.Header, winner uint64) *protocol.Header {
	var ticket protocol.Ticket
	binary.BigEndian.PutUint64(ticket[:], winner)
	decided := *header
	decided.SeedMix = election.verifier.ComputeSeedMix(header, ticket)
	return election.verifier.DeriveChild(&decided, election.verifier)
}

// estimateNextEpoch returns how many batches of the next epoch the liars expect to
// lead, from their own tickets. header is past the batches that enter the seed mix.
func (election *electionModel) estimateNextEpoch(header *protocol.Header) (expectedCount float64) {
	last, length := *header, uint64(election.verifier.MemberSet.Parameters.EpochLength)
	last.Batch = header.EpochStart + length - 1
	next := election.verifier.DeriveChild(&last, election.verifier)
	for range length {
		lying, honest := election.drawTickets(next)
		expectedCount += math.Pow(1-float64(slices.Min(lying))/math.MaxUint64, float64(len(honest)))
		next.Batch++
	}
	return expectedCount
}

// chooseWinner searches all choices in the remainingCount batches that still enter the seed mix.
func (election *electionModel) chooseWinner(header *protocol.Header, remainingCount uint64) (bestIndex int, bestCount float64) {
	if remainingCount == 0 {
		return 0, election.estimateNextEpoch(header)
	}
	winners := election.listPossibleWinners(header)
	for index, winner := range winners {
		_, count := election.chooseWinner(election.applyWinner(header, winner), remainingCount-1)
		if index < len(winners)-1 {
			count++
		}
		if count > bestCount {
			bestIndex, bestCount = index, count
		}
	}
	return bestIndex, bestCount
}

// The liars pick the best next seed for themselves. They are stronger than real
// ones: they know the honest tickets of the last batches of the mix in advance.
func TestSeedGrindingLiarsLeadNoMoreThanTheirShare(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const lookaheadCount, batchCount = 3, 102_400
	parameters := protocol.GetDefaultParameters()
	_, verifier, _ := model.NewNetwork(rand.New(rand.NewPCG(1, 1)), 300, 0, parameters)
	election := &electionModel{verifier: verifier, liarCount: 99}
	liarBatchCount, withheldCount := 0, 0
	for header := verifier.DeriveChild(verifier.BuildGenesisHeader(), verifier); header.Batch <= batchCount; {
		winners, index := election.listPossibleWinners(header), 0
		if remainingCount := header.EpochStart + uint64(parameters.EpochLength/2) - header.Batch; remainingCount-1 < lookaheadCount {
			index, _ = election.chooseWinner(header, remainingCount)
		}
		if withheldCount += index; index < len(winners)-1 {
			liarBatchCount++
		}
		header = election.applyWinner(header, winners[index])
	}
	share := float64(liarBatchCount) / float64(batchCount)
	t.Logf("batchCount=%d withheldCount=%d liarShare=%.4f", batchCount, withheldCount, share)
	require.Positive(t, withheldCount)
	require.LessOrEqual(t, share, maxLiarShare)
}
