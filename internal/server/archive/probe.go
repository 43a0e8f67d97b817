package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// probeBucket checks the archive's identity, and writes what belongs to no chain.
func (archiver *archiver) probeBucket(ctx context.Context) {
	probeCtx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	identity, err := archiver.layout.getIdentity(probeCtx)
	if errors.Is(err, fs.ErrNotExist) {
		identity = formatLine + rand.Text() + "\n"
		err = archiver.layout.putObject(probeCtx, identityKey, []byte(identity))
	}
	if err == nil && identity != archiver.identity { // Only this goroutine writes it.
		err = archiver.openArchive(ctx, identity)
	}
	if err == nil {
		err = errors.Join(archiver.findLeftovers(ctx), archiver.markDeletedRuns(ctx), archiver.writeGroups(ctx))
	}
	archiver.mutex.Lock()
	defer archiver.mutex.Unlock()
	if err != nil && archiver.probeErr == nil && ctx.Err() == nil {
		slog.Warn("the archive is unusable; retrying", "error", err)
	}
	archiver.probeTime, archiver.probeErr = time.Now(), err
}

// openArchive discards what is known about another one.
func (archiver *archiver) openArchive(ctx context.Context, identity string) error {
	listing, err := archiver.layout.listRuns(ctx)
	if err != nil {
		return err
	}
	archiver.mutex.Lock()
	defer archiver.mutex.Unlock()
	archiver.identity, archiver.listing, archiver.archivedGroups = identity, listing, map[string]*pb.Group{}
	for uid, state := range archiver.runs {
		archiver.runs[uid] = &runState{entry: state.entry, deletion: state.deletion, syncTime: state.getSyncTime()}
	}
	archiver.changed.Notify()
	return nil
}

// registerRun precedes each increment.
func (archiver *archiver) registerRun(ctx context.Context, uid uint64) error {
	archiver.mutex.Lock()
	listing := archiver.listing
	listing.storedUIDs[uid] = true
	isDeleted, isPurged := listing.deletedUIDs[uid], listing.purgedUIDs[uid]
	archiver.mutex.Unlock()
	if !isDeleted && !isPurged {
		return nil
	}
	if err := archiver.layout.removeMarkers(ctx, uid, isPurged); err != nil {
		return err
	}
	archiver.mutex.Lock()
	defer archiver.mutex.Unlock()
	delete(listing.deletedUIDs, uid)
	delete(listing.purgedUIDs, uid)
	return nil
}

// findLeftovers lists the purged runs that a late write has given an object again.
func (archiver *archiver) findLeftovers(ctx context.Context) error {
	archiver.mutex.Lock()
	hasPurgedRuns := len(archiver.listing.purgedUIDs) > 0
	archiver.mutex.Unlock()
	if !hasPurgedRuns || time.Since(archiver.leftoverTime) < 2*archiver.Interval {
		return nil
	}
	uids, err := archiver.layout.listUIDs(ctx, runsDirectory)
	if err != nil {
		return err
	}
	archiver.mutex.Lock()
	defer archiver.mutex.Unlock()
	maps.DeleteFunc(uids, func(uid uint64, _ bool) bool { return !archiver.listing.purgedUIDs[uid] })
	maps.Copy(archiver.listing.storedUIDs, uids)
	archiver.leftoverTime = time.Now()
	return nil
}

// markDeletedRuns trusts only the shard's record of a deletion. A run may also be absent from the catalog because
// another cluster has it, or because this one was rolled back. It also removes what a purge has left.
func (archiver *archiver) markDeletedRuns(ctx context.Context) error {
	archiver.mutex.Lock()
	listing := archiver.listing
	absentUIDs := slices.DeleteFunc(slices.Collect(maps.Keys(listing.storedUIDs)), func(uid uint64) bool {
		return archiver.runs[uid] != nil || listing.deletedUIDs[uid] && !listing.purgedUIDs[uid]
	})
	archiver.mutex.Unlock()
	for _, uid := range absentUIDs {
		if !archiver.WasDeleted(world.RunUID(uid)) {
			continue
		}
		archiver.mutex.Lock()
		isPurged := listing.purgedUIDs[uid]
		archiver.mutex.Unlock()
		if isPurged {
			if err := archiver.layout.purgeRun(ctx, uid); err != nil {
				return err
			}
		} else if err := archiver.layout.putMarker(ctx, deletedDirectory, uid); err != nil {
			return err
		}
		archiver.mutex.Lock()
		delete(listing.storedUIDs, uid)
		archiver.probeTime = time.Now()
		archiver.mutex.Unlock()
	}
	return nil
}

// listChangedGroups requires mutex.
func (archiver *archiver) listChangedGroups() []*pb.Group {
	return slices.DeleteFunc(slices.Clone(archiver.groups), func(group *pb.Group) bool {
		return proto.Equal(group, archiver.archivedGroups[group.GetName()])
	})
}

func (archiver *archiver) writeGroups(ctx context.Context) error {
	archiver.mutex.Lock()
	groups, listTime := archiver.listChangedGroups(), archiver.listTime
	for _, group := range groups { // A failed write may take effect.
		delete(archiver.archivedGroups, group.GetName())
	}
	archiver.mutex.Unlock()
	for _, group := range groups {
		if err := archiver.layout.putGroup(ctx, group, listTime); err != nil {
			return err
		}
		archiver.mutex.Lock()
		archiver.archivedGroups[group.GetName()], archiver.probeTime = group, time.Now()
		archiver.mutex.Unlock()
	}
	archiver.mutex.Lock()
	defer archiver.mutex.Unlock()
	if listTime.After(archiver.groupTime) {
		archiver.groupTime = listTime
	}
	return nil
}
