package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/storage/datadir"
	"outstep/internal/storage/statemachine"
	"outstep/internal/world"
)

// openWithMessages returns a store whose run 1 has messages in three periods, and summaries of some of its records.
func openWithMessages(t *testing.T) *Store {
	const agentCount, lastStep = 3, 2*messagePeriodSteps + 5
	store, records := openStore(t, makeStrictConfig(t)), makeSteps(agentCount, 0, lastStep, 2000)
	for index := agentCount; index < len(records); index++ {
		records[index].Output = records[index].Output[:1+index%2*1999]
		for recipient := range world.AgentIndex(index % 4) {
			records[index].Send = records[index].Send.AppendMessage(recipient, fmt.Append(nil, index))
		}
	}
	applyCommands(t, store, makeCreate(1, agentCount, 0, 999), makeSave(1, records...))
	return store
}

func TestRepair_DerivesTheMessageIndexAndSummariesThatNoReplicaCanRead(t *testing.T) {
	store := openWithMessages(t)
	expected, repair := readAllKeys(t, store), store.newSalvager(t.Context(), nil)
	repair.sources = []statemachine.PageReader{func(request *pb.PageRequest) (*pb.Page, error) {
		if request.GetStart()[0] > prefixRecord {
			return nil, datadir.ErrCorrupt
		}
		return store.ReadPage(request)
	}}
	for _, keys := range []pebble.KeyRange{
		makePrefixRange(prefixSummary), makePrefixRange(prefixMessage),
		{Start: makeMailboxStart(prefixMessage, 1, 1, 50), End: makeMailboxStart(prefixMessage, 1, 1, 200)},
	} {
		require.NoError(t, repair.replaceRange(keys))
		require.Equal(t, expected, readAllKeys(t, store))
	}
}

func TestDerivePage_EndsEarlyAtItsMemoryLimit(t *testing.T) {
	store := openWithMessages(t)
	repair := store.newSalvager(t.Context(), nil)
	sections, err := repair.listSections(makePrefixRange(prefixMessage))
	require.NoError(t, err)
	actual, err := repair.derivePage(sections[0], 1000)
	require.NoError(t, err)
	require.InDelta(t, 20, len(actual.Keys), 12)
	expected, err := store.ReadPage(&pb.PageRequest{Start: sections[0].Start, End: actual.End})
	require.NoError(t, err)
	requireEqualMessages(t, expected, actual)
}
