package coordinator

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/analysis/workload"
	"outstep/internal/cli/scenario"
	"outstep/internal/pb"
	"outstep/internal/schedule/scoreboard"
	"outstep/internal/world"
)

const (
	replayShardCount, replayWorkerCount, replaySlotCount = 6, 48, 512
	// A call or a proposal takes 1 to 2 times minDelayTicks. Each tick has one Decide.
	minDelayTicks = 20
	tickDuration  = time.Millisecond
)

var (
	replayValue   = fmt.Appendf(nil, "%100d", 0)
	replayBuffers = sync.Pool{New: func() any { return new([]world.Neighbor) }}
)

func loadTrace(tb testing.TB, path string, overrides ...string) (*pb.RunSpec, *workload.Trace) {
	loaded, err := scenario.Load("../../../examples/"+path, overrides...)
	require.NoError(tb, err)
	trace, err := workload.GenerateTrace(loaded.Spec, loaded.Agents)
	require.NoError(tb, err)
	return loaded.Spec, trace
}

// replay drives a Core in virtual time, with workers and shards that follow a trace.
type replay struct {
	testing.TB
	core   *Core
	trace  *workload.Trace
	random *rand.Rand
	tick   int
	// arrivals is a timing wheel.
	arrivals   [2 * minDelayTicks]arrivals
	feeds      [replayShardCount]OperationID
	savedSteps [replayShardCount]int64
	idleSteps  [replayShardCount]int64
	generation uint64
	regions    map[uint64]*scoreboard.Region
	// onOutput, unless nil, sees every output.
	onOutput func(*Output)

	loadDuration, handleDuration, forkDuration time.Duration
	decideDurations                            []time.Duration
	initialHeapBytes, heapBytes                int64
}

type arrivals struct {
	events  []Event
	reports [replayWorkerCount][]*pb.CallReport
	records [replayShardCount][]byte
}

func measureHeapBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func newReplay(tb testing.TB, spec *pb.RunSpec, trace *workload.Trace, execution scoreboard.Execution) *replay {
	r := &replay{TB: tb, trace: trace, random: rand.New(rand.NewPCG(1, 2)), initialHeapBytes: measureHeapBytes()}
	executor := execution.Executor
	execution.Executor = func(taskCount int, runTask func(index int)) {
		startTime := time.Now()
		executor.Run(taskCount, runTask)
		r.forkDuration += time.Since(startTime)
	}
	r.core = New(Config{
		ShardCount: replayShardCount, Runs: []*pb.Run{{Uid: runUID, State: running, Spec: spec}},
		Logger: slog.New(slog.DiscardHandler), Execution: execution,
		GetNeighborBuffer: func() []world.Neighbor { return *replayBuffers.Get().(*[]world.Neighbor) },
	})
	for worker := range uint64(replayWorkerCount) {
		announcement := &pb.Announcement{WorkerId: worker + 1, SlotCount: replaySlotCount}
		r.postEvent(SessionOpened{SessionID(worker), &pb.WorkerMessage{Announcement: announcement}})
	}
	return r
}

func (r *replay) getArrivals(delayTicks int) *arrivals {
	return &r.arrivals[(r.tick+delayTicks)%len(r.arrivals)]
}

func (r *replay) drawArrivals() *arrivals {
	return r.getArrivals(minDelayTicks + r.random.IntN(minDelayTicks))
}

func (r *replay) postEvent(event Event) {
	r.getArrivals(1).events = append(r.getArrivals(1).events, event)
}

func (r *replay) runToCompletion() {
	run := r.core.runs[runUID]
	for lastEventTick := 0; run.load.phase != phaseEnded; {
		r.tick++
		events := r.takeEvents()
		output := r.runCore(events)
		require.NoError(r, output.Rollbacks)
		if deadline, ok := r.core.GetDeadline(); len(events) > 0 || ok && deadline == 0 {
			lastEventTick = r.tick
		} else if r.tick > lastEventTick+100_000 {
			r.Fatal("the run has stalled")
		}
		r.executeOutput(&output)
		if r.heapBytes == 0 && r.savedSteps[0]*2*replayShardCount > int64(r.trace.AgentCount)*int64(r.trace.LastStep) {
			r.heapBytes = measureHeapBytes()
		}
	}
}

func (r *replay) runCore(events []Event) Output {
	now, startTime := time.Duration(r.tick)*tickDuration, time.Now()
	for _, event := range events {
		r.core.Handle(now, event)
	}
	handleDuration := time.Since(startTime)
	output := r.core.Decide(now)
	r.handleDuration += handleDuration
	r.decideDurations = append(r.decideDurations, time.Since(startTime)-handleDuration)
	return output
}

func (r *replay) takeEvents() []Event {
	due := *r.getArrivals(0)
	*r.getArrivals(0) = arrivals{}
	for session, reports := range due.reports {
		if len(reports) > 0 {
			due.events = append(due.events, MessageReceived{SessionID(session), &pb.WorkerMessage{Reports: reports}})
		}
	}
	for shard, records := range due.records {
		steps, err := AppendSteps(nil, records)
		require.NoError(r, err)
		for index := range steps {
			saved := &steps[index]
			r.savedSteps[shard] += int64(max(saved.IdleStepCount, 1))
			r.idleSteps[shard] += int64(saved.IdleStepCount)
			for step := saved.Step; step <= saved.getLastStep(); step++ {
				if isIdle := r.trace.GetFrame(step).Kinds[saved.Agent].IsIdle(); isIdle != (saved.IdleStepCount > 0) {
					r.Fatalf("step %d of agent %d: expected idle = %t", step, saved.Agent, isIdle)
				}
			}
		}
		if len(steps) > 0 {
			due.events = append(due.events, StepsReceived{r.feeds[shard], steps, &pb.Progress{
				Generation: r.generation, SavedSteps: r.savedSteps[shard], IdleSteps: r.idleSteps[shard],
			}, nil})
		}
	}
	return due.events
}

func (r *replay) executeOutput(output *Output) {
	if r.onOutput != nil {
		r.onOutput(output)
	}
	for index := range output.Tasks {
		task, due := &output.Tasks[index], r.drawArrivals()
		due.reports[task.Session] = append(due.reports[task.Session], &pb.CallReport{CallId: uint64(task.Call)})
		records := &due.records[task.Agent.GetShard(replayShardCount)]
		*records = r.appendRecord(*records, task.AgentStep)
		replayBuffers.Put(new(task.Neighbors[:0]))
	}
	for range output.Commands {
		r.postEvent(CommandApplied{})
	}
	for _, operation := range output.Operations {
		result := OperationEnded{Operation: operation.ID, Progress: &pb.Progress{}}
		switch operation.Kind {
		case Follow:
			r.feeds[operation.Shard] = operation.ID
			continue
		case ReadIDs:
			result.IDs = make([]string, r.trace.AgentCount)
		case Load:
			result.Mirror = r.loadMirror(operation)
		case UpdateRegion:
			result.Report = r.updateRegion(operation.Update)
		default:
			for _, batch := range operation.Command.GetSaveRecords().GetBatches() {
				records := &r.drawArrivals().records[operation.Shard]
				*records = append(*records, batch.GetRecords()...)
			}
		}
		r.postEvent(result)
	}
}

// allowRegions gives the Core other servers, whose work is not timed.
func (r *replay) allowRegions() {
	r.regions, r.core.regionNodes = map[uint64]*scoreboard.Region{}, []uint64{2, 3, 4, 5, 6}
}

func (r *replay) updateRegion(update *pb.RegionUpdate) *pb.RegionReport {
	if config := update.Config; config != nil {
		execution := scoreboard.Execution{WorkLimit: scoreboard.DefaultWorkLimit}
		r.regions[update.RegionId] = scoreboard.NewRegion(config, config.Spec.GetRules(), r.trace.AgentCount, execution)
	}
	report, err := r.regions[update.RegionId].ApplyUpdate(update)
	require.NoError(r, err)
	return report
}

func (r *replay) loadMirror(operation Operation) *Mirror {
	var records [replayShardCount][]byte
	for agent := range world.AgentIndex(r.trace.AgentCount) {
		shard := agent.GetShard(replayShardCount)
		records[shard] = r.appendRecord(records[shard], world.AgentStep{Agent: agent})
	}
	mirror := NewMirror(operation.Mirror)
	r.generation = operation.Mirror.Generation
	for shard := range records {
		steps, err := AppendSteps(nil, records[shard])
		require.NoError(r, err)
		startTime := time.Now()
		require.NoError(r, mirror.ApplySteps(shard, steps, &pb.Progress{Generation: r.generation}))
		if mirror.IsCaughtUp(r.generation) {
			require.NoError(r, mirror.Finish(operation))
		}
		r.loadDuration += time.Since(startTime)
	}
	r.forkDuration = 0
	return mirror
}

func (r *replay) appendRecord(buffer []byte, step world.AgentStep) []byte {
	frame := r.trace.GetFrame(step.Step)
	return world.AppendRecord(buffer, &world.Record{
		AgentStep: step, Position: frame.Positions[step.Agent], Idle: r.trace.BuildIdlePeriod(step),
		Public:  world.Value{Step: frame.PublicSteps[step.Agent], Bytes: replayValue[:40]},
		Private: world.Value{Step: step.Step, Bytes: replayValue},
	})
}
