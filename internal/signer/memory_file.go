package signer

import "bytes"

// MemoryFile is a [File] or a [Marker] of fixed size whose writes reach no disk.
type MemoryFile []byte

// ReadAt implements [File].
func (content MemoryFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return bytes.NewReader(content).ReadAt(buffer, offset)
}

// WriteAt implements [File]. It discards what exceeds the size.
func (content MemoryFile) WriteAt(data []byte, offset int64) (int, error) {
	copy(content[min(offset, int64(len(content))):], data)
	return len(data), nil
}

// Sync implements [File].
func (MemoryFile) Sync() error { return nil }

// Close implements [File].
func (MemoryFile) Close() error { return nil }
