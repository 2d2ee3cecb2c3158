package runner

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/lab/runkeys"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/signer"
)

const (
	settingsFileName = "settings.json"
	// runFileName identifies the run that a data directory belongs to. It is written last.
	runFileName = "run.txt"
)

func (r *runner) getGenesisFile() string {
	return filepath.Join(r.DataDirectory, config.GenesisFileName)
}

func (r *runner) getSettingsFile() string { return filepath.Join(r.DataDirectory, settingsFileName) }

// describeMember returns the manifest entry of member id, or of its second process.
func (r *runner) describeMember(id protocol.MemberID, isSecondProcess bool) devnet.Member {
	name := devnet.FormatMemberName(int(id), r.Plan.MemberCount)
	command := []string{r.Binaries.Lab, "member", "--settings", r.getSettingsFile(), "--id", strconv.Itoa(int(id))}
	if isSecondProcess {
		name, command = name+"-second", append(command, "--second-process")
		if r.hasSigner(id) {
			command = append(command, "--standby-address", AssignRoutedAddresses(len(r.network.hostMembers))[r.network.findHost(id, true)].Peer)
		}
	}
	directory := filepath.Join(r.DataDirectory, name)
	configFile := filepath.Join(directory, config.ConfigFileName)
	return devnet.Member{
		ID: id, Name: name, APIURL: "http://" + r.Addresses[id].API, PeerAddress: r.Addresses[id].Peer,
		DataDirectory: filepath.Join(directory, config.DataDirectoryName), TokenFile: filepath.Join(directory, config.TokenFileName),
		ConfigFile: configFile, LogFile: filepath.Join(directory, "node.log"),
		Command: append(command, "--config", configFile), IsByzantine: r.isLiar(id),
	}
}

// deriveGenesis returns the same genesis on every machine.
func (r *runner) deriveGenesis() *document.Genesis {
	members := make([]*document.Member, r.Plan.MemberCount)
	for index := range members {
		id := protocol.MemberID(index)
		keys := signer.NewOnlineKeys(runkeys.DeriveOnlineSeeds(r.Plan.Seed, id, 0))
		record := runkeys.DeriveOwnerKey(r.Plan.Seed, id).SignMemberRecord(devnet.FormatMemberName(index, len(members)), 0, keys)
		members[index] = document.NewMember(record, keys.SignAddress(r.Addresses[index].Peer, 0))
	}
	sitesByName := make(map[string]string)
	if r.Plan.Parameters.Format != protocol.FormatV1 {
		for index, site := range r.Plan.StatedSites {
			sitesByName[members[index].Name] = site
		}
	}
	return document.NewGenesisWithSites(0, r.Plan.Parameters, members, sitesByName)
}

// selectMarkerDirectory gives this process and its children an empty directory for restart markers.
// Concurrent runs with one seed have the same keys, and a run that resumes stands for a rebooted machine.
func (r *runner) selectMarkerDirectory() (string, error) {
	directory := fmt.Sprintf("/dev/shm/laketon-lab-%x", sha256.Sum256([]byte(r.DataDirectory)))
	return directory, errors.Join(os.RemoveAll(directory), os.Mkdir(directory, 0o700), os.Setenv(signer.MarkerDirectoryVariable, directory))
}

// prepareDirectory creates the directories of this machine's members and the genesis, unless it finds those of the same run.
func (r *runner) prepareDirectory(hasHistory bool) error {
	genesis := r.deriveGenesis()
	description := fmt.Sprintf("%s %s %d/%d %d\n", r.Plan.Name, genesis.NetworkID, r.HostIndex, r.HostCount, r.Start.UnixMilli())
	descriptionFile := filepath.Join(r.DataDirectory, runFileName)
	existing, err := os.ReadFile(descriptionFile)
	switch {
	case err == nil && string(existing) == description && !r.Start.IsZero():
		return nil
	case err == nil:
		return fmt.Errorf("%s holds another run, expected a new directory", r.DataDirectory)
	case !errors.Is(err, fs.ErrNotExist):
		return err
	case hasHistory:
		return fmt.Errorf("%s holds the history of another run, expected a new directory", r.OutputDirectory)
	}
	if err := atomicfile.MakeDirectory(r.DataDirectory, 0o700); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(4 * runtime.GOMAXPROCS(0))
	group.Go(func() error {
		return atomicfile.CreateFile(r.getGenesisFile(), document.EncodeIndented(genesis), 0o644)
	})
	for _, entry := range r.cluster.Manifest.Members {
		group.Go(func() error { return r.createMemberDirectory(entry) })
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("create members in %s: %w", r.DataDirectory, err)
	}
	return atomicfile.CreateFile(descriptionFile, []byte(description), 0o644)
}

func (r *runner) createMemberDirectory(entry devnet.Member) error {
	directory := filepath.Dir(entry.ConfigFile)
	if err := errors.Join(atomicfile.MakeDirectory(directory, 0o700), atomicfile.MakeDirectory(entry.DataDirectory, 0o700)); err != nil {
		return err
	}
	seeds := runkeys.DeriveOnlineSeeds(r.Plan.Seed, entry.ID, 0)
	addresses := r.Addresses[entry.ID]
	configContent := fmt.Appendf(nil, "genesis_file = %q\nadvertised_address = %q\npeer_listen_address = %q\napi_listen_address = %q\napi_allow_cleartext_token = %t\nlog_level = %q\n",
		filepath.Join("..", config.GenesisFileName), addresses.Peer, addresses.PeerListen, addresses.APIListen, addresses.API != addresses.APIListen, strings.ToLower(r.LogLevel.String()))
	configContent = append(configContent, config.FormatPipelinedKey(r.Plan.IsPipelined)...)
	return errors.Join(
		atomicfile.CreateFile(entry.ConfigFile, configContent, 0o644),
		atomicfile.CreateFile(entry.TokenFile, []byte(rand.Text()+"\n"), 0o600),
		atomicfile.CreateFile(filepath.Join(directory, config.OnlineKeysFileName), config.EncodeOnlineKeys([]config.KeyGeneration{{Seeds: seeds}}), 0o600),
		devnet.CreateAdjacentLog(r.DataDirectory, filepath.Join(entry.DataDirectory, signer.LogFileName)),
		devnet.CreateAdjacentLog(r.DataDirectory, filepath.Join(directory, signer.LogFileName)),
		signer.CreateMarkerFile(runkeys.DeriveOwnerKey(r.Plan.Seed, entry.ID).GetPublicKey()),
	)
}

// replaceTree makes target a durable copy of the file or directory source, with the same permissions.
// It skips the files that vanish meanwhile.
func replaceTree(source, target string) error {
	if _, err := os.Stat(source); err != nil {
		return err
	}
	if err := os.RemoveAll(target); err != nil {
		return err
	}
	return filepath.Walk(source, func(path string, information fs.FileInfo, err error) error {
		targetPath := target + path[len(source):]
		if err == nil && information.IsDir() {
			return atomicfile.MakeDirectory(targetPath, information.Mode().Perm())
		}
		var content []byte
		if err == nil {
			content, err = os.ReadFile(path)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		}
		return atomicfile.WriteFile(targetPath, content, information.Mode().Perm())
	})
}
