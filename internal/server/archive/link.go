package archive

import (
	"context"
	"math"
	"path"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"outstep/internal/world"
)

// link is what a server keeps of each manifest of a chain that it reads or offloads. It is immutable.
type link struct {
	key, parentKey string
	parent         *link
	discardsTail   bool
	minStep        world.Step
	// Its records begin from firstStep to lastStep, and those of its ancestors at most at highestStep too.
	firstStep, lastStep, highestStep world.Step
	finishTime, byteCount            int64
	// depth is the number of its ancestors.
	depth int
}

const (
	linkBytes = 256
	// maxSerialLinkCount manifests are read one after another, before all of a run's are read at once.
	maxSerialLinkCount = 8
)

func (layout layout) getLink(ctx context.Context, key string) (*link, error) {
	manifest, err := layout.getManifest(ctx, key)
	if err != nil {
		return nil, err
	}
	loaded := &link{
		key: key, parentKey: manifest.GetParentKey(), discardsTail: manifest.GetDiscardsTail(),
		minStep: manifest.getMinStep(), firstStep: world.MaxStep + 1, lastStep: -1,
		highestStep: world.Step(manifest.GetHighestStep()), finishTime: manifest.GetFinishTime(),
	}
	for _, object := range manifest.GetRecords() {
		loaded.firstStep = min(loaded.firstStep, world.Step(object.GetFirstStep()))
		loaded.lastStep = world.Step(object.GetLastStep())
		for _, block := range object.GetBlocks() {
			loaded.byteCount += int64(block.GetSize())
		}
	}
	return loaded, nil
}

// loadLinks reads the manifests from key back to the first one that findKnown returns.
func (layout layout) loadLinks(ctx context.Context, key string, findKnown func(key string) *link) (*link, error) {
	var links []*link
	var listed sync.Map
	var parent *link
	for ; key != ""; key = links[len(links)-1].parentKey {
		if parent = findKnown(key); parent != nil {
			break
		}
		if len(links) == maxSerialLinkCount {
			layout.listLinks(ctx, key, &listed)
		}
		if loaded, exists := listed.Load(key); exists {
			links = append(links, loaded.(*link))
		} else if loaded, err := layout.getLink(ctx, key); err != nil {
			return nil, err
		} else {
			links = append(links, loaded)
		}
	}
	for _, loaded := range slices.Backward(links) {
		if loaded.parent = parent; parent != nil {
			loaded.depth = parent.depth + 1
		}
		parent = loaded
	}
	return parent, nil
}

// listLinks stores the readable manifests from newestKey back. The caller repeats any read that has failed.
func (layout layout) listLinks(ctx context.Context, newestKey string, listed *sync.Map) {
	keys, _ := layout.listKeys(ctx, path.Dir(newestKey), math.MaxInt)
	var downloads errgroup.Group
	downloads.SetLimit(maxDownloadCount)
	for _, key := range keys {
		downloads.Go(func() error {
			if key >= newestKey {
				if loaded, err := layout.getLink(ctx, key); err == nil {
					listed.Store(key, loaded)
				}
			}
			return nil
		})
	}
	_ = downloads.Wait()
}

// visitLinks visits those that may have records from firstStep to lastStep, newest first, with the last step of theirs
// that no later increment has discarded.
func (head *link) visitLinks(firstStep, lastStep world.Step, visit func(_ *link, keptStep world.Step)) {
	keptStep := world.Step(world.MaxStep)
	for current := head; current != nil && current.highestStep >= firstStep; current = current.parent {
		if current.firstStep <= min(lastStep, keptStep) && min(current.lastStep, keptStep) >= firstStep {
			visit(current, keptStep)
		}
		if current.discardsTail && current.parent != nil {
			keptStep = min(keptStep, current.parent.minStep)
		}
	}
}

// findCommonStep returns a step up to which both chains have the same records, or -1.
func findCommonStep(a, b *link) world.Step {
	for a != nil && b != nil && a.key != b.key {
		if a.depth < b.depth {
			a, b = b, a
		}
		a = a.parent
	}
	if a == nil || b == nil {
		return -1
	}
	return a.minStep
}
