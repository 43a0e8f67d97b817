package bench

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/analysis/backend"
	"outstep/internal/analysis/lockstep"
	"outstep/internal/analysis/planner"
	"outstep/internal/analysis/stub"
	"outstep/internal/analysis/workload"
	"outstep/internal/cli/scenario"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
	"outstep/test/fixtures/referencerun"
)

// memoryTarget runs the scenario in lockstep on submission, and sends each call of agent 0 twice.
type memoryTarget struct {
	Target
	loaded  *scenario.Scenario
	service http.Handler
	corrupt func([]world.Record) []world.Record
	records []world.Record
}

func (target *memoryTarget) SubmitRun(ctx context.Context) error {
	reference, err := stub.NewReference("bench", target.loaded.Spec)
	config := reference
	config.Model = func(ctx context.Context, agent world.AgentIndex, request *world.Request) (lockstep.Result, error) {
		for range max(1, 2-agent) {
			body := bytes.NewReader(world.AppendRequest(nil, request))
			target.service.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", body))
		}
		return reference.Model(ctx, agent, request)
	}
	snapshot := referencerun.NewSnapshot(config, 0, target.loaded.Agents)
	target.records = snapshot.BuildInitialRecords()
	for err == nil && snapshot.Step < world.Step(target.loaded.Spec.Steps) {
		var records []world.Record
		snapshot, records, err = snapshot.ComputeNext(ctx)
		target.records = append(target.records, records...)
	}
	target.records = target.corrupt(target.records)
	return err
}

func (target *memoryTarget) GetStatus(context.Context) (*api.RunStatus, error) {
	spec := target.loaded.Spec
	return &api.RunStatus{State: api.StateCompleted, SavedSteps: int64(spec.Steps * spec.AgentCount)}, nil
}

type recordVisitor = func(*world.Record) error

func (target *memoryTarget) ScanSteps(ctx context.Context, selection api.Selection, visit recordVisitor) error {
	return target.ScanRecords(ctx, selection, visit)
}

func (target *memoryTarget) ScanRecords(_ context.Context, _ api.Selection, visit recordVisitor) (err error) {
	for index := 0; err == nil && index < len(target.records); index++ {
		err = visit(&target.records[index])
	}
	return err
}

func runInMemory(t *testing.T, corrupt func([]world.Record) []world.Record) (*Report, error) {
	return runOnStub(t, stub.NewHandlers(stub.Options{TimeScale: 0.0001})[0], corrupt)
}

func runOnStub(t *testing.T, service http.Handler, corrupt func([]world.Record) []world.Record) (*Report, error) {
	server := httptest.NewServer(service)
	defer server.Close()
	loaded, err := scenario.Load("../../../examples/quickstart.yaml", "steps=5", "agents.generate.count=20")
	require.NoError(t, err)
	return Run(t.Context(), Config{
		Target:  &memoryTarget{loaded: loaded, service: service, corrupt: corrupt},
		RunName: "bench", Scenario: loaded, StubURLs: []string{server.URL}, SlotCount: 4, MeasureDispatch: true,
	})
}

func TestRunReportsCallsAndBaselines(t *testing.T) {
	report, err := runInMemory(t, func(records []world.Record) []world.Record { return records })
	require.NoError(t, err)
	require.IsIncreasing(t, []float64{
		0, report.LowerBoundSeconds, report.NoOverheadSeconds, report.SharedLockstepSeconds,
		report.PinnedLockstepSeconds,
	})
	require.Equal(t, 4*20, report.DispatchLatency.SampleCount)
	var text strings.Builder
	require.NoError(t, report.WriteText(&text))
	require.Contains(t, text.String(), "105; 5 duplicates (5.00%)")
	require.Contains(t, text.String(), "time scale 0.0001")
	require.InDelta(t, 300, report.RecordBytes, 10)
	require.Contains(t, text.String(), "all 120 records equal lockstep")
}

func TestStubAndPlannerSubmitEqualPromptsToAGPU(t *testing.T) {
	settings := backend.Settings{GPU: backend.GPU{PoolTokenCount: backend.DefaultPoolTokenCount}}
	handler, seenBodies := stub.NewHandlers(stub.Options{TimeScale: 0.001, Backend: settings})[0], sync.Map{}
	report, err := runOnStub(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		request.Body = io.NopCloser(bytes.NewReader(body))
		_, isDuplicate := seenBodies.LoadOrStore(string(body), true)
		if !isDuplicate || request.Method != http.MethodPost {
			handler.ServeHTTP(writer, request)
		}
	}), slices.Clone)
	require.NoError(t, err)
	require.IsIncreasing(t, []float64{0, report.LowerBoundSeconds, report.NoOverheadSeconds})
	var text strings.Builder
	require.NoError(t, report.WriteText(&text))
	require.Regexp(t, `(?s)not measured on a GPU.*cached prompt tokens +7.*best lockstep`, text.String())

	loaded, err := scenario.Load("../../../examples/quickstart.yaml", "steps=5", "agents.generate.count=20")
	require.NoError(t, err)
	trace, err := workload.GenerateTrace(loaded.Spec, loaded.Agents)
	require.NoError(t, err)
	outcome, err := planner.Simulate(t.Context(), trace,
		planner.Config{SlotCount: 4, WorkerSlotCount: 4, Model: loaded.Spec.Model, Backend: settings, TimeScale: 1})
	require.NoError(t, err)
	require.Equal(t, outcome.Counters, report.Counters)
}

func TestRunRefusesABackendThatRetainsStateFromAnEarlierRun(t *testing.T) {
	keepRecords := func(records []world.Record) []world.Record { return records }
	for _, settings := range []backend.Settings{
		{Cache: backend.Cache{AgentCount: 20, HitLatencyRatio: 0.35}},
		{Changes: []backend.Change{{Slowdown: 2}}},
		{GPU: backend.GPU{PoolTokenCount: backend.DefaultPoolTokenCount}},
	} {
		service := stub.NewHandlers(stub.Options{TimeScale: 0.0001, Backend: settings})[0]
		_, err := runOnStub(t, service, keepRecords)
		require.NoError(t, err)
		_, err = runOnStub(t, service, keepRecords)
		require.ErrorContains(t, err, "restart the stub")
	}
}

func TestRunRefusesAStatusThatMiscountsIdleSteps(t *testing.T) {
	loaded, err := scenario.Load("../../../examples/scale/asleep.yaml", "steps=5", "agents.generate.count=20")
	require.NoError(t, err)
	target := &memoryTarget{loaded: loaded, service: http.NotFoundHandler(), corrupt: slices.Clone[[]world.Record]}
	require.NoError(t, target.SubmitRun(t.Context()))
	config := Config{Target: target, RunName: "bench", Scenario: loaded}
	err = measureScans(t.Context(), config, &Report{AgentCount: 20, StepCount: 5, IdleStepCount: 79})
	require.ErrorContains(t, err, "80 records are idle, but the run status has idle_steps 79")
}

func TestRunRefusesWrongRecords(t *testing.T) {
	for expected, corrupt := range map[string]func([]world.Record) []world.Record{
		"step 0: initial record": func(records []world.Record) []world.Record {
			records[3].Position.X++
			return records
		},
		"step 5: output differs": func(records []world.Record) []world.Record {
			records[119].Output = nil
			return records
		},
		"step 5: record is missing": func(records []world.Record) []world.Record { return records[:100] },
	} {
		report, err := runInMemory(t, corrupt)
		require.ErrorContains(t, err, expected)
		require.Nil(t, report)
	}
}

// newThreeAgentTrace returns a trace in which a and b are neighbors, and c is out of reach.
func newThreeAgentTrace(lastStep world.Step) *workload.Trace {
	trace := &workload.Trace{
		Rules:      world.Rules{Width: 1000, Height: 1, Radius: 10, MaxSpeed: 2, MaxSkew: 64},
		AgentCount: 3, LastStep: lastStep,
	}
	for step := range lastStep + 1 {
		trace.Frames = append(trace.Frames, &workload.Frame{
			Step: step, Positions: []world.Position{{X: 0}, {X: 5}, {X: 900}},
			PublicSteps: make([]world.Step, 3), Kinds: make([]workload.StepKind, 3),
		})
	}
	return trace
}

func newTiming(id string, step world.Step, arrivalTime, responseTime int64) stub.Timing {
	return stub.Timing{AgentID: id, Step: step, ArrivalTime: arrivalTime, ResponseTime: responseTime}
}

func TestDispatchLatencyCountsThroughIdleSteps(t *testing.T) {
	trace := newThreeAgentTrace(3)
	trace.Frames[2].Kinds = []workload.StepKind{workload.IdleUntilChange, workload.IdleNeverWaking, workload.Call}
	require.Equal(t, []time.Duration{9 * time.Microsecond}, computeDispatchLatencies(trace, []string{"a", "b", "c"},
		[]stub.Timing{newTiming("a", 1, 1, 100), newTiming("b", 1, 1, 500), newTiming("a", 3, 509, 600)}))
}

func TestDispatchLatencyCountsFromLastBlockingResponse(t *testing.T) {
	latencies := computeDispatchLatencies(newThreeAgentTrace(2), []string{"a", "b", "c"}, []stub.Timing{
		newTiming("a", 1, 1, 100), newTiming("a", 2, 503, 600), newTiming("a", 2, 550, 650),
		newTiming("b", 1, 1, 500), newTiming("b", 2, 507, 700),
		newTiming("c", 1, 1, 200), newTiming("c", 2, 202, 800),
	})
	require.Equal(t, []time.Duration{3 * time.Microsecond, 7 * time.Microsecond, 2 * time.Microsecond}, latencies)
	require.Equal(t, Distribution{SampleCount: 3, P50: 0.003, P99: 0.007, Max: 0.007}, summarizeSamples(latencies))
}

func TestTenthTrackerIncludesStalls(t *testing.T) {
	tracker := tenthTracker{totalSteps: 1000}
	tracker.addSample(1, 500)
	tracker.addSample(1.6, 500)
	tracker.addSample(3.6, 1000)
	require.InDeltaSlice(t, []float64{500, 500, 500, 500, 500, 100, 250, 250, 250, 250}, tracker.rates, 1e-6)
}

func TestPollingIsSparseAndDetectsCompletionPromptly(t *testing.T) {
	for _, duration := range []float64{0.5, 7, 1200} {
		tracker, sampleCount := tenthTracker{totalSteps: 1e6}, 0
		for ; len(tracker.rates) < 10; sampleCount++ {
			seconds := tracker.sampleSeconds + tracker.getSampleInterval().Seconds()
			tracker.addSample(seconds, int64(1e6*min(1, seconds/duration)))
		}
		require.InDelta(t, duration, tracker.sampleSeconds, minStatusInterval.Seconds())
		require.Less(t, sampleCount, 80+int(duration))
	}
}

func TestResourceMeterAccumulatesAcrossRestart(t *testing.T) {
	var cpuSeconds int
	meter := newResourceMeter("server", []Probe{NewMetricsProbe(func(context.Context, string) ([]byte, error) {
		return fmt.Appendf(nil, "# TYPE process_cpu_seconds_total counter\nprocess_cpu_seconds_total %d\n"+
			"# TYPE process_resident_memory_bytes gauge\nprocess_resident_memory_bytes %[1]d000\n", cpuSeconds), nil
	})})
	for _, cpuSeconds = range []int{10, 15, 2, 3} {
		meter.sampleProcesses(t.Context())
	}
	require.Equal(t, ResourceUsage{"server", 1, 8, 8, 15_000}, meter.usage)
}
