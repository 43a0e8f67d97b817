package workload_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/analysis/stub"
	"outstep/internal/analysis/workload"
	"outstep/internal/cli/scenario"
	"outstep/internal/world"
	"outstep/test/fixtures/referencerun"
)

func TestGeneratedTraceEqualsTraceOfLockstepRun(t *testing.T) {
	loaded, err := scenario.Load("../../../examples/quickstart.yaml", "agents.generate.count=200")
	require.NoError(t, err)
	generated, err := workload.GenerateTrace(loaded.Spec, loaded.Agents)
	require.NoError(t, err)
	config, err := stub.NewReference("demo", loaded.Spec)
	require.NoError(t, err)

	recorder := workload.NewRecorder(config.Rules, 0, len(loaded.Agents))
	snapshot := referencerun.NewSnapshot(config, 0, loaded.Agents)
	records := snapshot.BuildInitialRecords()
	previous := records
	for _, frame := range generated.Frames {
		for index := range records {
			record := &records[index]
			if bytes.Equal(record.Public.Bytes, previous[index].Public.Bytes) {
				record.Public = previous[index].Public
			}
			record.Latency = frame.GetLatency(record.Agent)
			require.NoError(t, recorder.AddRecord(record))
		}
		previous = records
		snapshot, records, err = snapshot.ComputeNext(t.Context())
		require.NoError(t, err)
	}
	recorded := recorder.GetTrace()
	require.Equal(t, world.Step(100), recorded.LastStep)
	require.Equal(t, generated.Frames, recorded.Frames)
	require.InEpsilon(t, recorded.MeanRecordBytes, generated.MeanRecordBytes, 0.02)
	require.ErrorContains(t, recorder.AddRecord(&records[1]), "expected record")

	call := world.AgentStep{Agent: 3, Step: 5}
	require.Equal(t, generated.GetLatency(call, 0, 1), generated.GetLatency(call, 1, 0))
	require.NotEqual(t, generated.GetLatency(call, 0, 1), generated.GetLatency(call, 1, 1))
	require.Equal(t, generated.GetLatency(call, 0, 1), recorded.GetLatency(call, 1, 1))
}
