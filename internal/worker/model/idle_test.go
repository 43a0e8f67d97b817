package model

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"outstep/internal/world"
)

func TestParseResponse_ReadsTheIdlePeriod(t *testing.T) {
	path := world.Path(nil).AppendMove(world.Position{X: 195, Y: 2}, world.Position{X: 190, Y: 2})
	for idle, expected := range map[string]world.IdlePeriod{
		`{"steps":1}`:                         {LastStep: 1},
		`{"steps":1e5,"wake":"n\u0065ver"}`:   {LastStep: 100_000, Wake: world.WakeNever},
		`{"steps":3,"path":null,"wake":null}`: {LastStep: 3},
		`{"steps":3.0,"path":[ ]}`:            {LastStep: 3},

		"{\"wake\":\"change\", \"path\": [ [\n1.9e2 ,\t2.0 ] ], \"steps\": 1}": {LastStep: 1, Path: path},
	} {
		// The path starts at the response's position, even if that comes later in the body.
		result, err := parseTestResponse(`{"idle":` + idle + `,"x":195}`)
		require.NoError(t, err, idle)
		expected.SourceStep, expected.LastStep = testStep, testStep+expected.LastStep
		require.Equal(t, expected, result.Idle, idle)
	}
}

func TestParseResponse_NamesTheCauseOfAnInvalidIdlePeriod(t *testing.T) {
	const badStepCount = "idle.steps: expected an integer from 1 to 100000"
	expectedErrors := map[string]string{
		`30`:                         "idle: expected a JSON object",
		`{}`:                         "idle.steps: required key is missing",
		`{"steps":1},"idle":null`:    `duplicate key "idle"`,
		`{"steps":1,"until":9}`:      `idle: unknown key "until"`,
		`{"steps":1,"steps":1}`:      `idle: duplicate key "steps"`,
		`{"steps":1,"wake":"Never"}`: `idle.wake: expected "change", "message" or "never", got "Never"`,
		`{"steps":1,"wake":false}`:   `idle.wake: expected "change", "message" or "never", got false`,
	}
	for _, steps := range []string{"0", "-1", "100001", "4294967297", "1e99", "1.5", `"3"`, "null", "true"} {
		expectedErrors[`{"steps":`+steps+`}`] = badStepCount + ", got " + steps
	}
	for path, expected := range map[string]string{
		`{}`:                        "idle.path: expected a list",
		`[200,2]`:                   "idle.path[0]: expected a pair",
		`[[]]`:                      "idle.path[0]: expected a pair",
		`[[200]]`:                   "idle.path[0]: expected a pair",
		`[[200,2,0]]`:               "idle.path[0]: expected a pair",
		`[[[200,2]]]`:               "idle.path[0]: expected a pair",
		`[["200,2"]]`:               "idle.path[0]: expected a pair",
		`[{"x":200,"y":2}]`:         "idle.path[0]: expected a pair",
		`[[200,2],[200,null]]`:      "idle.path[1]: expected a pair",
		`[[200,2.5]]`:               "idle.path[0]: expected an integer, got 2.5",
		`[[4294967496,2]]`:          "idle.path[0]: position (4294967496, 2) is outside the world",
		`[[203,2],[204,2]]`:         "idle.path[1]: position (204, 2) is outside the world",
		`[[200,-1]]`:                "idle.path[0]: position (200, -1) is outside the world",
		`[[194,2]]`:                 "idle.path[0]: move from (200, 2) to (194, 2) exceeds max_speed 5",
		`[[203,2],[197,2]]`:         "idle.path[1]: move from (203, 2) to (197, 2) exceeds max_speed 5",
		`[[200,2],[200,2],[200,2]]`: "idle.path: has more entries than idle.steps, which is 2",
	} {
		expectedErrors[`{"steps":2,"path":`+path+`}`] = expected
	}
	for idle, expected := range expectedErrors {
		result, err := parseTestResponse(`{"idle":` + idle + `,"usage":{"tokens":3}}`)
		require.ErrorContains(t, err, expected, idle)
		require.Equal(t, []world.Usage{{Name: "tokens", Amount: 3}}, result.Usage, idle)
	}
}

func TestParseResponse_StopsAtTheFirstExcessEntryOrKey(t *testing.T) {
	longestPath := strings.Repeat("[200,2],", world.MaxIdleSteps-1) + "[200,2]"
	_, err := parseTestResponse(`{"idle":{"steps":100000,"path":[` + longestPath + `]}}`)
	require.NoError(t, err)
	unknownKeys := strings.Repeat(`"a":1,`, 100_000)
	for expected, body := range map[string]string{
		"more entries":      `{"idle":{"steps":100000,"path":[` + longestPath + `,[200,2]]}}`,
		"idle: unknown key": `{"idle":{` + unknownKeys + `"steps":1}}`,
		"unknown key":       `{` + unknownKeys + `"x":200}`,
	} {
		allocationCount := testing.AllocsPerRun(1, func() { _, err = parseTestResponse(body) })
		require.ErrorContains(t, err, expected)
		require.Less(t, allocationCount, 1000.0, expected)
	}
}

func TestParseResponse_AcceptsExactlyTheLegalPathsAndRecordsKeepThem(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		positions, isLegal := [][2]int32{}, true
		start := newTestAgent().Position
		x, y := start.X, start.Y
		for range rapid.IntRange(0, 6).Draw(t, "length") {
			dx, dy := rapid.Int32Range(-5, 3).Draw(t, "dx"), rapid.Int32Range(-2, 5).Draw(t, "dy")
			x, y = x+dx, y+dy
			positions, isLegal = append(positions, [2]int32{x, y}), isLegal && dx*dx+dy*dy <= 25 && x < 204 && y >= 0
		}
		encoded, err := json.Marshal(positions)
		require.NoError(t, err)
		result, err := parseTestResponse(fmt.Sprintf(`{"idle":{"steps":5,"path":%s}}`, encoded))
		if !isLegal || len(positions) > 5 {
			require.Error(t, err)
			return
		}
		require.NoError(t, err)
		record := world.Record{AgentStep: world.AgentStep{Step: testStep}, Position: start, Idle: result.Idle}
		_, err = world.DecodeRecord(world.AppendRecord(nil, &record), &record)
		require.NoError(t, err)
		for index, expected := range positions {
			actual, _ := record.Idle.Path.Follow(start, world.Step(index+1))
			require.Equal(t, expected, [2]int32{actual.X, actual.Y})
		}
	})
}

func TestCall_AcceptsTheLongestPathInTheLargestTown(t *testing.T) {
	path := strings.Repeat("[200,2],", world.MaxIdleSteps-1) + "[200,2]"
	spec := newTestSpec(startFixedService(t, 200, `{"idle":{"steps":100000,"path":[`+path+`]}}`))
	spec.AgentCount, spec.Steps = world.MaxAgentCount, 2*world.MaxIdleSteps
	result, err := newTestCaller(t, spec, nil).Call(t.Context(), newTestAttempt())
	require.NoError(t, err)
	require.GreaterOrEqual(t, len(result.Idle.Path), 2*world.MaxIdleSteps)
}
