package replica

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/storage/archive"
)

func openVerifyingArchive(t testing.TB, directory string, trust *protocol.TrustStore) *archive.Archive {
	stored, err := archive.Open(directory, archive.Options{NetworkID: trust.GetVerifier(0).NetworkID, VerifyCertificates: trust.VerifySignatures})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, stored.Close()) })
	return stored
}

func TestNoReadReturnsForgedSignatureThatWasStoredByHash(t *testing.T) {
	const forgedBatch = 30
	network, chain := getTestChain()
	var ancestors []protocol.LeaderCertificate
	for _, certificate := range slices.Backward(chain[:40]) {
		ancestors = append(ancestors, *certificate)
	}
	ancestors[40-forgedBatch].Signature = chain[0].Signature
	ancestors[40-10].Header.Leader++
	forged := &chain[forgedBatch-1].Header
	for name, isServed := range map[string]func(*archive.Archive) bool{
		"batch": func(a *archive.Archive) bool { _, err := a.ReadCertificate(forgedBatch); return err == nil },
		"round": func(a *archive.Archive) bool { _, err := a.FindByRound(forged.Round); return err == nil },
		"time":  func(a *archive.Archive) bool { _, err := a.FindByTime(forged.TimeUnixMillis); return err == nil },
		"range": func(a *archive.Archive) bool { return a.ReadRange(20, 40, func([]byte) error { return nil }) == nil },
		"peer":  func(a *archive.Archive) bool { return len(a.ReadDescending(20, 41)) > 41-forgedBatch },
		"background": func(a *archive.Archive) bool {
			for a.HasUnverified() {
				require.NoError(t, a.VerifyNextRun())
			}
			return a.CheckRange(forgedBatch, forgedBatch) == nil
		},
	} {
		for _, isMarkFileDamaged := range []bool{false, true} {
			directory := t.TempDir()
			stored := openVerifyingArchive(t, directory, network.Trust)
			require.NoError(t, stored.PutCertificate(chain[40]))
			count, err := stored.PutAncestors(archive.Gap{From: 1, To: 40}, ancestors)
			require.NoError(t, err)
			require.Equal(t, 30, count, "an altered header ends the run")
			require.NoError(t, stored.Close())
			if isMarkFileDamaged {
				require.NoError(t, os.Truncate(filepath.Join(directory, "unverified"), 10))
			}
			stored = openVerifyingArchive(t, directory, network.Trust)
			require.False(t, isServed(stored), name)
			require.NoError(t, stored.PutCertificate(chain[forgedBatch-1]))
			for _, expected := range chain[forgedBatch-2 : forgedBatch] {
				actual, err := stored.ReadCertificate(expected.Header.Batch)
				require.NoError(t, err, name)
				require.Equal(t, expected.Signature, actual.Signature, name)
			}
		}
	}
}

func TestLongGapIsFilledByHashAndEndsWithValidSignatures(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const batchCount, forgedBatch = longGapSize + 200, longGapSize + 20
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	chain := network.BuildChain(batchCount, nil)
	served := slices.Clone(chain)
	served[forgedBatch-1] = new(*chain[forgedBatch-1])
	served[forgedBatch-1].Signature = chain[0].Signature
	requester, directory := newTestConfig(t, network.Trust, nil), t.TempDir()
	requester.Archive = openVerifyingArchive(t, directory, network.Trust)
	require.NoError(t, requester.Archive.PutCertificate(chain[batchCount-1]))
	hadUnverified := false
	requester.NotifyArchiveChanged = func() { hadUnverified = hadUnverified || requester.Archive.HasUnverified() }

	gaps := repairGaps(t, requester, new(downlink), 5*time.Second, newTestConfig(t, network.Trust, served))
	require.True(t, hadUnverified)
	require.Len(t, gaps, 1)
	require.EqualValues(t, forgedBatch, gaps[0].To)
	require.Empty(t, repairGaps(t, requester, new(downlink), 5*time.Second, newTestConfig(t, network.Trust, chain)))
	require.NoError(t, requester.Archive.Close())
	reopened := openVerifyingArchive(t, directory, network.Trust)
	require.False(t, reopened.HasUnverified())
	actual, err := reopened.ReadUnverified(forgedBatch)
	require.NoError(t, err)
	require.Equal(t, chain[forgedBatch-1].Signature, actual.Signature)
}
