package cli

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/audit"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/protocol"
)

// maxListedBatchCount is the size up to which a text report lists every batch by default.
const maxListedBatchCount = 1000

var reportWriters = map[string]func(*audit.Report, io.Writer, audit.BatchLister) error{
	"text": (*audit.Report).WriteText, "json": (*audit.Report).WriteJSON, "csv": (*audit.Report).WriteCSV,
}

func newAuditCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "audit --genesis FILE [--checkpoint HASH] BUNDLE",
		Short: "Check an exported bundle offline and report on it",
		Long: `Check a bundle from 'laketon export', and report its leaders, times, seals, leaderless rounds,
member changes and convictions. No node is contacted, and an invalid bundle gets no report.
BUNDLE may be a directory of consecutive bundles, which get one report.
One that lacks only the handover of its last batch gets a report and exit status 1, unless --handovers has it.

Without --checkpoint every signature is checked. Keys that were retired long ago may have leaked,
so a careful audit pins the header_hash of a recent batch, obtained from a source that you trust.
That hash authenticates all earlier batches without their signatures.`,
		Example: `  laketon audit --genesis genesis.json history.bundle
  laketon audit --genesis genesis.json --checkpoint "$HEADER_HASH" --format csv history.bundle > report.csv`,
		Args: cobra.ExactArgs(1),
	}
	var genesisPath, format string
	var options audit.Options
	var listsBatches bool
	var handoversPaths []string
	addGenesisFlag(command, &genesisPath)
	addHandoversFlag(command, &handoversPaths)
	parseCheckpoint := addCheckpointFlag(command)
	command.Flags().BoolVar(&options.ChecksAllSignatures, "all-signatures", false, "check the signatures that --checkpoint makes unnecessary as well")
	command.Flags().StringVar(&format, "format", "text", "`FORMAT` of the report: text, json or csv")
	command.Flags().BoolVar(&listsBatches, "batches", true, fmt.Sprintf("list every batch; in text, the default is false above %d batches", maxListedBatchCount))
	output := AddOutputFlag(command)
	command.MarkFlagsMutuallyExclusive("json", "format")
	command.RunE = func(command *cobra.Command, paths []string) (err error) {
		if output.isJSON {
			format = "json"
		}
		writeReport := reportWriters[format]
		if writeReport == nil {
			return fmt.Errorf("--format=%q, expected text, json or csv", format)
		}
		if options.Checkpoint, err = parseCheckpoint(); err != nil {
			return err
		}
		_, trust, err := config.LoadTrustStore(genesisPath)
		if err != nil {
			return err
		}
		supplied := trust.CopyUpTo(0)
		if err := addHandoverFiles(supplied, nil, handoversPaths); err != nil {
			return fmt.Errorf("--handovers: %w", err)
		}
		options.Handovers = supplied.ListHandovers()
		return useBundleInput(command.Context(), paths[0], func(input *bundleInput) error {
			report, err := input.verifyBundle(command.Context(), trust, options)
			if err != nil {
				return err
			}
			if format == "text" && !command.Flags().Changed("batches") {
				listsBatches = report.CountBatches() <= maxListedBatchCount
			}
			var listBatches audit.BatchLister
			if listsBatches {
				if err := input.rewindBundle(); err != nil {
					return fmt.Errorf("listing the batches reads the bundle twice; pass a regular file or --batches=false: %w", err)
				}
				listBatches = func(visit func(*audit.Batch) error) error {
					return input.readBundle(command.Context(), func(bundle io.Reader) error { return report.ListBatches(command.Context(), bundle, visit) })
				}
			}
			buffer := bufio.NewWriter(command.OutOrStdout())
			return cmp.Or(writeReport(report, buffer, listBatches), buffer.Flush(), input.checkComplete(report))
		})
	}
	return command
}

// addCheckpointFlag defines --checkpoint and returns its parser, whose result is nil if the flag is absent.
func addCheckpointFlag(command *cobra.Command) (parseCheckpoint func() (*protocol.Hash, error)) {
	text := command.Flags().String("checkpoint", "", "header `HASH` of a recent batch, from a source that you trust")
	return func() (checkpoint *protocol.Hash, err error) {
		if command.Flags().Changed("checkpoint") {
			checkpoint = new(protocol.Hash)
			if err := checkpoint.UnmarshalText([]byte(strings.TrimSpace(*text))); err != nil {
				return nil, fmt.Errorf("--checkpoint: expected a header_hash: %w", err)
			}
		}
		return checkpoint, nil
	}
}
