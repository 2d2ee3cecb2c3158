package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// trustFlags name the files that a command verifies against.
type trustFlags struct {
	genesisPath    string
	handoversPaths []string
}

func addTrustFlags(command *cobra.Command, flags *trustFlags) {
	addGenesisFlag(command, &flags.genesisPath)
	command.Flags().StringArrayVar(&flags.handoversPaths, "handovers", nil, "`FILE` saved from /v1/handovers; repeat it for further pages, in order")
}

func (flags *trustFlags) loadTrustStore() (*protocol.TrustStore, error) {
	_, trust, err := config.LoadTrustStore(flags.genesisPath)
	if err != nil {
		return nil, err
	}
	for _, path := range flags.handoversPaths {
		if _, err := loadDocument(path, func(data []byte) (*document.Result, error) { return verifyHandovers(trust, data) }); err != nil {
			return nil, fmt.Errorf("--handovers: %w", err)
		}
	}
	return trust, nil
}

func verifyHandovers(trust *protocol.TrustStore, data []byte) (*document.Result, error) {
	result, err := document.Verify(trust, data)
	if err == nil && result.Type != document.TypeHandovers && result.Type != document.TypeHandover {
		return nil, fmt.Errorf("type=%q, expected %q or %q", result.Type, document.TypeHandovers, document.TypeHandover)
	}
	return result, err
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

func addGenesisFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "genesis", "", "genesis `FILE` to verify against")
	RequireFlags(command, "genesis")
}

// addWithHandoversFlag defines --with-handovers. With that flag, printHandovers prints
// the handovers of trust that it has not printed before, as one page on each line.
func addWithHandoversFlag(command *cobra.Command, output *Output) (printHandovers func(trust *protocol.TrustStore) error) {
	isEnabled := command.Flags().Bool("with-handovers", false, "like --json, but print the handovers first, so that the output verifies from the genesis alone")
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
