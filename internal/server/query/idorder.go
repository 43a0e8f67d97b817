package query

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"outstep/internal/cpucache"
	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

// sortedStepBytes bounds the payloads that a scan of a run with births holds. It reads a larger step in several parts.
const sortedStepBytes = 64 << 20

// AppendFunc appends a record's payload, which may be empty. It may run concurrently, and more than once for a record.
type AppendFunc func(buffer []byte, record *world.Record, encoded []byte) []byte

// stepSorter passes on the payloads of a run with births in id order. It can pass on none before it has a whole step,
// so the shards' records are decoded, converted and sorted in parallel. A shard checks that none of them is missing.
type stepSorter struct {
	cluster       *Cluster
	run           *pb.Run
	omitted       api.Omission
	appendPayload AppendFunc
	// visit gets the record's step and its rank within that step.
	visit func(key world.AgentStep, payload []byte) error
	// first is the key of the first visit.
	first world.AgentStep

	shards []*shardStep
	// payloadBytes counts the full chunks of the current step.
	payloadBytes atomic.Int64

	// mutex guards the reservation. scanBytes is the cursors' part of it.
	mutex                               sync.Mutex
	scanBytes, heldBytes, reservedBytes int
}

func (sorter *stepSorter) scanSteps(ctx context.Context, lastStep world.Step) error {
	selection := api.Selection{FirstStep: sorter.first.Step, LastStep: lastStep, Omitted: sorter.omitted}
	cursors := sorter.cluster.buildCursors(sorter.run, &api.ScanRequest{Selection: selection}, nil, false)
	return readCursors(ctx, cursors, world.AgentStep{Step: sorter.first.Step}, sorter.readSteps)
}

// readSteps is a cursorReader that resumes at the beginning of a step.
func (sorter *stepSorter) readSteps(
	ctx context.Context, cursors []*scanCursor, next world.AgentStep,
) (world.AgentStep, error) {
	sorter.shards, sorter.heldBytes, sorter.reservedBytes, sorter.scanBytes = nil, 0, 0, computeCursorBytes(cursors)
	for index, cursor := range cursors {
		shard := &shardStep{sorter: sorter, index: int32(index), cursor: cursor}
		sorter.shards = append(sorter.shards, shard)
		if err := shard.readHead(ctx); err != nil {
			return next, err
		}
	}
	for {
		step := world.Step(world.MaxStep + 1)
		for _, shard := range sorter.shards {
			if shard.encodedHead != nil {
				step = min(step, shard.head.Step)
			}
		}
		if step > world.MaxStep {
			return next, nil
		}
		sorter.payloadBytes.Store(0)
		var group errgroup.Group // A stream that replaces a failed one must outlive the group.
		for _, shard := range sorter.shards {
			group.Go(func() error { return shard.collectStep(ctx, step) })
		}
		if err := group.Wait(); err != nil {
			return next, err
		}
		if err := sorter.visitStep(ctx, step, sorter.mergeKeys(sorter.shards)); err != nil {
			return next, err
		}
		next = world.AgentStep{Step: step + 1}
	}
}

func (sorter *stepSorter) isTooLarge() bool { return sorter.payloadBytes.Load() > sortedStepBytes }

// addHeldBytes reserves a quarter more than is needed, so that it rarely has to.
func (sorter *stepSorter) addHeldBytes(ctx context.Context, addedBytes int) error {
	sorter.mutex.Lock()
	defer sorter.mutex.Unlock()
	if sorter.heldBytes += addedBytes; sorter.heldBytes <= max(sorter.reservedBytes, world.MaxBatchBytes) {
		return nil
	}
	sorter.reservedBytes = sorter.heldBytes + sorter.heldBytes/4
	return reserveMemory(ctx, sorter.reservedBytes+sorter.scanBytes)
}

func (sorter *stepSorter) getRecord(key sortKey) (*shardStep, *heldRecord) {
	shard := sorter.shards[key.shard]
	return shard, &shard.records[key.index]
}

func (sorter *stepSorter) getID(key sortKey) []byte {
	shard, record := sorter.getRecord(key)
	return shard.ids[record.idStart:record.idEnd]
}

func (sorter *stepSorter) isBefore(a, b sortKey) bool {
	return a.idPrefix < b.idPrefix || a.idPrefix == b.idPrefix && bytes.Compare(sorter.getID(a), sorter.getID(b)) < 0
}

// mergeKeys returns the keys of shards in id order.
func (sorter *stepSorter) mergeKeys(shards []*shardStep) []sortKey {
	if len(shards) == 1 {
		return shards[0].keys
	}
	left, right := sorter.mergeKeys(shards[:len(shards)/2]), sorter.mergeKeys(shards[len(shards)/2:])
	merged := make([]sortKey, 0, len(left)+len(right))
	for len(left) > 0 && len(right) > 0 {
		if sorter.isBefore(left[0], right[0]) {
			merged, left = append(merged, left[0]), left[1:]
		} else {
			merged, right = append(merged, right[0]), right[1:]
		}
	}
	return append(append(merged, left...), right...)
}

func (sorter *stepSorter) visitStep(ctx context.Context, step world.Step, keys []sortKey) (err error) {
	rank := 0
	if step == sorter.first.Step {
		rank = int(sorter.first.Agent)
	}
	loadRecord := func(key *sortKey) { cpucache.Load(&sorter.shards[key.shard].records[key.index]) }
	loadPayload := func(key *sortKey) { cpucache.LoadSlice(sorter.getPayload(*key)) }
	for rank < len(keys) && err == nil {
		part := keys[rank:]
		if sorter.isTooLarge() {
			part, err = sorter.readPart(ctx, step, part)
		}
		for index := 0; index < len(part) && err == nil; index, rank = index+1, rank+1 {
			cpucache.RunAhead(part, index, loadRecord, loadPayload)
			key := world.AgentStep{Agent: world.AgentIndex(rank), Step: step}
			err = sorter.visit(key, sorter.getPayload(part[index]))
		}
	}
	return err
}

func (sorter *stepSorter) getPayload(key sortKey) []byte {
	shard, record := sorter.getRecord(key)
	return shard.chunks[record.chunk][record.offset:][:record.size]
}

// readPart reads the payloads of a prefix of keys again, and returns that prefix.
func (sorter *stepSorter) readPart(ctx context.Context, step world.Step, keys []sortKey) ([]sortKey, error) {
	unread, size := map[world.AgentIndex]sortKey{}, 0
	for _, key := range keys {
		_, record := sorter.getRecord(key)
		if size += int(record.size); size > sortedStepBytes && len(unread) > 0 {
			break
		}
		unread[record.agent] = key
	}
	for _, shard := range sorter.shards {
		shard.clearPayloads()
	}
	part, request := keys[:len(unread)], &api.ScanRequest{Selection: api.Selection{
		FirstStep: step, LastStep: step, Omitted: sorter.omitted,
		Agents: api.BuildAgentRanges(slices.Sorted(maps.Keys(unread))...),
	}}
	err := sorter.cluster.scanShards(ctx, sorter.run, request, nil, false,
		func(record *world.Record, encoded []byte) error {
			key, isUnread := unread[record.Agent]
			if !isUnread || !bytes.Equal(record.ID, sorter.getID(key)) {
				return nil
			}
			delete(unread, record.Agent)
			shard, held := sorter.getRecord(key)
			shard.addPayload(held, record, encoded, true)
			return shard.reserveBuffers(ctx)
		})
	if err == nil && len(unread) > 0 {
		err = fmt.Errorf("%d records of step %d changed during the scan: %w", len(unread), step, errRewound)
	}
	return part, err
}
