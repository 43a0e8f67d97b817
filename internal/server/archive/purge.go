package archive

import (
	"context"
	"maps"
	"slices"

	"outstep/internal/pb"
	"outstep/internal/world"
)

func (archiver *archiver) purgeRun(ctx context.Context, entry *pb.Run) error {
	uid := entry.GetUid()
	if err := archiver.markOriginals(ctx, entry); err != nil {
		return err
	}
	if err := archiver.layout.purgeRun(ctx, uid); err != nil {
		return err
	}
	archiver.mutex.Lock()
	delete(archiver.listing.storedUIDs, uid)
	archiver.listing.purgedUIDs[uid] = true
	archiver.mutex.Unlock()
	return archiver.FinishDeletion(ctx, world.RunUID(uid))
}

// markOriginals marks the runs of other clusters from which entry was restored as deleted, since they would otherwise
// take over its name. Their objects stay, which such a cluster may still need.
func (archiver *archiver) markOriginals(ctx context.Context, entry *pb.Run) error {
	if entry.GetOriginalUid() == 0 {
		return nil
	}
	listing, err := archiver.layout.listRuns(ctx)
	if err != nil {
		return err
	}
	archiver.mutex.Lock()
	uids := slices.DeleteFunc(slices.Collect(maps.Keys(listing.storedUIDs)), func(uid uint64) bool {
		return archiver.runs[uid] != nil || listing.deletedUIDs[uid]
	})
	archiver.mutex.Unlock()
	for _, uid := range uids {
		other, err := archiver.layout.readRun(ctx, uid, false)
		if other != nil && other.head.GetRun().GetSubmissionUID() == entry.GetSubmissionUID() {
			err = archiver.layout.putMarker(ctx, deletedDirectory, uid)
		}
		if err != nil && !isLost(err) {
			return err
		}
	}
	return nil
}
