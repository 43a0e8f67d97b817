package coordinator

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	"outstep/internal/pb"
	"outstep/internal/schedule/dispatch"
	"outstep/internal/schedule/scoreboard"
	"outstep/internal/world"
	"outstep/test/fixtures/executors"
)

const roundWorkerCount, roundRunCount = 40, 60

// newRoundCluster returns a cluster of three groups that works in rounds.
func newRoundCluster(t *testing.T, executor scoreboard.Executor, onOutput func(*Output)) *modelCluster {
	cluster := newShardedCluster(t, roundWorkerCount, 3, func(config *Config) {
		config.Execution.Executor, config.ReportPolicy = executor, dispatch.ReportPolicy{MinWorkerCount: 1}
		config.ContainsPanics = true
	})
	cluster.onOutput = onOutput
	cluster.submitTowns(roundRunCount, 24)
	cluster.runTicks(4000)
	require.Positive(t, cluster.core.dispatcher.GetRoundInterval())
	return cluster
}

// runUntilRound stops directly after a round.
func (cluster *modelCluster) runUntilRound() {
	for previous := cluster.core.nextRoundTime; cluster.core.nextRoundTime == previous; {
		cluster.runTicks(1)
	}
}

func TestRoundsDoNotDependOnTheExecutor(t *testing.T) {
	digests := map[uint64]bool{}
	shuffled := executors.NewShuffled(rand.New(rand.NewPCG(1, 0)))
	for _, executor := range []scoreboard.Executor{nil, shuffled, executors.RunConcurrently} {
		digest := xxhash.New()
		cluster := newRoundCluster(t, executor, func(output *Output) {
			for _, task := range output.Tasks {
				fmt.Fprintln(digest, task.Assignment, task.Run, task.AgentStep, len(task.Neighbors), output.Cancels)
			}
		})
		cluster.runTicks(3000)
		fmt.Fprintln(digest, cluster.core.valueBudgets)
		digests[digest.Sum64()] = true
	}
	require.Len(t, digests, 1)
}

func TestRoundsKeepTheSlotsBusyAndTheWeights(t *testing.T) {
	const seconds = 20
	callCounts := map[int]float64{}
	cluster := newRoundCluster(t, nil, func(output *Output) {
		for _, task := range output.Tasks {
			callCounts[int(task.Run-1)/runsPerGroup]++
		}
	})
	cluster.postEvent(GroupRequested{Change: &pb.SetGroupRequest{Name: "group-0", Weight: 2}})
	cluster.runTicks(3000)
	clear(callCounts)
	cluster.callCount = 0
	cluster.runTicks(seconds * meanCallTicks)
	slotCount := roundWorkerCount * slotsPerWorker
	require.InEpsilon(t, seconds*slotCount, cluster.callCount, 0.01)
	for group, weight := range []float64{2, 1, 1} {
		require.InEpsilon(t, weight/4*float64(cluster.callCount), callCounts[group], 0.05)
	}
}

func TestRoundsChargeTheValueBudgets(t *testing.T) {
	core := newRoundCluster(t, nil, nil).core
	for _, run := range core.runs {
		require.Positive(t, run.load.values.heldBytes.public)
		run.load.values.releaseAll()
	}
	require.Equal(t, newValueBudgets(PathPolicy{}), core.valueBudgets)
}

func TestCollectedReportsPrecedeOtherEventsOfTheirSession(t *testing.T) {
	for name, buildEvent := range map[string]func(SessionID) Event{
		"echo":  func(id SessionID) Event { return MessageReceived{id, &pb.WorkerMessage{Barrier: 1}} },
		"close": func(id SessionID) Event { return SessionClosed{Session: id} },
		"next session": func(id SessionID) Event {
			announcement := &pb.Announcement{WorkerId: uint64(id) + 1, SessionNumber: 1, SlotCount: 1}
			return SessionOpened{roundWorkerCount, &pb.WorkerMessage{Announcement: announcement}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			var task Task
			cluster := newRoundCluster(t, nil, func(output *Output) {
				if len(output.Tasks) > 0 {
					task = output.Tasks[0]
				}
			})
			cluster.runUntilRound()
			core := cluster.core
			countRejections := func() int64 {
				return core.runs[task.Run].schedule.BuildCallMetrics().GetOutcomeCounts()[pb.Outcome_OUTCOME_REJECTED]
			}
			core.Handle(core.now, MessageReceived{task.Session, &pb.WorkerMessage{
				Reports: []*pb.CallReport{{CallId: uint64(task.Call), Outcome: pb.Outcome_OUTCOME_REJECTED}},
			}})
			core.Decide(core.now)
			require.Zero(t, countRejections())
			deadline, _ := core.GetDeadline()
			require.LessOrEqual(t, deadline, core.nextRoundTime)
			core.Handle(core.now, buildEvent(task.Session))
			require.EqualValues(t, 1, countRejections())
		})
	}
}

// A round reads only the reports of a message, so it would drop a field that hasOnlyReports omits.
func TestOnlyReportsWaitForARound(t *testing.T) {
	fields := new(pb.WorkerMessage).ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		field, message := fields.Get(index), &pb.WorkerMessage{}
		switch reflected := message.ProtoReflect(); {
		case field.IsList():
			list := reflected.Mutable(field).List()
			list.Append(list.NewElement())
		case field.Kind() == protoreflect.MessageKind:
			reflected.Mutable(field)
		default:
			reflected.Set(field, protoreflect.ValueOf(map[protoreflect.Kind]any{
				protoreflect.BoolKind: true, protoreflect.StringKind: "text", protoreflect.Uint64Kind: uint64(1),
			}[field.Kind()]))
		}
		// Only a session's first message has an announcement, and its server takes the saves.
		isExpected := slices.Contains([]protoreflect.Name{"reports", "announcement", "saves"}, field.Name())
		require.Equal(t, isExpected, hasOnlyReports(message), field.Name())
	}
}

func TestAFaultyFeedMessageInARoundReloadsOnlyItsRun(t *testing.T) {
	for name, step := range map[string]world.AgentStep{"gap": {Step: 90}, "panic": {Agent: 1 << 20, Step: 1}} {
		t.Run(name, func(t *testing.T) {
			cluster := newRoundCluster(t, executors.RunConcurrently, nil)
			cluster.runUntilRound()
			core, feed, releaseCount := cluster.core, &cluster.runs[0].feeds[0], 0
			core.Handle(core.now, StepsReceived{
				Operation: feed.operation, Steps: []SavedStep{{AgentStep: step}}, Release: func() { releaseCount++ },
				Progress: &pb.Progress{Generation: feed.run.generation, SavedSteps: feed.savedStepCount + 1},
			})
			core.Decide(core.now)
			require.Zero(t, releaseCount)
			cluster.runUntilRound()
			require.Equal(t, 1, releaseCount)
			for uid, run := range core.runs {
				require.Equal(t, uid != feed.run.uid, run.load.phase == phaseLoaded)
			}
		})
	}
}
