package query

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"unsafe"

	"outstep/internal/cpucache"
	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

// sortedStepBytes bounds the records that a scan of a run with births holds. It reads a larger step in several parts.
const sortedStepBytes = 64 << 20

const sortedRecordBytes = int(unsafe.Sizeof(sortedRecord{}))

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
	// idPrefix has the id's first bytes in big-endian order, so that most comparisons read no other memory.
	idPrefix                     uint64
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
	sorter.step, sorter.ids = record.Step, appendDoubling(sorter.ids, record.ID...)
	var prefix [8]byte
	copy(prefix[:], record.ID)
	sorter.records = appendDoubling(sorter.records, sortedRecord{
		binary.BigEndian.Uint64(prefix[:]), record.Agent,
		int32(idStart), int32(len(sorter.ids)), int32(offset), int32(len(encoded)),
	})
	if sorter.isTooLarge = sorter.isTooLarge || offset+len(encoded) > sortedStepBytes; !sorter.isTooLarge {
		sorter.encodings = appendDoubling(sorter.encodings, encoded...)
	}
	heldBytes := cap(sorter.encodings) + cap(sorter.ids) + sortedRecordBytes*cap(sorter.records)
	if heldBytes <= max(sorter.reservedBytes, world.MaxBatchBytes) {
		return nil
	}
	sorter.reservedBytes = heldBytes
	return reserveMemory(ctx, sorter.reservedBytes+sorter.cluster.GetInitialScanBytes(sorter.run))
}

// appendDoubling is append, which would copy a large slice about four times as often.
func appendDoubling[Element any](elements []Element, added ...Element) []Element {
	if len(elements)+len(added) > cap(elements) {
		elements = append(make([]Element, 0, 2*len(elements)+len(added)), elements...)
	}
	return append(elements, added...)
}

func (sorter *stepSorter) finishStep(ctx context.Context) (err error) {
	slices.SortFunc(sorter.records, func(a, b sortedRecord) int {
		if a.idPrefix != b.idPrefix {
			return cmp.Compare(a.idPrefix, b.idPrefix)
		}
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
		if !sorter.isTooLarge {
			cpucache.RunAhead(sorter.records, rank,
				func(ahead *sortedRecord) { cpucache.LoadSlice(sorter.encodings[ahead.offset:][:ahead.size]) })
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
