package archive

import (
	"errors"
	"fmt"

	"laketon.example/laketon/internal/protocol"
)

// CheckNetwork returns [ErrWrongNetwork] if directory holds the archive of another network
// than networkID. It writes nothing, and leaves every other error to [Open].
func CheckNetwork(directory string, networkID protocol.Hash) error {
	if _, err := openIdentity(directory, Options{NetworkID: networkID, ReadOnly: true}); errors.Is(err, ErrWrongNetwork) {
		return fmt.Errorf("open archive %s: %w", directory, err)
	}
	return nil
}
