package history

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
)

// writeEvents writes one event per document, at first, first+2, and so on, and returns the file's path and content.
func writeEvents(t testing.TB, directory string, first Instant, documents ...string) (string, []byte) {
	writer, err := CreateWriter(directory, "test")
	require.NoError(t, err)
	for index, text := range documents {
		writer.WriteRecord(Record{At: first + Instant(2*index), Event: &Event{Document: writer.StoreDocument([]byte(text))}})
	}
	content, err := os.ReadFile(writer.file.Name())
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	return writer.file.Name(), content
}

func loadDocuments(t *testing.T, paths ...string) (documents []string) {
	loaded, err := Load(paths...)
	require.NoError(t, err)
	for _, record := range loaded.Records {
		documents = append(documents, loaded.Documents[record.Event.Document])
	}
	return documents
}

func TestMergeFilesByTimeAndStoreEachDocumentOnce(t *testing.T) {
	root := t.TempDir()
	path, content := writeEvents(t, filepath.Join(root, "a"), 1, "first", "", "first")
	assert.Equal(t, 1, bytes.Count(content, []byte("first")))
	writeEvents(t, filepath.Join(root, "b", "c"), 2, "line\nfeed", "first")
	require.NoError(t, PackDirectory(filepath.Dir(path)))
	require.NoError(t, os.WriteFile(path, content, 0o644)) // An interruption left the plain file.
	assert.Equal(t, []string{"first", "line\nfeed", "", "first", "first"}, loadDocuments(t, root, filepath.Join(root, "a")))
}

func TestReadThePrefixOfATruncatedFile(t *testing.T) {
	expected := []string{"a", "b", "c"}
	path, content := writeEvents(t, t.TempDir(), 1, expected...)
	for size := range len(content) + 1 {
		require.NoError(t, os.WriteFile(path, content[:size], 0o644))
		actual := loadDocuments(t, path)
		require.True(t, slices.Equal(expected[:len(actual)], actual), "size=%d", size)
	}
	assert.Equal(t, expected, loadDocuments(t, path))
}

func TestPackingKeepsProcessesApartAndDropsTornLines(t *testing.T) {
	directory := t.TempDir()
	for first, text := range []string{"a", "b"} {
		path, content := writeEvents(t, directory, Instant(first+1), text, "torn")
		require.NoError(t, os.WriteFile(path, content[:len(content)-3], 0o644))
	}
	require.NoError(t, PackDirectory(directory))
	assert.Equal(t, []string{"a", "b"}, loadDocuments(t, directory))
	loaded, err := Load(directory)
	require.NoError(t, err)
	assert.NotEqual(t, loaded.Records[0].FileIndex, loaded.Records[1].FileIndex)

	require.NoError(t, os.Truncate(loaded.Files[0], 20))
	_, err = Load(directory)
	assert.Error(t, err, "an incomplete copy must not pass as a shorter history")
}

func TestRefuseDamageOtherThanTruncation(t *testing.T) {
	path, content := writeEvents(t, t.TempDir(), 1, "a", "b")
	for expected, replacement := range map[string][2]string{
		"line 2":                      {`{"document":"a"}`, `{"docu`},
		"version=2, expected 1":       {`"version":1`, `"version":2`},
		"document=7, expected 0 to 2": {`"document":2`, `"document":7`},
	} {
		require.NoError(t, os.WriteFile(path, []byte(strings.Replace(string(content), replacement[0], replacement[1], 1)), 0o644))
		_, err := Load(path)
		assert.ErrorContains(t, err, expected)
	}
	_, err := Load(t.TempDir())
	assert.ErrorContains(t, err, "hold no history")
}

func TestStoreStatementsTruncated(t *testing.T) {
	hash := protocol.HashLeaf(nil)
	for _, statement := range []Statement{
		{Type: protocol.TypeCommit, MemberSetHash: hash, Round: 1 << 63, HeaderHash: hash},
		{Type: protocol.TypeSkip, MemberSetHash: hash, Round: 3},
		{Type: protocol.TypeSeal, MemberSetHash: hash, HeaderHash: hash, Batch: 4, Digest: hash},
	} {
		text, err := json.Marshal(statement)
		require.NoError(t, err)
		var actual Statement
		require.NoError(t, json.Unmarshal(text, &actual))
		assert.Equal(t, statement.Truncate(), actual)
	}
}

func TestHistogramNeverUnderstatesAPercentile(t *testing.T) {
	random, histogram := rand.New(rand.NewPCG(1, 1)), Histogram{}
	latencies := make([]time.Duration, 1000)
	for index := range latencies {
		latencies[index] = time.Duration(random.Int64N(1<<random.IntN(24))) * time.Microsecond
		histogram.AddLatency(latencies[index])
	}
	slices.Sort(latencies)
	for percent := 1; percent <= 100; percent++ {
		expected, actual := latencies[percent*10-1], histogram.ComputePercentile(percent)
		assert.True(t, expected <= actual && actual <= expected+expected/32, "percent=%d actual=%s, expected %s", percent, actual, expected)
	}
}

func FuzzReadLines(f *testing.F) {
	_, content := writeEvents(f, f.TempDir(), 1, "a", "b")
	f.Add(content)
	f.Add([]byte("{\"version\":1}\n{\"at\":1,\"sent\":{\"member\":1,\"statement\":\"1 00 2 ff\"}}\n"))
	f.Fuzz(func(t *testing.T, content []byte) {
		loaded := &History{Documents: []string{""}, documentIDs: make(map[string]DocumentID)}
		_ = loaded.readLines(bytes.NewReader(content), "")
		for _, record := range loaded.Records {
			for _, id := range record.listDocumentIDs() {
				require.Less(t, int(*id), len(loaded.Documents))
			}
		}
	})
}
