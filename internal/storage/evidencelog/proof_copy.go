package evidencelog

import (
	"fmt"
	"math"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/storage/statefile"
)

// ProofCopySuffix extends the path of the vote log outside the data directory to that of the [ProofCopy].
const ProofCopySuffix = ".proofs"

// ProofCopy is a second file of the proofs. The vote log beside it restores convictions that the data directory has lost.
type ProofCopy struct {
	StateFiles *statefile.Monitor
	Path       string
	NetworkID  protocol.Hash
}

type proofCopyEntry struct {
	networkID protocol.Hash
	proofs    []evidence.Proof
}

// Transcode implements [codec.Value].
func (entry *proofCopyEntry) Transcode(c *codec.Codec) {
	entry.networkID.Transcode(c)
	codec.Slice(c, &entry.proofs, math.MaxUint16)
}

// LoadProofs returns nil if the file is missing, or belongs to another network.
func (file *ProofCopy) LoadProofs() ([]evidence.Proof, error) {
	var entry proofCopyEntry
	if _, err := readEntryFile(file.StateFiles, file.Path, &entry); err != nil {
		return nil, fmt.Errorf("read proofs from %s: %w", file.Path, err)
	}
	if entry.networkID != file.NetworkID {
		return nil, nil
	}
	return entry.proofs, nil
}

// SaveProofs durably replaces the file.
func (file *ProofCopy) SaveProofs(proofs []evidence.Proof) error {
	return file.StateFiles.WriteFile(file.Path, appendEntry(nil, &proofCopyEntry{file.NetworkID, proofs}), 0o600)
}
