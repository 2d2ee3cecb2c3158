package config

import (
	"context"
	"log/slog"
	"os"
	"time"
)

// CredentialReloadInterval serves files that are renewed without a signal, such as mounted secrets.
const CredentialReloadInterval = time.Minute

// RunCredentialReloads calls loadFiles periodically and for each of requests, until ctx ends.
func RunCredentialReloads(ctx context.Context, requests <-chan os.Signal, logger *slog.Logger, loadFiles func() error) {
	for isFailing := false; ; {
		isRequested := false
		select {
		case <-ctx.Done():
			return
		case <-requests:
			isRequested = true
		case <-time.After(CredentialReloadInterval):
		}
		err := loadFiles()
		if err != nil && (isRequested || !isFailing) {
			logger.Error("could not reload a credential; its previous value stays in use", "error", err)
		} else if err == nil && (isRequested || isFailing) {
			logger.Info("credentials reloaded")
		}
		isFailing = err != nil
	}
}
