package devnet

import (
	"runtime"

	"golang.org/x/sync/errgroup"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/storage/handoverlog"
)

// RecordValidatedGenesis calls [handoverlog.RecordValidatedGenesis] for the members with the given configuration files.
func RecordValidatedGenesis(genesis *document.Genesis, configFiles []string) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, configFile := range configFiles {
		group.Go(func() error {
			configuration, err := config.Load(configFile)
			if err != nil {
				return err
			}
			secret, err := configuration.LoadValidationSecret()
			if err != nil {
				return err
			}
			return handoverlog.RecordValidatedGenesis(configuration.DataDirectory, secret, genesis)
		})
	}
	return group.Wait()
}
