package cli

import (
	"fmt"
	"io"
	"io/fs"
	"os"

	"laketon.example/laketon/internal/atomicfile"
)

// standardStreamPath names standard output as an --out, and standard input as a file to hash.
const standardStreamPath = "-"

// OutputFile is the value of --out. If that is standard output, the command's results go to standard error instead.
type OutputFile struct {
	// Path is empty if the flag is absent.
	Path   string
	output *Output
}

// AddFileFlag defines --out on the command of output.
func (output *Output) AddFileFlag(usage string) *OutputFile {
	file := &OutputFile{output: output}
	output.command.Flags().Var(file, "out", usage+`; "-" is standard output`)
	return file
}

// Type implements [pflag.Value].
func (*OutputFile) Type() string { return "string" }

func (file *OutputFile) String() string { return file.Path }

// Set implements [pflag.Value].
func (file *OutputFile) Set(path string) error {
	command := file.output.command
	file.Path = path
	file.output.isDataOnStdout = path == standardStreamPath || isSameStream(path, command.OutOrStdout())
	if !file.output.isDataOnStdout && isSameStream(path, command.ErrOrStderr()) {
		return fmt.Errorf("standard error carries messages, expected a file or %q", standardStreamPath)
	}
	return nil
}

// isSameStream reports whether path is the pipe, socket or file behind stream. A terminal or /dev/null stores nothing, so it never is.
func isSameStream(path string, stream io.Writer) bool {
	file, isFile := stream.(*os.File)
	if !isFile {
		return false
	}
	named, pathErr := os.Stat(path)
	opened, streamErr := file.Stat()
	return pathErr == nil && streamErr == nil && opened.Mode()&fs.ModeCharDevice == 0 && os.SameFile(named, opened)
}

// WriteStream passes standard output to write, or else calls publish with Path and write.
func (file *OutputFile) WriteStream(publish func(path string, write func(io.Writer) error) error, write func(io.Writer) error) error {
	if file.output.isDataOnStdout {
		return write(file.output.command.OutOrStdout())
	}
	return publish(file.Path, write)
}

// WriteContent writes content to standard output, or else calls publish with Path and content.
func (file *OutputFile) WriteContent(publish func(path string, content []byte) error, content []byte) error {
	if !file.output.isDataOnStdout {
		return publish(file.Path, content)
	}
	_, err := file.output.command.OutOrStdout().Write(content)
	return err
}

// createFile is [OutputFile.WriteContent] for a file that must not exist.
func (file *OutputFile) createFile(content []byte, mode fs.FileMode) error {
	return file.WriteContent(func(path string, content []byte) error { return atomicfile.CreateFile(path, content, mode) }, content)
}

// checkAbsent lets a command fail before it has any effect if createFile would fail.
func (file *OutputFile) checkAbsent() error {
	if _, err := os.Lstat(file.Path); err == nil && !file.output.isDataOnStdout {
		return fmt.Errorf("--out: %s already exists and is never overwritten", file.Path)
	}
	return nil
}
