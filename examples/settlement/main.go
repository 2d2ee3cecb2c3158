// Settlement is one firm's settlement application, for a network without gateways. When its member leads a batch,
// it cuts the firm's unsettled entries into a file, publishes that file and seals its digest.
// The entries of a void batch go into the next batch that the member leads.
//
//	go run ./examples/settlement -genesis devnet/genesis.json -member 0 -node http://127.0.0.1:7001 \
//		-token-file devnet/member-000/api-token -entries entries.csv -ledger ledger
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"os/signal"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"laketon.example/laketon/client"
	"laketon.example/laketon/protocol"
	"laketon.example/laketon/protocol/document"
)

// configurationProblems would make every batch of the member void.
var configurationProblems = []document.ProblemType{document.ProblemUnauthorized, document.ProblemCleartextToken, document.ProblemNotLeader, document.ProblemInvalidParameter}

// application settles the entries of one member.
type application struct {
	client             *client.Client
	member             protocol.MemberID
	entriesPath        string
	ledger             *ledger
	publishDirectories []string
	logger             *slog.Logger
}

// settleEntries runs until ctx ends, the ledger fails or certificates contradict each other.
func (app *application) settleEntries(ctx context.Context) error {
	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	background.Go(func() {
		app.client.RefreshTime(ctx, func(err error) {
			if app.logger.Warn("no certified time", "error", err); errors.Is(err, client.ErrInconsistentHistory) {
				cancel(err)
			}
		})
	})

	options := client.WatchOptions{OnRetry: func(err error) { app.logger.Warn("reconnecting", "error", err) }}
	if len(app.ledger.open) > 0 {
		// The replay delivers the outcomes that were decided while this application was down.
		options.FromBatch = slices.Min(slices.Collect(maps.Keys(app.ledger.open)))
	}
	err := app.client.Watch(ctx, options, func(event client.Event) error {
		for _, seal := range append([]*document.Seal{event.Seal}, event.EarlySeals...) {
			if err := app.handleSeal(seal); err != nil {
				return err
			}
		}
		if event.Certificate == nil || event.Certificate.Leader != app.member {
			return nil
		}
		return app.leadBatch(ctx, event.Certificate)
	})
	if cause := context.Cause(ctx); errors.Is(cause, client.ErrInconsistentHistory) {
		return cause
	}
	return err
}

func (app *application) handleSeal(seal *document.Seal) error {
	if seal == nil {
		return nil
	}
	cut, isOwn := app.ledger.open[seal.Batch]
	if !isOwn {
		return nil
	}
	app.logger.Info("batch is final", "batch", seal.Batch, "status", seal.Status, "entry_count", len(cut.entries))
	return app.ledger.recordSeal(seal)
}

func (app *application) leadBatch(ctx context.Context, certificate *document.Certificate) error {
	if isCurrent, err := app.client.ConfirmCurrent(ctx, certificate); errors.Is(err, client.ErrInconsistentHistory) {
		return err
	} else if !isCurrent {
		app.logger.Info("batch is not known to be current", "batch", certificate.Batch, "error", err)
		return nil
	}
	if err := app.ledger.cutBatch(certificate, app.entriesPath); err != nil {
		return err
	}
	// The batch may also have been cut before a restart. Sealing it again is harmless.
	if cut, isCut := app.ledger.open[certificate.Batch]; isCut {
		// Nobody could settle a sealed batch whose content is lost. Unsealed, it ends void and releases its entries.
		if err := publishBatch(app.ledger.buildPath(certificate.Batch, ".json"), app.publishDirectories); err != nil {
			app.logger.Warn("batch is not published, so it is not sealed", "batch", certificate.Batch, "error", err)
			return nil
		}
		// A failure proves nothing, because the node may have signed. Only the final seal releases the entries.
		_, err := app.client.SealBatch(ctx, certificate.Batch, cut.digest)
		if problem, isProblem := errors.AsType[*document.Problem](err); isProblem && slices.Contains(configurationProblems, problem.Type) {
			return fmt.Errorf("seal batch %d: %w", certificate.Batch, err)
		} else if err != nil {
			app.logger.Warn("seal request failed", "batch", certificate.Batch, "error", err)
		}
	}
	return nil
}

func loadTrustStore(genesisPath string) (*protocol.TrustStore, error) {
	content, err := os.ReadFile(genesisPath)
	if err != nil {
		return nil, err
	}
	genesis, err := document.ParseGenesis(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", genesisPath, err)
	}
	return genesis.NewTrustStore()
}

func runCommand(ctx context.Context) error {
	genesisPath := flag.String("genesis", "genesis.json", "genesis `file`")
	memberText := flag.String("member", "", "this firm's member `id`")
	nodeURLs := flag.String("node", "http://127.0.0.1:7001", "comma-separated node `URLs`, the firm's own first")
	tokenPath := flag.String("token-file", "api-token", "`file` with the bearer token of the firm's node")
	entriesPath := flag.String("entries", "entries.csv", "append-only `file` with one entry per line")
	ledgerDirectory := flag.String("ledger", "ledger", "`directory` for the batches and their seals")
	publishDirectories := flag.String("publish", "", "comma-separated `directories` that get each batch before it is sealed (default: the ledger)")
	flag.Parse()
	member, err := strconv.ParseUint(*memberText, 10, 32) // flag.Uint would read 010 as 8.
	if err != nil {
		return fmt.Errorf("-member=%q, expected a decimal member id, such as 0", *memberText)
	}
	trust, err := loadTrustStore(*genesisPath)
	if err != nil {
		return err
	}
	token, err := os.ReadFile(*tokenPath)
	if err != nil {
		return err
	}
	app := &application{member: protocol.MemberID(member), entriesPath: *entriesPath, logger: slog.Default()}
	app.publishDirectories = strings.Split(cmp.Or(*publishDirectories, *ledgerDirectory), ",")
	if app.client, err = client.New(trust, strings.Split(*nodeURLs, ",")...); err != nil {
		return err
	}
	app.client.Token = string(token)
	if app.ledger, err = openLedger(ctx, *ledgerDirectory, app.client); err != nil {
		return err
	}
	return errors.Join(app.settleEntries(ctx), app.ledger.lock.Close())
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runCommand(ctx)
	stop()
	if err != nil && !errors.Is(err, context.Canceled) {
		fmt.Fprintln(os.Stderr, "settlement:", err)
		os.Exit(1)
	}
}
