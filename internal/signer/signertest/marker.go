package signertest

import "strings"

// Marker implements signer.Marker, and may be copied. The zero value is the marker after a reboot.
type Marker struct{ content string }

// ReadAt implements [io.ReaderAt].
func (marker *Marker) ReadAt(data []byte, offset int64) (int, error) {
	return strings.NewReader(marker.content).ReadAt(data, offset)
}

// WriteAt replaces the content from offset on.
func (marker *Marker) WriteAt(data []byte, offset int64) (int, error) {
	marker.content = marker.content[:offset] + string(data)
	return len(data), nil
}
