package archive

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
)

func makeLifeRecord(id, parent string, step world.Step) *world.Record {
	record := &world.Record{AgentStep: world.AgentStep{Step: step}, ID: []byte(id)}
	if parent != "" {
		record.Parent = []byte(parent)
	}
	return record
}

func TestClockTable_FollowsAgentsThatShareAnIndex(t *testing.T) {
	require.True(t, newClockTable(&pb.RunSpec{MaxAgents: 10}, -1).acceptRecord(makeLifeRecord("ada", "", 0)))
	table := newClockTable(&pb.RunSpec{MaxAgents: 10}, 3)
	require.False(t, table.acceptRecord(makeLifeRecord("child", "", 8)), "its birth was skipped")
	require.True(t, table.acceptRecord(makeLifeRecord("child", "ada", 7)))
	require.False(t, table.acceptRecord(makeLifeRecord("bo", "", 5)), "step 4 was skipped")
	require.True(t, table.acceptRecord(makeLifeRecord("bo", "", 4)))

	table = table.clone()
	require.True(t, table.raiseMinStep(5))
	require.False(t, table.acceptRecord(makeLifeRecord("child", "ada", 7)), "it is archived")
	require.True(t, table.acceptRecord(makeLifeRecord("child", "", 8)))
	require.True(t, table.acceptRecord(makeLifeRecord("bo", "", 6)))
}

func TestSavedClocks_AcceptAFamilyAsAWhole(t *testing.T) {
	saved := savedClocks{}
	require.NoError(t, saved.addRecord(makeLifeRecord("ada", "", 7), nil))
	require.NoError(t, saved.addRecord(makeLifeRecord("late", "ada", 8), nil))
	require.True(t, saved.hasFamily(makeLifeRecord("ada", "", 7)))
	require.True(t, saved.hasFamily(makeLifeRecord("child", "ada", 7)))
	require.False(t, saved.hasFamily(makeLifeRecord("ada", "", 8)))
	require.False(t, saved.hasFamily(makeLifeRecord("late", "ada", 8)))
}
