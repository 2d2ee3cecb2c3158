package signer

import (
	"os"
	"slices"

	"laketon.example/laketon/internal/protocol"
)

// CheckLogNetwork returns [ErrLogIncompatible] if a copy of the vote log belongs to another network
// than networkID. It writes nothing, and leaves a missing, unreadable or damaged copy to [Open].
func CheckLogNetwork(networkID protocol.Hash, paths [2]string) error {
	return checkLogIdentity(paths, func(found logIdentity) logIdentity { return logIdentity{networkID, found.ownerKey} })
}

// CheckLogOwner is like [CheckLogNetwork], but refuses the log of another member than the one with ownerKey.
func CheckLogOwner(ownerKey protocol.PublicKey, paths [2]string) error {
	return checkLogIdentity(paths, func(found logIdentity) logIdentity { return logIdentity{found.networkID, ownerKey} })
}

func checkLogIdentity(paths [2]string, buildExpected func(found logIdentity) logIdentity) error {
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			continue
		}
		content := make([]byte, superblockCount*blockSize)
		_, _ = readBlocks(file, content, 0)
		_ = file.Close()
		for block := range slices.Chunk(content, blockSize) {
			if state, _ := decodeSuperblock(block); state != nil {
				expected := buildExpected(state.identity)
				if err := expected.bindTo(state.identity); err != nil {
					return DescribeLogError(err, paths)
				}
			}
		}
	}
	return nil
}
