// Package devnet prepares and supervises a cluster of node processes on one machine.
package devnet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/protocol"
)

// ManifestFileName is the name of the manifest in a cluster's directory.
const ManifestFileName = "devnet.json"

// Manifest describes a cluster to its clients and to test tools. Its paths are absolute.
type Manifest struct {
	GenesisFile string   `json:"genesis"`
	Members     []Member `json:"members"`
}

// Member describes one node of a cluster.
type Member struct {
	ID            protocol.MemberID `json:"id"`
	Name          string            `json:"name"`
	APIURL        string            `json:"api_url"`
	PeerAddress   string            `json:"peer_address"`
	ProcessID     int               `json:"pid"`
	DataDirectory string            `json:"data_dir"`
	TokenFile     string            `json:"token_file"`
	ConfigFile    string            `json:"config_file"`
	// LogFile receives the standard output and standard error of Command.
	LogFile string `json:"log_file"`
	// Command starts the node.
	Command     []string `json:"command"`
	IsByzantine bool     `json:"byzantine,omitempty"`
	// These are set if the member has a gateway, whose token is also in TokenFile.
	GatewayURL       string   `json:"gateway_url,omitempty"`
	GatewayProcessID int      `json:"gateway_pid,omitempty"`
	GatewayCommand   []string `json:"gateway_command,omitempty"`
}

// LoadManifest reads the manifest at path.
func LoadManifest(path string) (*Manifest, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read manifest: %w", err)
	}
	var manifest Manifest
	if err := json.Unmarshal(content, &manifest); err != nil {
		return nil, fmt.Errorf("decode manifest %s: %w", path, err)
	}
	if manifest.GenesisFile == "" || len(manifest.Members) == 0 {
		return nil, fmt.Errorf("decode manifest %s: expected the keys genesis and members", path)
	}
	return &manifest, nil
}

// WriteFile replaces the file at path with manifest, atomically.
func (manifest *Manifest) WriteFile(path string) error {
	content, err := json.MarshalIndent(manifest, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.WriteFile(path, append(content, '\n'), 0o644)
}

// ListAPIURLs returns each member's API URL.
func (manifest *Manifest) ListAPIURLs() []string {
	urls := make([]string, len(manifest.Members))
	for index, member := range manifest.Members {
		urls[index] = member.APIURL
	}
	return urls
}

// ListConfigFiles returns each member's configuration file.
func (manifest *Manifest) ListConfigFiles() []string {
	files := make([]string, len(manifest.Members))
	for index, member := range manifest.Members {
		files[index] = member.ConfigFile
	}
	return files
}

// ListAddresses returns each member's endpoints.
func (manifest *Manifest) ListAddresses() []Addresses {
	addresses := make([]Addresses, len(manifest.Members))
	for index, member := range manifest.Members {
		addresses[index] = Addresses{Peer: member.PeerAddress, API: strings.TrimPrefix(member.APIURL, "http://")}
	}
	return addresses
}

// WaitForManifest returns the manifest in directory once it exists, which is when the cluster is ready.
func WaitForManifest(ctx context.Context, directory string) (manifest *Manifest, err error) {
	if pollErr := PollUntil(ctx, func() bool {
		manifest, err = LoadManifest(filepath.Join(directory, ManifestFileName))
		return !errors.Is(err, fs.ErrNotExist)
	}); pollErr != nil {
		return nil, pollErr
	}
	return manifest, err
}

// SendSignal signals the process of member, whose cluster must be running.
func (member Member) SendSignal(signal syscall.Signal) error {
	// Zero and negative ids address process groups.
	if member.ProcessID <= 0 {
		return fmt.Errorf("signal %s: pid=%d, expected a positive id", member.Name, member.ProcessID)
	}
	if err := syscall.Kill(member.ProcessID, signal); err != nil {
		return fmt.Errorf("signal %s: %w", member.Name, err)
	}
	return nil
}
