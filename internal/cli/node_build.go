//go:build cgo && unix

package cli

import (
	"context"
	"fmt"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/audit"
	"laketon.example/laketon/internal/node"
	"laketon.example/laketon/internal/node/members"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/storage/archive"
	"laketon.example/laketon/internal/storage/evidencelog"
	"laketon.example/laketon/internal/storage/handoverlog"
	"laketon.example/laketon/internal/storage/overflowlog"
)

func newNodeCommands() []*cobra.Command {
	return []*cobra.Command{newDevnetCommand(), newKeygenCommand(), newRunCommand(), newSignerCommand(), newGatewayCommand(), newTSACommand(), newRecoverCommand(), newObserveCommand(), newImportCommand(), newCheckCommand(), newSupportBundleCommand(), newKeysCommand()}
}

func newNodeMembersCommands() []*cobra.Command {
	return []*cobra.Command{newRotateCommand(), newSubmitCommand()}
}

// streamStoredBundle passes the bundle of a stopped node's dataDirectory to consume.
func streamStoredBundle(ctx context.Context, dataDirectory string, request document.ExportRequest, consume func(io.Reader) error) error {
	history, err := archive.Open(filepath.Join(dataDirectory, node.ArchiveDirectoryName), archive.Options{ReadOnly: true})
	if err != nil {
		return fmt.Errorf("--data-dir: expected a node's data_dir: %w", err)
	}
	defer func() { _ = history.Close() }()
	source := audit.Source{History: history, GenesisSetHash: history.GetGenesisSetHash()}
	overflow, err := overflowlog.ReadRecords(dataDirectory, history.GetNetworkID())
	if err != nil {
		return err
	}
	if err := addLoggedCertificates(history, dataDirectory, overflow, request); err != nil {
		return err
	}
	if request.FromBatch == 0 && request.InstantUnixMillis == nil {
		if err := history.CheckOldestBatch(); err != nil {
			return err
		}
	}
	if source.Handovers, err = handoverlog.ReadIntactHandovers(dataDirectory); err != nil {
		return err
	}
	for _, handover := range overflow.Handovers {
		if index := int(handover.Update.Number) - 1; index == len(source.Handovers) {
			source.Handovers = append(source.Handovers, handover)
		} else if index >= 0 && index < len(source.Handovers) {
			// A write to a full disk can leave a record that ends in zeros.
			source.Handovers[index] = handover
		}
	}
	// With batch 1, PrepareExport can tell whether the requested batches need a handover.
	if len(source.Handovers) == 0 && handoverlog.HasValidatedHandovers(dataDirectory) {
		if _, err := history.ReadUnverified(1); err != nil {
			return fmt.Errorf("%w: %s in %s has lost every handover; export from another node", archive.ErrIncomplete, handoverlog.FileName, dataDirectory)
		}
	}
	findings, err := evidencelog.LoadFindings(nil, dataDirectory)
	if err != nil {
		return err
	}
	if findings.Fork != nil && request.CheckpointBatch == 0 {
		return MarkRefusal(fmt.Errorf("--data-dir: a fork at batch %d is recorded in %s, so its certificates may be of either branch; to export this branch, pass --checkpoint-batch",
			findings.Fork.Second.Header.Batch, dataDirectory))
	}
	if members.HasStoredDispute(dataDirectory) && request.CheckpointBatch == 0 {
		return MarkRefusal(fmt.Errorf("--data-dir: the handovers in %s are disputed, so its history may be forged with retired keys; to export it anyway, pass --checkpoint-batch", dataDirectory))
	}
	for _, proof := range findings.Proofs {
		source.Evidence = append(source.Evidence, proof.Evidence)
	}
	export, err := audit.PrepareExport(ctx, source, request)
	if err != nil {
		return err
	}
	return streamExport(ctx, export, consume)
}
