package member

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/signer/remote"
)

// runSigner runs the member's signer under its clock and disk faults. It first compares the vote log with what both nodes have sent.
func (m *member) runSigner(configFile string) (err error) {
	configuration, err := config.LoadSigner(configFile)
	if err != nil {
		return err
	}
	nodeDirectory := filepath.Join(m.settings.HistoryDirectory, fmt.Sprintf("member-%d", m.id))
	if m.history, err = history.CreateWriter(nodeDirectory+"-signer", filepath.Base(nodeDirectory)+"-signer"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, m.history.Close()) }()
	for _, directory := range []string{nodeDirectory, nodeDirectory + "-second"} {
		if !hasHistory(directory) {
			continue
		}
		if err := m.auditVoteLog(configuration.GetVoteLogPaths(), directory); err != nil {
			return fmt.Errorf("compare the vote log with the sent statements: %w", err)
		}
	}
	environment := remote.Environment{Logger: m.logger, ReadWallClock: m.readWallClock}
	if slices.Contains(m.settings.FaultyDiskMembers, m.id) {
		environment.OpenVoteLog = m.openVoteLog
	}
	return remote.Run(m.lifetime, configuration, environment)
}

// hasHistory is false until a node that starts beside its signer has created both directory and its file.
// Any other error is left to the reader of the history.
func hasHistory(directory string) bool {
	files, err := history.ListFiles(directory)
	return len(files) > 0 || err != nil && !errors.Is(err, fs.ErrNotExist)
}
