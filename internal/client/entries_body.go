package client

import (
	"bytes"
	"encoding/hex"

	"laketon.example/laketon/internal/protocol/document"
)

// encodeEntriesRequest returns the JSON of request. encoding/json would copy each entry's hex and scan it for characters
// to escape, which takes longer than the rest of a request.
func encodeEntriesRequest(request document.EntriesRequest) []byte {
	const prefix, entryFraming = `{"entries":[`, `{"key":"","data":""},`
	entries := request.Entries
	request.Entries = []document.PostedEntry{}
	suffix := bytes.TrimPrefix(document.Encode(&request), []byte(prefix))
	size := len(prefix) + len(suffix)
	for _, posted := range entries {
		size += len(entryFraming) + len(posted.Key) + hex.EncodedLen(len(posted.Data))
	}
	body := append(make([]byte, 0, size), prefix...)
	for index, posted := range entries {
		if index > 0 {
			body = append(body, ',')
		}
		body = append(append(body, `{"key":`...), document.Encode(posted.Key)...)
		body = append(hex.AppendEncode(append(body, `,"data":"`...), posted.Data), `"}`...)
	}
	return append(body, suffix...)
}
