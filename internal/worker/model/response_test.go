package model

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/big"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"outstep/internal/world"
)

const testStep = 8

var testRules = world.Rules{Width: 204, Height: 1000, MaxSpeed: 5}

func newTestAgent() world.Agent {
	return world.Agent{
		ID: "ada", Position: world.Position{X: 200, Y: 2},
		Public: []byte(`{"says":"old"}`), Private: []byte(`{"goal":"market"}`),
	}
}

func parseTestResponse(body string) (Result, error) {
	return ParseResponse([]byte(body), testRules, &world.Request{Step: testStep, Agent: newTestAgent()})
}

func TestParseResponse_OmittedFieldsKeepTheirValues(t *testing.T) {
	agent := newTestAgent()
	for _, body := range []string{
		`{}`, " {\r\n}\n", `{"output":null,"usage":null,"idle":null}`, `{"x":200.0,"\u0079":0.2e1,"usage":{}}`,
	} {
		result, err := parseTestResponse(body)
		require.NoError(t, err, body)
		require.Equal(t, Result{Position: agent.Position, Public: agent.Public, Private: agent.Private}, result, body)
	}
}

func TestParseResponse_ValuesStayByteExact(t *testing.T) {
	const spaced = "{ \"b\" : 1.50E+2,\n\"a\":[ -0, \"\\u00e9\\/\\ud800 <&>\u2028\" ], \"b\": null }"
	const compact = "{\"b\":1.50E+2,\"a\":[-0,\"\\u00e9\\/\\ud800 <&>\u2028\"],\"b\":null}"
	result, err := parseTestResponse(`{"x":203,"y":6,"public":` + spaced + `,"private":null,"output":` + spaced +
		`,"usage":{"tokens":812,"usd":0.5}}`)
	require.NoError(t, err)
	require.Equal(t, Result{
		Position: world.Position{X: 203, Y: 6}, Public: []byte(compact),
		Private: []byte("null"), Output: []byte(compact),
		Usage: []world.Usage{{Name: "tokens", Amount: 812}, {Name: "usd", Amount: 0.5}},
	}, result)
}

var invalidResponses = map[string]string{
	``:                                   "malformed JSON",
	`{"x":`:                              "malformed JSON",
	`{"x":200,}`:                         "malformed JSON",
	`{"output":"\x"}`:                    "malformed JSON",
	`{"output":NaN}`:                     "malformed JSON",
	`{}{}`:                               "text follows the object",
	`[]`:                                 "expected a JSON object",
	`null`:                               "expected a JSON object",
	"{\"output\":\"\xff\"}":              "not valid UTF-8",
	"{\"usage\":{\"\xff\":1}}":           "not valid UTF-8",
	`{"error":"boom"}`:                   `unknown key "error" in the response, with value "boom"`,
	`{"X":200}`:                          `unknown key "X"`,
	`{"x":200,"x":201}`:                  `duplicate key "x"`,
	`{"x":200.5}`:                        "x: expected an integer",
	`{"x":200.000000000000000000000001}`: "x: expected an integer",
	`{"x":1e-99999999999}`:               "x: expected an integer",
	`{"x":"200"}`:                        "x: expected an integer",
	`{"y":null}`:                         "y: expected an integer",
	`{"x":1e99999999999}`:                "outside the world",
	`{"x":4294967496}`:                   "outside the world",
	`{"x":204}`:                          "outside the world",
	`{"y":-1}`:                           "outside the world",
	`{"x":196,"y":6}`:                    "exceeds max_speed 5 with metric euclidean",
	`{"usage":3}`:                        "usage: expected a JSON object",
	`{"usage":{"tokens":"3"}}`:           `"tokens" must be a number`,
	`{"usage":{"tokens":1e999}}`:         `"tokens" must be a number`,
}

func TestParseResponse_NamesTheCauseOfAnInvalidResponse(t *testing.T) {
	for body, expected := range invalidResponses {
		_, err := parseTestResponse(body)
		require.ErrorContains(t, err, expected, body)
	}
	_, err := parseTestResponse(`{"usage":{` + strings.Repeat(`"a":1,`, maxUsageCount) + `"b":1}}`)
	require.ErrorContains(t, err, "at most 64 names")
}

func TestParseResponse_SizeLimitsAreInclusiveAndIgnoreWhitespace(t *testing.T) {
	for key, limit := range map[string]int{
		"public": world.MaxPublicBytes, "private": world.MaxPrivateBytes, "output": world.MaxOutputBytes,
	} {
		_, err := parseTestResponse(fmt.Sprintf(`{%q: [  "%s"  ]}`, key, strings.Repeat("a", limit-4)))
		require.NoError(t, err)
		_, err = parseTestResponse(fmt.Sprintf(`{%q:["%s"]}`, key, strings.Repeat("a", limit-3)))
		require.ErrorContains(t, err, fmt.Sprintf("%s: size of %d bytes exceeds", key, limit+1))
	}
}

func TestParseCoordinate_MatchesRationalArithmetic(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		text := rapid.StringMatching(`-?(0|[1-9][0-9]{0,20})(\.[0-2]{1,4}0{0,20})?([eE][+-]?[0-9]{1,2})?`).
			Draw(t, "number")
		expected, _ := new(big.Rat).SetString(text)
		actual, err := ParseCoordinate([]byte(text))
		if !expected.IsInt() || !expected.Num().IsInt64() {
			require.Error(t, err)
			return
		}
		require.NoError(t, err)
		require.Equal(t, expected.Num().Int64(), actual)
	})
}

// FuzzParseResponse checks every accepted response against encoding/json.
func FuzzParseResponse(f *testing.F) {
	f.Add(`{"x":2e2, "y":3, "public":{"a": [1, 2.0]}, "private":null, "output":"\u00e9", "usage":{"tokens":1}}`)
	f.Add(`{"idle":{"steps":3,"path":[[201,2],[2.02e2,3]],"wake":"never"}}`)
	for body := range invalidResponses {
		f.Add(body)
	}
	f.Fuzz(func(t *testing.T, body string) {
		result, err := parseTestResponse(body)
		if err != nil {
			return
		}
		var members map[string]json.RawMessage
		require.NoError(t, json.Unmarshal([]byte(body), &members))
		require.True(t, testRules.Contains(int64(result.Position.X), int64(result.Position.Y)))
		require.True(t, testRules.Metric.IsWithin(newTestAgent().Position, result.Position, testRules.MaxSpeed))
		for position, path := result.Position, result.Idle.Path; path != nil; {
			previous := position
			position, path = path.Follow(position, 1)
			require.True(t, testRules.Contains(int64(position.X), int64(position.Y)))
			require.True(t, testRules.Metric.IsWithin(previous, position, testRules.MaxSpeed))
		}
		for key, actual := range map[string][]byte{
			"public": result.Public, "private": result.Private, "output": result.Output,
		} {
			if members[key] != nil && actual != nil {
				var expected bytes.Buffer
				require.NoError(t, json.Compact(&expected, members[key]))
				require.Equal(t, expected.String(), string(actual))
			}
		}
	})
}
