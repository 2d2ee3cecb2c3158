package archive

import (
	"errors"
	"fmt"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

const settingsName = "settings"

// settings holds the options of the last writer that a reader needs to detect lost batches and handovers.
type settings struct {
	retainedBatchCount uint64
	genesisSetHash     protocol.Hash
}

// Transcode implements [codec.Value].
func (value *settings) Transcode(c *codec.Codec) {
	c.Constant("archiveFormatVersion", formatVersion)
	c.Uint64(&value.retainedBatchCount)
	value.genesisSetHash.Transcode(c)
}

// readSettings returns nil if the file is missing, damaged or unreadable.
func (a *Archive) readSettings() *settings {
	content, err := a.options.Monitor.ReadFile(a.files.getPath(settingsName))
	payload, isValid := verifyChecksum(computeSeriesSeed(a.options.NetworkID, settingsName), content)
	stored := new(settings)
	if err != nil || !isValid || codec.Decode(payload, stored) != nil {
		return nil
	}
	return stored
}

// openSettings reads the settings, and in a writable archive replaces them. A full disk must not prevent a start, so that may fail.
func (a *Archive) openSettings() {
	expected := settings{a.options.RetainedBatchCount, a.options.GenesisSetHash}
	if a.settings = a.readSettings(); a.options.ReadOnly || a.settings != nil && *a.settings == expected {
		return
	}
	a.settings = &expected
	if err := a.saveSettings(); err != nil {
		// With an outdated retainedBatchCount, a reader would take pruned batches for lost ones.
		a.options.Logger.Warn("archive settings are not recorded until a later checkpoint", "error", errors.Join(err, a.options.Monitor.RemoveFile(a.files.getPath(settingsName))))
	}
}

func (a *Archive) saveSettings() error {
	content := appendChecksum(computeSeriesSeed(a.options.NetworkID, settingsName), codec.Encode(a.settings))
	err := a.options.Monitor.WriteFile(a.files.getPath(settingsName), content, 0o640)
	a.areSettingsUnsaved = err != nil
	return err
}

// GetGenesisSetHash returns Options.GenesisSetHash of the last writer, or zero if that is unknown.
func (a *Archive) GetGenesisSetHash() protocol.Hash {
	if a.settings == nil {
		return protocol.Hash{}
	}
	return a.settings.genesisSetHash
}

// CheckOldestBatch returns ErrNotFound if the batches before GetOldestBatch may be lost instead of pruned, because the settings are unknown.
func (a *Archive) CheckOldestBatch() error {
	if oldestBatch := a.GetOldestBatch(); a.settings == nil && oldestBatch > 1 {
		return fmt.Errorf("the batches before %d are %w, and no valid file %s shows that they were pruned", oldestBatch, ErrNotFound, settingsName)
	}
	return nil
}
