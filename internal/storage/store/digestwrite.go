package store

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"outstep/internal/world"
)

// bucketID identifies a bucket of records, summaries or messages. It has no padding, which makes it a fast map key.
type bucketID struct {
	uid  world.RunUID
	step world.Step
	// kind is the recipient of the messages, or one of the constants below.
	kind world.AgentIndex
}

const totalBucket, lifeBucket, recordBucket, summaryBucket world.AgentIndex = -4, -3, -2, -1

func (bucket bucketID) appendDigestKey(buffer []byte) []byte {
	mailbox := world.AgentStep{Agent: bucket.kind, Step: getPeriodStart(bucket.step)}
	switch step := (world.AgentStep{Step: bucket.step}); bucket.kind {
	case totalBucket:
		return appendRunKey(append(buffer, prefixDigest), prefixTotal, bucket.uid)
	case recordBucket:
		return appendRecordKey(buffer, prefixRecordDigest, bucket.uid, step)[:stepKeyBytes]
	case lifeBucket:
		return appendRecordKey(buffer, prefixLifeDigest, bucket.uid, step)[:stepKeyBytes]
	case summaryBucket:
		return appendRecordKey(buffer, prefixSummaryDigest, bucket.uid, step)[:stepKeyBytes]
	default:
		return appendStep(appendRecordKey(buffer, prefixMessageDigest, bucket.uid, mailbox), step)[:mailboxStepBytes]
	}
}

// digestTable holds digests, or changes of them.
type digestTable map[bucketID]digest

// addRecord adds the keys of a record. summary is empty if it has none.
func (table digestTable) addRecord(uid world.RunUID, record *world.Record, encoded, summary []byte) {
	var buffer [messageKeyBytes]byte
	key := appendSpanLength(appendRecordKey(buffer[:0], prefixRecord, uid, record.AgentStep), record.IdleStepCount)
	table.addDigest(bucketID{uid, record.Step, recordBucket}, hashEntry(key, encoded))
	if len(summary) > 0 {
		key = appendRecordKey(buffer[:0], prefixSummary, uid, record.AgentStep)
		table.addDigest(bucketID{uid, record.Step, summaryBucket}, hashEntry(key, summary))
	}
	if entry := buildLifeEntry(uid, record); entry.key != nil {
		table.addDigest(bucketID{uid, record.Step, lifeBucket}, hashEntry(entry.key, entry.value))
	}
	table.addMessages(uid, record)
}

func (table digestTable) addMessages(uid world.RunUID, record *world.Record) {
	var buffer [messageKeyBytes]byte
	message := world.MessageKey{AgentStep: record.AgentStep}
	for recipient, body := range record.Send.All() {
		key := appendMessageKey(buffer[:0], prefixMessage, uid, mailboxKey{recipient, message})
		table.addDigest(bucketID{uid, record.Step, recipient}, hashEntry(key, body))
		message.SendIndex++
	}
}

func (table digestTable) addDigest(bucket bucketID, added digest) {
	table[bucket] = table[bucket].add(added)
}

// flushDigests empties the table into batch, nearly in key order. See writeQueue.
func (table digestTable) flushDigests(batch *pebble.Batch) error {
	defer clear(table)
	var buffer [messageKeyBytes]byte
	for _, bucket := range slices.SortedFunc(maps.Keys(table), func(a, b bucketID) int {
		if a.uid != b.uid {
			return cmp.Compare(a.uid, b.uid)
		}
		return cmp.Compare(int64(a.kind)<<32|int64(a.step), int64(b.kind)<<32|int64(b.step))
	}) {
		if err := writeDigest(batch, bucket.appendDigestKey(buffer[:0]), table[bucket]); err != nil {
			return err
		}
	}
	return nil
}

// openDigests has the digests of a run's unfinished steps, so that Apply reads each from the store at most once.
type openDigests struct {
	// changes belongs to the unpublished batch.
	changes digestTable
	// byStep has every digest of the steps above storedStep, and a subset of the others.
	byStep     map[world.Step]digestTable
	storedStep world.Step
}

func newOpenDigests(highestStep world.Step) openDigests {
	return openDigests{changes: digestTable{}, byStep: map[world.Step]digestTable{}, storedStep: highestStep}
}

// queueDigests adds the digests that the batch changes in run to store.writes.
func (store *Store) queueDigests(run *run) error {
	open, totalChange := &run.pending.digests, digest{}
	for _, change := range open.changes {
		totalChange = totalChange.add(change)
	}
	if len(open.changes) > 0 {
		open.changes[makeTotalID(run.uid)] = totalChange
	}
	for bucket, change := range open.changes {
		table := open.byStep[bucket.step]
		if table == nil {
			table = digestTable{}
			open.byStep[bucket.step] = table
		}
		value, isLoaded := table[bucket]
		if !isLoaded && (bucket.step <= open.storedStep || bucket.kind == totalBucket) {
			err := store.commitSteps(run.uid, bucket.step)
			if err == nil {
				value, err = readStoredDigest(store.database, bucket.appendDigestKey(nil))
			}
			if err == nil && bucket.kind == totalBucket && value == (digest{}) {
				err = store.checkHasNoDigests(run.uid)
			}
			if err != nil {
				return err
			}
		}
		value = value.add(change)
		table[bucket], store.writes.digests[bucket] = value, value
	}
	clear(open.changes)
	if lowest := run.pending.table.lowest; lowest != world.Step(run.published.progress.GetMinStep()) {
		maps.DeleteFunc(open.byStep, func(step world.Step, _ digestTable) bool { return step <= lowest })
		open.storedStep = max(open.storedStep, lowest)
	}
	return nil
}

// resetDigestCaches must follow each write of digests or content other than by Apply. It requires applyMutex, and an
// empty write buffer.
func (store *Store) resetDigestCaches() {
	store.verified.removeAll()
	store.knownDigests = nil
	store.mutex.Lock()
	defer store.mutex.Unlock()
	for _, entry := range store.runs {
		if run := entry.run; run != nil {
			run.pending.digests = newOpenDigests(world.Step(run.published.progress.GetMaxStep()))
		}
	}
}

// addKeyDigests repeats each operation of batch on the digests, except for single keys of larger buckets.
func addKeyDigests(batch *pebble.Batch) error {
	for reader := batch.Reader(); ; { // It does not reach the added operations.
		kind, key, value, exists, err := reader.Next()
		switch {
		case !exists:
			return err
		case kind == pebble.InternalKeyKindRangeDelete:
			digests := makeDigestRange(pebble.KeyRange{Start: key, End: value})
			err = batch.DeleteRange(digests.Start, digests.End, nil)
		case isLocalPrefix(key[0]) || isDigestPrefix(key[0]) || getBucketNameBytes(key[0]) > 0:
		case kind == pebble.InternalKeyKindDelete:
			err = batch.Delete(makeDigestKey(key), nil)
		default:
			if value, err = decodeValue(key, value); err == nil {
				err = writeDigest(batch, makeDigestKey(key), hashEntry(key, value))
			}
		}
		if err != nil {
			return err
		}
	}
}
