package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"laketon.example/laketon/internal/audit"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/storage/archive"
)

// bundleInput is a bundle, or a directory of consecutive bundles that reads as one.
type bundleInput struct {
	file *os.File
	// joined is nil unless file is a directory.
	joined *audit.Export
	// byteCount is 0 if it is unknown.
	byteCount int64
}

// useBundleInput opens path for the duration of use.
func useBundleInput(ctx context.Context, path string, use func(*bundleInput) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	information, err := file.Stat()
	if err != nil {
		return err
	}
	input := &bundleInput{file: file, byteCount: information.Size()}
	if information.IsDir() {
		directory, err := audit.OpenDirectory(path)
		if err == nil {
			input.joined, err = directory.PrepareExport(ctx, document.ExportRequest{})
		}
		if err != nil {
			return input.classifyError(err)
		}
		input.byteCount = directory.CountBytes()
	}
	return use(input)
}

// rewindBundle must precede each call of readBundle but the first. It fails for a pipe.
func (input *bundleInput) rewindBundle() (err error) {
	if input.joined == nil {
		_, err = input.file.Seek(0, io.SeekStart)
	}
	return err
}

func (input *bundleInput) readBundle(ctx context.Context, consume func(io.Reader) error) error {
	if input.joined != nil {
		return input.classifyError(streamExport(ctx, input.joined, consume))
	}
	return input.classifyError(consume(input.file))
}

// rereadBundle is readBundle for a caller that reads more than once.
func (input *bundleInput) rereadBundle(ctx context.Context, consume func(io.Reader) error) error {
	if err := input.rewindBundle(); err != nil {
		return fmt.Errorf("--bundle: expected a regular file or a directory, because it is read twice: %w", err)
	}
	return input.readBundle(ctx, consume)
}

func (input *bundleInput) verifyBundle(ctx context.Context, trust *protocol.TrustStore, options audit.Options) (report *audit.Report, err error) {
	if isTerminal(os.Stderr) && input.byteCount > 0 {
		bar := &progressBar{output: os.Stderr, totalByteCount: input.byteCount}
		defer bar.eraseLine()
		options.ReportProgress = bar.drawProgress
	}
	err = input.readBundle(ctx, func(bundle io.Reader) (err error) {
		report, err = audit.VerifyBundle(ctx, trust, bundle, options)
		return err
	})
	return report, err
}

func (input *bundleInput) checkComplete(report *audit.Report) error {
	if err := report.CheckComplete(); err != nil {
		return MarkRefusal(fmt.Errorf("%s: %w; supply it with --handovers, from a later bundle, /v1/handovers or a node's handovers.log", input.file.Name(), err))
	}
	return nil
}

func (input *bundleInput) classifyError(err error) error {
	if errors.Is(err, audit.ErrInvalidBundle) || errors.Is(err, archive.ErrIncomplete) {
		return MarkRefusal(fmt.Errorf("%s: %w", input.file.Name(), err))
	}
	return err
}

// streamExport passes the bundle of export to consume.
func streamExport(ctx context.Context, export *audit.Export, consume func(io.Reader) error) error {
	reader, writer := io.Pipe()
	defer func() { _ = reader.Close() }()
	defer context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })()
	go func() { writer.CloseWithError(export.WriteBundle(writer)) }()
	return consume(reader)
}

// streamDirectoryBundle passes the bundle that request selects from the bundles in path to consume.
func streamDirectoryBundle(ctx context.Context, path string, request document.ExportRequest, consume func(io.Reader) error) error {
	directory, err := audit.OpenDirectory(path)
	if err != nil {
		return err
	}
	export, err := directory.PrepareExport(ctx, request)
	if err != nil {
		return err
	}
	return streamExport(ctx, export, consume)
}
