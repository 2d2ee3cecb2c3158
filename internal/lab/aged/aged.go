// Package aged writes the directory of a cluster that has run for years, which laketon devnet can start.
package aged

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/node"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/storage/archive"
	"laketon.example/laketon/internal/storage/handoverlog"
	"laketon.example/laketon/internal/wire"
)

const (
	// ObsoleteGenesisFileName is a copy of the genesis in which only the first reachableAddressCount members have their present addresses.
	ObsoleteGenesisFileName = "genesis-obsolete-addresses.json"
	reachableAddressCount   = 4
	// retainedBatchCount is the retention of all members but member 0, which has the whole archive.
	retainedBatchCount = 64
)

// Options describes a history. Each handover rotates the keys of one member.
type Options struct {
	MemberCount               int
	Parameters                protocol.Parameters
	HandoverCount, BatchCount uint64
	// SignedBatchCount is the number of latest batches that are valid. Of the earlier ones only the last of each
	// epoch is. The others have valid hashes but no signature or ticket, which take a hundred times longer to make.
	SignedBatchCount uint64
}

// CreateDirectory writes a stopped cluster with loopback addresses to directory. Its last batch is at about the present time.
func CreateDirectory(ctx context.Context, directory string, options Options) error {
	if err := options.Parameters.Validate(); err != nil {
		return err
	}
	epochLength, sealLag := uint64(options.Parameters.EpochLength), uint64(options.Parameters.SealLag)
	if options.MemberCount < protocol.MinMemberCount || options.HandoverCount > options.BatchCount/epochLength || min(options.BatchCount%epochLength, options.SignedBatchCount) < sealLag {
		return fmt.Errorf("options=%+v, expected at least %d members, at most one handover in each epoch, and at least %d signed batches after the last whole epoch",
			options, protocol.MinMemberCount, sealLag)
	}
	addresses, err := devnet.AssignLoopbackAddresses(2*options.MemberCount, 0)
	if err != nil {
		return err
	}
	if err := devnet.CreateDirectory(ctx, directory, addresses[:options.MemberCount], options.Parameters); err != nil {
		return err
	}
	c := &cluster{options: options}
	if err := c.loadDirectory(directory); err != nil {
		return err
	}
	if err := c.writeObsoleteGenesis(filepath.Join(directory, ObsoleteGenesisFileName), addresses[options.MemberCount:]); err != nil {
		return err
	}
	if err := c.writeHistory(ctx); err != nil {
		return err
	}
	failures := make([]error, options.MemberCount)
	forEachIndex(0, options.MemberCount, func(index int) { failures[index] = c.updateMember(index) })
	return errors.Join(failures...)
}

type cluster struct {
	options Options
	chainBuilder
	manifest *devnet.Manifest
	genesis  *document.Genesis
	// checkpoint is the state from which every member continues.
	checkpoint wire.Chain
}

func (c *cluster) getMemberPath(index int, name string) string {
	return filepath.Join(filepath.Dir(c.manifest.Members[index].ConfigFile), name)
}

func (c *cluster) loadDirectory(directory string) (err error) {
	if c.manifest, err = devnet.BuildManifest(directory); err != nil {
		return err
	}
	if c.genesis, c.trust, err = config.LoadTrustStore(c.manifest.GenesisFile); err != nil {
		return err
	}
	for index := range c.manifest.Members {
		owner, ownerErr := config.LoadOwnerKey(c.getMemberPath(index, config.OwnerKeyFileName))
		generations, err := config.LoadOnlineKeys(c.getMemberPath(index, config.OnlineKeysFileName))
		if err = errors.Join(ownerErr, err); err != nil {
			return err
		}
		c.firms = append(c.firms, &firm{owner: owner})
		c.firms[index].setSeeds(generations[0].Seeds)
	}
	c.headVerifier = c.trust.GetLatestVerifier()
	c.head, c.firstSignedBatch = c.headVerifier.BuildGenesisHeader(), c.options.BatchCount+1-min(c.options.SignedBatchCount, c.options.BatchCount)
	c.firstTimeUnixMillis = c.headVerifier.ComputeSlotStart(time.Now().UnixMilli()) - int64(c.options.BatchCount)*int64(c.options.Parameters.PeriodMillis)
	return nil
}

func (c *cluster) writeObsoleteGenesis(path string, unusedAddresses []devnet.Addresses) error {
	obsolete := *c.genesis
	obsolete.Members = append([]document.GenesisMember{}, obsolete.Members...)
	for index := reachableAddressCount; index < len(obsolete.Members); index++ {
		obsolete.Members[index].AddressRecord = c.firms[index].keys.SignAddress(unusedAddresses[index].Peer, 0)
	}
	return os.WriteFile(path, document.EncodeIndented(&obsolete), 0o644)
}

func (c *cluster) useArchive(index int, use func(*archive.Archive) error) error {
	stored, err := archive.Open(filepath.Join(c.manifest.Members[index].DataDirectory, node.ArchiveDirectoryName), archive.Options{NetworkID: c.genesis.NetworkID})
	if err != nil {
		return err
	}
	return errors.Join(use(stored), stored.Close())
}

// writeHistory fills the archive and the handover log of member 0. The handovers are spread evenly over the epochs.
func (c *cluster) writeHistory(ctx context.Context) error {
	log, err := handoverlog.Open(c.manifest.Members[0].DataDirectory, c.trust)
	if err != nil {
		return err
	}
	epochLength, handoverCount := uint64(c.options.Parameters.EpochLength), c.options.HandoverCount
	epochCount := c.options.BatchCount / epochLength
	return c.useArchive(0, func(stored *archive.Archive) error {
		for epoch := range epochCount + 1 {
			isHandover := epoch < epochCount && (epoch+1)*handoverCount/epochCount > epoch*handoverCount/epochCount
			certificates, err := c.buildEpoch(int(min(epochLength, c.options.BatchCount-c.head.Batch)), isHandover)
			if err = errors.Join(err, ctx.Err()); err != nil {
				return err
			}
			encoded := make([][]byte, len(certificates))
			for index := range certificates {
				encoded[index] = codec.Encode(&certificates[index])
			}
			if err := stored.PutEncodedRun(certificates[0].Header.Batch, encoded); err != nil {
				return err
			}
			c.checkpoint.Commits = certificates[len(certificates)-int(c.options.Parameters.SealLag):]
		}
		c.checkpoint.Frontier = &c.recentHistories[c.checkpoint.Commits[0].Header.Batch%protocol.MaxSealLag]
		return log.Sync()
	})
}

var retentionSetting = regexp.MustCompile(`(?m)^(retained_batch_count = ).*$`)

// updateMember gives a member its latest keys, the handovers and the last batches.
func (c *cluster) updateMember(index int) error {
	member, seeds := c.manifest.Members[index], c.firms[index].seeds
	generation := config.KeyGeneration{KeySequence: c.trust.GetLatestVerifier().MemberSet.Members[index].KeySequence, Seeds: seeds}
	if err := os.WriteFile(c.getMemberPath(index, config.OnlineKeysFileName), config.EncodeOnlineKeys([]config.KeyGeneration{generation}), 0o600); err != nil {
		return err
	}
	if index > 0 {
		// The members can share one file, because each writes an equivalent record at the same offset.
		linkErr := os.Link(filepath.Join(c.manifest.Members[0].DataDirectory, handoverlog.FileName), filepath.Join(member.DataDirectory, handoverlog.FileName))
		if linkErr != nil && c.options.HandoverCount > 0 {
			return linkErr
		}
		settings, err := os.ReadFile(member.ConfigFile)
		if err != nil {
			return err
		}
		if err := os.WriteFile(member.ConfigFile, retentionSetting.ReplaceAll(settings, fmt.Appendf(nil, "${1}%d", retainedBatchCount)), 0o644); err != nil {
			return err
		}
	}
	err := c.useArchive(index, func(stored *archive.Archive) error {
		for index := range c.checkpoint.Commits {
			if err := stored.PutCertificate(&c.checkpoint.Commits[index]); err != nil {
				return err
			}
		}
		return errors.Join(stored.SaveCheckpoint(codec.Encode(&c.checkpoint)),
			handoverlog.RecordValidatedGenesis(member.DataDirectory, seeds.Identity[:], c.genesis, c.trust.ListHandovers()...))
	})
	configuration, loadErr := config.Load(member.ConfigFile)
	if err = errors.Join(err, loadErr); err != nil {
		return err
	}
	return c.raiseVoteLogFloor(c.firms[index], configuration)
}

// raiseVoteLogFloor accounts for the votes in the generated certificates, which would otherwise show that the log is incomplete.
func (c *cluster) raiseVoteLogFloor(f *firm, configuration *config.Config) (err error) {
	var copies [2]signer.File
	for index, path := range configuration.GetVoteLogPaths() {
		if copies[index], err = signer.OpenLogFile(path); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, copies[index].Close()) }()
	}
	log, err := signer.Open(c.genesis.NetworkID, f.keys, copies, signer.Options{OwnerKey: f.owner.GetPublicKey()})
	if err != nil {
		return err
	}
	return log.RecordHorizon(signer.Position{SetNumber: c.headVerifier.MemberSet.Number, Round: c.head.Round})
}
