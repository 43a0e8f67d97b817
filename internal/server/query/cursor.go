package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/pb"
	"outstep/internal/rpc/silence"
	"outstep/internal/world"
)

const (
	// scanSilenceTimeout is the wait for a batch after which a scan moves to another
	// replica. It grows by this much with each failure, since all of them may be slow.
	scanSilenceTimeout = time.Second
	// maxScanFailureCount gives each of three replicas two attempts at a record.
	maxScanFailureCount = 6
)

var (
	errScanEnded      = status.Error(codes.Unavailable, "the replica ended the scan before last_step")
	errScanRewound    = status.Error(codes.Unavailable, "the run was rewound during the scan")
	errScanSuperseded = status.Error(codes.Unavailable, "another replica answered first")
)

// scanCursor reads one shard's records in order.
type scanCursor struct {
	cluster  *Cluster
	shard    int
	source   *pb.ShardRun
	lastStep world.Step
	// asStored is pb.ScanRecordsRequest.AsStored: the stream may skip records, and may end early.
	asStored bool
	// maxBatchBytes is the size above which a batch ends the stream with errBatchTooLarge.
	maxBatchBytes int
	stream        *scanStream
}

// readRecord returns nil without an error if cursor.asStored is set and the expected record is not saved.
func (cursor *scanCursor) readRecord(
	ctx context.Context, expected world.AgentStep, record *world.Record,
) ([]byte, error) {
	for failureCount := 0; ; {
		batch := cursor.stream.batch
		if len(batch) == 0 {
			err := cursor.stream.receiveBatch(ctx, scanSilenceTimeout*time.Duration(1+failureCount))
			if cursor.isComplete(err) {
				return nil, nil
			}
			if err != nil {
				failureCount++
				if err := cursor.replaceStream(ctx, expected.Step, err, failureCount); err != nil {
					return nil, err
				}
			}
			continue
		}
		remaining, err := world.DecodeRecord(batch, record)
		if err != nil {
			return nil, err
		}
		if cursor.asStored && record.Compare(expected) > 0 {
			return nil, nil
		}
		if cursor.stream.batch = remaining; record.AgentStep == expected {
			return batch[:len(batch)-len(remaining)], nil
		}
		// A replacement stream repeats the beginning of the current step.
		if record.Step != expected.Step || record.Agent > expected.Agent {
			return nil, fmt.Errorf("shard %d returned record %+v instead of %+v",
				cursor.shard, record.AgentStep, expected)
		}
	}
}

// isComplete reports whether err is the regular end of the stream.
func (cursor *scanCursor) isComplete(err error) bool {
	return cursor.asStored && errors.Is(err, errScanEnded)
}

func (cursor *scanCursor) replaceStream(ctx context.Context, step world.Step, cause error, failureCount int) error {
	cursor.stream.cancel()
	if isConclusive(cause) {
		return cause
	}
	if ctx.Err() != nil || failureCount >= maxScanFailureCount {
		return newUnavailableError(cursor.shard, cause)
	}
	cursor.cluster.avoidReplica(cursor.shard, cursor.stream.reader)
	return cursor.openStream(ctx, step)
}

// openStream starts at the beginning of step, on the replica that is first to send
// a batch. A replica sends one only if every clock of its shard is at least lastStep.
func (cursor *scanCursor) openStream(ctx context.Context, step world.Step) error {
	request := &pb.ScanRecordsRequest{
		Run:       cursor.source,
		FirstStep: int32(step), LastStep: int32(cursor.lastStep), AsStored: cursor.asStored,
	}
	var hasAnswer atomic.Bool
	maxBatchBytes := cursor.maxBatchBytes // An attempt may outlive this call.
	open := func(attemptCtx context.Context, reader shardReader) (*scanStream, error) {
		stream := startScanStream(ctx, reader, request, maxBatchBytes)
		err := stream.receiveBatch(attemptCtx, unavailableTimeout)
		if cursor.isComplete(err) {
			err = nil
		}
		if err == nil && hasAnswer.Swap(true) {
			err = errScanSuperseded
		}
		if err != nil {
			stream.cancel()
		}
		return stream, err
	}
	stream, err := readShard(ctx, cursor.cluster, cursor.shard, 0, open)
	if err != nil {
		return err
	}
	if cursor.stream != nil && cursor.stream.rewindGeneration != stream.rewindGeneration {
		return errScanRewound
	}
	cursor.stream = stream
	return nil
}

// dropBatches frees the memory of a canceled stream, and keeps its history for openStream.
func (cursor *scanCursor) dropBatches() {
	if cursor.stream != nil {
		cursor.stream = &scanStream{rewindGeneration: cursor.stream.rewindGeneration}
	}
}

// scanStream is one scan of one replica.
type scanStream struct {
	reader shardReader
	cancel context.CancelFunc
	// batches is closed once err, which is never nil, is set.
	batches chan *pb.RecordBatch
	err     error
	// batch is the unread part of the current batch.
	batch []byte
	// rewindGeneration identifies the history from which the batches come.
	rewindGeneration uint64
}

func startScanStream(
	ctx context.Context, reader shardReader, request *pb.ScanRecordsRequest, maxBatchBytes int,
) *scanStream {
	ctx, cancel := context.WithCancel(ctx)
	stream := &scanStream{reader: reader, cancel: cancel, batches: make(chan *pb.RecordBatch, 1)}
	go func() {
		defer close(stream.batches)
		stream.err = cmp.Or(reader.ScanRecords(request, newCallbackStream(ctx, func(batch *pb.RecordBatch) error {
			if len(batch.GetRecords()) > maxBatchBytes {
				return errBatchTooLarge
			}
			select {
			case stream.batches <- batch:
			case <-ctx.Done():
			}
			return ctx.Err()
		})), errScanEnded)
	}()
	return stream
}

func (stream *scanStream) receiveBatch(ctx context.Context, timeout time.Duration) error {
	ctx, _, cancel := silence.WithTimeout(ctx, timeout)
	defer cancel()
	select {
	case batch, isOpen := <-stream.batches:
		if !isOpen {
			return stream.err
		}
		stream.batch, stream.rewindGeneration = batch.GetRecords(), batch.GetGeneration()
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
