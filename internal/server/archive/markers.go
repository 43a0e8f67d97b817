package archive

import (
	"context"
	"fmt"
	"math"
	"path"
	"strconv"
)

// runListing has the UIDs of the runs with objects, and of those with each kind of marker.
type runListing struct{ storedUIDs, deletedUIDs, purgedUIDs map[uint64]bool }

// listRuns reads the markers last, so it has that of every run which a purge has begun to remove.
func (layout layout) listRuns(ctx context.Context) (listing runListing, err error) {
	if listing.storedUIDs, err = layout.listUIDs(ctx, runsDirectory); err == nil {
		listing.deletedUIDs, err = layout.listUIDs(ctx, deletedDirectory)
	}
	if err == nil {
		listing.purgedUIDs, err = layout.listUIDs(ctx, purgedDirectory)
	}
	return listing, err
}

// listUIDs ignores other names.
func (layout layout) listUIDs(ctx context.Context, directory string) (map[uint64]bool, error) {
	names, err := layout.bucket.ListNames(ctx, directory, math.MaxInt)
	uids := map[uint64]bool{}
	for _, name := range names {
		if uid, err := strconv.ParseUint(name, 16, 64); err == nil {
			uids[uid] = true
		}
	}
	return uids, wrapBucketError(directory, err)
}

func (layout layout) putMarker(ctx context.Context, directory string, uid uint64) error {
	return layout.putObject(ctx, path.Join(directory, formatUID(uid)), []byte(formatLine))
}

func (layout layout) deleteTree(ctx context.Context, directory string, uid uint64) error {
	key := path.Join(directory, formatUID(uid))
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return wrapBucketError(key, layout.bucket.DeleteTree(ctx, key))
}

// purgeRun affects no other run, since none refers to its objects. The marker hides what a crash or the late write of
// a former leader leaves.
func (layout layout) purgeRun(ctx context.Context, uid uint64) error {
	if err := layout.putMarker(ctx, purgedDirectory, uid); err != nil {
		return err
	}
	return layout.deleteTree(ctx, runsDirectory, uid)
}

// removeMarkers is for a run that the cluster lists again, after a rollback. A purged run begins a new chain.
func (layout layout) removeMarkers(ctx context.Context, uid uint64, isPurged bool) error {
	directories := []string{runsDirectory, purgedDirectory, deletedDirectory}
	if !isPurged {
		directories = directories[2:]
	}
	for _, directory := range directories {
		if err := layout.deleteTree(ctx, directory, uid); err != nil {
			return err
		}
	}
	return nil
}

// Purge removes the run from the archive. It refuses one that a cluster may still write or read.
func (run *Run) Purge(ctx context.Context) error {
	if !run.IsDeleted {
		return fmt.Errorf("run %q was not deleted from its cluster; pass --servers or --data-dir", run.Entry.GetName())
	}
	return run.layout.purgeRun(ctx, run.Entry.GetUid())
}
