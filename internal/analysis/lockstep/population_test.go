package lockstep

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/world"
)

// familyScript holds the responses by id and step. Any other call keeps its state.
type familyScript map[string]map[world.Step]Result

var lambID = world.DeriveChildID("ewe", 1, 0)

func newFamilyScript() familyScript {
	lamb := world.Agent{
		Position: world.Position{X: 9}, Public: []byte(`"lamb"`),
		Attributes: &world.NamedAttributes{Follows: []string{"ewe", "wolf"}, Counters: world.Counters("\x01n\x02")},
	}
	return familyScript{
		"ewe": {
			1: {
				Position: world.Position{X: 11}, Spawn: []world.Agent{lamb},
				Send: []world.NamedMessage{{To: lambID, Body: []byte("1")}},
			},
			2: {Position: world.Position{X: 11}, IsRemoved: true,
				Send: []world.NamedMessage{{To: "ewe", Body: []byte("2")}}},
		},
		"dog":  {1: {Position: world.Position{X: 7}, Idle: world.IdlePeriod{SourceStep: 1, LastStep: 9}}},
		"wolf": {4: {Position: world.Position{X: 50}, Send: []world.NamedMessage{{To: "ewe", Body: []byte("3")}}}},
	}
}

// run returns the records of steps 0 to 4, and the requests of the lamb.
func (script familyScript) run(t *testing.T) (config Config, records []world.Record, requests []string, err error) {
	config = Config{
		Run: "r", Rules: world.Rules{Width: 99, Height: 1, Radius: 2, MaxSpeed: 1, Lookahead: 1}, Concurrency: 1,
		Model: func(_ context.Context, _ world.AgentIndex, request *world.Request) (Result, error) {
			if request.Agent.ID == lambID {
				requests = append(requests, string(world.AppendRequest(nil, request)))
			}
			if result, isScripted := script[request.Agent.ID][request.Step]; isScripted {
				return result, nil
			}
			return Result{Position: request.Agent.Position}, nil
		},
	}
	population := NewPopulation(config, BuildInitialRecords(0, []world.Agent{
		{ID: "dog", Position: world.Position{X: 7}}, {ID: "ewe", Position: world.Position{X: 10}},
		{ID: "wolf", Position: world.Position{X: 50}},
	}))
	for step := 0; err == nil; step++ {
		if records = append(records, population.GetRecords()...); step == 4 {
			break
		}
		err = population.Advance(t.Context())
	}
	return config, records, requests, err
}

func findRecord(records []world.Record, id string, step world.Step) int {
	return slices.IndexFunc(records, func(record world.Record) bool {
		return string(record.ID) == id && record.Step == step
	})
}

func TestPopulationAddsAndRemovesAgents(t *testing.T) {
	_, records, requests, err := newFamilyScript().run(t)
	require.NoError(t, err)
	state := `"agent":{"id":"` + lambID + `","x":9,"y":0,"public":"lamb","private":null,"follows":["ewe","wolf"],` +
		`"counters":{"n":1}},"neighbors":[{"id":"dog","x":7,"y":0,"public":null},`
	ewe, wolf := `{"id":"ewe","x":11,"y":0,"public":null},`, `{"id":"wolf","x":50,"y":0,"public":null}],"inbox":[`
	require.Equal(t, []string{
		`{"run":"r","seed":0,"step":2,` + state + ewe + wolf + `{"from":"ewe","step":1,"body":1}],"totals":{"n":1}}`,
		`{"run":"r","seed":0,"step":3,` + state + ewe + wolf + `],"totals":{"n":1}}`,
		`{"run":"r","seed":0,"step":4,` + state + wolf + `],"totals":{"n":1}}`,
	}, requests)
	require.False(t, records[findRecord(records, "dog", 2)].IsSpan(), "a child is a new neighbor")
	require.Equal(t, "ewe", string(records[findRecord(records, lambID, 1)].Parent))
	require.True(t, records[findRecord(records, "ewe", 2)].IsRemoved)
	require.Equal(t, -1, findRecord(records, "ewe", 3))
}

func TestPopulationRefusesInvalidResponses(t *testing.T) {
	atHome := world.Position{X: 50}
	sendTo := func(id string) Result { return Result{Position: atHome, Send: []world.NamedMessage{{To: id}}} }
	for cause, result := range map[string]Result{
		// The child is within max_speed of the parent's new position, but not of that in the request.
		"spawn[0]: move from (50, 0) to (52, 0)": {
			Position: world.Position{X: 51}, Spawn: []world.Agent{{Position: world.Position{X: 52}}},
		},
		"is a removal, but declares": {Position: atHome, IsRemoved: true, Idle: world.IdlePeriod{LastStep: 2}},
		`names "` + lambID:           sendTo(lambID), // another agent's child of the same step
		`names "fox"`:                sendTo("fox"),
	} {
		script := newFamilyScript()
		script["wolf"][1] = result
		_, _, _, err := script.run(t)
		require.ErrorContains(t, err, `agent "wolf" step 1: `+cause)
	}
}

func verifyPopulation(t *testing.T, config Config, records []world.Record) error {
	verifier := NewPopulationVerifier(config)
	for index := range records {
		if err := verifier.AddRecord(t.Context(), &records[index]); err != nil {
			return err
		}
	}
	return verifier.Finish(t.Context(), 4)
}

func TestPopulationVerifierFindsEachDifference(t *testing.T) {
	config, records, _, err := newFamilyScript().run(t)
	require.NoError(t, err)
	require.NoError(t, verifyPopulation(t, config, records))
	config.Model = nil
	require.NoError(t, verifyPopulation(t, config, records))
	edit := func(id string, step world.Step, change func(*world.Record)) []world.Record {
		edited := slices.Clone(records)
		change(&edited[findRecord(edited, id, step)])
		return edited
	}
	without := func(id string, step world.Step) []world.Record {
		index := findRecord(records, id, step)
		return slices.Delete(slices.Clone(records), index, index+1)
	}
	for expected, history := range map[string][]world.Record{
		`agent "ewe" step 1: names "` + lambID: without(lambID, 1),
		lambID + `" step 4: record is missing`: without(lambID, 4),
		`agent "ewe" step 3: record is missing`: edit("ewe", 2, func(record *world.Record) {
			record.IsRemoved = false
		}),
		`agent "dog" step 4: has a record, but`: edit("dog", 3, func(record *world.Record) {
			record.IsRemoved = true
		}),
		`agent "dog" step 2: saved as idle`: edit("dog", 2, func(record *world.Record) {
			record.IdleStepCount = 1
		}),
		`agent "wolf" step 3: computed from an in`: edit("wolf", 3, func(record *world.Record) {
			record.InputDigest++
		}),
		`agent "ewe" step 1: spawn[0]: move`: edit(lambID, 1, func(record *world.Record) {
			record.Position.X = 12
		}),
		lambID + `" step 1: record differs`: edit(lambID, 1, func(record *world.Record) {
			record.Parent = []byte("dog")
		}),
	} {
		require.ErrorContains(t, verifyPopulation(t, config, history), expected)
	}
}
