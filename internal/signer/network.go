package signer

import (
	"fmt"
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

// CheckLogOwnerChecksum is [CheckLogOwner] for the field OwnerKey of [protocol.KeyChecksums].
func CheckLogOwnerChecksum(expected uint32, paths [2]string) (err error) {
	_ = checkLogIdentity(paths, func(found logIdentity) logIdentity {
		if record := (protocol.MemberRecord{OwnerKey: found.ownerKey}); found != (logIdentity{}) && record.ComputeKeyChecksums().OwnerKey != expected {
			err = DescribeLogError(fmt.Errorf("%w: it belongs to ownerKey=%x, expected the joining firm's", ErrLogIncompatible, found.ownerKey[:]), paths)
		}
		return found
	})
	return err
}

// CheckLogComplete returns [ErrLogLost] if the log is lost, or has been recreated without a horizon. It writes nothing, and no Signer may have the log open.
func CheckLogComplete(paths [2]string) error {
	var copies [2]File
	for index, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		copies[index] = MemoryFile(content)
	}
	log, err := recoverLog(logIdentity{}, copies, Options{})
	if err == nil && (log.state.isLost || log.state.floor == recreatedFloor) {
		return fmt.Errorf("%w: stop the signer, and copy the unused %s that keygen creates to %s and %s", ErrLogLost, LogFileName, paths[0], paths[1])
	}
	return err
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
