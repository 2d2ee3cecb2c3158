package signertest

import "laketon.example/laketon/internal/protocol"

// Marker implements signer.Marker. The zero value is the marker after a reboot.
type Marker struct{ digest protocol.Hash }

// ReadDigest implements signer.Marker.
func (marker *Marker) ReadDigest() protocol.Hash { return marker.digest }

// WriteDigest implements signer.Marker.
func (marker *Marker) WriteDigest(digest protocol.Hash) error {
	marker.digest = digest
	return nil
}
