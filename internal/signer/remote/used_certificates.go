package remote

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/protocol"
)

const (
	// usedCertificatesFileName is in a node's data directory, so that it stays with the archive.
	usedCertificatesFileName = "signer-certificates.json"
	maxUsedCertificateCount  = 64
)

// usedCertificates lets a signer tell a certificate that the node has renewed from that of an absent standby.
type usedCertificates struct {
	// latest is the certificate of the latest write.
	latest     []byte
	writers    sync.WaitGroup
	writeMutex sync.Mutex
	hashes     atomic.Pointer[[]protocol.Hash]
}

// listHashes returns the result of the latest recordCertificate, and starts one if certificate is new. It never waits for the disk.
func (used *usedCertificates) listHashes(dataDirectory string, certificate []byte, logger *slog.Logger) []protocol.Hash {
	if !bytes.Equal(certificate, used.latest) {
		used.latest = certificate
		used.writers.Go(func() {
			used.writeMutex.Lock()
			defer used.writeMutex.Unlock()
			hashes, err := recordCertificate(dataDirectory, certificate)
			if used.hashes.Store(&hashes); err != nil {
				logger.Warn("after a renewal and recover, the signer may await this node's former certificate", "error", err)
			}
		})
	}
	return *cmp.Or(used.hashes.Load(), new([]protocol.Hash))
}

// recordCertificate adds certificate to the hashes of those with which the node in dataDirectory has connected to its signer.
// It returns that list, oldest first, also with an error.
func recordCertificate(dataDirectory string, certificate []byte) (hashes []protocol.Hash, err error) {
	path, hash := filepath.Join(dataDirectory, usedCertificatesFileName), protocol.Hash(sha256.Sum256(certificate))
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, &hashes)
	} else if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	isListed := slices.Contains(hashes, hash)
	if !isListed {
		hashes = append(hashes, hash)
	}
	if hashes = hashes[max(0, len(hashes)-maxUsedCertificateCount):]; !isListed {
		content, encodingErr := json.Marshal(hashes)
		err = errors.Join(err, encodingErr, atomicfile.WriteFile(path, content, 0o600))
	}
	if err != nil {
		return hashes, fmt.Errorf("record the certificate in %s: %w", path, err)
	}
	return hashes, nil
}
