package query

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"

	"golang.org/x/sync/errgroup"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

// ScanRecords calls visit with every resolved record from firstStep to lastStep
// inclusive, by step and then agent. The scan survives the loss of a replica.
//
// Unless every clock is at least lastStep, it returns FailedPrecondition before the first visit.
func (cluster *Cluster) ScanRecords(
	ctx context.Context, run *pb.Run, firstStep, lastStep world.Step, omitted api.Omission, visit world.RecordVisitor,
) error {
	return cluster.ScanRecordsFrom(ctx, run, world.AgentStep{Step: firstStep}, lastStep, omitted, visit)
}

// ScanRecordsFrom is ScanRecords without the records before first, which is agent 0 or the key of a visited record.
// In a run with births, the Agent of a visited record is its rank in the id order of its step.
func (cluster *Cluster) ScanRecordsFrom(
	ctx context.Context, run *pb.Run, first world.AgentStep, lastStep world.Step, omitted api.Omission,
	visit world.RecordVisitor,
) error {
	if run.GetSpec().HasBirths() {
		record := new(world.Record)
		sorter := &stepSorter{
			cluster: cluster, run: run, omitted: omitted, first: first,
			appendPayload: func(buffer []byte, _ *world.Record, encoded []byte) []byte {
				return append(buffer, encoded...)
			},
			visit: func(key world.AgentStep, encoded []byte) error {
				if _, err := world.DecodeRecord(encoded, record); err != nil {
					return err
				}
				record.Agent = key.Agent
				return visit(record, encoded)
			},
		}
		return sorter.scanSteps(ctx, lastStep)
	}
	request := &api.ScanRequest{
		Selection:  api.Selection{FirstStep: first.Step, LastStep: lastStep, Omitted: omitted},
		ResumeStep: first.Step, ResumeAgent: first.Agent,
	}
	expected := first
	err := cluster.scanShards(ctx, run, request, nil, false, func(record *world.Record, encoded []byte) error {
		if record.AgentStep != expected {
			return fmt.Errorf("the shards returned record %+v instead of %+v", record.AgentStep, expected)
		}
		expected.Agent++
		if int32(expected.Agent) == run.GetSpec().GetAgentCount() {
			expected = world.AgentStep{Step: expected.Step + 1}
		}
		return visit(record, encoded)
	})
	if err == nil && expected.Step <= lastStep {
		return fmt.Errorf("the shards ended the scan before record %+v", expected)
	}
	return err
}

// WriteRecords is ScanRecords for a reader that only converts each record. In a run with births that is parallel, and
// the Agent of a record is not its rank.
func (cluster *Cluster) WriteRecords(
	ctx context.Context, run *pb.Run, selection api.Selection, appendRecord AppendFunc, output io.Writer,
) error {
	writePayload := func(_ world.AgentStep, payload []byte) error {
		_, err := output.Write(payload)
		return err
	}
	if run.GetSpec().HasBirths() {
		sorter := &stepSorter{
			cluster: cluster, run: run, omitted: selection.Omitted, first: world.AgentStep{Step: selection.FirstStep},
			appendPayload: appendRecord, visit: writePayload,
		}
		return sorter.scanSteps(ctx, selection.LastStep)
	}
	var buffer []byte
	return cluster.ScanRecords(ctx, run, selection.FirstStep, selection.LastStep, selection.Omitted,
		func(record *world.Record, encoded []byte) error {
			buffer = appendRecord(buffer[:0], record, encoded)
			return writePayload(record.AgentStep, buffer)
		})
}

// ScanSelection is ScanRecords for a valid request, and resolves only its first step. Later ones are as stored.
func (cluster *Cluster) ScanSelection(
	ctx context.Context, run *pb.Run, request *api.ScanRequest, visit world.RecordVisitor,
) error {
	return cluster.ScanHistory(ctx, run, request, nil, visit)
}

// ScanHistory is ScanSelection, but fails with Unavailable before a record whose history is not id, unless nil.
func (cluster *Cluster) ScanHistory(
	ctx context.Context, run *pb.Run, request *api.ScanRequest, id *HistoryID, visit world.RecordVisitor,
) error {
	return cluster.scanShards(ctx, run, request, id, true, visit)
}

// ScanStoredRecords is ScanSelection for all agents, and accepts clocks below lastStep. It visits every step
// that was saved before the call. A step that is saved during the call may be skipped, even if its successor is not.
func (cluster *Cluster) ScanStoredRecords(
	ctx context.Context, run *pb.Run, firstStep, lastStep world.Step, visit world.RecordVisitor,
) error {
	selection := api.Selection{FirstStep: firstStep, LastStep: lastStep, AllowUnsaved: true}
	return cluster.ScanSelection(ctx, run, &api.ScanRequest{Selection: selection}, visit)
}

func (cluster *Cluster) scanShards(
	ctx context.Context, run *pb.Run, request *api.ScanRequest, id *HistoryID, asStored bool, visit world.RecordVisitor,
) error {
	first := world.AgentStep{Agent: request.ResumeAgent, Step: request.ResumeStep}
	return readCursors(ctx, cluster.buildCursors(run, request, id, asStored), first,
		func(ctx context.Context, cursors []*scanCursor, next world.AgentStep) (world.AgentStep, error) {
			return mergeShards(ctx, cursors, next, visit)
		})
}

func (cluster *Cluster) buildCursors(
	run *pb.Run, request *api.ScanRequest, id *HistoryID, asStored bool,
) (cursors []*scanCursor) {
	served := new(servedStreams)
	for _, shard := range cluster.listScannedShards(run, request.Shards) {
		cursors = append(cursors, &scanCursor{
			cluster: cluster, shard: shard, run: run, selection: request.Selection,
			asStored: asStored, maxBatchBytes: world.MaxBatchBytes, historyID: id, served: served,
		})
	}
	return cursors
}

// cursorReader reads cursors that are open at next. It returns the key at which to resume after errBatchTooLarge.
type cursorReader func(ctx context.Context, cursors []*scanCursor, next world.AgentStep) (world.AgentStep, error)

func readCursors(ctx context.Context, cursors []*scanCursor, next world.AgentStep, read cursorReader) error {
	next, err := openAndRead(ctx, cursors, next, read)
	if !errors.Is(err, errBatchTooLarge) {
		return err
	}
	for _, cursor := range cursors {
		cursor.dropBatches()
		cursor.maxBatchBytes = math.MaxInt
	}
	if err = reserveMemory(ctx, computeCursorBytes(cursors)); err == nil {
		_, err = openAndRead(ctx, cursors, next, read)
	}
	return err
}

func computeCursorBytes(cursors []*scanCursor) int {
	if first := cursors[0]; first.maxBatchBytes == math.MaxInt {
		return computeScanBytes(len(cursors), first.run.GetSpec().GetRules().GetMaxRecordValueBytes())
	}
	return computeScanBytes(len(cursors), world.MaxBatchBytes)
}

func openAndRead(
	ctx context.Context, cursors []*scanCursor, next world.AgentStep, read cursorReader,
) (world.AgentStep, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var group errgroup.Group
	for _, cursor := range cursors {
		cursor.next = next
		group.Go(func() error { return cursor.openStream(ctx) })
	}
	if err := checkOpenedCursors(ctx, group.Wait(), cursors...); err != nil {
		return next, err
	}
	return read(ctx, cursors, next)
}

// listScannedShards returns selected, or if that is empty the shards that have agents.
func (cluster *Cluster) listScannedShards(run *pb.Run, selected []int) (shards []int) {
	if len(selected) > 0 {
		return selected
	}
	for shard := range min(cluster.GetShardCount(), int(run.GetSpec().GetAgentCount())) {
		shards = append(shards, shard)
	}
	return shards
}

// mergeShards is a cursorReader that visits the records in the order of their keys.
func mergeShards(
	ctx context.Context, cursors []*scanCursor, next world.AgentStep, visit world.RecordVisitor,
) (world.AgentStep, error) {
	var sources []world.RecordSource
	for _, cursor := range cursors {
		sources = append(sources, func(record *world.Record) ([]byte, error) { return cursor.readRecord(ctx, record) })
	}
	err := world.MergeRecords(sources, func(record *world.Record, encoded []byte) error {
		next = world.AgentStep{Agent: record.Agent + 1, Step: record.Step}
		return visit(record, encoded)
	})
	return next, err
}
