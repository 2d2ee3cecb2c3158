package audit

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/protocol/document"
)

// Directory joins consecutive bundles into one source of exports. It authenticates nothing: [VerifyBundle] checks what it exports.
type Directory struct {
	// history ends with the last consecutive batch, which extension, if not nil, links to later ones.
	history   directoryHistory
	extension *extension
	handovers []*protocol.Handover
	evidence  []*protocol.Evidence
}

// OpenDirectory indexes the bundle at path, or those in it and its subdirectories. It reads only their ends.
// It ignores hidden files, and those that have neither the content nor the extension of a bundle.
func OpenDirectory(path string) (*Directory, error) {
	files, err := listBundleFiles(path)
	if err != nil {
		return nil, err
	} else if len(files) == 0 {
		return nil, fmt.Errorf("%s has no bundle", path)
	}
	slices.SortFunc(files, func(a, b *bundleFile) int {
		return cmp.Or(cmp.Compare(a.FirstBatch, b.FirstBatch), cmp.Compare(b.LastBatch, a.LastBatch))
	})
	for index, file := range files[1:] {
		if err := checkSuccessor(files[index], file); err != nil {
			return nil, markInvalid(err)
		}
	}
	directory, isKnownEvidence := &Directory{history: directoryHistory{files: files}}, map[string]bool{}
	for _, file := range files {
		if err := directory.readTail(file, isKnownEvidence); err != nil {
			return nil, err
		}
	}
	last, err := os.Open(directory.history.getLastFile().path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = last.Close() }()
	if directory.handovers, err = ReadHandovers(last); err != nil {
		return nil, fmt.Errorf("%s: %w", last.Name(), err)
	}
	return directory, nil
}

// listBundleFiles follows symbolic links. The kernel's limit on them ends a cycle.
func listBundleFiles(path string) (files []*bundleFile, err error) {
	information, err := os.Stat(path)
	if err != nil || !information.IsDir() && !information.Mode().IsRegular() {
		return nil, err
	} else if !information.IsDir() {
		file := &bundleFile{path: path, byteCount: information.Size()}
		err = file.readRecords(nil, func(first record) error {
			return cmp.Or(markInvalid(codec.Decode(first.payload, &file.Manifest)), errStopReading)
		})
		if errors.Is(err, errNoBundle) && filepath.Ext(path) != ".bundle" {
			return nil, nil
		}
		return []*bundleFile{file}, err
	}
	entries, err := os.ReadDir(path)
	for _, entry := range entries {
		if name := entry.Name(); err == nil && !strings.HasPrefix(name, ".") && name != "lost+found" {
			var nested []*bundleFile
			nested, err = listBundleFiles(filepath.Join(path, name))
			files = append(files, nested...)
		}
	}
	return files, err
}

// CountBytes returns the size of all bundles.
func (directory *Directory) CountBytes() (byteCount int64) {
	for _, file := range directory.history.files {
		byteCount += file.byteCount
	}
	return byteCount
}

func checkSuccessor(previous, next *bundleFile) error {
	switch {
	case next.NetworkID != previous.NetworkID:
		return fmt.Errorf("%s and %s belong to different networks", previous.path, next.path)
	case next.FirstBatch-1 > previous.LastBatch:
		return fmt.Errorf("batches %d to %d are missing between %s and %s", previous.LastBatch+1, next.FirstBatch-1, previous.path, next.path)
	case next.LastBatch <= previous.LastBatch:
		return fmt.Errorf("%s has only batches of %s, expected consecutive bundles: move one of them out", next.path, previous.path)
	}
	return nil
}

// readTail adds the evidence of file, and makes its last certificates those of the directory.
func (directory *Directory) readTail(file *bundleFile, isKnownEvidence map[string]bool) error {
	directory.history.latestBatch, directory.extension = file.LastBatch-1, nil
	return file.readFromBatch(file.LastBatch, func(current record) error {
		switch {
		case current.kind == recordEvidence && !isKnownEvidence[string(current.payload)]:
			evidence := new(protocol.Evidence)
			isKnownEvidence[string(current.payload)], directory.evidence = true, append(directory.evidence, evidence)
			return markInvalid(codec.Decode(bytes.Clone(current.payload), evidence))
		case current.kind == recordHistoryProof:
			directory.extension = cmp.Or(directory.extension, new(extension))
			directory.extension.records = append(directory.extension.records, current)
		case current.kind == recordCertificate && directory.extension == nil:
			directory.history.latestBatch++
		case current.kind == recordCertificate:
			header, err := decodeHeader(current.payload)
			if header.Batch != directory.extension.lastBatch+1 {
				directory.extension.runStart = header.Batch
			}
			directory.extension.records, directory.extension.lastBatch = append(directory.extension.records, current), header.Batch
			return err
		}
		return nil
	})
}

// PrepareExport is like the function [PrepareExport]. By default, the export reports on the batches that the bundles
// report on, and every checkpoint at the end of the last bundle authenticates it.
func (directory *Directory) PrepareExport(ctx context.Context, request document.ExportRequest) (*Export, error) {
	history := &directory.history
	isExtended := directory.extension != nil &&
		(request.CheckpointBatch == 0 || history.latestBatch < request.CheckpointBatch && request.CheckpointBatch <= directory.extension.lastBatch)
	if batch := request.CheckpointBatch; isExtended && batch != 0 && batch < directory.extension.runStart {
		return nil, fmt.Errorf("%w: the bundles lack checkpoint_batch=%d, expected at most %d, or %d to %d",
			ErrInvalidRange, batch, history.latestBatch, directory.extension.runStart, directory.extension.lastBatch)
	}
	if isExtended {
		request.CheckpointBatch = min(request.CheckpointBatch, history.latestBatch)
	}
	lastBatch := history.getLastFile().LastBatch
	request.ToBatch = cmp.Or(request.ToBatch, min(request.CheckpointBatch, lastBatch), lastBatch)
	source := Source{History: history, Handovers: directory.handovers, Evidence: directory.evidence, tail: batchRange{lastBatch, history.latestBatch}}
	export, err := PrepareExport(ctx, source, request)
	if err == nil && isExtended && (export.path != nil || export.reported.last == history.latestBatch) {
		export.extension = directory.extension
	}
	return export, err
}
