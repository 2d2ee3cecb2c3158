package devnet

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/signer"
)

// logFileName is the name of a node's log in its member directory.
const logFileName = "node.log"

// evidenceMaxBytes replaces the default of that key, because all members share one disk.
const evidenceMaxBytes = 128 << 20

// FormatMemberName pads index so that name order, which assigns the ids, is index order.
func FormatMemberName(index, memberCount int) string {
	return fmt.Sprintf("member-%0*d", max(3, len(strconv.Itoa(memberCount-1))), index)
}

// CreateDirectory writes a member directory for each of addresses, and then their genesis, to
// directory. Member i listens on and advertises addresses[i]. After an error, no new member directory remains.
func CreateDirectory(ctx context.Context, directory string, addresses []Addresses, parameters protocol.Parameters) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	members := make([]*document.Member, len(addresses))
	createdDirectories := make([]string, len(addresses))
	group, ctx := errgroup.WithContext(ctx)
	// Each task spends most of its time in fsync.
	group.SetLimit(4 * runtime.GOMAXPROCS(0))
	for index, address := range addresses {
		group.Go(func() (err error) {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			name := FormatMemberName(index, len(addresses))
			memberDirectory := filepath.Join(directory, name)
			if err := os.Mkdir(memberDirectory, 0o700); err != nil {
				return fmt.Errorf("create a cluster in %s, which has no %s: %w", directory, config.GenesisFileName, err)
			}
			createdDirectories[index] = memberDirectory
			members[index], err = config.CreateMemberDirectory(memberDirectory, config.MemberOptions{
				Name:              name,
				AdvertisedAddress: address.Peer,
				APIListenAddress:  address.API,
				GenesisFile:       filepath.Join("..", config.GenesisFileName),
				EvidenceMaxBytes:  new(int64(evidenceMaxBytes)),
				CreateLog:         func(path string) error { return CreateAdjacentLog(directory, path) },
			})
			return err
		})
	}
	err := group.Wait()
	if err == nil {
		genesis := document.NewGenesis(0, parameters, members)
		err = atomicfile.CreateFile(filepath.Join(directory, config.GenesisFileName), document.EncodeIndented(genesis), 0o644)
	}
	if err != nil {
		for index, created := range createdDirectories {
			if err = errors.Join(err, os.RemoveAll(created)); members[index] != nil {
				err = errors.Join(err, signer.RemoveMarkerFile(members[index].OwnerKey))
			}
		}
	}
	return err
}

// RemoveMarkers removes the restart markers of the stopped members of the genesis in directory, if it has one.
func RemoveMarkers(directory string) error {
	genesis, err := config.LoadGenesis(filepath.Join(directory, config.GenesisFileName))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	for _, member := range genesis.Members {
		err = errors.Join(err, signer.RemoveMarkerFile(member.OwnerKey))
	}
	return err
}

// CreateAdjacentLog creates a vote log in directory and moves it to path, so that the cluster's logs have
// adjacent inodes. Without a journal, ext4 writes the inode's block on every sync, and adjacent inodes share it.
func CreateAdjacentLog(directory, path string) error {
	stagingPath := filepath.Join(directory, "."+rand.Text())
	if err := signer.CreateLog(stagingPath); err != nil {
		return err
	}
	if err := os.Rename(stagingPath, path); err != nil {
		return errors.Join(err, os.Remove(stagingPath))
	}
	return atomicfile.SyncDirectory(filepath.Dir(path))
}

// BuildManifest describes the cluster that [CreateDirectory] wrote to directory, with no process ids.
// A member's command is commandPrefix, then --config and its configuration file.
func BuildManifest(directory string, commandPrefix ...string) (*Manifest, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	manifest := &Manifest{GenesisFile: filepath.Join(directory, config.GenesisFileName)}
	genesis, err := config.LoadGenesis(manifest.GenesisFile)
	if err != nil {
		return nil, err
	}
	for index, member := range genesis.Members {
		memberDirectory := filepath.Join(directory, FormatMemberName(index, len(genesis.Members)))
		configFile := filepath.Join(memberDirectory, config.ConfigFileName)
		configuration, err := config.Load(configFile)
		if err != nil {
			return nil, err
		}
		manifest.Members = append(manifest.Members, Member{
			ID:            member.ID,
			Name:          member.Name,
			APIURL:        "http://" + configuration.APIListenAddress,
			PeerAddress:   configuration.AdvertisedAddress,
			DataDirectory: configuration.DataDirectory,
			TokenFile:     configuration.TokenFile,
			ConfigFile:    configFile,
			LogFile:       filepath.Join(memberDirectory, logFileName),
			Command:       slices.Concat(commandPrefix, []string{"--config", configFile}),
		})
	}
	return manifest, nil
}
