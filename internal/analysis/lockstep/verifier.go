package lockstep

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"sync"

	"golang.org/x/sys/cpu"

	"outstep/internal/world"
)

// A batch is checked once it has this many records or bytes.
const (
	maxBatchRecords = 256
	maxBatchBytes   = 64 << 10
)

// batchesPerCore buffers enough records that the checks continue while AddRecord waits for a free batch,
// and that AddRecord continues while the checks wait for a step's grid.
const batchesPerCore = 4

// GCPercent is the garbage collection target of a process that verifies. The default would double the memory of the
// snapshots, although they hold few pointers and so are cheap to scan.
const GCPercent = 25

// Verifier checks a saved history: it is complete, exactly the steps that lockstep makes idle are idle and
// follow their path, every other step was computed from the lockstep input, and every move is legal. With a Model,
// it also compares every byte with the model's response. It must not be used after it returns an error.
//
// Records are checked concurrently as they arrive, and then dropped. Step s needs every agent's position and public
// value of step s-1, so those are held for two steps. A private value is needed only by its own agent's next step,
// whose check overwrites it. So the verifier holds at most two snapshots, and one if private values dominate.
type Verifier struct {
	config Config
	// While states[s % 2] is filled, the checks of step s read the other one through getPrevious.
	states        [2]visibleStates
	getPrevious   func() *Snapshot
	privateStates []privateState
	effects       *Effects

	// Checks read the fields above for each record, and AddRecord writes those below.
	_        cpu.CacheLinePad
	expected world.AgentStep
	// positions belongs to the expected step, and lets it be indexed before its checks have filled states.
	positions []world.Position
	// callCount is the number of checked records so far that are not idle.
	callCount int64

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

// visibleStates holds one step of every agent, without private values.
type visibleStates struct {
	agents       []world.Agent
	hasNewPublic []bool
}

// NewVerifier returns a verifier for the agents with ids, which are in id order.
func NewVerifier(config Config, ids []string) *Verifier {
	batchCount := min(cmp.Or(config.Concurrency, batchesPerCore*runtime.GOMAXPROCS(0)), len(ids))
	verifier := &Verifier{
		config: config, expected: world.AgentStep{Step: config.FirstStep},
		getPrevious: func() *Snapshot { return nil }, privateStates: make([]privateState, len(ids)),
		effects:     newEmptyEffects(&config, ids),
		idleBatches: make(chan *batch, batchCount), batchRecordCount: min(len(ids)/batchCount, maxBatchRecords),
	}
	for range batchCount {
		verifier.idleBatches <- &batch{records: make([]batchRecord, 0, max(verifier.batchRecordCount, 1))}
	}
	for index := range verifier.states {
		verifier.states[index] = visibleStates{make([]world.Agent, len(ids)), make([]bool, len(ids))}
		for agent, id := range ids {
			verifier.states[index].agents[agent].ID = id
		}
	}
	return verifier
}

// AddRecord copies the next record of the history, which has one for each step and agent, is ordered by step and then
// id, and starts with resolved records. A later one may have its values as stored: omitted, or as a delta.
// A *Difference may name a record that was added earlier.
func (verifier *Verifier) AddRecord(ctx context.Context, record *world.Record) error {
	if record.AgentStep != verifier.expected {
		detail := fmt.Sprintf("found step %d of agent index %d instead", record.Step, record.Agent)
		return verifier.reportMissingRecord(detail)
	}
	step, states := record.Step, &verifier.states[record.Step%2]
	verifier.expected.Agent++
	endsStep := int(verifier.expected.Agent) == len(states.agents)
	if record.Agent == 0 {
		verifier.positions = make([]world.Position, len(states.agents))
	}
	verifier.positions[record.Agent] = record.Position
	verifier.effects.AddRecord(record)
	isFull := verifier.appendToBatch(ctx, record)
	if isFull || endsStep {
		if verifier.getFailure() != nil || ctx.Err() != nil {
			return cmp.Or(verifier.WaitForChecks(), ctx.Err())
		}
		verifier.startCheck()
	}
	if !endsStep {
		return nil
	}
	positions, attributes := verifier.positions, verifier.effects.nextAttributes
	wakeTest := WakeTest{HasNewPublic: states.hasNewPublic, Effects: verifier.effects}
	if previous := verifier.getPrevious(); previous != nil {
		wakeTest.Previous = previous.wakeTest.Current
	}
	getSnapshot := sync.OnceValue(func() *Snapshot {
		wakeTest.Current = NewGrid(verifier.config.Rules, positions).WithAttributes(attributes)
		return newSnapshot(verifier.config, step, states.agents, wakeTest)
	})
	go getSnapshot() // The caller reads on meanwhile.
	if err := verifier.WaitForChecks(); err != nil {
		return err
	}
	verifier.effects.EndStep()
	verifier.expected, verifier.getPrevious = world.AgentStep{Step: step + 1}, getSnapshot
	return nil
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
	return &Difference{verifier.states[0].agents[missing.Agent].ID, missing.Step, "record is missing: " + detail}
}

// appendToBatch reports whether the batch is full. A model call that mostly waits gets its own batch.
func (verifier *Verifier) appendToBatch(ctx context.Context, record *world.Record) (isFull bool) {
	if verifier.current == nil {
		verifier.current = <-verifier.idleBatches
	}
	batch, config, callsModel := verifier.current, &verifier.config, false
	hasResponse := !record.IsSpan() && !record.IsSkipped()
	if config.Model != nil && hasResponse && record.Step > max(config.FirstStep, config.LastTrustedStep) {
		callsModel = config.IsSelected == nil || config.IsSelected(verifier.callCount)
		verifier.callCount++
	}
	batch.ctx = ctx
	batch.appendRecord(record, callsModel)
	return len(batch.records) >= verifier.batchRecordCount || len(batch.values) >= maxBatchBytes ||
		config.Concurrency > 0 && callsModel
}

func (verifier *Verifier) startCheck() {
	batch := verifier.current
	verifier.current = nil
	verifier.checks.Go(func() {
		verifier.checkBatch(batch)
		verifier.idleBatches <- batch
	})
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
