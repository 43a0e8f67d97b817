package worker

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/rpc/inputcodec"
	"outstep/internal/worker/calltable"
	"outstep/internal/worker/model"
	"outstep/internal/world"
)

// A recheck is retried through any outage of a shard. Its call is discarded only if the shard refuses a value this
// many times. The step's next task then reports the error.
const (
	maxRecheckRefusalCount = 40
	recheckRetryDelay      = 250 * time.Millisecond
)

// maxErrorBytes is the limit of CallReport.error.
const maxErrorBytes = 1 << 10

// task is the I/O of one calltable.Task. The table drops it at ActionRelease.
type task struct {
	*calltable.Task
	session       *session
	settings      *runSettings
	input         inputcodec.Decoded
	inputsRequest *pb.ReadInputsRequest
	keyVariant    uint64
	previousError string
	attemptKind   string
	skipError     string
	seed          uint64

	// private is the saved value from the start if hasPrivate, and otherwise once the request is loaded.
	private privateValue
	// isInline is true if no value must be fetched.
	hasPrivate, isInline bool
	// request is set before FinishLoad, unless isInline.
	request *request
	// cancel, guarded by worker.mutex, ends the fetch or the attempt that began last. It may be nil.
	cancel  context.CancelFunc
	timeout model.Timeout
	// isLookupCanceled is set if the call was aborted while the ids in its response were being resolved.
	isLookupCanceled bool
}

func (session *session) decodeTask(message *pb.Task) (*task, error) {
	uid, generation := world.RunUID(message.GetRunUid()), message.GetGeneration()
	settings := session.runs[uid]
	if settings == nil {
		return nil, fmt.Errorf("settings of run %v were not sent", uid)
	}
	// The decoder's table identifies a value by run, agent and step, which is unique only within a generation.
	if previous, exists := session.generations[uid]; exists && previous != generation {
		session.decoder = inputcodec.NewDecoder()
	}
	session.generations[uid] = generation
	input, err := session.decoder.Decode(message.GetInput())
	if err != nil {
		return nil, err
	}
	step := world.AgentStep{Agent: world.AgentIndex(message.GetAgent()), Step: world.Step(message.GetStep())}
	task := &task{
		session: session, settings: settings, input: input, attemptKind: getAttemptKind(message),
		keyVariant: message.GetKeyVariant(), previousError: message.GetPreviousError(),
		skipError: message.GetSkipError(), seed: settings.GetSpec().GetSeed(),
		inputsRequest: buildInputsRequest(message, input.State.ID),
	}
	if message.GetChangesSeed() {
		task.seed = task.keyVariant & world.MaxSeed
	}
	task.Task = &calltable.Task{
		CallID: message.GetCallId(), Run: uid, AgentStep: step, Shard: step.Agent.GetShard(session.link.ShardCount),
		Generation: generation, Predicted: message.GetPredicted(), Recheck: message.GetRecheck(),
		Guessed: message.GetGuessed(), IsUrgent: message.GetIsUrgent(),
		PublicStep: input.State.Public.Step, PrivateStep: input.Private.Step, URLIndex: message.GetUrlIndex(),
		ModelAddress: message.GetModelAddress(),
		ModelDigest:  settings.modelDigest, ModelChanges: settings.GetModelChanges(), Description: settings.Run,
		QueuedBytes: input.AllocatedBytes, HasBatchedReport: session.messageIntervalMicroseconds.Load() > 0,
		Payload: task,
	}
	task.hasPrivate = task.findPrivate()
	task.isInline = task.hasPrivate && hasAllPublicValues(&input) && input.InboxCursor == nil &&
		task.inputsRequest == nil
	task.RequestBytes = task.computeMaxRequestBytes()
	return task, nil
}

// startLoad requires worker.mutex. A call with nothing to fetch has no goroutine or context until it has a slot.
func (task *task) startLoad() {
	worker := task.session.worker
	if task.isInline && !task.Recheck {
		worker.table.FinishLoad(task.Task, task.RequestBytes)
		return
	}
	ctx, cancel := context.WithCancel(worker.ctx)
	task.cancel = cancel
	worker.goroutines.Go(func() {
		defer cancel()
		if task.Recheck {
			task.runRecheck(ctx)
		} else {
			task.runLoad(ctx)
		}
	})
}

func (task *task) runRecheck(ctx context.Context) {
	for refusalCount := 0; ; {
		request, err := task.loadRequest(ctx)
		if err == nil {
			digest := request.computeRecheckDigest(world.ComputeRequestDigest(&request.Request))
			request.releaseNeighbors()
			task.session.worker.updateTable(func(table *calltable.Table) { table.FinishRecheck(task.Task, digest) })
			return
		}
		if !errors.Is(err, errFetchTimeout) {
			refusalCount++
		}
		if refusalCount == maxRecheckRefusalCount {
			slog.Warn("discarding a call that cannot be rechecked", "run", task.settings.GetName(), "error", err)
			task.failLoad(err)
		}
		if !contexts.Sleep(ctx, recheckRetryDelay) {
			return
		}
	}
}

func (task *task) failLoad(err error) {
	message := fmt.Sprintf("input of agent %q, step %d: %v", task.input.State.ID, task.Step, err)
	message = strings.ToValidUTF8(message[:min(len(message), maxErrorBytes)], "")
	task.session.worker.updateTable(func(table *calltable.Table) { table.FailLoad(task.Task, message) })
}

func (task *task) runLoad(ctx context.Context) {
	request, err := task.loadRequest(ctx)
	if err != nil {
		task.failLoad(err)
		return
	}
	task.request, task.input = request, inputcodec.Decoded{}
	requestBytes := request.computeBytes()
	task.session.worker.updateTable(func(table *calltable.Table) { table.FinishLoad(task.Task, requestBytes) })
}

func (task *task) runCall() {
	worker, request := task.session.worker, task.request
	if task.isInline {
		request, _ = task.buildRequest()
		task.input = inputcodec.Decoded{}
	}
	var encoded []byte
	var responder *pb.Responder
	result, err := task.callModel(request)
	if err != nil && !task.isLookupCanceled {
		worker.lostCalls.recordError(slog.Default(), time.Now(), task.settings.GetName(), err)
	}
	report := task.buildReport(result.Usage, err)
	if task.isLookupCanceled { // A failure would count against the endpoint.
		report.Outcome = pb.Outcome_OUTCOME_CANCELED
	}
	report.LatencyMicroseconds = result.Latency.Microseconds()
	if result.RequestedModel != "" {
		report.ModelDigest = world.ComputeDigest([]byte(result.RequestedModel))
	}
	if err == nil {
		encoded, report.HasContent = task.encodeRecord(request, &result)
		responder = task.buildResponder(&result)
	}
	worker.updateTable(func(table *calltable.Table) {
		table.SetResponder(task.Task, responder)
		table.SetNamedChildren(task.Task, result.NamedChildren)
		table.FinishCall(task.Task, report, encoded)
	})
}

// callModel makes the attempt. Every error that it returns is a *model.Error.
func (task *task) callModel(request *request) (model.Result, error) {
	if task.skipError != "" {
		return buildSkippedResult(request), nil
	}
	if err := task.settings.err; err != nil {
		return model.Result{}, &model.Error{Outcome: pb.Outcome_OUTCOME_FATAL, Message: fmt.Sprintf("%.250s", err)}
	}
	worker := task.session.worker
	return task.settings.caller.Call(worker.ctx, model.Attempt{
		Request:        &request.Request,
		PrivateOutline: task.private.outline,
		AgentFinder:    task,
		LifeFinder:     task,
		URLIndex:       int(task.URLIndex),
		ModelAddress:   task.ModelAddress,
		IdempotencyKey: model.FormatIdempotencyKey(task.Run, task.AgentStep, task.keyVariant^request.receipt.Digest),
		Token:          strconv.FormatUint(task.CallID, 16),
		PreviousError:  task.previousError,
		Kind:           task.attemptKind,
		Timeout:        &task.timeout,
		BeforeSend: func(digest uint64, cancel context.CancelFunc) (maySend bool) {
			if task.session.mayStartCall() {
				// BeginCall refuses after ActionRelease, which otherwise follows
				// at the latest when the record is within Limits.UnacknowledgedBytes.
				worker.updateTable(func(table *calltable.Table) {
					recheckDigest := request.computeRecheckDigest(digest)
					task.cancel, maySend = cancel, table.BeginCall(task.Task, recheckDigest)
				})
			}
			return maySend
		},
		OnConnected: func() { worker.updateTable(func(table *calltable.Table) { table.MarkConnected(task.Task) }) },
		OnStarted:   func() { worker.updateTable(func(table *calltable.Table) { table.MarkStarted(task.Task) }) },
		OnSent: func() {
			request.releaseNeighbors()
			worker.updateTable(func(table *calltable.Table) { table.MarkSent(task.Task) })
		},
	})
}

// encodeRecord keeps the Value.Step of each unchanged value. An idle neighbor wakes exactly when Public.Step changes.
func (task *task) encodeRecord(request *request, result *model.Result) (encoded []byte, hasContent bool) {
	record := world.Record{
		AgentStep: task.AgentStep, Position: result.Position,
		Public: world.Value{Step: task.Step, Bytes: result.Public},
		Output: result.Output, InputDigest: result.InputDigest, Latency: result.Latency, Usage: result.Usage,
		Idle: result.Idle, Attributes: result.EncodedAttributes, ZeroCounters: result.ZeroCounters,
		Send: result.EncodedSend, InboxBacklog: request.inboxBacklog, Inputs: request.receipt,
	}
	if task.settings.GetSpec().HasBirths() {
		record.ID, record.IsRemoved = []byte(request.Agent.ID), result.IsRemoved
	}
	if task.skipError != "" {
		record.Error = []byte(task.skipError)
	}
	if result.Attributes == request.Agent.Attributes {
		record.Attributes = request.attributes
	}
	if bytes.Equal(result.Public, request.Agent.Public) {
		record.Public.Step = task.PublicStep
	}
	task.encodePrivate(&record, result)
	hasContent = record.Output != nil || record.Send != nil || !bytes.Equal(record.Attributes, request.attributes) ||
		record.Public.Step == task.Step || record.Private.Step == task.Step || record.IsRemoved ||
		result.Spawn != nil || record.Position != request.Agent.Position || len(record.Idle.Path) > 0
	if record.CountLargeValueBytes() >= world.MinCompressedBytes {
		defer task.session.worker.compressor.compressValues(&record)()
	}
	const typicalHeaderBytes = 96
	size := typicalHeaderBytes + len(record.Public.Bytes) + len(record.Private.Bytes) +
		len(record.PrivateDelta.Bytes) + len(record.Output) + len(record.Idle.Path) +
		len(record.Attributes) + len(record.Send) + len(record.Compressed.Frame)
	return appendChildren(world.AppendRecord(make([]byte, 0, size), &record), &record, result.Spawn), hasContent
}

func (task *task) buildReport(usage []world.Usage, err error) *pb.CallReport {
	report := &pb.CallReport{CallId: task.CallID}
	if failure, ok := errors.AsType[*model.Error](err); ok {
		report.Outcome, report.Error, usage = failure.Outcome, failure.Message, failure.Usage
		report.Unbilled, report.IsPathLost = failure.Unbilled, failure.IsPathLost
		report.HttpStatus, report.MayBeQuotaExhausted = int32(failure.Status), failure.MayBeQuotaExhausted
		report.IsTruncationProbe, report.LacksSetting = failure.IsTruncationProbe, task.settings.err != nil
		if failure.RetryAfter > 0 {
			report.RetryAfter = durationpb.New(failure.RetryAfter)
		}
		if failure.Outcome == pb.Outcome_OUTCOME_INVALID {
			report.Response = failure.Response
		}
	}
	if len(usage) > 0 {
		report.Usage = make(map[string]float64, len(usage))
		for _, entry := range usage {
			report.Usage[entry.Name] += entry.Amount
		}
	}
	return report
}
