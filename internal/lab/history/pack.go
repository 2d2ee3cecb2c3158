package history

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"

	"github.com/klauspost/compress/zstd"

	"laketon.example/laketon/internal/atomicfile"
)

const packedFileName = "packed.history.zst"

// packWindowSize lets a document refer to its copy in another process's file.
const packWindowSize = 128 << 20

// PackDirectory replaces the closed history files below directory with one compressed file.
func PackDirectory(directory string) error {
	paths, err := ListFiles(directory)
	if err != nil {
		return err
	}
	var lines []byte
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		lines = append(lines, content[:bytes.LastIndexByte(content, '\n')+1]...)
	}
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression), zstd.WithWindowSize(packWindowSize), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return err
	}
	if err := atomicfile.WriteFile(filepath.Join(directory, packedFileName), encoder.EncodeAll(lines, nil), 0o644); err != nil {
		return err
	}
	for _, path := range paths {
		err = errors.Join(err, os.Remove(path))
	}
	return err
}
