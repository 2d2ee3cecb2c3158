package proofs

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/storage/evidencelog"
)

const (
	// migrationBatchCount statements take the machine a few milliseconds.
	migrationBatchCount = 256
	// migrationRetryInterval precedes the repetition of a file that is unreadable, or has statements of a member set that the node lacks.
	migrationRetryInterval = time.Minute
)

var errUnknownMemberSet = errors.New("a statement belongs to a member set that this node has yet to learn")

// runMigration passes the statements that an earlier release stored to the machine, and deletes each
// file once the table has committed them. The machine ignores the duplicates of an interrupted run.
func (service *Service) runMigration(ctx context.Context) {
	failures := failureLog{logger: service.config.Logger, message: "could not move the statements of an earlier release to the evidence table; retrying"}
	for isRunning := true; isRunning; isRunning = channels.WaitForDelay(ctx, migrationRetryInterval) {
		paths, err := evidencelog.ListEarlierFiles(service.config.DataDirectory)
		if err == nil {
			err = service.migrateFiles(ctx, paths)
		}
		if err == nil || ctx.Err() != nil {
			return
		}
		failures.reportResult(err)
	}
}

func (service *Service) migrateFiles(ctx context.Context, paths []string) error {
	if len(paths) == 0 {
		return nil
	}
	machine, err := callMachine(ctx, service, func(machine *evidence.Machine) *evidence.Machine { return machine })
	var migrated []string
	for _, path := range paths {
		fileErr := evidencelog.ReadEarlierFile(path, func(statements []evidencelog.EarlierStatement) error {
			return service.migrateStatements(ctx, statements)
		})
		if fileErr == nil {
			migrated = append(migrated, path)
		} else {
			err = fmt.Errorf("%s: %w", path, fileErr)
		}
	}
	if !service.waitForCommit(ctx, machine) {
		return errUncommitted
	}
	for _, path := range migrated {
		err = errors.Join(err, os.Remove(path))
	}
	if err == nil {
		service.config.Logger.Info("moved the statements of an earlier release to the evidence table", "file_count", len(migrated))
	}
	return err
}

// migrateStatements passes every statement, also after one of an unknown member set.
func (service *Service) migrateStatements(ctx context.Context, statements []evidencelog.EarlierStatement) error {
	var unknownErr error
	err := passBatches(ctx, service, statements, func(machine *evidence.Machine, statement evidencelog.EarlierStatement) {
		if statement.Received != nil {
			machine.RestoreReceived(statement.Received)
		} else if !machine.RestoreRecord(statement.Record) {
			unknownErr = errUnknownMemberSet
		}
	})
	if err != nil {
		return err
	}
	return unknownErr
}

// passBatches calls passStatement on the machine's goroutine for each of statements, which come from a file. It waits while the table is backlogged.
func passBatches[T any](ctx context.Context, service *Service, statements []T, passStatement func(*evidence.Machine, T)) error {
	for len(statements) > 0 {
		batch := statements[:min(len(statements), migrationBatchCount)]
		takenCount, err := callMachine(ctx, service, func(machine *evidence.Machine) int {
			if service.table.IsBacklogged() {
				return 0
			}
			for _, statement := range batch {
				passStatement(machine, statement)
			}
			return len(batch)
		})
		if err != nil {
			return err
		}
		statements = statements[takenCount:]
	}
	return nil
}
