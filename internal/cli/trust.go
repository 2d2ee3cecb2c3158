package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/protocol"
	"laketon.example/laketon/protocol/document"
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
		if _, err := loadDocument(path, func(data []byte) (*document.Handovers, error) { return document.VerifyHandovers(trust, data) }); err != nil {
			return nil, fmt.Errorf("--handovers: %w", err)
		}
	}
	return trust, nil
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
