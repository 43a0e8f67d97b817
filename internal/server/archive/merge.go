package archive

import (
	"container/heap"
	"context"
	"errors"
	"io"
	"slices"

	"outstep/internal/pb"
	"outstep/internal/world"
	"outstep/internal/world/frames"
)

// prefetchedObjectCount objects are downloaded ahead of their use.
const prefetchedObjectCount = 8

// prefetchObjects returns a function that yields the objects of keys in order.
func (layout layout) prefetchObjects(ctx context.Context, keys []string) (take func() ([]byte, error), stop func()) {
	type result struct {
		content []byte
		err     error
	}
	ctx, stop = context.WithCancel(ctx)
	var pending []chan result
	return func() ([]byte, error) {
		for ; len(keys) > 0 && len(pending) < prefetchedObjectCount; keys = keys[1:] {
			key, downloaded := keys[0], make(chan result, 1)
			pending = append(pending, downloaded)
			go func() {
				content, err := layout.getObject(ctx, key)
				downloaded <- result{content, err}
			}()
		}
		first := <-pending[0]
		pending = pending[1:]
		if first.err != nil {
			return nil, first.err
		}
		return first.content, context.Cause(ctx)
	}, stop
}

// recordCursor reads the records of one object that no later increment has discarded.
type recordCursor struct {
	key string
	// record has only its key until the object is opened.
	record   world.Record
	encoded  []byte
	lastStep world.Step

	readBlock func() (*pb.BackupBlock, error)
	remaining []byte
}

// advance returns io.EOF after the last record.
func (cursor *recordCursor) advance() error {
	for len(cursor.remaining) == 0 {
		block, err := cursor.readBlock()
		if err != nil {
			return err
		}
		cursor.remaining = block.GetRecords()
	}
	remaining, err := world.DecodeStoredRecord(cursor.remaining, &cursor.record)
	if err != nil {
		return bucketError{cursor.key, err}
	}
	cursor.encoded, cursor.remaining = cursor.remaining[:len(cursor.remaining)-len(remaining)], remaining
	if record := &cursor.record; record.Step > cursor.lastStep {
		return io.EOF
	} else if record.GetLastStep() > cursor.lastStep {
		record.ClipSpan(record.Step, cursor.lastStep)
		cursor.encoded = world.AppendRecord(nil, record)
	}
	return nil
}

func compareCursors(a, b *recordCursor) int { return a.record.Compare(b.record.AgentStep) }

type cursorHeap []*recordCursor

func (h cursorHeap) Len() int           { return len(h) }
func (h cursorHeap) Less(i, j int) bool { return compareCursors(h[i], h[j]) < 0 }
func (h cursorHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *cursorHeap) Push(cursor any)   { *h = append(*h, cursor.(*recordCursor)) }

func (h *cursorHeap) Pop() any {
	last := len(*h) - 1
	(*h)[last], *h = nil, (*h)[:last]
	return nil
}

// listCursors returns unopened cursors, in the order of their first records.
func (snapshot snapshot) listCursors(firstStep, lastStep world.Step) (cursors []*recordCursor) {
	for index, manifest := range slices.Backward(snapshot.manifests) {
		for _, object := range manifest.GetRecords() {
			cursor := &recordCursor{key: object.GetKey(), lastStep: lastStep}
			cursor.record.Step, cursor.record.Agent = world.Step(object.FirstStep), world.AgentIndex(object.FirstAgent)
			if cursor.record.Step <= lastStep && min(world.Step(object.GetLastStep()), lastStep) >= firstStep {
				cursors = append(cursors, cursor)
			}
		}
		if manifest.GetDiscardsTail() && index > 0 {
			lastStep = min(lastStep, snapshot.manifests[index-1].getMinStep())
		}
	}
	slices.SortFunc(cursors, compareCursors)
	return cursors
}

// ScanStoredRecords visits the records that begin within the steps. It holds the objects that overlap the current step.
func (snapshot snapshot) ScanStoredRecords(
	ctx context.Context, _ *pb.Run, firstStep, lastStep world.Step, visit func(*world.Record, []byte) error,
) error {
	unopened := snapshot.listCursors(firstStep, lastStep)
	keys := make([]string, len(unopened))
	for index, cursor := range unopened {
		keys[index] = cursor.key
	}
	takeObject, stop := snapshot.layout.prefetchObjects(ctx, keys)
	defer stop()
	var content, decompressed []byte
	visitCursor := func(cursor *recordCursor) error {
		if cursor.record.Compressed.Frame == nil {
			return visit(&cursor.record, cursor.encoded)
		}
		if err := frames.DecompressRecord(&cursor.record, &content); err != nil {
			return bucketError{cursor.key, err}
		}
		decompressed = world.AppendRecord(decompressed[:0], &cursor.record)
		return visit(&cursor.record, decompressed)
	}
	for open := (cursorHeap{}); len(open)+len(unopened) > 0; {
		if len(open) == 0 || len(unopened) > 0 && compareCursors(unopened[0], open[0]) < 0 {
			object, err := takeObject()
			if err != nil {
				return err
			}
			unopened[0].readBlock = openBlocks(unopened[0].key, object)
			heap.Push(&open, unopened[0]) // It is the lowest.
			unopened[0], unopened = nil, unopened[1:]
		} else if cursor := open[0]; cursor.record.Step >= firstStep {
			if err := visitCursor(cursor); err != nil {
				return err
			}
		}
		switch err := open[0].advance(); {
		case errors.Is(err, io.EOF):
			heap.Pop(&open)
		case err != nil:
			return err
		default:
			heap.Fix(&open, 0)
		}
	}
	return nil
}
