package store

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"

	cockroacherrors "github.com/cockroachdb/errors"
	"github.com/cockroachdb/pebble/v2"

	"outstep/internal/storage/datadir"
	"outstep/internal/storage/statemachine"
)

// This file turns each way in which Pebble signals an error into recorded damage or one call of OnFatal.

func (store *Store) reportFailure(err error) {
	err = fmt.Errorf("record store of shard %d in %s failed: %w", store.config.Shard, store.config.Directory, err)
	if store.stopOperations(err) && store.config.OnFatal != nil {
		store.config.OnFatal(err)
	}
}

// blockOnError never returns a failure, for callers that cannot handle one.
func (store *Store) blockOnError(err error) error {
	if err != nil {
		store.reportFailure(err)
		select {}
	}
	return nil
}

// handleError records corruption, and stops the store after any other error.
func (store *Store) handleError(err error) error {
	if wrong, isWrong := errors.AsType[contentError](err); isWrong {
		_ = store.reportDamage(store.getValuesPath(wrong.key), wrong)
		if wrong.isGap { // Its bucket may have lost its digest too, which only the run's total shows.
			_ = store.reportDamage(store.getValuesPath(makeTotalKey(decodeTrailingUID(wrong.key[:runKeyBytes]))), wrong)
		}
	}
	switch {
	case err == nil, errors.Is(err, errRepairedDuringRead):
	case errors.Is(err, datadir.ErrCorrupt): // That is recorded where it is created.
	case pebble.IsCorruptionError(err):
		if info := pebble.ExtractDataCorruptionInfo(err); info != nil {
			return store.reportReadError(info.Path, info.Details)
		}
		return store.reportDamage(store.config.Directory, err)
	case errors.Is(err, statemachine.ErrInvalid):
		store.Halt(err)
	case isContradiction(err):
		store.Halt(fmt.Errorf("%w: %s", statemachine.ErrInvalid, err.Error()))
		return store.damage.getInvalidity()
	default:
		store.reportFailure(err)
	}
	return err
}

// isContradiction reports whether Pebble has found files that disagree with each other under valid checksums.
func isContradiction(err error) bool {
	var joined interface{ Unwrap() []error } // HasAssertionFailure does not search the errors of errors.Join.
	return cockroacherrors.HasAssertionFailure(err) ||
		errors.As(err, &joined) && slices.ContainsFunc(joined.Unwrap(), isContradiction)
}

func (store *Store) installFailureHandlers(options *pebble.Options) *pebble.Options {
	options.FS = guardedFS{store.config.FS, store}
	options.Logger = pebbleLogger{store}
	options.DisableConsistencyCheck = true // A missing or truncated table is repaired like any damaged one.
	options.EventListener = &pebble.EventListener{
		WriteStallBegin: func(pebble.WriteStallBeginInfo) { writeStalls.Inc() },
		FlushEnd: func(info pebble.FlushInfo) {
			store.sublevelEstimate.Add(1)
			store.verified.removeWithin(info.Output)
		},
		CompactionEnd: func(info pebble.CompactionInfo) {
			for _, level := range info.Input {
				store.verified.removeWithin(level.Tables)
			}
			if info.Err == nil {
				store.hasCompacted.Notify()
			} else if isUnreadable(info.Err) {
				store.damage.countFailedCompaction()
			}
		},
		BackgroundError: func(err error) {
			switch {
			case errors.Is(err, pebble.ErrCancelledCompaction): // Removing files cancels their compactions.
			case !store.isOpen.Load() && (errors.Is(err, fs.ErrNotExist) || isContradiction(err)):
				// See resetUnusableFiles.
			default:
				_ = store.handleError(err)
			}
		},
		DataCorruption: func(info pebble.DataCorruptionInfo) { _ = store.reportFailedRead(info.Path, info.Details) },
	}
	return options
}

type pebbleLogger struct{ store *Store }

func (pebbleLogger) Infof(string, ...any) {}

func (pebbleLogger) Errorf(format string, arguments ...any) {
	slog.Error("record store error", "error", fmt.Sprintf(format, arguments...))
}

// Fatalf must not return: Pebble would continue as if the failed write had succeeded.
func (logger pebbleLogger) Fatalf(format string, arguments ...any) {
	_ = logger.store.blockOnError(fmt.Errorf(format, arguments...))
}
