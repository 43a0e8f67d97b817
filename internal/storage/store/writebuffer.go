package store

import (
	"errors"
	"math"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// An update that writes only small records and the progress of their runs is published before it reaches Pebble, and
// many of them share one sorted batch. That takes Pebble off the path to the coordinator, and makes each insertion
// into the memtable cheaper (journal/record-store.md).
//
//   - A crash still leaves a prefix of the log: the buffer holds whole, consecutive updates that follow those in
//     Pebble, and one batch commits all of them with the last one's header.
//   - A reader finds what was published: Store.bufferedSteps lists an update before its publication and until after
//     its commit, and a reader of a listed step commits the buffer before it creates its iterator.
//   - A deletion commits the buffer first, so no deleted record is written after its tombstone.

const (
	// The buffer is full at 1/writeBuffersPerMemtable of a memtable, and at maxWriteBufferBytes.
	writeBuffersPerMemtable = 8
	maxWriteBufferBytes     = 2 << 20
	// recordOverheadBytes is charged for each record, which bounds the duration of a commit however small they are.
	recordOverheadBytes = 128

	// These stand for the last step of a read.
	noSteps, allSteps world.Step = -1, math.MaxInt32
)

type writeBuffer struct {
	maxBytes int

	// mutex guards the fields below. It is held during a commit.
	mutex sync.Mutex
	// header is nil while the buffer is empty.
	header *pb.StoreHeader
	runs   map[world.RunUID]*pb.StoredRun
	writes writeQueue
	// usedBytes covers the whole log entries, since records refer to their commands.
	usedBytes int
	// err is that of a failed commit, after which the buffer is incomplete.
	err error
}

// writeUpdate buffers the update, or commits it together with the buffer.
func (store *Store) writeUpdate(update *update) error {
	buffer := &store.buffer
	buffer.mutex.Lock()
	defer buffer.mutex.Unlock()
	buffer.header = store.buildHeader(update.index, update.term)
	buffer.usedBytes += update.entryBytes + recordOverheadBytes*(len(store.writes.records)+len(store.writes.messages))
	buffer.writes.takeRecords(&store.writes)
	for uid, found := range update.runs {
		if found.stored != nil {
			buffer.runs[uid] = found.stored
		}
	}
	if !update.batch.Empty() || buffer.usedBytes >= buffer.maxBytes {
		return store.commitBufferWith(update.batch)
	}
	store.mutex.Lock()
	defer store.mutex.Unlock()
	for uid, found := range update.runs {
		// Later updates add no lower step, because only a rewind lowers a clock.
		if _, isListed := store.bufferedSteps[uid]; !isListed && found.stored != nil {
			store.bufferedSteps[uid] = found.lowestUnsavedStep
		}
	}
	return nil
}

// commitBufferWith adds the buffer, which is locked and not empty, to batch and commits that.
func (store *Store) commitBufferWith(batch *pebble.Batch) error {
	buffer := &store.buffer
	err := errors.Join(buffer.err, writeMessage(batch, []byte{prefixHeader}, buffer.header))
	for uid, stored := range buffer.runs {
		err = errors.Join(err, writeMessage(batch, appendRunKey(nil, prefixRun, uid), stored))
	}
	err = errors.Join(err, addKeyDigests(batch), // The digests of a rewound run must follow its range deletions.
		store.addRangeTotals(batch), buffer.writes.flushRecords(batch), buffer.writes.digests.flushDigests(batch))
	if err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	buffer.err = err
	if err != nil {
		return err
	}
	buffer.header, buffer.usedBytes = nil, 0
	clear(buffer.runs)
	store.mutex.Lock()
	defer store.mutex.Unlock()
	clear(store.bufferedSteps)
	return nil
}

// commitBuffer puts every published update into Pebble. The caller is within useDatabase.
func (store *Store) commitBuffer() error {
	store.buffer.mutex.Lock()
	defer store.buffer.mutex.Unlock()
	if store.buffer.header == nil {
		return nil
	}
	batch := store.database.NewBatchWithSize(store.buffer.usedBytes)
	return errors.Join(store.commitBufferWith(batch), batch.Close())
}

// commitSteps is commitBuffer for a reader that needs only the keys of a run up to lastStep.
// Readers of older steps therefore never wait for a write.
func (store *Store) commitSteps(uid world.RunUID, lastStep world.Step) error {
	store.mutex.Lock()
	lowestStep, isListed := store.bufferedSteps[uid]
	store.mutex.Unlock()
	if !isListed || lastStep < lowestStep {
		return nil
	}
	return store.commitBuffer()
}
