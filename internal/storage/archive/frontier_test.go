package archive

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

func TestHeadFrontierSurvivesLossOfAllEarlierBatches(t *testing.T) {
	for seed := range uint64(8) {
		random, certificates, directory := newRandom(seed), buildChain(seed, 200), t.TempDir()
		var history protocol.Frontier
		for batch := 2; batch < len(certificates); batch++ {
			header := &certificates[batch].Header
			header.ParentHash = certificates[batch-1].Header.ComputeHash()
			history = history.AppendHeader(header.ParentHash)
			header.HistoryRoot = history.ComputeRoot()
		}
		a, headBatch := openArchive(t, directory, getTestOptions()), 4+random.Uint64N(150)
		for _, index := range random.Perm(int(headBatch)) {
			require.NoError(t, a.PutCertificate(certificates[index+1]))
		}
		require.NoError(t, errors.Join(a.Close(), os.RemoveAll(filepath.Join(directory, batchDirectory)), os.RemoveAll(filepath.Join(directory, historyName))))
		a = openArchive(t, directory, getTestOptions())
		for _, certificate := range certificates[headBatch:] {
			// The child of a single missing batch has its hash.
			if (certificate.Header.Batch-headBatch)%7 == 1 {
				continue
			}
			require.NoError(t, a.PutCertificate(certificate))
			frontier, isComplete, err := a.ExtendFrontier(protocol.Frontier{}, certificate.Header.Batch-1)
			require.NoError(t, err)
			require.True(t, isComplete, "seed=%d batch=%d", seed, certificate.Header.Batch)
			require.Equal(t, certificate.Header.HistoryRoot, frontier.ComputeRoot())
		}
	}
}

func FuzzLoadHeadFrontier(f *testing.F) {
	f.Add(codec.Encode(new(protocol.Frontier{}.AppendHeader(protocol.Hash{1}))))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		a := new(Archive)
		record := buildSlotRecord(a.options.NetworkID, frontierSeries, encoded)
		a.loadHeadFrontier(record[:len(record)-1])
		require.Zero(t, a.getHeadFrontier().GetSize())
		if a.loadHeadFrontier(record); a.getHeadFrontier().GetSize() > 0 {
			require.Equal(t, record, a.encodeHeadFrontier())
		}
	})
}
