package store

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"outstep/internal/storage/statemachine"
	"outstep/internal/world"
)

// BenchmarkApply applies 1,000,000 prepared records in entries of 500. The CPU time includes flushes and compactions.
func BenchmarkApply(b *testing.B) {
	for _, test := range []struct {
		name                                string
		runCount, agentCount, messagePeriod int
	}{
		{"one_run", 1, 20_000, 0}, {"200_runs", 200, 100, 0},
		{"message_in_every_tenth_record", 1, 20_000, 10}, {"message_in_every_record", 1, 20_000, 1},
	} {
		b.Run(test.name, func(b *testing.B) {
			const stepCount = 50
			random := rand.New(rand.NewPCG(1, 2))
			var entries []statemachine.Entry
			for step := range world.Step(stepCount) {
				for uid := range world.RunUID(test.runCount) {
					records := makeIncompressibleSteps(int(step), test.agentCount, step, step, 150)
					random.Shuffle(len(records), func(i, j int) { records[i], records[j] = records[j], records[i] })
					for index := 0; test.messagePeriod > 0 && step > 0 && index < len(records); {
						recipient := world.AgentIndex(random.IntN(test.agentCount))
						records[index].Send = records[index].Send.AppendMessage(recipient, []byte(`"good morning"`))
						index += test.messagePeriod
					}
					for chunk := range slices.Chunk(records, 500) {
						data, err := proto.Marshal(makeSave(uid, chunk...))
						require.NoError(b, err)
						index := uint64(test.runCount + len(entries) + 1)
						entries = append(entries, statemachine.Entry{Index: index, Term: 1, Data: data})
					}
				}
			}
			for b.Loop() {
				store := openStore(b, Config{Directory: b.TempDir(), ShardCount: 1, Resources: NewResources(3, 1000)})
				for uid := range world.RunUID(test.runCount) {
					applyCommands(b, store, makeCreate(uid, test.agentCount, 0, stepCount))
				}
				reportCPUTime(b, "cpu-µs/record", stepCount*test.runCount*test.agentCount, func() {
					for batch := range slices.Chunk(entries, max(500/test.agentCount, 1)) {
						require.NoError(b, store.Apply(batch))
					}
					require.NoError(b, store.Close())
				})
			}
		})
	}
}
