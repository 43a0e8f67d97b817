package query

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

// sortedStepBytes bounds the records that a scan of a run with births holds. It reads a larger step in several parts.
var sortedStepBytes = 64 << 20

// sortedAgentBytes covers an agent's sortedRecord and its id.
const sortedAgentBytes = 64

// stepSorter visits the records of a run with births in id order. Each gets its rank within its step as its Agent.
type stepSorter struct {
	cluster *Cluster
	run     *pb.Run
	omitted api.Omission
	visit   world.RecordVisitor
	// first is the step and the rank of the first record to visit.
	first world.AgentStep

	step    world.Step
	records []sortedRecord
	// ids has those of records, and encodings their bytes unless isTooLarge.
	ids, encodings []byte
	isTooLarge     bool
	reservedBytes  int
}

type sortedRecord struct {
	agent                        world.AgentIndex
	idStart, idEnd, offset, size int32
}

// scanInIDOrder is ScanRecordsFrom for a run with births. A shard checks that none of its records is missing.
func (cluster *Cluster) scanInIDOrder(
	ctx context.Context, run *pb.Run, first world.AgentStep, lastStep world.Step, omitted api.Omission,
	visit world.RecordVisitor,
) error {
	sorter := &stepSorter{cluster: cluster, run: run, omitted: omitted, visit: visit, first: first, step: first.Step}
	request := &api.ScanRequest{Selection: api.Selection{FirstStep: first.Step, LastStep: lastStep, Omitted: omitted}}
	err := cluster.scanShards(ctx, run, request, nil, false, func(record *world.Record, encoded []byte) error {
		if record.Step > sorter.step {
			if err := sorter.finishStep(ctx); err != nil {
				return err
			}
		}
		return sorter.addRecord(ctx, record, encoded)
	})
	if err != nil {
		return err
	}
	return sorter.finishStep(ctx)
}

func (sorter *stepSorter) addRecord(ctx context.Context, record *world.Record, encoded []byte) error {
	idStart, offset := len(sorter.ids), len(sorter.encodings)
	sorter.step, sorter.ids = record.Step, append(sorter.ids, record.ID...)
	sorter.records = append(sorter.records,
		sortedRecord{record.Agent, int32(idStart), int32(len(sorter.ids)), int32(offset), int32(len(encoded))})
	if sorter.isTooLarge = sorter.isTooLarge || offset+len(encoded) > sortedStepBytes; !sorter.isTooLarge {
		sorter.encodings = append(sorter.encodings, encoded...)
	}
	heldBytes := cap(sorter.encodings) + sortedAgentBytes*len(sorter.records)
	if heldBytes <= max(sorter.reservedBytes, world.MaxBatchBytes) {
		return nil
	}
	sorter.reservedBytes = 2 * heldBytes
	return reserveMemory(ctx, sorter.reservedBytes+sorter.cluster.GetInitialScanBytes(sorter.run))
}

func (sorter *stepSorter) finishStep(ctx context.Context) (err error) {
	slices.SortFunc(sorter.records, func(a, b sortedRecord) int {
		return bytes.Compare(sorter.ids[a.idStart:a.idEnd], sorter.ids[b.idStart:b.idEnd])
	})
	rank, record := 0, new(world.Record)
	if sorter.step == sorter.first.Step {
		rank = int(sorter.first.Agent)
	}
	for readCount := rank; err == nil && rank < len(sorter.records); rank++ {
		if sorter.isTooLarge && rank == readCount {
			count, err := sorter.readPart(ctx, sorter.records[rank:])
			if readCount += count; err != nil {
				return err
			}
		}
		sorted := &sorter.records[rank]
		encoded := sorter.encodings[sorted.offset:][:sorted.size]
		if _, err = world.DecodeRecord(encoded, record); err == nil {
			record.Agent = world.AgentIndex(rank)
			err = sorter.visit(record, encoded)
		}
	}
	sorter.records, sorter.ids, sorter.encodings = sorter.records[:0], sorter.ids[:0], sorter.encodings[:0]
	sorter.isTooLarge = false
	return err
}

// readPart reads the encodings of the first count of records again.
func (sorter *stepSorter) readPart(ctx context.Context, records []sortedRecord) (count int, err error) {
	unread, size := map[world.AgentIndex]*sortedRecord{}, 0
	for ; count < len(records) && (count == 0 || size+int(records[count].size) <= sortedStepBytes); count++ {
		unread[records[count].agent], size = &records[count], size+int(records[count].size)
	}
	request := &api.ScanRequest{Selection: api.Selection{
		FirstStep: sorter.step, LastStep: sorter.step, Omitted: sorter.omitted,
		Agents: api.BuildAgentRanges(slices.Sorted(maps.Keys(unread))...),
	}}
	sorter.encodings = sorter.encodings[:0]
	err = sorter.cluster.scanShards(ctx, sorter.run, request, nil, false,
		func(record *world.Record, encoded []byte) error {
			if sorted := unread[record.Agent]; sorted != nil &&
				bytes.Equal(record.ID, sorter.ids[sorted.idStart:sorted.idEnd]) {
				sorted.offset, sorted.size = int32(len(sorter.encodings)), int32(len(encoded))
				sorter.encodings = append(sorter.encodings, encoded...)
				delete(unread, record.Agent)
			}
			return nil
		})
	if err == nil && len(unread) > 0 {
		err = fmt.Errorf("%d records of step %d changed during the scan: %w", len(unread), sorter.step, errRewound)
	}
	return count, err
}
