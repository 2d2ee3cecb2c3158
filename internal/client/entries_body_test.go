package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol/document"
)

func FuzzEntriesRequestEqualsStandardEncoding(f *testing.F) {
	f.Add("", []byte(nil), uint8(0), "", uint64(0))
	f.Add(`"<\é`, []byte{0, 0xab, 0xff}, uint8(3), `"`, uint64(7))
	f.Add("a", []byte{}, uint8(1), "", uint64(1))
	f.Fuzz(func(t *testing.T, key string, data []byte, entryCount uint8, after string, firstAttemptBatch uint64) {
		request := document.EntriesRequest{Entries: []document.PostedEntry{}, After: after}
		if firstAttemptBatch > 0 {
			request.FirstAttemptBatch = &firstAttemptBatch
		}
		for index := range int(entryCount) {
			request.Entries = append(request.Entries, document.PostedEntry{Key: key, Data: data[min(index, len(data)):]})
		}
		require.Equal(t, string(document.Encode(&request)), string(encodeEntriesRequest(request)))
	})
}
