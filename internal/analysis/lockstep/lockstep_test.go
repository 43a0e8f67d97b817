package lockstep_test

import (
	"cmp"
	"context"
	"path"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"outstep/internal/analysis/lockstep"
	"outstep/internal/analysis/stub"
	"outstep/internal/cli/scenario"
	"outstep/internal/world"
	"outstep/test/fixtures/referencerun"
)

func TestGridMatchesPairwiseScan(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		extent := rapid.SampledFrom([]int32{1, 5, 40, world.MaxCoordinate}).Draw(t, "extent")
		rules := world.Rules{
			Radius:       rapid.Int64Range(0, int64(extent)).Draw(t, "radius"),
			Metric:       world.Metric(rapid.IntRange(0, 1).Draw(t, "metric")),
			MaxNeighbors: rapid.SampledFrom([]int{0, 1, 2, 4, 30, 70}).Draw(t, "max_neighbors"),
		}
		positions := make([]world.Position, rapid.IntRange(1, 80).Draw(t, "agent_count"))
		for index := range positions {
			coordinate := rapid.Int32Range(0, extent-1)
			positions[index] = world.Position{X: coordinate.Draw(t, "x"), Y: coordinate.Draw(t, "y")}
		}
		grid := lockstep.NewGrid(rules, positions)
		for agent, center := range positions {
			getDistance := func(other world.AgentIndex) int64 {
				return rules.Metric.GetSquaredDistance(center, positions[other])
			}
			var expected []world.AgentIndex
			for other := range world.AgentIndex(len(positions)) {
				if int(other) != agent && getDistance(other) <= rules.Radius*rules.Radius {
					expected = append(expected, other)
				}
			}
			if rules.MaxNeighbors > 0 {
				slices.SortStableFunc(expected, func(a, b world.AgentIndex) int {
					return cmp.Compare(getDistance(a), getDistance(b))
				})
				expected = expected[:min(len(expected), rules.MaxNeighbors)]
				slices.Sort(expected)
			}
			require.Equal(t, expected, grid.FindNeighbors(nil, world.AgentIndex(agent)))
		}
	})
}

type history struct {
	config lockstep.Config
	ids    []string
	steps  [][]world.Record
}

func computeHistory(t testing.TB, example string, overrides ...string) *history {
	loaded, err := scenario.Load("../../../examples/"+example, overrides...)
	require.NoError(t, err)
	config, err := stub.NewReference("demo", loaded.Spec)
	require.NoError(t, err)
	return runLockstep(t, config, loaded.Agents, int(loaded.Spec.Steps))
}

// testContext is a *testing.T, a *testing.B or a *rapid.T.
type testContext interface {
	require.TestingT
	Context() context.Context
}

func runLockstep(t testContext, config lockstep.Config, agents []world.Agent, stepCount int) *history {
	snapshot := referencerun.NewSnapshot(config, 0, agents)
	result := &history{config: config, steps: [][]world.Record{snapshot.BuildInitialRecords()}}
	for _, agent := range agents {
		result.ids = append(result.ids, agent.ID)
	}
	for range stepCount {
		next, records, err := snapshot.ComputeNext(t.Context())
		require.NoError(t, err)
		snapshot, result.steps = next, append(result.steps, records)
	}
	return result
}

func verifyHistory(t testContext, saved *history) error {
	verifier := lockstep.NewVerifier(saved.config, saved.ids)
	for _, records := range saved.steps {
		for index := range records {
			if err := verifier.AddRecord(t.Context(), &records[index]); err != nil {
				return err
			}
		}
	}
	return verifier.Finish(world.Step(len(saved.steps) - 1))
}

func TestVerifierNamesFirstDifference(t *testing.T) {
	// In the crowd all agents see each other, so a wrong visible state first affects agent 0.
	for name, testCase := range map[string]struct {
		corrupt  func(steps [][]world.Record)
		isRerun  bool
		expected world.AgentStep
		cause    string
	}{
		"digest": {
			func(steps [][]world.Record) { steps[3][30].InputDigest++; steps[3][7].InputDigest++ },
			false, world.AgentStep{Agent: 7, Step: 3}, "lockstep input (39 neighbors)",
		},
		"public": {
			func(steps [][]world.Record) { steps[3][7].Public.Bytes = []byte("1") },
			false, world.AgentStep{Step: 4}, "digest",
		},
		"private": {
			func(steps [][]world.Record) { steps[0][7].Private.Bytes = []byte("1") },
			false, world.AgentStep{Agent: 7, Step: 1}, "digest",
		},
		"move": {
			func(steps [][]world.Record) { steps[6][7].Position.X += 201 },
			false, world.AgentStep{Agent: 7, Step: 6}, "exceeds max_speed 200",
		},
		"outside": {
			func(steps [][]world.Record) { steps[6][7].Position.X = 200_000 },
			false, world.AgentStep{Agent: 7, Step: 6}, "outside",
		},
		"gap": {
			func(steps [][]world.Record) { steps[3] = slices.Delete(steps[3], 7, 8) },
			false, world.AgentStep{Agent: 7, Step: 3}, "missing",
		},
		"truncated": {
			func(steps [][]world.Record) { steps[6] = nil },
			false, world.AgentStep{Step: 6}, "missing",
		},
		"before gap": {
			func(steps [][]world.Record) { steps[5][7].InputDigest++; steps[6] = nil },
			false, world.AgentStep{Agent: 7, Step: 5}, "digest",
		},
		"rerun output": {
			func(steps [][]world.Record) { steps[3][7].Output = nil },
			true, world.AgentStep{Agent: 7, Step: 3}, `output differs at byte 0: saved "null"`,
		},
		"rerun public": {
			func(steps [][]world.Record) { steps[6][7].Public.Bytes = []byte("{}") },
			true, world.AgentStep{Agent: 7, Step: 6}, "public differs at byte 1",
		},
		"rerun private": {
			func(steps [][]world.Record) { steps[6][7].Private.Bytes = []byte("1") },
			true, world.AgentStep{Agent: 7, Step: 6}, "private differs",
		},
		"rerun position": {
			func(steps [][]world.Record) { steps[6][7].Position.X++ },
			true, world.AgentStep{Agent: 7, Step: 6}, "saved position",
		},
	} {
		t.Run(name, func(t *testing.T) {
			saved := computeHistory(t, "crowd.yaml", "steps=6", "agents.generate.count=40")
			if !testCase.isRerun {
				saved.config.Model = nil
			}
			require.NoError(t, verifyHistory(t, saved))
			testCase.corrupt(saved.steps)
			var difference *lockstep.Difference
			require.ErrorAs(t, verifyHistory(t, saved), &difference)
			require.Equal(t, saved.ids[testCase.expected.Agent], difference.AgentID)
			require.Equal(t, testCase.expected.Step, difference.Step)
			require.Contains(t, difference.Cause, testCase.cause)
		})
	}
}

func TestBuildInputMatchesProtocol(t *testing.T) {
	config := lockstep.Config{Run: "demo", Seed: 42, Rules: world.Rules{Radius: 5}}
	var input lockstep.Input
	lockstep.NewSnapshot(config, 7, []world.Agent{
		{ID: "a", Position: world.Position{X: 3, Y: 4}, Public: []byte("1"), Private: []byte("2")},
		{ID: "b", Private: []byte("3")},
		{ID: "c", Position: world.Position{X: 4, Y: 4}},
	}).BuildInput(&input, 1)
	require.Equal(t, `{"run":"demo","seed":42,"step":8,"agent":{"id":"b","x":0,"y":0,"public":null,"private":3},`+
		`"neighbors":[{"id":"a","x":3,"y":4,"public":1}]}`, string(world.AppendRequest(nil, &input.Request)))
}

func BenchmarkVerifier(b *testing.B) {
	for example, steps := range map[string]string{"town": "20", "plaza": "20", "scale/million": "4"} {
		b.Run(path.Base(example), func(b *testing.B) {
			measureVerifier(b, computeHistory(b, example+".yaml", "steps="+steps))
		})
	}
}

func measureVerifier(b *testing.B, saved *history) {
	for _, name := range []string{"rerun", "digests"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, verifyHistory(b, saved))
			}
			b.ReportMetric(float64(b.N*(len(saved.steps)-1)*len(saved.ids))/b.Elapsed().Seconds(), "records/s")
		})
		saved.config.Model = nil
	}
}
