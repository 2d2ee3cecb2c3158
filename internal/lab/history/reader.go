package history

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/klauspost/compress/zstd"
)

// maxLineSize admits a run record with the largest genesis.
const maxLineSize = 32 << 20

// History is the merged content of history files.
type History struct {
	// Records is in ascending order of Record.At, and in file order where that is equal.
	Records []Record
	// Documents holds the distinct documents by DocumentID. Index 0 is empty.
	Documents []string
	// Files holds the paths by Record.FileIndex. A packed file has an entry for each file in it.
	Files []string

	documentIDs map[string]DocumentID
}

// ListFiles returns each distinct history file that is one of paths or lies anywhere below one.
// A packed file stands for all plain files of its directory.
func ListFiles(paths ...string) (files []string, err error) {
	for _, root := range paths {
		if root, err = filepath.Abs(root); err != nil {
			return nil, err
		}
		// The trailing separator makes WalkDir follow a root that is a link to a directory.
		if information, err := os.Stat(root); err == nil && information.IsDir() {
			root += string(filepath.Separator)
		}
		err = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() && (strings.HasSuffix(path, FileSuffix) || entry.Name() == packedFileName) {
				files = append(files, path)
			}
			return err
		})
		if err != nil {
			return nil, fmt.Errorf("list history files: %w", err)
		}
	}
	slices.Sort(files)
	files = slices.Compact(files)
	return slices.DeleteFunc(slices.Clone(files), func(path string) bool {
		return strings.HasSuffix(path, FileSuffix) && slices.Contains(files, filepath.Join(filepath.Dir(path), packedFileName))
	}), nil
}

// Load merges the files that [ListFiles] returns for paths. It ignores a last line without a line feed; any other damage is an error.
func Load(paths ...string) (*History, error) {
	files, err := ListFiles(paths...)
	if err != nil {
		return nil, err
	}
	if len(files) == 0 {
		return nil, fmt.Errorf("paths=%q hold no history, expected files named *%s or %s", paths, FileSuffix, packedFileName)
	}
	history := &History{Documents: []string{""}, documentIDs: make(map[string]DocumentID)}
	for _, path := range files {
		if err := history.readFile(path); err != nil {
			return nil, fmt.Errorf("read history file %s: %w", path, err)
		}
	}
	slices.SortStableFunc(history.Records, func(a, b Record) int { return cmp.Compare(a.At, b.At) })
	return history, nil
}

func (history *History) readFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	if filepath.Base(path) != packedFileName {
		return history.readLines(file, path)
	}
	decoder, err := zstd.NewReader(file)
	if err != nil {
		return err
	}
	defer decoder.Close()
	return history.readLines(decoder, path)
}

func (history *History) readLines(content io.Reader, path string) error {
	scanner := bufio.NewScanner(content)
	scanner.Buffer(nil, maxLineSize)
	scanner.Split(func(data []byte, _ bool) (int, []byte, error) { return bufio.ScanLines(data, false) })
	mergedIDs := []DocumentID{0}
	for lineNumber := 1; scanner.Scan(); lineNumber++ {
		var parsed line
		if err := json.Unmarshal(scanner.Bytes(), &parsed); err != nil {
			return fmt.Errorf("line %d: %w", lineNumber, err)
		}
		switch {
		case parsed.Version == formatVersion:
			history.Files, mergedIDs = append(history.Files, path), mergedIDs[:1]
		case lineNumber == 1 || parsed.Version != 0:
			return fmt.Errorf("version=%d, expected %d", parsed.Version, formatVersion)
		case parsed.Document != nil:
			mergedIDs = append(mergedIDs, history.mergeDocument(*parsed.Document))
		case parsed.Record != nil:
			for _, id := range parsed.listDocumentIDs() {
				if *id < 0 || int(*id) >= len(mergedIDs) {
					return fmt.Errorf("line %d: document=%d, expected 0 to %d", lineNumber, *id, len(mergedIDs)-1)
				}
				*id = mergedIDs[*id]
			}
			parsed.FileIndex = len(history.Files) - 1
			history.Records = append(history.Records, *parsed.Record)
		}
	}
	return scanner.Err()
}

func (history *History) mergeDocument(text string) DocumentID {
	id, isKnown := history.documentIDs[text]
	if !isKnown {
		id = DocumentID(len(history.Documents))
		history.documentIDs[text] = id
		history.Documents = append(history.Documents, text)
	}
	return id
}

func (record *Record) listDocumentIDs() (ids []*DocumentID) {
	if record.Event != nil {
		ids = append(ids, &record.Event.Document)
	}
	if record.Answer != nil {
		ids = append(ids, &record.Answer.Document)
	}
	if record.Receipts != nil {
		ids = append(ids, &record.Receipts.Certificate)
	}
	return ids
}
