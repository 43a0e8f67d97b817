package coordinator

import (
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"outstep/internal/analysis/workload"
	"outstep/internal/forkjoin"
	"outstep/internal/pb"
	"outstep/internal/schedule/scoreboard"
	"outstep/internal/world"
)

const (
	// A call takes 0.5 to 1.5 times meanCallTicks, and its record is saved saveTicks later.
	meanCallTicks, saveTicks     = 1000, 3
	slotsPerWorker, runsPerGroup = 13, 20
	// A feed of one of many runs collects steps for feedTicks times the number of shards.
	feedTicks, minPacedRunCount = 70, 64
	warmupTicks, windowTicks    = 15_000, 10_000
)

// BenchmarkManyRuns times the Core alone while every slot is busy with calls of about a second. Use -benchtime 1x.
func BenchmarkManyRuns(b *testing.B) {
	for _, size := range []struct{ runCount, agentCount, workerCount int }{
		{1, 200_000, 4000}, {50, 4000, 4000}, {1000, 200, 400}, {1000, 200, 4000},
	} {
		b.Run(fmt.Sprintf("runs=%d/workers=%d", size.runCount, size.workerCount), func(b *testing.B) {
			for b.Loop() {
				cluster := newModelCluster(b, size.workerCount)
				for range size.runCount {
					cluster.submitRun(size.agentCount, func(*pb.Run) {})
				}
				cluster.measureWindow(b)
			}
		})
	}
}

// BenchmarkStudio is BenchmarkManyRuns for 1,000 towns of uneven sizes in 50 groups, on three shards and several cores.
func BenchmarkStudio(b *testing.B) {
	for b.Loop() {
		cluster := newShardedCluster(b, 4000, 3, func(config *Config) { config.Execution.Executor = forkjoin.Run })
		cluster.submitTowns(1000, 200)
		cluster.measureWindow(b)
	}
}

func (cluster *modelCluster) measureWindow(b *testing.B) {
	cluster.runTicks(warmupTicks)
	cluster.coreDuration, cluster.forkDuration, cluster.maxDuration = 0, 0, 0
	cluster.callCount, cluster.cancelCount, cluster.commandBytes = 0, 0, 0
	cluster.runTicks(windowTicks)
	callCount := float64(cluster.callCount)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(cluster.reportTicks), "report-ms")
	b.ReportMetric(cluster.coreDuration.Seconds()*1e6/callCount, "µs/step")
	b.ReportMetric((cluster.coreDuration-cluster.forkDuration).Seconds()*1e6/callCount, "serial-µs/step")
	b.ReportMetric(cluster.maxDuration.Seconds()*1000, "max-decide-ms")
	b.ReportMetric(callCount/(windowTicks*tickDuration).Seconds(), "calls/s")
	b.ReportMetric(float64(cluster.cancelCount)/callCount, "cancels/step")
	b.ReportMetric(float64(cluster.commandBytes)/callCount, "catalog-B/step")
}

// modelCluster drives a Core in virtual time.
type modelCluster struct {
	testing.TB
	core   *Core
	random *rand.Rand
	tick   int
	// wheel has what is due at each tick.
	wheel       [2 * meanCallTicks]dueEvents
	runs        []*modelRun
	workers     []modelWorker
	reportTicks int
	// events wait for nextDecisionTick.
	events           []Event
	nextDecisionTick int
	// onOutput, unless nil, sees every output.
	onOutput func(*Output)

	coreDuration, forkDuration, maxDuration time.Duration
	callCount, cancelCount, commandBytes    int
}

type dueEvents struct {
	events           []Event
	responses, saves []modelCall
	// These send what they have collected.
	workers []SessionID
	feeds   []*modelFeed
}

type modelWorker struct {
	runningCount int
	waiting      []modelCall
	reports      []*pb.CallReport
}

type modelCall struct {
	run     *modelRun
	step    world.AgentStep
	session SessionID
	id      uint64
}

type modelRun struct {
	uid        world.RunUID
	agentCount int
	// Without a trace, the agents stand in a row, and each sees two others.
	trace      *workload.Trace
	feeds      []modelFeed
	generation uint64
}

type modelFeed struct {
	run            *modelRun
	operation      OperationID
	savedStepCount int64
	unsent         []SavedStep
}

func newModelCluster(tb testing.TB, workerCount int) *modelCluster {
	return newShardedCluster(tb, workerCount, 1, func(*Config) {})
}

func newShardedCluster(tb testing.TB, workerCount, shardCount int, edit func(*Config)) *modelCluster {
	cluster := &modelCluster{TB: tb, random: rand.New(rand.NewPCG(1, 2))}
	config := Config{
		ShardCount: shardCount, Logger: slog.New(slog.DiscardHandler),
		Execution:         scoreboard.Execution{WorkLimit: scoreboard.DefaultWorkLimit},
		GetNeighborBuffer: func() []world.Neighbor { return *replayBuffers.Get().(*[]world.Neighbor) },
	}
	edit(&config)
	if executor := config.Execution.Executor; executor != nil {
		var depth atomic.Int32
		config.Execution.Executor = func(taskCount int, runTask func(index int)) {
			if startTime := time.Now(); depth.Add(1) == 1 {
				defer func() { cluster.forkDuration += time.Since(startTime) }()
			}
			defer depth.Add(-1)
			executor(taskCount, runTask)
		}
	}
	cluster.core = New(config)
	cluster.workers = make([]modelWorker, workerCount)
	for worker := range uint64(workerCount) {
		announcement := &pb.Announcement{WorkerId: worker + 1, SlotCount: slotsPerWorker}
		cluster.postEvent(SessionOpened{SessionID(worker), &pb.WorkerMessage{Announcement: announcement}})
	}
	return cluster
}

func (cluster *modelCluster) getDue(delayTicks int) *dueEvents {
	return &cluster.wheel[(cluster.tick+delayTicks)%len(cluster.wheel)]
}

func (cluster *modelCluster) postEvent(event Event) {
	cluster.getDue(1).events = append(cluster.getDue(1).events, event)
}

func (cluster *modelCluster) submitRun(agentCount int, edit func(*pb.Run)) *modelRun {
	run := &modelRun{uid: world.RunUID(len(cluster.runs) + 1), agentCount: agentCount}
	entry := &pb.Run{Uid: uint64(run.uid), Name: fmt.Sprint("run-", run.uid), State: running, Spec: &pb.RunSpec{
		Steps: 1000, AgentCount: int32(agentCount), Width: int64(4 * agentCount), Height: 1, Radius: 4, MaxSkew: 8,
		Model: &pb.Model{Urls: []string{"http://model/step"}},
	}}
	edit(entry)
	run.feeds = slices.Repeat([]modelFeed{{run: run}}, cluster.core.shardCount)
	cluster.runs = append(cluster.runs, run)
	cluster.postEvent(PutRequested{Entry: entry})
	return run
}

// submitTowns gives the runs a quarter to four times agentCount agents.
func (cluster *modelCluster) submitTowns(runCount, agentCount int) {
	const sizeCount = 9
	var specs [sizeCount]*pb.RunSpec
	var traces [sizeCount]*workload.Trace
	for index := range sizeCount {
		count := int(float64(agentCount) * math.Exp2(float64(index)/2-2))
		side := int(200_000 * math.Sqrt(float64(count)/20_000))
		specs[index], traces[index] = loadTrace(cluster, "town.yaml", "steps=100",
			fmt.Sprint("agents.generate.count=", count), fmt.Sprint("model.stub.venues=", max(1, count/20)),
			fmt.Sprint("world.width=", side), fmt.Sprint("world.height=", side))
	}
	for index := range runCount {
		trace := traces[index%sizeCount]
		cluster.submitRun(trace.AgentCount, func(entry *pb.Run) {
			entry.Spec = proto.CloneOf(specs[index%sizeCount])
			entry.Spec.Group = fmt.Sprint("group-", index/runsPerGroup)
			entry.Spec.Model.Urls = []string{"http://a/step", "http://b/step", "http://c/step", "http://d/step"}
			entry.Spec.Model.CallsPerEndpoint = 100_000
		}).trace = trace
	}
}

func (run *modelRun) buildStep(step world.AgentStep) SavedStep {
	saved := SavedStep{
		AgentStep: step, Position: world.Position{X: 4 * int32(step.Agent)},
		Private: world.Value{Step: step.Step, Bytes: replayValue},
	}
	if run.trace != nil {
		frame := run.trace.GetFrame(step.Step)
		saved.Position, saved.Public.Step = frame.Positions[step.Agent], frame.PublicSteps[step.Agent]
		saved.Public.Bytes, saved.Latency = replayValue, meanCallTicks*tickDuration
	}
	return saved
}

func (cluster *modelCluster) runTicks(count int) {
	for range count {
		cluster.tick++
		cluster.events = append(cluster.events, cluster.takeEvents()...)
		if cluster.tick >= cluster.nextDecisionTick {
			cluster.makeDecision()
		}
	}
}

func (cluster *modelCluster) makeDecision() {
	now, startTime := time.Duration(cluster.tick)*tickDuration, time.Now()
	for _, event := range cluster.events {
		cluster.core.Handle(now, event)
	}
	output := cluster.core.Decide(now)
	if deadline, ok := cluster.core.GetDeadline(); !ok || deadline > 0 {
		cluster.nextDecisionTick = cluster.tick + int(output.ReportInterval/40/tickDuration)
	}
	cluster.coreDuration += time.Since(startTime)
	cluster.maxDuration, cluster.events = max(cluster.maxDuration, time.Since(startTime)), nil
	cluster.executeOutput(&output)
}

func (cluster *modelCluster) takeEvents() []Event {
	due := cluster.getDue(0)
	cluster.getDue(saveTicks).saves = due.responses
	for _, call := range due.responses {
		worker := &cluster.workers[call.session]
		report := &pb.CallReport{CallId: call.id, LatencyMicroseconds: (meanCallTicks * tickDuration).Microseconds()}
		if worker.reports = append(worker.reports, report); len(worker.reports) == 1 {
			sending := cluster.getDue(cluster.reportTicks)
			sending.workers = append(sending.workers, call.session)
		}
		worker.runningCount--
		cluster.startCalls(worker)
	}
	for _, call := range due.saves {
		feed := &call.run.feeds[call.step.Agent.GetShard(len(call.run.feeds))]
		if feed.unsent = append(feed.unsent, call.run.buildStep(call.step)); len(feed.unsent) == 1 {
			sending := cluster.getDue(feedTicks * len(call.run.feeds) * min(1, len(cluster.runs)/minPacedRunCount))
			sending.feeds = append(sending.feeds, feed)
		}
	}
	events := due.events
	for _, id := range due.workers {
		events = append(events, MessageReceived{id, &pb.WorkerMessage{Reports: cluster.workers[id].reports}})
		cluster.workers[id].reports = nil
	}
	for _, feed := range due.feeds {
		feed.savedStepCount += int64(len(feed.unsent))
		progress := &pb.Progress{Generation: feed.run.generation, SavedSteps: feed.savedStepCount}
		events, feed.unsent = append(events, StepsReceived{feed.operation, feed.unsent, progress, nil}), nil
	}
	*due = dueEvents{}
	return events
}

func (cluster *modelCluster) startCalls(worker *modelWorker) {
	for ; worker.runningCount < slotsPerWorker && len(worker.waiting) > 0; worker.waiting = worker.waiting[1:] {
		due := cluster.getDue(meanCallTicks/2 + cluster.random.IntN(meanCallTicks))
		due.responses = append(due.responses, worker.waiting[0])
		worker.runningCount++
		cluster.callCount++
	}
}

func (cluster *modelCluster) executeOutput(output *Output) {
	if cluster.onOutput != nil {
		cluster.onOutput(output)
	}
	cluster.reportTicks = int(output.ReportInterval / tickDuration)
	cluster.cancelCount += len(output.Cancels)
	for index := range output.Tasks {
		task := &output.Tasks[index]
		worker, run := &cluster.workers[task.Session], cluster.runs[task.Run-1]
		worker.waiting = append(worker.waiting, modelCall{run, task.AgentStep, task.Session, uint64(task.Call)})
		cluster.startCalls(worker)
		replayBuffers.Put(new(task.Neighbors[:0]))
	}
	for _, command := range output.Commands {
		cluster.commandBytes += proto.Size(command)
		cluster.postEvent(CommandApplied{})
	}
	for _, operation := range output.Operations {
		run := cluster.runs[max(operation.Run, 1)-1] // A proposal names no run.
		result := OperationEnded{Operation: operation.ID, Progress: &pb.Progress{}}
		switch operation.Kind {
		case Follow:
			run.feeds[operation.Shard].operation = operation.ID
			continue
		case ReadIDs:
			result.IDs = make([]string, run.agentCount)
		case Load:
			result.Mirror = cluster.loadMirror(run, operation)
		}
		cluster.postEvent(result)
	}
}

func (cluster *modelCluster) loadMirror(run *modelRun, operation Operation) *Mirror {
	mirror := NewMirror(operation.Mirror)
	run.generation = operation.Mirror.Generation
	for shard := range run.feeds {
		var steps []SavedStep
		for agent := shard; agent < run.agentCount; agent += len(run.feeds) {
			steps = append(steps, run.buildStep(world.AgentStep{Agent: world.AgentIndex(agent)}))
		}
		require.NoError(cluster, mirror.ApplySteps(shard, steps, &pb.Progress{Generation: run.generation}))
	}
	require.NoError(cluster, mirror.Finish(operation))
	return mirror
}
