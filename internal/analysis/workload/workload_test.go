package workload_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/analysis/stub"
	"outstep/internal/analysis/workload"
	"outstep/internal/cli/scenario"
	"outstep/internal/world"
	"outstep/internal/world/delta"
	"outstep/test/fixtures/referencerun"
)

func TestGeneratedTraceEqualsTraceOfLockstepRun(t *testing.T) {
	for _, overrides := range [][]string{
		{},
		{"model.stub.sleep.steps=7"},
		{"model.stub.routine={day_steps: 72, memory_bytes_per_step: 100}"},
		{"model.stub.routine.day_steps=72", "max_neighbors=3"},
	} {
		t.Run(strings.Join(overrides, ","), func(t *testing.T) { compareTraces(t, overrides) })
	}
}

// The town was fixed before any scheduler ran on it. A change here invalidates every published figure.
func TestDailyTownKeepsItsCalls(t *testing.T) {
	loaded, err := scenario.Load("../../../examples/scale/daily-2000.yaml")
	require.NoError(t, err)
	trace, err := workload.GenerateTrace(loaded.Spec, loaded.Agents)
	require.NoError(t, err)
	require.EqualValues(t, 54_988, trace.CountSteps(workload.Call, workload.WakingCall))
}

func compareTraces(t *testing.T, overrides []string) {
	loaded, err := scenario.Load("../../../examples/quickstart.yaml", append(overrides, "agents.generate.count=200")...)
	require.NoError(t, err)
	generated, err := workload.GenerateTrace(loaded.Spec, loaded.Agents)
	require.NoError(t, err)
	config, err := stub.NewReference("demo", loaded.Spec)
	require.NoError(t, err)

	recorder := workload.NewRecorder(config.Rules, 0, len(loaded.Agents))
	snapshot := referencerun.NewSnapshot(config, 0, loaded.Agents)
	records := snapshot.BuildInitialRecords()
	privates := make([]delta.Version, len(records))
	for _, frame := range generated.Frames {
		for index := range records {
			record := &records[index]
			record.Latency = frame.GetLatency(record.Agent)
			privates[index] = privates[index].EncodeNext(record, record.Private.Bytes, len(records))
			require.NoError(t, recorder.AddRecord(record))
		}
		snapshot, records, err = snapshot.ComputeNext(t.Context())
		require.NoError(t, err)
	}
	recorded := recorder.GetTrace()
	require.Equal(t, world.Step(100), recorded.LastStep)
	require.Equal(t, generated.Frames, recorded.Frames)
	require.InEpsilon(t, recorded.MeanRecordBytes, generated.MeanRecordBytes, 0.02)
	require.ErrorContains(t, recorder.AddRecord(&records[1]), "expected record")

	call := world.AgentStep{Agent: 3, Step: 1}
	require.Equal(t, generated.GetLatency(call, 0, 1), generated.GetLatency(call, 1, 0))
	require.NotEqual(t, generated.GetLatency(call, 0, 1), generated.GetLatency(call, 1, 1))
	require.Equal(t, generated.GetLatency(call, 0, 1), recorded.GetLatency(call, 1, 1))
}
