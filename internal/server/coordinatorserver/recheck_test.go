package coordinatorserver

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/schedule/dispatch"
	"outstep/internal/world"
)

func TestRechecksTravelInMessagesThatASlowLinkDeliversWithinTheLease(t *testing.T) {
	const taskCount = 200
	recheck := coordinator.Task{
		Start: dispatch.Start{Recheck: true}, IDs: []string{"a"}, State: world.State{Public: &world.Value{}},
		Private: world.Value{Bytes: bytes.Repeat([]byte("1"), world.MaxInlineBytes)},
	}
	sentCount := 0
	encoder := newMessageEncoder(func(message *pb.CoordinatorMessage) error {
		require.Less(t, proto.Size(message), 32<<10)
		sentCount += len(message.Tasks)
		return nil
	})
	tasks := slices.Repeat([]coordinator.Task{recheck}, taskCount)
	require.NoError(t, encoder.sendTasks(tasks, &pb.CoordinatorMessage{}))
	require.Equal(t, taskCount, sentCount)
}

func TestTheSettingsOfManyRunsAreSpreadOverMessages(t *testing.T) {
	tasks := make([]coordinator.Task, 100)
	for index := range tasks {
		tasks[index] = coordinator.Task{
			IDs: []string{"a"}, State: world.State{Public: &world.Value{}},
			Description: &pb.Run{Spec: &pb.RunSpec{Params: string(bytes.Repeat([]byte("1"), 64<<10))}},
		}
		tasks[index].Run = world.RunUID(index + 1)
	}
	sentCount := 0
	encoder := newMessageEncoder(func(message *pb.CoordinatorMessage) error {
		require.Less(t, proto.Size(message), 2*messageTargetBytes)
		sentCount += len(message.Runs)
		return nil
	})
	require.NoError(t, encoder.sendTasks(tasks, &pb.CoordinatorMessage{}))
	require.Len(t, tasks, sentCount)
}
