package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/rpc/inactivity"
	"outstep/internal/world"
)

const (
	// scanReceiveTimeout is the wait for a batch after which a scan moves to another
	// replica. It grows by this much with each failure, since all of them may be slow.
	scanReceiveTimeout = time.Second
	// scanAttemptsPerReplica bounds the attempts at one record.
	scanAttemptsPerReplica = 2
)

var (
	errScanEnded      = errors.New("the replica has sent every record")
	errScanSuperseded = status.Error(codes.Unavailable, "another replica answered first")
)

// scanCursor reads one shard's records in order.
type scanCursor struct {
	cluster   *Cluster
	shard     int
	run       *pb.Run
	selection api.Selection
	asStored  bool
	// next is above the key of every record that was read, and at most that of the next one.
	next world.AgentStep
	// maxBatchBytes is the size above which a batch ends the stream with errBatchTooLarge.
	maxBatchBytes int
	stream        *scanStream
	// history is that of the first stream with a batch.
	history *scanHistory
	// historyID, unless nil, is the id that the reader was given.
	historyID *HistoryID
	served    *servedStreams
}

// servedStreams is shared by the cursors of one scan, and has an entry for each of their streams that has sent a batch.
type servedStreams struct {
	mutex sync.Mutex
	// entries is only appended to.
	entries []servedData
}

// addStreams returns all entries. Of two cursors that move concurrently, the later one therefore checks both.
func (served *servedStreams) addStreams(opened []*scanCursor) []servedData {
	served.mutex.Lock()
	defer served.mutex.Unlock()
	for _, cursor := range opened {
		if stream := cursor.stream; stream != nil && stream.history != nil {
			served.entries = append(served.entries, servedData{cursor.shard, stream.reader, stream.opening})
		}
	}
	return slices.Clip(served.entries)
}

// readRecord is a world.RecordSource.
func (cursor *scanCursor) readRecord(ctx context.Context, record *world.Record) ([]byte, error) {
	for failureCount := 0; len(cursor.stream.batch) == 0; {
		err := cursor.stream.receiveBatch(ctx, scanReceiveTimeout*time.Duration(1+failureCount))
		if errors.Is(err, errScanEnded) {
			return nil, nil
		}
		if err != nil {
			failureCount++
			if err := cursor.replaceStream(ctx, err, failureCount); err != nil {
				return nil, err
			}
		}
	}
	batch := cursor.stream.batch
	decodeRecord := world.DecodeRecord
	if cursor.selection.KeepsFrames {
		decodeRecord = world.DecodeStoredRecord
	}
	remaining, err := decodeRecord(batch, record)
	if err != nil {
		return nil, err
	}
	if record.Compare(cursor.next) < 0 {
		return nil, fmt.Errorf("shard %d returned record %+v out of order", cursor.shard, record.AgentStep)
	}
	cursor.stream.batch, cursor.next = remaining, world.AgentStep{Agent: record.Agent + 1, Step: record.Step}
	return batch[:len(batch)-len(remaining)], nil
}

func (cursor *scanCursor) replaceStream(ctx context.Context, cause error, failureCount int) error {
	cursor.stream.cancel()
	if isConclusive(cause) {
		return cause
	}
	if ctx.Err() != nil || failureCount >= scanAttemptsPerReplica*len(cursor.cluster.listReplicas(cursor.shard)) {
		return newUnavailableError(cursor.shard, cause)
	}
	cursor.cluster.avoidReplica(cursor.shard, cursor.stream.reader)
	return checkOpenedCursors(ctx, cursor.openStream(ctx), cursor) // The shard may have been restored meanwhile.
}

// checkOpenedCursors compares the histories, and sees each replica at least as far as its stream has. An
// inconsistency takes precedence over openErr, which it may explain.
func checkOpenedCursors(ctx context.Context, openErr error, opened ...*scanCursor) error {
	if status.Code(openErr) == codes.Unavailable && !errors.Is(openErr, errRewound) {
		return openErr
	}
	first := opened[0]
	lineages, err := first.cluster.checkServedData(ctx, first.run, first.selection.LastStep,
		first.served.addStreams(opened))
	if err := cmp.Or(err, openErr); err != nil || first.historyID == nil {
		return err
	}
	return first.cluster.confirmLineages(ctx, first.run, first.historyID, lineages)
}

func (cursor *scanCursor) buildRequest() *pb.ScanRecordsRequest {
	selection, omitted := &cursor.selection, cursor.selection.Omitted
	request := &pb.ScanRecordsRequest{
		Run:       newRecordSource(cursor.shard, cursor.run),
		FirstStep: int32(selection.FirstStep), LastStep: int32(selection.LastStep),
		AsStored: cursor.asStored, AllowUnsaved: selection.AllowUnsaved, KeepsFrames: selection.KeepsFrames,
		ResumeStep: int32(cursor.next.Step), ResumeAgent: int32(cursor.next.Agent),
		OmitPublic: omitted.Public, OmitPrivate: omitted.Private, OmitOutput: omitted.Output, OmitCosts: omitted.Costs,
	}
	for _, agents := range selection.Agents {
		request.AgentBounds = append(request.AgentBounds, int32(agents[0]), int32(agents[1]))
	}
	return request
}

// openStream starts at next, on the replica that is first to send a batch. Unless the selection allows unsaved
// steps, a replica sends one only if every clock of its shard has reached the last step.
func (cursor *scanCursor) openStream(ctx context.Context) error {
	request := cursor.buildRequest()
	var hasAnswer atomic.Bool
	maxBatchBytes := cursor.maxBatchBytes // An attempt may outlive this call.
	open := func(attemptCtx context.Context, reader shardReader) (*scanStream, error) {
		stream := startScanStream(ctx, reader, request, maxBatchBytes)
		err := stream.receiveBatch(attemptCtx, unavailableTimeout)
		if errors.Is(err, errScanEnded) {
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
	cursor.history = cmp.Or(cursor.history, stream.history)
	if stream.history != nil && *stream.history != *cursor.history {
		return errRewound
	}
	cursor.stream = stream
	return nil
}

// dropBatches frees the memory of a canceled stream.
func (cursor *scanCursor) dropBatches() {
	if cursor.stream != nil {
		cursor.stream = &scanStream{}
	}
}

// scanHistory identifies the history from which batches come.
type scanHistory struct{ rewindGeneration, lastWriter uint64 }

// scanStream is one scan of one replica.
type scanStream struct {
	reader shardReader
	cancel context.CancelFunc
	// batches is closed once err, which is never nil, is set.
	batches chan *pb.RecordBatch
	err     error
	// batch is the unread part of the current batch.
	batch []byte
	// history is nil until the first batch.
	history *scanHistory
	opening pb.Opening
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
	ctx, _, cancel := inactivity.WithTimeout(ctx, timeout)
	defer cancel()
	select {
	case batch, isOpen := <-stream.batches:
		if !isOpen {
			return stream.err
		}
		stream.batch, stream.opening = batch.GetRecords(), batch.GetOpening()
		stream.history = &scanHistory{batch.GetRewindGeneration(), batch.GetLastWriter()}
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
