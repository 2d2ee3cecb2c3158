package signer

import (
	"errors"
	"io/fs"
	"os"

	"laketon.example/laketon/internal/protocol"
)

// ReadAttachments returns those of the intact records of networkID in the copy of a vote log at path, which may be missing. It writes nothing.
func ReadAttachments(path string, networkID protocol.Hash) (attachments [][]byte, err error) {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	scanned, err := scanCopy(file, DefaultBlockCount)
	if err != nil {
		return nil, err
	}
	for _, found := range scanned.records {
		if found.attachment != "" && found.identity.networkID == networkID {
			attachments = append(attachments, []byte(found.attachment))
		}
	}
	return attachments, nil
}
