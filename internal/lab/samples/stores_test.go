package samples

import (
	"archive/zip"
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/audit"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/node"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/storage/archive"
	"laketon.example/laketon/internal/storage/evidencelog"
	"laketon.example/laketon/internal/storage/handoverlog"
	"laketon.example/laketon/internal/wire"
)

const (
	frozenBatchCount = 100
	frozenCheckpoint = "5eb0b21b7fbc79b7fe22f39186f51f84397e8a023c4fd57e9ad72c14259efa60"
)

// frozenVote is in the frozen vote log and statement log.
var frozenVote = protocol.Statement{Type: protocol.TypePrepare, MemberSetHash: protocol.Hash{1}, Round: 103, HeaderHash: protocol.Hash{2}}

func openSigner(t *testing.T, directory string, networkID protocol.Hash) (*signer.Signer, *signer.OwnerKey, *signer.OnlineKeys) {
	configuration, err := config.Load(filepath.Join(directory, config.ConfigFileName))
	require.NoError(t, err)
	generations, err := config.LoadOnlineKeys(configuration.KeyFile)
	require.NoError(t, err)
	owner, err := config.LoadOwnerKey(filepath.Join(directory, config.OwnerKeyFileName))
	require.NoError(t, err)
	var copies [2]signer.File
	for index, path := range configuration.GetVoteLogPaths() {
		copies[index], err = signer.OpenLogFile(path)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, copies[index].Close()) })
	}
	keys := signer.NewOnlineKeys(generations[0].Seeds)
	opened, err := signer.Open(networkID, keys, copies, signer.Options{OwnerKey: owner.GetPublicKey()})
	require.NoError(t, err)
	return opened, owner, keys
}

// buildMemberDirectory returns the ZIP file of a member's directory with every kind of stored file.
func buildMemberDirectory(t *testing.T) []byte {
	history, directory := BuildHistory(frozenBatchCount), t.TempDir()
	_, err := config.CreateMemberDirectory(directory, config.MemberOptions{Name: "Sample", AdvertisedAddress: "127.0.0.1:7000"})
	require.NoError(t, err)
	dataDirectory := filepath.Join(directory, config.DataDirectoryName)
	require.NoError(t, history.WriteDataDirectory(dataDirectory))
	voter, _, _ := openSigner(t, directory, history.Genesis.NetworkID)
	_, err = voter.Sign(signer.Request{Position: signer.Position{SetNumber: 3, Round: frozenVote.Round}, Statement: frozenVote, Attachment: codec.Encode(history.buildCheckpoint())})
	require.NoError(t, err)
	require.NoError(t, evidencelog.WriteEarlierFile(dataDirectory, []evidence.Record{
		{Aggregate: history.Chain[0].BuildCommit(), Class: evidence.ClassShared},
		{Statement: frozenVote, SignerIndex: 2, Signature: protocol.VoteShare{3}, IsUnexpected: true},
	}))

	var content bytes.Buffer
	writer := zip.NewWriter(&content)
	require.NoError(t, writer.AddFS(os.DirFS(directory)))
	require.NoError(t, writer.Close())
	return content.Bytes()
}

func extractMemberDirectory(t *testing.T) string {
	addSample(t, "member-directory.zip", func() []byte { return buildMemberDirectory(t) })
	content, directory := readSample(t, "member-directory.zip"), t.TempDir()
	reader, err := zip.NewReader(bytes.NewReader(content), int64(len(content)))
	require.NoError(t, err)
	require.NoError(t, os.CopyFS(directory, reader))
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return os.Chmod(path, 0o600)
	}))
	return directory
}

func requireFrozenChain(t *testing.T, encoded []byte) {
	var chain wire.Chain
	require.NoError(t, codec.Decode(encoded, &chain))
	assert.Equal(t, chain.Commits[0].Header.HistoryRoot, chain.Frontier.ComputeRoot())
	assert.Equal(t, frozenCheckpoint, chain.Prepared.ComputeHash().String())
}

func TestReadFrozenKeysAndVoteLog(t *testing.T) {
	directory := extractMemberDirectory(t)
	voter, owner, keys := openSigner(t, directory, loadFrozenGenesis(t).GetVerifier(0).NetworkID)
	content, err := os.ReadFile(filepath.Join(directory, config.MemberFileName))
	require.NoError(t, err)
	member, err := document.ParseMember(content)
	require.NoError(t, err)
	assert.Equal(t, member.MemberRecord, owner.SignMemberRecord("Sample", 0, keys), "the seeds must give the same keys")

	require.False(t, voter.IsLost())
	requests := voter.TakeLoggedRequests()
	require.Len(t, requests, 1)
	assert.Equal(t, frozenVote, requests[0].Statement)
	requireFrozenChain(t, requests[0].Attachment)
}

func TestReadFrozenDataDirectory(t *testing.T) {
	directory, trust := filepath.Join(extractMemberDirectory(t), config.DataDirectoryName), loadFrozenGenesis(t)
	history, err := archive.Open(filepath.Join(directory, node.ArchiveDirectoryName), archive.Options{NetworkID: trust.GetVerifier(0).NetworkID})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, history.Close()) })
	snapshot, err := history.LoadCheckpoint()
	require.NoError(t, err)
	requireFrozenChain(t, snapshot)
	_, err = handoverlog.Open(directory, trust)
	require.NoError(t, err)
	findings, err := evidencelog.LoadFindings(nil, directory)
	require.NoError(t, err)
	require.Len(t, findings.Proofs, 1)
	var rounds []uint64
	records, err := ReadEarlierRecords(directory)
	require.NoError(t, err)
	for _, record := range records {
		rounds = append(rounds, record.Statement.Round)
	}
	assert.ElementsMatch(t, []uint64{1, frozenVote.Round}, rounds)

	source := audit.Source{History: history, Handovers: trust.ListHandovers(), Evidence: []*protocol.Evidence{findings.Proofs[0].Evidence}}
	export, err := audit.PrepareExport(t.Context(), source, document.ExportRequest{InstantUnixMillis: new(trust.GetGenesis().StartTimeUnixMillis + 1700)})
	require.NoError(t, err)
	var bundle bytes.Buffer
	require.NoError(t, export.WriteBundle(&bundle))
	addSample(t, "instant.bundle", bundle.Bytes)
	for _, content := range [][]byte{bundle.Bytes(), readSample(t, "instant.bundle")} {
		report, err := audit.VerifyBundle(t.Context(), loadFrozenGenesis(t), bytes.NewReader(content), audit.Options{})
		require.NoError(t, err)
		assert.Equal(t, frozenCheckpoint, report.LatestHeaderHash.String())
		assert.EqualValues(t, 3, report.FirstBatch)
		require.Len(t, report.Convictions, 1)
		assert.NotNil(t, report.Convictions[0].Evidence)
	}
}
