package coordinator

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/schedule/scoreboard"
	"outstep/internal/world"
)

const (
	// A call takes 0.5 to 1.5 times meanCallTicks, and its record is saved saveTicks later.
	meanCallTicks, saveTicks = 1000, 3
	slotsPerWorker           = 13
	// A feed of one of many runs collects steps for feedTicks, as that of one of three shards does.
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
				cluster.runTicks(warmupTicks)
				cluster.coreDuration, cluster.callCount, cluster.commandBytes = 0, 0, 0
				cluster.runTicks(windowTicks)
				callCount := float64(cluster.callCount)
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(float64(cluster.reportTicks), "report-ms")
				b.ReportMetric(cluster.coreDuration.Seconds()*1e6/callCount, "µs/step")
				b.ReportMetric(callCount/(windowTicks*tickDuration).Seconds(), "calls/s")
				b.ReportMetric(float64(cluster.commandBytes)/callCount, "catalog-B/step")
			}
		})
	}
}

// modelCluster drives a Core of one shard in virtual time. Its agents stand in a row, and each sees two others.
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

	coreDuration            time.Duration
	callCount, commandBytes int
}

type dueEvents struct {
	events           []Event
	responses, saves []modelCall
	// These send what they have collected.
	workers []SessionID
	feeds   []*modelRun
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
	uid            world.RunUID
	agentCount     int
	feed           OperationID
	generation     uint64
	savedStepCount int64
	unsent         []SavedStep
}

func newModelCluster(tb testing.TB, workerCount int) *modelCluster {
	cluster := &modelCluster{TB: tb, random: rand.New(rand.NewPCG(1, 2)), core: New(Config{
		ShardCount: 1, Logger: slog.New(slog.DiscardHandler),
		Execution:         scoreboard.Execution{WorkLimit: scoreboard.DefaultWorkLimit},
		GetNeighborBuffer: func() []world.Neighbor { return make([]world.Neighbor, 0, 2) },
	})}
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
	cluster.runs = append(cluster.runs, run)
	cluster.postEvent(PutRequested{Entry: entry})
	return run
}

func buildModelStep(step world.AgentStep) SavedStep {
	return SavedStep{
		AgentStep: step, Position: world.Position{X: 4 * int32(step.Agent)},
		Private: world.Value{Step: step.Step, Bytes: replayValue},
	}
}

func (cluster *modelCluster) runTicks(count int) {
	for range count {
		cluster.tick++
		events, now := cluster.takeEvents(), time.Duration(cluster.tick)*tickDuration
		startTime := time.Now()
		for _, event := range events {
			cluster.core.Handle(now, event)
		}
		output := cluster.core.Decide(now)
		cluster.core.GetDeadline()
		cluster.coreDuration += time.Since(startTime)
		require.NoError(cluster, output.Rollbacks)
		cluster.executeOutput(&output)
	}
}

func (cluster *modelCluster) takeEvents() []Event {
	due := cluster.getDue(0)
	cluster.getDue(saveTicks).saves = due.responses
	for _, call := range due.responses {
		worker := &cluster.workers[call.session]
		if worker.reports = append(worker.reports, &pb.CallReport{CallId: call.id}); len(worker.reports) == 1 {
			sending := cluster.getDue(cluster.reportTicks)
			sending.workers = append(sending.workers, call.session)
		}
		worker.runningCount--
		cluster.startCalls(worker)
	}
	for _, call := range due.saves {
		if call.run.unsent = append(call.run.unsent, buildModelStep(call.step)); len(call.run.unsent) == 1 {
			sending := cluster.getDue(feedTicks * min(1, len(cluster.runs)/minPacedRunCount))
			sending.feeds = append(sending.feeds, call.run)
		}
	}
	events := due.events
	for _, id := range due.workers {
		events = append(events, MessageReceived{id, &pb.WorkerMessage{Reports: cluster.workers[id].reports}})
		cluster.workers[id].reports = nil
	}
	for _, run := range due.feeds {
		run.savedStepCount += int64(len(run.unsent))
		progress := &pb.Progress{Generation: run.generation, SavedSteps: run.savedStepCount}
		events, run.unsent = append(events, StepsReceived{run.feed, run.unsent, progress}), nil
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
	cluster.reportTicks = int(output.ReportInterval / tickDuration)
	for index := range output.Tasks {
		task := &output.Tasks[index]
		worker, run := &cluster.workers[task.Session], cluster.runs[task.Run-1]
		worker.waiting = append(worker.waiting, modelCall{run, task.AgentStep, task.Session, uint64(task.Call)})
		cluster.startCalls(worker)
	}
	for _, command := range output.Commands {
		cluster.commandBytes += proto.Size(command)
		cluster.postEvent(CommandApplied{})
	}
	for _, operation := range output.Operations {
		run, result := cluster.runs[operation.Run-1], OperationEnded{Operation: operation.ID, Progress: &pb.Progress{}}
		switch operation.Kind {
		case Follow:
			run.feed = operation.ID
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
	mirror, steps := NewMirror(operation.Mirror), make([]SavedStep, run.agentCount)
	for agent := range steps {
		steps[agent] = buildModelStep(world.AgentStep{Agent: world.AgentIndex(agent)})
	}
	run.generation = operation.Mirror.Generation
	require.NoError(cluster, mirror.ApplySteps(0, steps, &pb.Progress{Generation: run.generation}))
	require.NoError(cluster, mirror.Finish(operation))
	return mirror
}
