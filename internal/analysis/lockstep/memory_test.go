package lockstep_test

import (
	"bytes"
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/analysis/lockstep"
	"outstep/internal/world"
)

// The bound is on all allocated bytes, so it holds whenever the garbage collector runs.
func TestVerifierAllocatesLessThanThreeSnapshots(t *testing.T) {
	const agentCount, stepCount, valueBytes = 200, 4, 16 << 10
	for _, largeField := range []string{"private", "public", "output"} {
		t.Run(largeField, func(t *testing.T) {
			getValue := func(field string, step world.Step) []byte {
				if field != largeField {
					return []byte("0")
				}
				return bytes.Repeat([]byte{'1' + byte(step)}, valueBytes)
			}
			// All agents see each other, so with a large public value one request is as large as a snapshot.
			var ids []string
			var records []world.Record
			agents := make([]world.Agent, agentCount)
			for index := range agents {
				ids = append(ids, fmt.Sprintf("%03d", index))
			}
			var body []byte
			for step := range world.Step(stepCount + 1) {
				public, private := getValue("public", step), getValue("private", step)
				for index, agent := range agents {
					neighbors := append(agents[:index:index], agents[index+1:]...)
					body = world.AppendRequest(body[:0], &world.Request{Step: step, Agent: agent, Neighbors: neighbors})
					records = append(records, world.Record{
						AgentStep: world.AgentStep{Agent: world.AgentIndex(index), Step: step},
						Public:    world.Value{Bytes: public}, Private: world.Value{Bytes: private},
						Output: getValue("output", step), InputDigest: world.ComputeDigest(body),
					})
				}
				for index := range agents {
					agents[index] = world.Agent{ID: ids[index], Public: public, Private: private}
				}
			}

			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			config := lockstep.Config{Rules: world.Rules{Width: 1, Height: 1}, Concurrency: 8}
			verifier := lockstep.NewVerifier(config, ids)
			for index := range records {
				require.NoError(t, verifier.AddRecord(t.Context(), &records[index]))
			}
			require.NoError(t, verifier.Finish(stepCount))
			runtime.ReadMemStats(&after)
			snapshotCount := float64(after.TotalAlloc-before.TotalAlloc) / (agentCount * valueBytes)
			t.Logf("allocated %.1f snapshots", snapshotCount)
			require.Less(t, snapshotCount, 3.0)
		})
	}
}
