package model

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/world"
)

func parseWithLookahead(lookahead world.Step, body string) (Result, error) {
	rules := world.Rules{Width: 100, Height: 100, MaxSpeed: 1, Lookahead: lookahead}
	agent := world.Agent{ID: "ada", Attributes: &world.NamedAttributes{Room: "inn", Follows: []string{"bo"}}}
	var counterNames []string
	if lookahead > 0 {
		counterNames = []string{"a", "b"}
	}
	return ParseResponse([]byte(body), rules, &world.Request{Step: 5, Agent: agent}, counterNames...)
}

func formatList(elementFormat string, count int) string {
	var elements []string
	for index := range count {
		elements = append(elements, fmt.Sprintf(elementFormat, index))
	}
	return "[" + strings.Join(elements, ",") + "]"
}

func TestResponseReplacesKeepsAndClearsAttributes(t *testing.T) {
	for body, expected := range map[string]*world.NamedAttributes{
		`{}`: {Room: "inn", Follows: []string{"bo"}},
		`{"room":"","follows":null,"counters":{}}`:       nil,
		`{"room":null,"follows":[],"counters":{"a":0}}`:  nil,
		`{"room":"\u00e9","follows":["z","\u0062","b"]}`: {Room: "é", Follows: []string{"b", "z"}},
		`{"follows":[],"counters":{"b":2e1,"\u0061":-549755813888}}`: {
			Room: "inn", Counters: world.EncodeCounters(map[string]int64{"a": -1 << 39, "b": 20}),
		},
	} {
		result, err := parseWithLookahead(1, body)
		require.NoError(t, err, body)
		require.Equal(t, expected, result.Attributes, body)
	}
	result, err := parseWithLookahead(1, `{"send":[{"body":{"a": 1.0,"a":"\u0061"},"to":"\u0062o"}, {"to":"ada"}]}`)
	require.NoError(t, err)
	require.Equal(t, []world.NamedMessage{
		{To: "bo", Body: []byte(`{"a":1.0,"a":"\u0061"}`)}, {To: "ada", Body: []byte("null")},
	}, result.Send)
}

func TestLimitsOfRemoteEffectsInResponses(t *testing.T) {
	const travel = `{"idle":{"steps":3,"path":[[1,0],[50,50]],"wake":"never"}}`
	for _, test := range []struct {
		lookahead           world.Step
		body, expectedError string
	}{
		{0, `{"room":"` + strings.Repeat(`\u00e9`, 64) + `"}`, ""},
		{0, `{"room":"x` + strings.Repeat("é", 64) + `"}`, "room: size of 129"},
		{0, `{"room":1}`, "room: expected a string"},
		{0, `{"room":"\ud800"}`, "valid Unicode"},
		{0, `{"follows":` + formatList(`"%d"`, 1000) + `}`, ""},
		{0, `{"follows":` + formatList(`"%d"`, 1001) + `}`, "limit of 1000"},
		{0, `{"follows":["ada"]}`, "itself"},
		{0, `{"follows":"bo"}`, "expected a list"},
		{0, `{"send":[],"counters":{}}`, ""},
		{0, `{"send":[{"to":"bo","body":1}]}`, "lookahead"},
		{0, `{"counters":{"a":1}}`, "lookahead"},
		{0, `{"idle":{"steps":1,"wake":"message"}}`, ""},
		{0, travel, "lookahead"},
		{3, travel, ""},
		{4, travel, "idle.path[1]"},
		{1, `{"idle":{"steps":1,"path":[[50,50]],"wake":"message"}}`, "max_speed"},
		{1, `{"idle":{"steps":1,"path":[[100,0]],"wake":"never"}}`, "outside the world"},
		{1, `{"x":50,"idle":{"steps":1,"wake":"never"}}`, "max_speed"},
		{1, `{"counters":{"a":549755813889}}`, "magnitude"},
		{1, `{"counters":{"a":0.5}}`, "integer"},
		{1, `{"counters":{"c":0}}`, "counter_names"},
		{1, `{"counters":{"a":1,"a":1}}`, "duplicate"},
		{1, `{"send":` + formatList(`{"to":"bo","body":%d}`, 100) + `}`, ""},
		{1, `{"send":` + formatList(`{"to":"bo","body":%d}`, 101) + `}`, "limit of 100"},
		{1, `{"send":[{"to":"bo","body":[ "` + strings.Repeat("x", 4092) + `" ]}]}`, ""},
		{1, `{"send":[{"to":"bo","body":"` + strings.Repeat("x", 4095) + `"}]}`, "size of 4097"},
		{1, `{"send":[{"to":"bo","text":1}]}`, "unknown key"},
		{1, `{"send":[{"body":1}]}`, "required"},
		{1, `{"send":[null]}`, "expected a JSON object"},
	} {
		_, err := parseWithLookahead(test.lookahead, test.body)
		if test.expectedError == "" {
			require.NoError(t, err, "%.80s", test.body)
		} else {
			require.ErrorContains(t, err, test.expectedError, "%.80s", test.body)
		}
	}
}
