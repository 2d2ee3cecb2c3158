package devnet

import (
	"os"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/config"
)

// EnablePipelinedRound sets pipelined_round in the configuration file of each member of manifest. The members must be stopped.
func EnablePipelinedRound(manifest *Manifest) error {
	for _, path := range manifest.ListConfigFiles() {
		configuration, err := config.Load(path)
		if err != nil {
			return err
		}
		if configuration.IsPipelined {
			continue
		}
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if err := atomicfile.WriteFile(path, append(content, "\n"+config.FormatPipelinedKey(true)...), 0o644); err != nil {
			return err
		}
	}
	return nil
}
