package members

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/storage/statefile"
)

// ApprovedChangesDirectoryName names the directory of the approved changes in the data directory.
const ApprovedChangesDirectoryName = "approved-changes"

// changeArchive keeps the approved changes for auditors. No peer supplies them again, so an index of their names reveals a loss while the node was stopped.
type changeArchive struct {
	stateFiles           *statefile.Monitor
	directory, indexPath string
	// names is the sorted content of the index.
	names []string
}

// openChangeArchive watches the stored changes. lostErr names each that is missing or damaged, and leaves the archive usable.
func openChangeArchive(stateFiles *statefile.Monitor, dataDirectory string) (archive *changeArchive, lostErr error) {
	directory := filepath.Join(dataDirectory, ApprovedChangesDirectoryName)
	archive = &changeArchive{stateFiles: stateFiles, directory: directory, indexPath: directory + ".index"}
	index, err := stateFiles.ReadFile(archive.indexPath)
	if !errors.Is(err, fs.ErrNotExist) {
		lostErr = err
	}
	archive.names = slices.DeleteFunc(strings.Fields(string(index)), func(name string) bool { return name != filepath.Base(name) })
	slices.Sort(archive.names)
	stored, _ := fs.Glob(os.DirFS(directory), "[0-9]*.json") // The pattern is valid.
	lostErr = errors.Join(lostErr, archive.addNames(stored...))
	for _, name := range archive.names {
		lostErr = errors.Join(lostErr, archive.watchChange(name))
	}
	return archive, lostErr
}

// watchChange watches only an intact file, so that the monitor does not revert an operator's repair.
func (archive *changeArchive) watchChange(name string) error {
	path := filepath.Join(archive.directory, name)
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if _, err := document.ParseChange(content); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	_, err = archive.stateFiles.ReadFile(path)
	return err
}

func (archive *changeArchive) addNames(added ...string) error {
	names := slices.Compact(slices.Sorted(slices.Values(slices.Concat(archive.names, added))))
	if len(names) == len(archive.names) {
		return nil
	}
	archive.names = names
	return archive.stateFiles.WriteFile(archive.indexPath, []byte(strings.Join(names, "\n")+"\n"), 0o600)
}

// addChange keeps an earlier copy, because a faulty peer can repeat a change with fewer approvals.
func (archive *changeArchive) addChange(change *protocol.ApprovedChange) error {
	name := fmt.Sprintf("%d-%s.json", change.ChangeCounter, change.ComputeHash())
	path := filepath.Join(archive.directory, name)
	if _, err := os.Stat(path); err == nil {
		return nil
	}
	if err := atomicfile.MakeDirectory(archive.directory, 0o700); err != nil {
		return err
	}
	if err := archive.stateFiles.WriteFile(path, document.EncodeIndented(document.NewChange(change)), 0o600); err != nil {
		return err
	}
	return archive.addNames(name)
}
