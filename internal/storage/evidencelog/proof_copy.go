package evidencelog

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"slices"
	"sync"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/storage/statefile"
)

// ProofCopySuffix extends the path of the vote log outside the data directory to that of the [ProofCopy].
const ProofCopySuffix = ".proofs"

// entryAlignment gives each entry of a [ProofCopy] its own sectors, so that a torn write damages no earlier one.
const entryAlignment = 512

// ProofCopy is a second file of the proofs. The vote log beside it restores convictions that the data directory has lost.
// Like that log, it is written in place, and so needs neither free space nor a writable directory until its reserve is used up.
type ProofCopy struct {
	StateFiles *statefile.Monitor
	Path       string
	NetworkID  protocol.Hash

	mutex   sync.Mutex
	watched *statefile.File
	// proofs and reserveSize are those of the latest SaveProofs.
	proofs      []evidence.Proof
	reserveSize int64
	// isStored holds the encodings of the proofs in the file. Zeros fill it from endOffset to size.
	isStored        map[string]bool
	endOffset, size int64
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

func alignOffset(offset int) int {
	return (offset + entryAlignment - 1) / entryAlignment * entryAlignment
}

// LoadProofs returns nil if the file is missing, or belongs to another network. With an error, it returns the intact proofs.
func (file *ProofCopy) LoadProofs() (proofs []evidence.Proof, err error) {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	content, err := os.ReadFile(file.Path)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	usedSize, isForeign := len(bytes.TrimRight(content, "\x00")), false
	offset := 0
	for offset < usedSize {
		var entry proofCopyEntry
		rest, damage := decodeEntry(content[offset:], &entry)
		if damage != nil {
			err, offset = cmp.Or(err, damage), offset+entryAlignment
			continue
		}
		if offset = alignOffset(len(content) - len(rest)); entry.networkID == file.NetworkID {
			proofs = append(proofs, entry.proofs...)
		} else {
			isForeign = true
		}
	}
	file.setContent(proofs, int64(offset), int64(len(content)))
	if err != nil || isForeign {
		// No proof has this encoding, so the next save replaces the file.
		file.isStored[""] = true
	}
	if err != nil {
		return proofs, fmt.Errorf("read proofs from %s: %w", file.Path, err)
	}
	return proofs, nil
}

func (file *ProofCopy) setContent(proofs []evidence.Proof, endOffset, size int64) {
	file.isStored, file.endOffset, file.size = make(map[string]bool), endOffset, size
	file.markStored(proofs)
	if file.watched == nil {
		file.watched = file.StateFiles.WatchContent(file.Path, &file.mutex, file.replaceFile)
	}
	file.watched.RecordState()
}

func (file *ProofCopy) markStored(proofs []evidence.Proof) {
	for _, proof := range proofs {
		file.isStored[string(codec.Encode(&proof))] = true
	}
}

// SaveProofs makes the file hold proofs, and room for a further one against each of memberCount members.
// It fails only if one of proofs is not durable. isComplete is false while the file has others too, or under half of that room.
func (file *ProofCopy) SaveProofs(proofs []evidence.Proof, memberCount int) (isComplete bool, err error) {
	// A proof has two statements, each with a bitmap.
	const proofSize = 400
	file.mutex.Lock()
	defer file.mutex.Unlock()
	file.proofs, file.reserveSize = proofs, int64(memberCount*alignOffset(proofSize+memberCount/4))
	if file.watched.RestoreIfLost() != nil {
		file.isStored, file.size = nil, 0
	}
	missing := slices.DeleteFunc(slices.Clone(proofs), func(proof evidence.Proof) bool { return file.isStored[string(codec.Encode(&proof))] })
	if len(missing) > 0 {
		err = file.appendProofs(missing)
	}
	if err == nil && len(file.isStored) <= len(proofs) && file.size-file.endOffset >= file.reserveSize/2 {
		return true, nil
	}
	replaceErr := file.replaceFile()
	if err != nil && replaceErr != nil {
		return false, errors.Join(err, replaceErr)
	}
	return replaceErr == nil, nil
}

func (file *ProofCopy) appendProofs(proofs []evidence.Proof) error {
	entry, offset := appendEntry(nil, &proofCopyEntry{file.NetworkID, proofs}), file.endOffset
	if offset+int64(len(entry)) > file.size {
		return fmt.Errorf("append proofs to %s: entrySize=%d, expected at most %d", file.Path, len(entry), max(0, file.size-offset))
	}
	descriptor, err := os.OpenFile(file.Path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.watched.RecordState()
	_, err = descriptor.WriteAt(entry, offset)
	if err := errors.Join(err, atomicfile.SyncData(descriptor), descriptor.Close()); err != nil {
		return err
	}
	file.endOffset += int64(alignOffset(len(entry)))
	file.markStored(proofs)
	return nil
}

func (file *ProofCopy) replaceFile() error {
	entry := appendEntry(nil, &proofCopyEntry{file.NetworkID, file.proofs})
	endOffset := int64(alignOffset(len(entry)))
	content := append(entry, make([]byte, endOffset+file.reserveSize-int64(len(entry)))...)
	if err := atomicfile.WriteFile(file.Path, content, 0o600); err != nil {
		return err
	}
	file.setContent(file.proofs, endOffset, int64(len(content)))
	return nil
}
