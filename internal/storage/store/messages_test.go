package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
)

func TestMessageIndexKeepsExactlyTheStepsUpToARewind(t *testing.T) {
	database, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer database.Close()
	var queue writeQueue
	for step := world.Step(1); step <= 400; step++ {
		send := world.SentMessages(nil).AppendMessage(3, []byte("3")).AppendMessage(5, []byte("5"))
		queue.addMessages(testUID, &world.Record{AgentStep: world.AgentStep{Step: step}, Send: send})
	}
	batch := database.NewBatch()
	require.NoError(t, queue.flushMessages(batch))
	require.NoError(t, batch.Commit(nil))

	for _, keptStep := range []world.Step{400, 300, 256, 255, 126, 10} {
		ranges, err := listMessageRangesAbove(database, testUID, keptStep)
		require.NoError(t, err)
		for _, keys := range ranges {
			require.NoError(t, database.DeleteRange(keys.Start, keys.End, nil))
		}
		cursors := []*pb.MailboxKey{{Recipient: 3}, {Recipient: 4}, {Recipient: 5, Step: int32(keptStep) - 1}}
		reader := &messageReader{run: &run{uid: testUID}, lastStep: 400}
		require.NoError(t, reader.readMailboxes(database, cursors))
		require.Len(t, reader.messages, int(keptStep)+2)
		require.EqualValues(t, keptStep, reader.messages[keptStep-1].GetKey().GetStep())
		require.Equal(t, "5", string(reader.messages[keptStep].GetBody()))
	}
}
