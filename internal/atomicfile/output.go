package atomicfile

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
)

// OutputKind is a kind of file that a command writes to a path that its user names.
type OutputKind struct {
	Name string
	// MatchesContent reports whether content is that of a file of this kind.
	MatchesContent func(content *bufio.Reader) bool
}

// WriteFile is like [OutputKind.WriteStream] for data.
func (kind OutputKind) WriteFile(path string, data []byte) error {
	return kind.WriteStream(path, newContentWriter(data))
}

// WriteStream is like the function [WriteStream], but replaces only an empty file or one of kind.
func (kind OutputKind) WriteStream(path string, write func(io.Writer) error) error {
	if err := kind.checkReplaceable(path); err != nil {
		return err
	}
	return WriteStream(path, 0o644, func(file io.Writer) error {
		if err := write(file); err != nil {
			return err
		}
		return kind.checkReplaceable(path) // Another file may have taken path during a long write.
	})
}

func (kind OutputKind) checkReplaceable(path string) error {
	switch information, err := os.Stat(path); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case information.Mode().Type() == fs.ModeDevice:
		return fmt.Errorf("%s is a block device and is never overwritten: choose another path", path)
	case !information.Mode().IsRegular() || information.Size() == 0:
		return nil
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	if !kind.MatchesContent(bufio.NewReader(file)) {
		return fmt.Errorf("%s exists and is no %s, so it is never overwritten: choose another path", path, kind.Name)
	}
	return nil
}
