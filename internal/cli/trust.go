package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/storage/handoverlog"
)

// trustFlags name the files that a command verifies against.
type trustFlags struct {
	genesisPath    string
	checkpointPath string
	handoversPaths []string

	progressOutput io.Writer
	// trust and cache, which may stay nil, are set by loadTrustStore.
	trust *protocol.TrustStore
	cache *handoverlog.Cache
}

// addTrustFlags also makes command save the handovers that it has verified, whatever its result.
func addTrustFlags(command *cobra.Command, flags *trustFlags) {
	addGenesisFlag(command, &flags.genesisPath)
	addHandoversFlag(command, &flags.handoversPaths)
	command.Flags().StringVar(&flags.checkpointPath, "checkpoint-file", "", "trusted `FILE` from laketon checkpoint, which stands for all earlier handovers")
	command.PreRun = func(command *cobra.Command, _ []string) {
		runCommand := command.RunE
		flags.progressOutput = command.ErrOrStderr()
		command.RunE = func(command *cobra.Command, arguments []string) error {
			defer flags.saveCache()
			return runCommand(command, arguments)
		}
	}
}

func (flags *trustFlags) loadTrustStore() (*protocol.TrustStore, error) {
	if err := flags.loadRoot(); err != nil {
		return nil, err
	}
	flags.trust.Hooks.ReportProgress = newHandoverProgress(flags.progressOutput)
	if err := addHandoverFiles(flags.trust, flags.cache, flags.handoversPaths); err != nil {
		return nil, fmt.Errorf("--handovers: %w", err)
	}
	return flags.trust, nil
}

func (flags *trustFlags) loadRoot() error {
	genesis, err := config.LoadGenesis(flags.genesisPath)
	if err != nil {
		return err
	}
	if flags.checkpointPath != "" {
		if flags.trust, err = loadDocument(flags.checkpointPath, genesis.LoadCheckpoint); err != nil {
			return fmt.Errorf("--checkpoint-file: %w", err)
		}
		return nil
	}
	cache := openHandoverCache(genesis)
	if cache != nil {
		// The read then overlaps the loading of the genesis keys and the hashing of files.
		go cache.ListVerified()
	}
	if flags.trust, err = validateGenesisOnce(genesis, cache); err != nil {
		return fmt.Errorf("%s: %w", flags.genesisPath, err)
	}
	if flags.cache = cache; cache != nil {
		flags.trust.Hooks.ListVerified = cache.ListVerified
	}
	return nil
}

func (flags *trustFlags) saveCache() {
	if flags.cache != nil && len(flags.trust.ListHandovers()) >= minCachedHandoverCount {
		_ = flags.cache.SaveHandovers(flags.trust.ListHandovers()) // After an error, the next command only takes longer.
	}
}

// loadDocument parses the file at path, and marks an invalid one as a refusal.
func loadDocument[T any](path string, parse func([]byte) (T, error)) (parsed T, err error) {
	data, err := config.ReadDocumentFile(path)
	if err != nil {
		return parsed, err
	}
	if parsed, err = parse(data); err != nil {
		return parsed, MarkRefusal(fmt.Errorf("%s: %w", path, err))
	}
	return parsed, nil
}

func addHandoversFlag(command *cobra.Command, paths *[]string) {
	command.Flags().StringArrayVar(paths, "handovers", nil,
		"`FILE` with handovers: pages from /v1/handovers, output of --with-handovers, a bundle or a node's handovers.log; repeat it in order")
}

func addGenesisFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "genesis", "", "genesis `FILE` to verify against")
	RequireFlags(command, "genesis")
}

// addWithHandoversFlag defines --with-handovers. With that flag, printHandovers prints
// the handovers of trust that it has not printed before, as one page on each line.
func addWithHandoversFlag(command *cobra.Command, output *Output) (printHandovers func(trust *protocol.TrustStore) error) {
	isEnabled := command.Flags().Bool("with-handovers", false, "like --json, but print the handovers first, so that the output verifies from the genesis alone")
	command.MarkFlagsMutuallyExclusive("with-handovers", "checkpoint-file")
	printedCount := 0
	return func(trust *protocol.TrustStore) error {
		for output.isJSON = output.isJSON || *isEnabled; *isEnabled && printedCount < len(trust.ListHandovers()); {
			page := document.NewHandovers(trust, uint32(printedCount))
			if err := output.PrintResult(page, ""); err != nil {
				return err
			}
			printedCount += len(page.Handovers)
		}
		return nil
	}
}
