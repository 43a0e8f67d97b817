package store

import (
	"encoding/binary"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// BenchmarkKeyLayout compares two orders of the same records in Pebble, without resolving any value.
// A block of 1 step is the store's order, and a block of 32 keeps an agent's steps adjacent.
func BenchmarkKeyLayout(b *testing.B) {
	for name, blockSteps := range map[string]world.Step{"step-agent": 1, "block-agent-step": world.SpanBlockSteps} {
		b.Run(name, func(b *testing.B) { measureKeyLayout(b, blockSteps) })
	}
}

func measureKeyLayout(b *testing.B, blockSteps world.Step) {
	makeKey := func(agent int, step world.Step) []byte {
		block := world.AgentStep{Agent: world.AgentIndex(agent), Step: step / blockSteps}
		return binary.BigEndian.AppendUint16(appendRecordKey(nil, prefixRecord, testUID, block), uint16(step%blockSteps))
	}
	config := Config{Directory: b.TempDir(), ShardCount: 1, Resources: NewResources(*storesFlag, 1000)}
	store, commands := openStore(b, config), make(chan *pb.Command, 8)
	go idleTown{readContent(b)}.generateCommands(commands)
	reportCPUTime(b, "cpu-µs/step", *agentsFlag**stepsFlag, func() {
		for command := range commands {
			batch, records := store.database.NewBatch(), command.GetSaveRecords().GetBatches()[0].GetRecords()
			require.NoError(b, decodeRecords(records, func(record *world.Record, encoded []byte) error {
				return batch.Set(makeKey(int(record.Agent), record.Step), encoded, nil)
			}))
			require.NoError(b, batch.Commit(pebble.NoSync))
		}
		require.NoError(b, store.Flush())
	})
	measureReads := func(unit string, agents, first, last int) {
		require.NoError(b, store.Close())
		config.Resources = NewResources(*storesFlag, 1000)
		store = openStore(b, config)
		iterator, err := store.database.NewIter(nil)
		require.NoError(b, err)
		defer iterator.Close()
		reportCPUTime(b, unit, 1000, func() {
			for step := first; step <= last; step++ {
				for agent := range agents {
					if iterator.SeekGE(makeKey(agent, world.Step(step))) {
						_, err = iterator.ValueAndErr()
						require.NoError(b, err)
					}
				}
			}
		})
	}
	measureReads("one-agent-cpu-ms", 1, 0, *stepsFlag)
	measureReads("one-step-cpu-ms", *agentsFlag, *stepsFlag/2, *stepsFlag/2)
}
