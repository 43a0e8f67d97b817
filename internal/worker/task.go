package worker

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"

	"google.golang.org/protobuf/types/known/durationpb"

	"outstep/internal/pb"
	"outstep/internal/rpc/inputcodec"
	"outstep/internal/worker/model"
	"outstep/internal/world"
)

// task holds what a call needs only until its attempt has ended.
type task struct {
	*call
	session       *session
	settings      *runSettings
	input         inputcodec.Decoded
	keyVariant    uint64
	previousError string
	usage         []world.Usage // of a successful attempt
}

func (session *session) startTask(message *pb.Task) error {
	uid := world.RunUID(message.GetRunUid())
	settings := session.runs[uid]
	if settings == nil {
		return fmt.Errorf("settings of run %v were not sent", uid)
	}
	// A recheck is decoded too, because later inputs may refer to its states.
	input, err := session.decoder.Decode(message.GetInput())
	if err != nil || message.GetRecheck() {
		return err
	}
	ctx, cancel := context.WithCancel(session.worker.ctx)
	step := world.AgentStep{Agent: world.AgentIndex(message.GetAgent()), Step: world.Step(message.GetStep())}
	task := &task{
		call: &call{
			id: message.GetCallId(), uid: uid, step: step, shard: step.Agent.GetShard(session.link.shardCount),
			cancel: cancel, unconfirmed: message.GetPredicted(),
		},
		session: session, settings: settings, input: input,
		keyVariant: message.GetKeyVariant(), previousError: message.GetPreviousError(),
	}
	session.worker.calls.addCall(task.call)
	session.worker.goroutines.Go(func() { task.run(ctx) })
	return nil
}

func (task *task) run(ctx context.Context) {
	worker := task.session.worker
	record, err := task.computeRecord(ctx)
	task.cancel()
	worker.calls.finishCall(task.call, record)
	if err == nil {
		// Withholding the report keeps the slot occupied, which bounds the unacknowledged bytes.
		worker.savers.get(task.shard).waitForCapacity(worker.ctx)
	}
	worker.calls.addReport(task.call, task.buildReport(err))
}

// computeRecord makes the attempt and returns the encoded record.
func (task *task) computeRecord(ctx context.Context) ([]byte, error) {
	worker := task.session.worker
	if err := task.settings.err; err != nil {
		return nil, &model.Error{Outcome: pb.Outcome_OUTCOME_FATAL, Message: fmt.Sprintf("%.250s", err)}
	}
	buffers := neighborBufferPool.Get().(*neighborBuffers)
	request, err := task.buildRequest(ctx, buffers)
	if err != nil {
		return nil, err
	}
	if !task.waitForSlot(ctx) {
		return nil, context.Canceled
	}
	result, err := task.settings.caller.Call(ctx, model.Attempt{
		Request:        request,
		IdempotencyKey: model.FormatIdempotencyKey(task.uid, task.step, task.keyVariant),
		Token:          strconv.FormatUint(task.id, 16),
		PreviousError:  task.previousError,
		OnSent: func() {
			worker.calls.markSent(task.call)
			neighborBufferPool.Put(buffers)
		},
	})
	if err != nil {
		return nil, err
	}
	task.usage = result.Usage
	return task.encodeRecord(&request.Agent, &result), nil
}

// waitForSlot reports whether the request may be sent now.
func (task *task) waitForSlot(ctx context.Context) bool {
	if task.session.worker.draining.Load() {
		return false
	}
	if task.slotGranted != nil {
		select {
		case <-task.slotGranted:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil && task.session.mayStartCall()
}

// neighborBuffers are reused once a request has been sent. In a crowd they would
// otherwise be most of a worker's memory and garbage.
type neighborBuffers struct {
	sortKeys []uint64 // agent index << 32 | index in the input
	agents   []world.Agent
}

var neighborBufferPool = sync.Pool{New: func() any { return new(neighborBuffers) }}

func (task *task) buildRequest(ctx context.Context, buffers *neighborBuffers) (*world.Request, error) {
	input := &task.input
	buffers.sortKeys = buffers.sortKeys[:0]
	for index, neighbor := range input.Neighbors {
		buffers.sortKeys = append(buffers.sortKeys, uint64(neighbor.Agent)<<32|uint64(index))
	}
	slices.Sort(buffers.sortKeys)
	buffers.agents = slices.Grow(buffers.agents[:0], len(input.Neighbors))[:len(input.Neighbors)]
	request := &world.Request{Run: task.settings.name, Seed: task.settings.seed, Step: task.step.Step, Neighbors: buffers.agents}
	var references []valueReference
	copyState := func(agent *world.Agent, state *inputcodec.AgentState) {
		*agent = world.Agent{ID: state.ID, Position: state.Position, Public: state.Public.Bytes}
		if agent.Public == nil {
			references = append(references, valueReference{valueKey{task.uid, state.Agent, state.Public.Step, false}, &agent.Public, true})
		}
	}
	copyState(&request.Agent, input.State)
	for index, key := range buffers.sortKeys {
		copyState(&request.Neighbors[index], input.Neighbors[uint32(key)])
	}
	input.Neighbors = nil
	if request.Agent.Private = input.Private.Bytes; input.Private.Bytes == nil {
		// A private value that changed in the previous step is unlikely to be read twice.
		isReusable := input.Private.Step < task.step.Step-1
		references = append(references, valueReference{valueKey{task.uid, task.step.Agent, input.Private.Step, true}, &request.Agent.Private, isReusable})
	}
	return request, task.session.worker.fetcher.resolveReferences(ctx, task.session.link.shardCount, references)
}

// encodeRecord keeps the Value.Step of each value that equals its predecessor, and omits the bytes of such a private value.
func (task *task) encodeRecord(previous *world.Agent, result *model.Result) []byte {
	record := world.Record{
		AgentStep: task.step, Position: result.Position,
		Public:  world.Value{Step: task.step.Step, Bytes: result.Public},
		Private: world.Value{Step: task.step.Step, Bytes: result.Private},
		Output:  result.Output, InputDigest: result.InputDigest, Latency: result.Latency, Usage: result.Usage,
	}
	if bytes.Equal(result.Public, previous.Public) {
		record.Public.Step = task.input.State.Public.Step
	}
	if bytes.Equal(result.Private, previous.Private) {
		record.Private = world.Value{Step: task.input.Private.Step}
	}
	const typicalHeaderBytes = 64
	size := typicalHeaderBytes + len(record.Public.Bytes) + len(record.Private.Bytes) + len(record.Output)
	return world.AppendRecord(make([]byte, 0, size), &record)
}

func (task *task) buildReport(err error) *pb.CallReport {
	report, usage := &pb.CallReport{CallId: task.id}, task.usage
	if failure, ok := errors.AsType[*model.Error](err); ok {
		report.Outcome, report.Error, usage = failure.Outcome, failure.Message, failure.Usage
		if failure.RetryAfter > 0 {
			report.RetryAfter = durationpb.New(failure.RetryAfter)
		}
		if failure.Outcome == pb.Outcome_OUTCOME_INVALID {
			report.Response = failure.Response
		}
	} else if err != nil {
		report.Outcome = pb.Outcome_OUTCOME_CANCELED
		report.Error = fmt.Sprintf("abandoned before the request was sent: %.200s", err)
	}
	if len(usage) > 0 {
		report.Usage = make(map[string]float64, len(usage))
		for _, entry := range usage {
			report.Usage[entry.Name] += entry.Amount
		}
	}
	return report
}
