package model

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/world"
)

var birthRules = world.Rules{Width: 100, Height: 100, MaxSpeed: 5, Lookahead: 2, HasBirths: true}

func newParentRequest() *world.Request {
	return &world.Request{Step: 7, Agent: world.Agent{ID: "ada", Position: world.Position{X: 50, Y: 50}}}
}

func TestParseResponse_GivesAChildItsParentsNewPositionAndRoom(t *testing.T) {
	body := `{"spawn":[{},{"x":45,"room":null,"public":[ 1 ],"counters":{"coins":2}}],"x":55,"room":"hall",` +
		`"counters":{"coins":1},"remove":true}`
	result, err := ParseResponse([]byte(body), birthRules, newParentRequest(), "coins")
	require.NoError(t, err)
	require.True(t, result.IsRemoved)
	require.Equal(t, []world.Agent{{
		ID: world.DeriveChildID("ada", 7, 0), Position: world.Position{X: 55, Y: 50},
		Attributes: &world.NamedAttributes{Room: "hall"},
	}, {
		ID: world.DeriveChildID("ada", 7, 1), Position: world.Position{X: 45, Y: 50}, Public: []byte("[1]"),
		Attributes: &world.NamedAttributes{Counters: world.EncodeCounters(map[string]int64{"coins": 2})},
	}}, result.Spawn)
}

func TestParseResponse_NamesTheCauseOfAnInvalidBirthOrRemoval(t *testing.T) {
	for body, expected := range map[string]string{
		`{"x":55,"spawn":[{"x":56}]}`:        "max_speed", // It is measured from the position in the request.
		`{"spawn":[{"id":"bo"}]}`:            `unknown key "id"`,
		`{"spawn":[{"idle":{"steps":1}}]}`:   `unknown key "idle"`,
		`{"spawn":{}}`:                       "spawn",
		`{"remove":1}`:                       "expected true or false",
		`{"remove":true,"idle":{"steps":1}}`: "cannot declare idle steps",

		`{"spawn":[{}` + strings.Repeat(",{}", world.MaxSpawnCount) + `]}`: "limit of 100 children",
	} {
		_, err := ParseResponse([]byte(body), birthRules, newParentRequest())
		require.ErrorContains(t, err, expected, body)
	}
	rules := birthRules
	rules.HasBirths = false
	for _, body := range []string{`{"spawn":[]}`, `{"remove":false}`} {
		_, err := ParseResponse([]byte(body), rules, newParentRequest())
		require.ErrorContains(t, err, "needs max_agents")
	}
}

type firstSteps map[string]world.Step

func (steps firstSteps) FindFirstSteps([]string) (map[string]world.Step, error) { return steps, nil }

func TestResolveNames_DoesNotDependOnWhichBirthsAreSaved(t *testing.T) {
	earlier, concurrent := world.DeriveChildID("bo", 6, 0), world.DeriveChildID("bo", 7, 0)
	for _, test := range []struct {
		name                  string
		known                 firstSteps
		isValid, isNamedChild bool
	}{
		{"bo", firstSteps{"bo": 0}, true, false},
		{"cy", nil, false, false},
		{world.DeriveChildID("ada", 7, 0), nil, true, false},
		{world.DeriveChildID("ada", 7, 1), nil, false, false},
		{earlier, firstSteps{earlier: 6}, true, true},
		{earlier, firstSteps{earlier: UndecidedStep}, true, true},
		{earlier, nil, false, true},
		{concurrent, firstSteps{concurrent: 7}, false, false},
		{concurrent, firstSteps{concurrent: UndecidedStep}, false, false},
	} {
		attempt := &Attempt{Request: newParentRequest(), LifeFinder: test.known}
		body := fmt.Appendf(nil, `{"spawn":[{}],"send":[{"to":%q}]}`, test.name)
		result, err := ParseResponse(body, birthRules, attempt.Request)
		require.NoError(t, err)
		err = new(Caller).resolveNames(attempt, &result)
		require.Equal(t, test.isValid, err == nil, test)
		var expected []world.NamedChild
		if test.isNamedChild {
			expected = []world.NamedChild{{ID: test.name, Exists: test.isValid}}
		}
		require.Equal(t, expected, result.NamedChildren, test)
	}
}

func TestResolveNames_RefusesAChildWithTheIDOfAnInitialAgent(t *testing.T) {
	attempt := &Attempt{Request: newParentRequest(), LifeFinder: firstSteps{world.DeriveChildID("ada", 7, 0): 0}}
	result, err := ParseResponse([]byte(`{"spawn":[{}]}`), birthRules, attempt.Request)
	require.NoError(t, err)
	require.ErrorContains(t, (&Caller{hasInitialChildIDs: true}).resolveNames(attempt, &result), "an initial agent")
}
