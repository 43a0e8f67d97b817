package coordinatorserver

import (
	"bytes"
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/rpc/inputcodec"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/schedule/dispatch"
	"outstep/internal/world"
)

const testAgentCount = 2 * maxCopiedNeighborCount

var (
	testDescription = &pb.Run{Spec: &pb.RunSpec{}}
	testPublic      = &world.Value{Bytes: bytes.Repeat([]byte("1"), world.MaxInlineBytes)}
)

// buildTask returns a task whose agent has as many neighbors as its index. Their X is that index too.
func buildTask(agent world.AgentIndex) *coordinator.Task {
	state := world.State{Position: world.Position{X: int32(agent)}, Public: testPublic}
	task := &coordinator.Task{
		Start: dispatch.Start{AgentStep: world.AgentStep{Agent: agent}}, Description: testDescription,
		IDs: make([]string, testAgentCount), State: state, Neighbors: getNeighborBuffer(),
	}
	for neighbor := range agent {
		task.Neighbors = append(task.Neighbors, world.Neighbor{Agent: neighbor, State: state})
	}
	return task
}

// startOutbox returns an outbox that has sent its first message.
func startOutbox(t *testing.T) (*outbox, <-chan *pb.CoordinatorMessage) {
	outbox := newOutbox(func() bool { return false })
	messages, ended := make(chan *pb.CoordinatorMessage), make(chan error)
	go func() {
		ended <- outbox.sendMessages(t.Context(), func(message *pb.CoordinatorMessage) error {
			return sendValue(t.Context(), messages, proto.CloneOf(message))
		})
	}()
	t.Cleanup(func() { require.ErrorIs(t, <-ended, context.Canceled) })
	<-messages
	return outbox, messages
}

func TestOutbox_SplitsTasksAndKeepsTheirInputsWhileBuffersAreReused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		outbox, messages := startOutbox(t)
		decoder, runCount := inputcodec.NewDecoder(), 0
		for range 3 {
			for agent := range world.AgentIndex(testAgentCount) {
				outbox.addTasks([]*coordinator.Task{buildTask(agent)},
					delays{2 * time.Millisecond, 0, time.Millisecond})
				synctest.Wait() // The first task blocks the sender, so the others form one batch.
			}
			outbox.addCancel(7)
			for agent := world.AgentIndex(0); agent < testAgentCount; {
				message := <-messages
				require.Less(t, proto.Size(message), 2*messageTargetBytes)
				require.EqualValues(t, 2000, message.MaxSaveDelayMicroseconds)
				require.EqualValues(t, 1000, message.MessageIntervalMicroseconds)
				for _, task := range message.Tasks {
					input, err := decoder.Decode(task.Input)
					require.NoError(t, err)
					require.EqualValues(t, agent, task.Agent)
					require.Len(t, input.Neighbors, int(agent))
					for _, neighbor := range input.Neighbors {
						require.EqualValues(t, agent, neighbor.Position.X)
					}
					agent++
				}
				require.Equal(t, agent == testAgentCount, len(message.CanceledCallIds) > 0)
				runCount += len(message.Runs)
				require.Equal(t, 1, runCount)
			}
		}
	})
}

func TestOutbox_CollectsTasksForTheMessageInterval(t *testing.T) {
	for _, interval := range []time.Duration{0, 3 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			outbox, messages := startOutbox(t)
			startTime := time.Now()
			outbox.addTasks([]*coordinator.Task{buildTask(0)}, delays{0, interval, interval})
			require.EqualValues(t, interval.Microseconds(), (<-messages).MessageIntervalMicroseconds)
			require.Zero(t, time.Since(startTime))
			outbox.addTasks([]*coordinator.Task{buildTask(1), buildTask(2)}, delays{})
			require.Len(t, (<-messages).Tasks, 2)
			require.Equal(t, interval, time.Since(startTime))
		})
	}
}
