package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"outstep/internal/pb"
	"outstep/internal/storage/objectstore"
)

// maxDownloadCount bounds the concurrent requests for small objects.
const maxDownloadCount = 16

// Run is the latest state of an archived run.
type Run struct {
	Entry     *pb.Run
	IsDeleted bool
	layout    layout
	head      *manifest
}

// GetProgress returns the run's totals. Its MinStep is the last step that all agents have in the archive.
func (run *Run) GetProgress() *pb.Progress { return run.head.GetProgress() }

// SelectLongestHistory returns the run as it was before a rollback of its cluster if it then had more steps, and else
// run itself.
func (run *Run) SelectLongestHistory(ctx context.Context) (_ *Run, err error) {
	key, longest := run.head.GetLongerHistory().GetManifestKey(), *run
	if key == "" {
		return run, nil
	}
	if longest.head, err = run.layout.getManifest(ctx, key); err == nil {
		longest.Entry, err = run.layout.getRun(ctx, longest.head)
	}
	return &longest, err
}

// Catalog lists the runs of an archive.
type Catalog struct {
	// Runs has the newest run of each name, in the order of the names.
	Runs []*Run
	// Err joins the errors of the runs whose newest manifest is lost. Runs lacks them, and any that they may replace.
	Err error
}

// ReadCatalog needs no cluster.
func ReadCatalog(ctx context.Context, bucket objectstore.Bucket) (*Catalog, error) {
	layout := layout{bucket}
	if _, err := layout.getIdentity(ctx); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("the URL has no archive: %w", err)
	} else if err != nil {
		return nil, err
	}
	listing, err := layout.listRuns(ctx)
	if err != nil {
		return nil, err
	}
	uids, deletedUIDs := listing.storedUIDs, listing.deletedUIDs
	maps.DeleteFunc(uids, func(uid uint64, _ bool) bool { return listing.purgedUIDs[uid] })
	runs, failures := make([]*Run, len(uids)), make([]error, len(uids))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxDownloadCount)
	for index, uid := range slices.Sorted(maps.Keys(uids)) {
		group.Go(func() error {
			if runs[index], failures[index] = layout.readRun(ctx, uid, deletedUIDs[uid]); isLost(failures[index]) {
				return nil
			}
			return failures[index]
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return &Catalog{selectNewestRuns(runs), errors.Join(failures...)}, nil
}

// readRun returns nil without an error if the run has no manifest yet. With an error, it returns a run without Entry if
// any manifest shows its name.
func (layout layout) readRun(ctx context.Context, uid uint64, isDeleted bool) (*Run, error) {
	keys, err := layout.listManifests(ctx, uid, 1)
	if err != nil || len(keys) == 0 {
		return nil, err
	}
	run := &Run{IsDeleted: isDeleted, layout: layout}
	if run.head, err = layout.getManifest(ctx, keys[0]); err == nil {
		if run.Entry, err = layout.getRun(ctx, run.head); err == nil {
			return run, nil
		}
	} else if earlier, loadErr := layout.loadChain(ctx, uid); loadErr == nil {
		run.head = earlier.head
	}
	if run.Entry = nil; run.head == nil {
		return nil, err
	}
	return run, fmt.Errorf("run %q: %w", run.head.GetRun().GetName(), err)
}

// selectNewestRuns passes over a restored run until its own archive has caught up, since the original has more.
func selectNewestRuns(runs []*Run) (selected []*Run) {
	runs = slices.DeleteFunc(runs, func(run *Run) bool { return run == nil })
	slices.SortFunc(runs, func(a, b *Run) int { return cmp.Compare(a.head.CreationTime, b.head.CreationTime) })
	byName := map[string]*Run{}
	for _, run := range runs {
		entry := run.head.GetRun()
		older := byName[entry.GetName()]
		if older == nil || !run.head.GetIsCatchingUp() ||
			older.head.GetRun().GetSubmissionUID() != entry.GetSubmissionUID() {
			byName[entry.GetName()] = run
		}
	}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		if run := byName[name]; run.Entry != nil {
			selected = append(selected, run)
		}
	}
	return selected
}

// FindRun returns the newest run with name, even if that was deleted.
func (catalog *Catalog) FindRun(name string) (*Run, error) {
	for _, run := range catalog.Runs {
		if run.Entry.GetName() == name {
			return run, nil
		}
	}
	return nil, errors.Join(fmt.Errorf("the archive has no readable run %q", name), catalog.Err)
}
