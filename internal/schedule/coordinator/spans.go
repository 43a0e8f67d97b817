package coordinator

import (
	"time"

	"outstep/internal/pb"
	"outstep/internal/world"
)

const (
	maxSpanBatchBytes = 256 << 10
	// spanResendInterval is below the interval at which an idle feed repeats its progress.
	spanResendInterval = 400 * time.Millisecond
)

// spanQueue holds one shard's spans until its feed shows them saved. An applied proposal may have saved nothing: a
// sealed shard ignores it, and a rollback can lose it. Only the first batch is in flight, because a shard also ignores
// a span that arrives before its predecessor. The reused records of a fork use the same queue.
type spanQueue struct {
	// unencoded is scratch space of saveIdleSteps.
	unencoded []world.AgentStep
	batches   []spanBatch
	// proposal is 0 until the first batch has been proposed. From then on the batch is immutable.
	proposal  OperationID
	isApplied bool
	applyTime time.Duration
}

// spanBatch is applied atomically, so it is saved once lastStep is.
type spanBatch struct {
	records  []byte
	lastStep world.AgentStep
}

// spanCursor is an agent's state at one step of its latest idle period, at most agentValues.queuedClock.
type spanCursor struct {
	step     world.Step
	position world.Position
	period   world.IdlePeriod
	// savedPosition is the position at agentValues.clock, while that is within the period.
	savedPosition world.Position
	// pathBytes is what the period has taken from the path budget.
	pathBytes int32
}

func (cursor *spanCursor) advanceTo(step world.Step) {
	if step > cursor.step {
		cursor.position, cursor.period.Path = cursor.period.Path.Follow(cursor.position, step-cursor.step)
		cursor.step = step
	}
}

// appendSpans appends the records of the agent's idle steps after its cursor, up to last.Step.
func (table *valueTable) appendSpans(buffer []byte, last world.AgentStep) []byte {
	values := &table.agents[last.Agent]
	for cursor := &table.cursors[last.Agent]; values.queuedClock < last.Step; values.queuedClock = cursor.step {
		cursor.advanceTo(values.queuedClock + 1)
		span := world.Record{
			AgentStep: world.AgentStep{Agent: last.Agent, Step: cursor.step}, Position: cursor.position,
			Public: world.Value{Step: values.publicStep}, Private: world.Value{Step: values.private.Step},
			Idle: cursor.period,
		}
		if table.hasBirths() {
			span.ID = []byte(table.ids[last.Agent])
		}
		cursor.advanceTo(min(last.Step, span.Step.GetBlockStart()+world.SpanBlockSteps-1))
		span.IdleStepCount = cursor.step - span.Step + 1
		span.Idle.Path = span.Idle.Path[:len(span.Idle.Path)-len(cursor.period.Path)]
		buffer = world.AppendRecord(buffer, &span)
	}
	return buffer
}

// getOpenBatch returns the batch that takes the next record.
func (queue *spanQueue) getOpenBatch() *spanBatch {
	if count := len(queue.batches); count == 0 || count == 1 && queue.proposal != 0 ||
		len(queue.batches[count-1].records) >= maxSpanBatchBytes {
		queue.batches = append(queue.batches, spanBatch{})
	}
	return &queue.batches[len(queue.batches)-1]
}

func (queue *spanQueue) addSpans(values *valueTable, last world.AgentStep) {
	if last.Step <= values.agents[last.Agent].queuedClock {
		return // Two regions derived the steps, or a region and then the scoreboard.
	}
	batch := queue.getOpenBatch()
	batch.records, batch.lastStep = values.appendSpans(batch.records, last), last
}

func (core *Core) saveIdleSteps(run *activeRun, steps []world.AgentStep) {
	defer core.containPanic(run)
	values, feeds := run.load.values, run.load.feeds
	for _, last := range steps {
		queue := &feeds[last.Agent.GetShard(core.shardCount)].spans
		queue.unencoded = append(queue.unencoded, last)
	}
	// Shards share neither a queue nor an agent.
	core.execution.SelectExecutor(len(steps)).Run(core.shardCount, func(shard int) {
		queue := &feeds[shard].spans
		for index, last := range queue.unencoded {
			values.preloadCursors(queue.unencoded, index)
			queue.addSpans(values, last)
		}
		queue.unencoded = queue.unencoded[:0]
	})
	core.proposeNewBatches(run)
}

func (core *Core) proposeNewBatches(run *activeRun) {
	for shard := range run.load.feeds {
		if queue := &run.load.feeds[shard].spans; len(queue.batches) > 0 && queue.proposal == 0 {
			core.proposeSpans(run, shard)
		}
	}
}

// continueSpans proposes the next batch once the first is saved, or the first again if it may have been lost.
// It is called for each feed message of an open shard. wasSealed is set for the first message after a reopening.
func (core *Core) continueSpans(run *activeRun, shard int, wasSealed bool) {
	queue := &run.load.feeds[shard].spans
	if len(queue.batches) == 0 {
		return
	}
	if last := queue.batches[0].lastStep; run.load.values.agents[last.Agent].clock >= last.Step {
		queue.batches[0], queue.batches = spanBatch{}, queue.batches[1:]
	} else if !wasSealed && (!queue.isApplied || core.now < queue.applyTime+spanResendInterval) {
		return
	}
	core.cancelOperation(queue.proposal)
	queue.proposal, queue.isApplied = 0, false
	if len(queue.batches) > 0 {
		core.proposeSpans(run, shard)
	}
}

func (core *Core) proposeSpans(run *activeRun, shard int) {
	queue := &run.load.feeds[shard].spans
	save := &pb.SaveRecords{Batches: []*pb.RecordBatch{{
		RunUid: uint64(run.uid), Generation: run.load.generation.GetId(), Records: queue.batches[0].records,
	}}}
	command := &pb.Command{Kind: &pb.Command_SaveRecords{SaveRecords: save}}
	core.repeatUntilAnswered(run.load, Operation{Kind: Propose, Shard: shard, Command: command}, func(OperationEnded) {
		queue.isApplied, queue.applyTime = true, core.now
	})
	queue.proposal = core.lastOperationID
}
