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
