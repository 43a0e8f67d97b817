package lockstep

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"sync"

	"outstep/internal/world"
)

// A batch is checked once it has this many records or bytes.
const (
	maxBatchRecords = 256
	maxBatchBytes   = 64 << 10
)

// batchesPerCore keeps the cores busy while the caller waits for one, and the caller while a step is indexed.
const batchesPerCore = 4

// GCPercent is the garbage collection target of a process that verifies. The default would double the memory of the
// snapshots, although they hold few pointers and so are cheap to scan.
const GCPercent = 25

// Verifier checks a saved history: it is complete, every step was computed from
// the lockstep input, and every move is legal. With a Model, it also compares
// every byte with the model's response. It must not be used after it returns an error.
//
// Records are checked concurrently as they arrive, and then dropped. Step s needs every agent's position and public
// value of step s-1, so those are held for two steps. A private value is needed only by its own agent's next step,
// whose check overwrites it. So the verifier holds at most two snapshots, and one if private values dominate.
type Verifier struct {
	config   Config
	expected world.AgentStep
	// While states[s % 2] is filled, the checks of step s read the other one through getPrevious.
	states      [2][]world.Agent
	getPrevious func() *Snapshot
	// positions belongs to the expected step, and lets it be indexed before its checks have filled states.
	positions []world.Position
	// privateValues holds each agent's latest checked value, which states omits.
	privateValues [][]byte

	// Each batch is being filled as current, being checked, or idle.
	current          *batch
	idleBatches      chan *batch
	batchRecordCount int
	checks           sync.WaitGroup

	// mutex guards the failure of the lowest agent. Batches start in order and always finish,
	// so once checks has ended, every lower agent has passed.
	mutex       sync.Mutex
	failure     error
	failedAgent world.AgentIndex
}

// batch holds consecutive records of one step.
type batch struct {
	// ctx is that of the latest record.
	ctx     context.Context
	records []world.Record
	// values holds the bytes of records contiguously, which spares AddRecord a cache miss for each value.
	values []byte
	input  Input
}

// NewVerifier returns a verifier for the agents with ids, which are in id order.
func NewVerifier(config Config, ids []string) *Verifier {
	batchCount := min(cmp.Or(config.Concurrency, batchesPerCore*runtime.GOMAXPROCS(0)), len(ids))
	verifier := &Verifier{
		config: config, expected: world.AgentStep{Step: config.FirstStep}, privateValues: make([][]byte, len(ids)),
		idleBatches: make(chan *batch, batchCount), batchRecordCount: min(len(ids)/batchCount, maxBatchRecords),
	}
	for range batchCount {
		verifier.idleBatches <- &batch{records: make([]world.Record, 0, max(verifier.batchRecordCount, 1))}
	}
	for index := range verifier.states {
		verifier.states[index] = make([]world.Agent, len(ids))
		for agent, id := range ids {
			verifier.states[index][agent].ID = id
		}
	}
	return verifier
}

// AddRecord copies the next resolved record of the history, which is ordered by
// step and then id and starts with the initial records. A *Difference may name a
// record that was added earlier.
func (verifier *Verifier) AddRecord(ctx context.Context, record *world.Record) error {
	if record.AgentStep != verifier.expected {
		detail := fmt.Sprintf("found step %d of agent index %d instead", record.Step, record.Agent)
		return verifier.reportMissingRecord(detail)
	}
	step, states := record.Step, verifier.states[record.Step%2]
	verifier.expected.Agent++
	endsStep := int(verifier.expected.Agent) == len(states)
	if record.Agent == 0 {
		verifier.positions = make([]world.Position, len(states))
	}
	verifier.positions[record.Agent] = record.Position
	if step == verifier.config.FirstStep {
		verifier.storeState(record)
	} else if isFull := verifier.appendToBatch(ctx, record); isFull || endsStep {
		if verifier.getFailure() != nil || ctx.Err() != nil {
			return cmp.Or(verifier.WaitForChecks(), ctx.Err())
		}
		verifier.startCheck()
	}
	if !endsStep {
		return nil
	}
	positions := verifier.positions
	getSnapshot := sync.OnceValue(func() *Snapshot {
		return &Snapshot{step, states, verifier.config, NewGrid(verifier.config.Rules, positions)}
	})
	go getSnapshot() // The caller reads on meanwhile.
	err := verifier.WaitForChecks()
	verifier.expected, verifier.getPrevious = world.AgentStep{Step: step + 1}, getSnapshot
	return err
}

// Finish requires every step up to lastStep and no partial step.
func (verifier *Verifier) Finish(lastStep world.Step) error {
	if verifier.expected.Step <= lastStep || verifier.expected.Agent != 0 {
		return verifier.reportMissingRecord("the history ends before it")
	}
	return nil
}

// WaitForChecks returns the first failure of the checks that have started. No Model call is in progress afterwards.
func (verifier *Verifier) WaitForChecks() error {
	verifier.checks.Wait()
	return verifier.getFailure()
}

func (verifier *Verifier) reportMissingRecord(detail string) error {
	if verifier.current != nil {
		verifier.startCheck()
	}
	if err := verifier.WaitForChecks(); err != nil {
		return err
	}
	missing := verifier.expected
	return &Difference{verifier.states[0][missing.Agent].ID, missing.Step, "record is missing: " + detail}
}

// appendToBatch reports whether the batch is full. A model call that mostly waits gets its own batch.
func (verifier *Verifier) appendToBatch(ctx context.Context, record *world.Record) (isFull bool) {
	if verifier.current == nil {
		verifier.current = <-verifier.idleBatches
	}
	batch := verifier.current
	batch.ctx, batch.records = ctx, append(batch.records, world.Record{
		AgentStep: record.AgentStep, Position: record.Position, InputDigest: record.InputDigest,
		Public:  world.Value{Bytes: batch.copyValue(record.Public.Bytes)},
		Private: world.Value{Bytes: batch.copyValue(record.Private.Bytes)},
		Output:  batch.copyValue(record.Output),
	})
	return len(batch.records) >= verifier.batchRecordCount || len(batch.values) >= maxBatchBytes ||
		verifier.config.Concurrency > 0 && verifier.config.callsModel(record.AgentStep)
}

func (batch *batch) copyValue(value []byte) []byte {
	offset := len(batch.values)
	batch.values = append(batch.values, getValueOrNull(value)...)
	return batch.values[offset:]
}

func (verifier *Verifier) startCheck() {
	batch := verifier.current
	verifier.current = nil
	verifier.checks.Go(func() {
		previous := verifier.getPrevious()
		for index := range batch.records {
			record := &batch.records[index]
			previous.BuildInput(&batch.input, record.Agent)
			batch.input.Request.Agent.Private = verifier.privateValues[record.Agent]
			if err := checkRecord(batch.ctx, &verifier.config, &batch.input, record); err != nil {
				verifier.recordFailure(record.Agent, err)
				break
			}
			verifier.storeState(record)
		}
		clear(batch.records) // They may refer to arrays that values has outgrown.
		batch.records, batch.values = batch.records[:0], batch.values[:0]
		verifier.idleBatches <- batch
	})
}

func (verifier *Verifier) storeState(record *world.Record) {
	state, private := &verifier.states[record.Step%2][record.Agent], &verifier.privateValues[record.Agent]
	state.Position, state.Public = record.Position, overwriteValue(state.Public, record.Public.Bytes)
	*private = overwriteValue(*private, record.Private.Bytes)
}

func (verifier *Verifier) recordFailure(agent world.AgentIndex, err error) {
	verifier.mutex.Lock()
	defer verifier.mutex.Unlock()
	if verifier.failure == nil || agent < verifier.failedAgent {
		verifier.failure, verifier.failedAgent = err, agent
	}
}

func (verifier *Verifier) getFailure() error {
	verifier.mutex.Lock()
	defer verifier.mutex.Unlock()
	return verifier.failure
}

// overwriteValue returns a copy of value, or null for an absent one. It reuses buffer unless that would waste memory.
func overwriteValue(buffer, value []byte) []byte {
	const allowedWasteBytes = 256
	value = getValueOrNull(value)
	if cap(buffer) < len(value) || cap(buffer) > len(value)*5/4+allowedWasteBytes {
		buffer = nil
	}
	return append(buffer[:0], value...)
}
