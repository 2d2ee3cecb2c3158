package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/audit"
	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/storage/archive"
)

var bundleOutput = atomicfile.OutputKind{Name: "bundle", MatchesContent: audit.IsBundle}

type exportFlags struct {
	nodeURL, caFile, dataDirectory, bundlePath, instant string
	request                                             document.ExportRequest
	allowsMissingProofs                                 bool
}

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export (--node URL | --data-dir DIR | --bundle DIR) [--from N --to M | --at TIME] --out FILE",
		Short: "Write a self-contained audit bundle",
		Long: `Write certificates, handovers and evidence to one file, for 'laketon audit' to check offline.
Without a range or an instant, the bundle has every retained batch. It is also linked to the 32
latest batches, so the header hash of any of those can serve as the audit's checkpoint.

It exits with status 1 and creates no file if the source lacks the proof of a conviction.
A pipe gets the bundle as it arrives, so its reader must check the exit status.`,
		Example: `  laketon export --node http://127.0.0.1:7001 --out history.bundle
  laketon export --data-dir member-000/data --at 2027-01-01T09:30:00Z --out instant.bundle`,
		Args: cobra.NoArgs,
	}
	var flags exportFlags
	command.Flags().StringVar(&flags.nodeURL, "node", "", "`URL` of a node's API")
	addCAFlag(command, &flags.caFile)
	command.Flags().StringVar(&flags.dataDirectory, "data-dir", "", "a stopped node's data `DIR`, which is only read")
	command.Flags().StringVar(&flags.bundlePath, "bundle", "", "`DIR` with consecutive bundles, or one bundle, to export from")
	command.Flags().Uint64Var(&flags.request.FromBatch, "from", 0,
		"first batch `N` (default: the oldest retained, or --to if that is earlier)")
	command.Flags().Uint64Var(&flags.request.ToBatch, "to", 0, "last batch `M` (default: the latest)")
	command.Flags().StringVar(&flags.instant, "at", "", "export the batch that was the latest at `TIME`, in RFC 3339 with a time zone")
	command.Flags().Uint64Var(&flags.request.CheckpointBatch, "checkpoint-batch", 0, "link the bundle to batch `N`, whose header hash the auditor has (default: the latest)")
	command.Flags().BoolVar(&flags.allowsMissingProofs, "allow-missing-proofs", false, "write the bundle even if it lacks the proof of a conviction")
	output := AddOutputFlag(command)
	outputFile := output.AddFileFlag("`FILE` to create, or a bundle to replace")
	RequireFlags(command, "out")
	command.MarkFlagsOneRequired("node", "data-dir", "bundle")
	command.MarkFlagsMutuallyExclusive("node", "data-dir", "bundle")
	command.MarkFlagsMutuallyExclusive("at", "from")
	command.MarkFlagsMutuallyExclusive("at", "to")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := flags.completeRequest(command); err != nil {
			return err
		}
		var extent *audit.Extent
		err := outputFile.WriteStream(bundleOutput.WriteStream, func(file io.Writer) error {
			return flags.streamBundle(command.Context(), func(bundle io.Reader) (err error) {
				if extent, err = audit.ReadExtent(io.TeeReader(bundle, file)); err != nil {
					return err
				}
				return flags.checkExtent(extent)
			})
		})
		if errors.Is(err, archive.ErrNotFound) {
			err = fmt.Errorf("%w; export from another node, or select the stored batches with --from and --to", err)
		}
		for _, refusal := range []error{audit.ErrInvalidBundle, audit.ErrInvalidRange, audit.ErrMissingProof, archive.ErrNotFound, archive.ErrIncomplete} {
			if errors.Is(err, refusal) {
				return MarkRefusal(err)
			}
		}
		if err != nil {
			return classifyClientError(err)
		}
		suffix := ""
		if count := len(extent.MissingProofs); count > 0 {
			suffix = fmt.Sprintf("; convictions without a proof: %d", count)
		}
		return output.PrintResult(extent, "wrote batches %d to %d to %s (%d bytes); the header hash of a batch from %d to %d can serve as its checkpoint%s",
			extent.FirstBatch, extent.LastBatch, outputFile, extent.ByteCount, extent.FirstCheckpointBatch, extent.LastCheckpointBatch, suffix)
	}
	return command
}

func (flags *exportFlags) completeRequest(command *cobra.Command) error {
	request := &flags.request
	for name, batch := range map[string]uint64{"from": request.FromBatch, "to": request.ToBatch, "checkpoint-batch": request.CheckpointBatch} {
		if command.Flags().Changed(name) && batch == 0 {
			return fmt.Errorf("--%s=0, expected at least 1, the first batch", name)
		}
	}
	if request.ToBatch != 0 && request.FromBatch > request.ToBatch {
		return fmt.Errorf("--from=%d, expected at most --to=%d", request.FromBatch, request.ToBatch)
	}
	if command.Flags().Changed("at") {
		timeUnixMillis, err := document.ParseTime(flags.instant)
		if err != nil {
			return fmt.Errorf("--at: %w", err)
		}
		request.InstantUnixMillis = &timeUnixMillis
	}
	return nil
}

func (flags *exportFlags) checkExtent(extent *audit.Extent) error {
	if err := extent.CheckRequest(flags.request); err != nil {
		return err
	}
	if err := extent.CheckProofs(); err != nil && !flags.allowsMissingProofs {
		return fmt.Errorf("%w; export from another node, or pass --allow-missing-proofs if none has it", err)
	}
	return nil
}

// streamBundle passes the bundle of the selected source to consume.
func (flags *exportFlags) streamBundle(ctx context.Context, consume func(io.Reader) error) error {
	if flags.bundlePath != "" {
		return streamDirectoryBundle(ctx, flags.bundlePath, flags.request, consume)
	}
	if flags.dataDirectory == "" {
		transport, err := newTransport(flags.caFile)
		if err != nil {
			return err
		}
		return client.DownloadBundle(ctx, transport, flags.nodeURL, flags.request, consume)
	}
	return streamStoredBundle(ctx, flags.dataDirectory, flags.request, consume)
}
