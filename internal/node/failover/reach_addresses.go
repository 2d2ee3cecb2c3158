package failover

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"maps"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/storage/statefile"
	"laketon.example/laketon/internal/wire"
)

const nodeAddressFileName = "node-addresses.json"

// nodeAddressFile keeps the addresses of other members' nodes across a restart. In a stall, the nodes that could name them may be unreachable.
type nodeAddressFile struct {
	path       string
	logger     *slog.Logger
	stateFiles *statefile.Monitor
	// content is what the file holds.
	content []byte
}

// loadAddresses adds the stored entries to addresses.
func (file *nodeAddressFile) loadAddresses(addresses map[protocol.MemberID][]wire.NodeAddress) {
	var stored map[protocol.MemberID][]wire.NodeAddress
	var err error
	if file.content, err = file.stateFiles.ReadFile(file.path); err == nil {
		err = json.Unmarshal(file.content, &stored)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		file.logger.Warn("the stored addresses of standbys are unreadable; this node queries them again", "path", file.path, "error", err)
	}
	maps.Copy(addresses, stored)
}

// saveAddresses replaces the file if it is out of date.
func (file *nodeAddressFile) saveAddresses(addresses map[protocol.MemberID][]wire.NodeAddress) {
	content, _ := json.Marshal(addresses) // Integers and strings always encode.
	if len(addresses) == 0 || bytes.Equal(content, file.content) {
		return
	}
	if err := file.stateFiles.WriteFile(file.path, content, 0o600); err != nil {
		file.logger.Warn("could not store the addresses of standbys", "error", err)
		return
	}
	file.content = content
}
