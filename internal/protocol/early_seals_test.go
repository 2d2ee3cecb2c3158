package protocol_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// sealHistory is a chain with random seals, and the reference for what each of its headers has made final.
type sealHistory struct {
	trust   *protocol.TrustStore
	headers []*protocol.Header
	// finalIn holds the batch whose header first had each outcome, and outcomes that outcome.
	finalIn  map[uint64]uint64
	outcomes map[uint64]*protocol.Hash
}

// buildSealHistory starts in firstFormat with firstLag, and raises the seal lag in each of two handovers.
func buildSealHistory(seed uint64, firstFormat protocol.Format, firstLag uint32) *sealHistory {
	random := rand.New(rand.NewPCG(seed, 0))
	version2 := protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 10, SealLag: firstLag}.UpgradeFormat(80)
	first := map[protocol.Format]protocol.Parameters{
		protocol.FormatV1: {PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 10, SealLag: firstLag},
		protocol.FormatV2: version2, protocol.FormatV3: version2.UpgradeToVersion3(firstLag),
	}[firstFormat]
	network := testnet.New(4, 1, first)
	history := &sealHistory{trust: network.Trust, finalIn: map[uint64]uint64{}, outcomes: map[uint64]*protocol.Hash{}}
	decide := func(batch uint64, header *protocol.Header, field **protocol.Hash, mayVoid bool) {
		isSealed := random.IntN(2) == 0
		if batch >= header.Batch || batch == 0 || history.finalIn[batch] != 0 || !isSealed && !mayVoid {
			return
		}
		if isSealed {
			*field = &protocol.Hash{1, byte(batch)}
		}
		history.finalIn[batch], history.outcomes[batch] = header.Batch, *field
	}
	addSeals := func(header *protocol.Header) {
		parameters := network.Verifier.MemberSet.Parameters
		decide(header.Batch-uint64(parameters.SealLag), header, &header.SealDigest, true)
		for index := range parameters.CountEarlySeals() {
			decide(header.Batch-1-uint64(index), header, &header.EarlySeals[index], false)
		}
		history.headers = append(history.headers, header)
	}
	for step := range uint32(2) {
		_, network = network.HandOver(testnet.Edit{Parameters: new(version2.UpgradeToVersion3(firstLag + 1 + step))}, addSeals)
	}
	network.BuildChain(10, addSeals)
	return history
}

func runOnSealHistories(t *testing.T, checkHistory func(*testing.T, *sealHistory)) {
	for _, format := range []protocol.Format{protocol.FormatV1, protocol.FormatV2, protocol.FormatV3} {
		for _, sealLag := range []uint32{1, 2, 3, protocol.MaxSealLag - 2} {
			t.Run(fmt.Sprintf("version=%s,lag=%d", format, sealLag), func(t *testing.T) {
				t.Parallel()
				for seed := range uint64(2) {
					checkHistory(t, buildSealHistory(seed, format, sealLag))
				}
			})
		}
	}
}

func TestEachHeaderProvesExactlyTheFinalOutcomesInItsWindow(t *testing.T) {
	runOnSealHistories(t, func(t *testing.T, history *sealHistory) {
		for _, header := range history.headers {
			verifier, err := history.trust.CheckHeader(header)
			require.NoError(t, err)
			require.NoError(t, verifier.CheckHeaderLayout(header))
			require.NoError(t, history.trust.CheckSealLagMark(verifier, header))
			var decoded protocol.Header
			require.NoError(t, codec.Decode(codec.Encode(header), &decoded))
			require.Equal(t, header, &decoded)
			for batch := uint64(1); batch <= header.Batch+1; batch++ {
				finalIn := history.finalIn[batch]
				isExpected := finalIn != 0 && finalIn <= header.Batch && header.Batch-batch <= history.trust.GetSealLag(header.Batch)
				digest, isFinal := verifier.FindOutcome(header, batch)
				require.Equal(t, isExpected, isFinal, "batch=%d in header %d", batch, header.Batch)
				if isFinal {
					require.Equal(t, history.outcomes[batch], digest)
				}
				if finalIn == header.Batch && digest == nil {
					require.Equal(t, header.Batch, history.trust.FindRecordingBatch(batch))
				}
			}
		}
	})
}

func TestOrderedEarlySealsFollowTheFinalPrefix(t *testing.T) {
	runOnSealHistories(t, func(t *testing.T, history *sealHistory) {
		var lastOrderedBatch uint64
		for _, header := range history.headers {
			var expectedOrdered, expectedNew, actualNew []uint64
			for history.finalIn[lastOrderedBatch+1] != 0 && history.finalIn[lastOrderedBatch+1] <= header.Batch {
				lastOrderedBatch++
				if header.FindEarlySeal(lastOrderedBatch) != nil {
					expectedOrdered = append(expectedOrdered, lastOrderedBatch)
				}
			}
			require.Equal(t, expectedOrdered, header.ListOrderedEarlySeals(), "batch=%d", header.Batch)
			for batch := range header.IterateEarlySeals() {
				if history.finalIn[batch] == header.Batch {
					expectedNew = append(expectedNew, batch)
				}
			}
			for batch := range header.IterateNewEarlySeals() {
				actualNew = append(actualNew, batch)
			}
			require.Equal(t, expectedNew, actualNew, "batch=%d", header.Batch)
		}
	})
}

func TestChildCannotChangeAFinalOutcomeOrItsMarks(t *testing.T) {
	runOnSealHistories(t, func(t *testing.T, history *sealHistory) {
		for index, header := range history.headers[1:] {
			parent, sealLag := history.headers[index], history.trust.GetSealLag(header.Batch)
			require.NoError(t, header.CheckRepeatedSeals(parent))
			for distance := uint64(1); distance <= min(sealLag, header.Batch-1); distance++ {
				batch := header.Batch - distance
				wasFinal := history.finalIn[batch] != 0 && history.finalIn[batch] < header.Batch
				for _, replacement := range []*protocol.Hash{nil, {9}} {
					edited := *header
					if distance == sealLag {
						edited.SealDigest = replacement
					} else {
						edited.EarlySeals[distance-1] = replacement
					}
					isChanged := replacement != nil || history.outcomes[batch] != nil
					require.Equal(t, wasFinal && isChanged, edited.CheckRepeatedSeals(parent) != nil, "batch=%d in header %d", batch, header.Batch)
				}
			}
			for bit := range 8 {
				edited := *header
				edited.RepeatedSeals ^= 1 << bit
				require.Error(t, edited.CheckRepeatedSeals(parent))
			}
			edited := *header
			edited.RaisesSealLag = !edited.RaisesSealLag
			verifier, err := history.trust.CheckHeader(header)
			require.NoError(t, err)
			require.ErrorIs(t, history.trust.CheckSealLagMark(verifier, &edited), protocol.ErrMalformed)
		}
	})
}

func TestVersion3HeaderRefusesSealsBeforeBatch1AndInvalidLags(t *testing.T) {
	network := testnet.New(4, 1, protocol.GetDefaultParameters().UpgradeFormat(80).UpgradeToVersion3(3))
	header := network.BuildChain(2, nil)[1].Header
	header.EarlySeals[0] = &protocol.Hash{1}
	require.NoError(t, network.Verifier.CheckHeaderLayout(&header))
	header.EarlySeals[1] = &protocol.Hash{1}
	require.ErrorContains(t, network.Verifier.CheckHeaderLayout(&header), "distance=2 with batch=2")
	for sealLag := range uint8(protocol.MaxSealLag + 2) {
		header.SealLag = sealLag
		err := codec.Decode(codec.Encode(&header), new(protocol.Header))
		require.Equal(t, slices.Contains([]uint8{0, protocol.MaxSealLag + 1}, sealLag), err != nil, "sealLag=%d", sealLag)
	}
}

func TestDefaultVersion3KeepsTheSealDeadlineOfVersion2(t *testing.T) {
	for _, roundTripMillis := range []uint32{2, 80, 265} {
		version2 := protocol.GetDefaultParameters().UpgradeFormat(roundTripMillis)
		version3 := version2.UpgradeToVersion3(3)
		require.Equal(t, time.Second-version2.GetRoundLead(), version2.ComputeSealDeadline())
		require.Equal(t, version2.ComputeSealSchedule(), version3.ComputeSealSchedule())
		version3.MaxRoundLeadMillis = 999
		require.Equal(t, version2.ComputeSealDeadline(), version3.ComputeSealDeadline())
		version3.MaxRoundLeadMillis = version3.RoundLeadMillis
		require.Equal(t, version2.ComputeSealDeadline()+version2.GetPeriod(), version3.ComputeSealDeadline())
	}
}

// A lying member chooses the batch of its seal statement. An overflow must not start a search through the chain.
func TestRecordingBatchDoesNotOverflow(t *testing.T) {
	history := buildSealHistory(0, protocol.FormatV2, 2)
	for distance := range uint64(protocol.MaxSealLag + 2) {
		batch := math.MaxUint64 - distance
		require.Equal(t, batch+min(distance, 4), history.trust.FindRecordingBatch(batch), "batch=%d", batch)
	}
}
