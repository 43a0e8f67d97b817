package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
)

func TestMessageIndexKeepsExactlyTheStepsUpToARewind(t *testing.T) {
	store, records := openStore(t, makeConfig(vfs.NewMem())), makeSteps(6, 0, 400, 1)
	for index := 6; index < len(records); index += 6 {
		records[index].Send = world.SentMessages(nil).AppendMessage(3, []byte("3")).AppendMessage(5, []byte("5"))
	}
	applyCommands(t, store, makeCreate(testUID, 6, 0, 400), makeSave(testUID, records...))

	for index, keptStep := range []world.Step{400, 300, 256, 255, 126, 10} {
		generation := &pb.Generation{Id: uint64(index + 1), MinStep: int32(keptStep)}
		applyCommands(t, store, makeRewind(testUID, uint64(index), generation))
		cursors := []*pb.MailboxKey{{Recipient: 3}, {Recipient: 4}, {Recipient: 5, Step: int32(keptStep) - 1}}
		reader := &messageReader{store: store, run: &run{uid: testUID}, lastStep: 400}
		require.NoError(t, reader.readMailboxes(store.database, cursors))
		require.Len(t, reader.messages, int(keptStep)+2)
		require.EqualValues(t, keptStep, reader.messages[keptStep-1].GetKey().GetStep())
		require.Equal(t, "5", string(reader.messages[keptStep].GetBody()))
	}
}
