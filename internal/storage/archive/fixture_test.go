package archive

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

var testNetworkID = protocol.Hash{1, 2, 3}

// getTestOptions selects segments of 32 batches.
func getTestOptions() Options {
	return Options{NetworkID: testNetworkID, segmentHeight: minStoredLevel}
}

func openArchive(t testing.TB, directory string, options Options) *Archive {
	t.Helper()
	a, err := Open(directory, options)
	require.NoError(t, err)
	t.Cleanup(func() { abandonArchive(t, a) })
	return a
}

// abandonArchive releases a like a killed process does, without a checkpoint.
func abandonArchive(t testing.TB, a *Archive) {
	t.Helper()
	require.NoError(t, a.files.closeFiles())
	require.NoError(t, a.unlock())
}

func newRandom(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }

// buildChild returns an unsigned successor of parent, sometimes after failed rounds or a stall.
func buildChild(random *rand.Rand, parent *protocol.Header, memberCount int) *protocol.LeaderCertificate {
	header := protocol.Header{
		Batch: parent.Batch + 1, Round: parent.Round + 1, ParentRound: parent.Round, ParentHash: parent.ComputeHash(),
		TimeUnixMillis: parent.TimeUnixMillis + 490 + int64(random.Uint64()%21),
		Convicted:      protocol.NewBitmap(memberCount), Excluded: protocol.NewBitmap(memberCount),
	}
	if random.Uint64()%20 == 0 {
		failedRoundCount := 1 + random.Uint64()%8
		header.Round += failedRoundCount
		header.TimeUnixMillis += 500 * int64(failedRoundCount)
	}
	return &protocol.LeaderCertificate{Header: header, VoteRound: header.Round, Signers: protocol.NewBitmap(memberCount, 0, 1, 2)}
}

// chain holds the certificate of batch b at index b. Index 0 precedes the first batch.
type chain []*protocol.LeaderCertificate

// buildChain changes the member count, and so the record size, about every 20 batches.
func buildChain(seed uint64, batchCount int) chain {
	random := newRandom(seed)
	certificates := chain{{Header: protocol.Header{TimeUnixMillis: -3000}}}
	memberCount := 4
	for index := range batchCount {
		if random.Uint64()%20 == 0 {
			memberCount = []int{4, 31, 300}[random.Uint64()%3]
		}
		certificates = append(certificates, buildChild(random, &certificates[index].Header, memberCount))
	}
	return certificates
}

func (c chain) putRange(t testing.TB, a *Archive, from, to uint64) {
	t.Helper()
	for batch := from; batch <= to; batch++ {
		require.NoError(t, a.PutCertificate(c[batch]))
	}
}

// listStored returns the batches that a serves, and requires that it serves them correctly.
func (c chain) listStored(t testing.TB, a *Archive) map[uint64]bool {
	t.Helper()
	stored := map[uint64]bool{}
	for batch := range uint64(len(c)) + 1 {
		actual, err := a.ReadCertificate(batch)
		if err != nil {
			require.ErrorIs(t, err, ErrNotFound)
			continue
		}
		require.Equal(t, codec.Encode(c[batch]), codec.Encode(actual))
		stored[batch] = true
	}
	return stored
}

// fillGaps stores the latest batch and then the missing ones, newest first.
func (c chain) fillGaps(t testing.TB, a *Archive) {
	t.Helper()
	require.NoError(t, a.PutCertificate(c[len(c)-1]))
	for from, to, found := a.FindNewestGap(); found; from, to, found = a.FindNewestGap() {
		for batch := to; batch >= from; batch-- {
			require.NoError(t, a.PutCertificate(c[batch]))
		}
	}
}

func (c chain) buildExpectedPath(batch, treeSize uint64) protocol.Path {
	var leafHashes []protocol.Hash
	for _, certificate := range c[1 : treeSize+1] {
		headerHash := certificate.Header.ComputeHash()
		leafHashes = append(leafHashes, protocol.HashLeaf(headerHash[:]))
	}
	return protocol.NewTree(leafHashes).BuildPath(int(batch - 1))
}

func (c chain) requirePath(t testing.TB, a *Archive, batch, treeSize uint64) {
	t.Helper()
	actual, err := a.BuildHistoryPath(t.Context(), batch, treeSize)
	require.NoError(t, err)
	require.Equal(t, c.buildExpectedPath(batch, treeSize), actual)
}

func buildRoundCertificate(voteType protocol.StatementType, round uint64) *protocol.SignedStatement {
	certificate := &protocol.SignedStatement{Statement: protocol.Statement{Type: voteType, Round: round}, Signers: protocol.NewBitmap(300, 1, 2, 3)}
	if !voteType.SkipsRound() {
		certificate.HeaderHash = protocol.Hash{7}
	}
	return certificate
}

func listRoundCertificates(t testing.TB, a *Archive, setNumber uint32, fromRound, toRound uint64) (certificates []*protocol.SignedStatement) {
	t.Helper()
	require.NoError(t, a.ReadRoundCertificates(setNumber, fromRound, toRound, func(certificate *protocol.SignedStatement) error {
		certificates = append(certificates, certificate)
		return nil
	}))
	return certificates
}

func loadSnapshot(t testing.TB, a *Archive) string {
	t.Helper()
	snapshot, err := a.LoadCheckpoint()
	require.NoError(t, err)
	return string(snapshot)
}
