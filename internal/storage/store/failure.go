package store

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// This file turns each way in which Pebble signals a disk failure into one call of OnFatal.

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

func (store *Store) installFailureHandlers(options *pebble.Options) *pebble.Options {
	options.FS = blobGuardFS{store.config.FS, store}
	options.Logger = pebbleLogger{store}
	options.EventListener = &pebble.EventListener{
		WriteStallBegin: func(pebble.WriteStallBeginInfo) { writeStalls.Inc() },
		BackgroundError: func(err error) {
			// Removing the files of a dropped run cancels their compactions.
			if !errors.Is(err, pebble.ErrCancelledCompaction) {
				store.reportFailure(err)
			}
		},
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			store.reportFailure(fmt.Errorf("corrupt file %s: %w", info.Path, info.Details))
		},
	}
	return options
}

func (store *Store) executeOperation(operation func(*pebble.DB) error) {
	defer func() {
		// Pebble v2.1.7 panics while it reports a blob file that is missing or has a corrupt footer.
		if cause := recover(); cause == "unknown metadata type: <nil>" {
			store.reportFailure(errors.New("missing or corrupt blob file"))
		} else if cause != nil {
			panic(cause)
		}
	}()
	if err := operation(store.database); err != nil {
		store.reportFailure(err)
	}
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

// blobGuardFS intercepts write errors on blob files. Pebble v2.1.7 dereferences
// nil in a background goroutine if it cannot finish one, which hides the cause.
type blobGuardFS struct {
	vfs.FS
	store *Store
}

func (fs blobGuardFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".blob") {
		return file, err
	}
	return blobFile{file, fs.store}, nil
}

type blobFile struct {
	vfs.File
	store *Store
}

func (file blobFile) Write(data []byte) (int, error) {
	size, err := file.File.Write(data)
	return size, file.store.blockOnError(err)
}

func (file blobFile) SyncTo(length int64) (bool, error) {
	isFullSync, err := file.File.SyncTo(length)
	return isFullSync, file.store.blockOnError(err)
}

func (file blobFile) Sync() error     { return file.store.blockOnError(file.File.Sync()) }
func (file blobFile) SyncData() error { return file.store.blockOnError(file.File.SyncData()) }
func (file blobFile) Close() error    { return file.store.blockOnError(file.File.Close()) }
