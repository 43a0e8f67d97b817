package openai

import (
	"cmp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

var greetings = []string{
	`{"say":"hi"}`,
	`{"say":"hi","destination":null,"remember":null}`,
	"```json\n{\"say\": \"hi\"}\n```\nanything else?",
	"Sure! Here is what I say: {\"say\":\"hi\"} I hope that helps.",
	"Thought: Bo deserves a kind thought.\n{\"say\":\"hi\"}",
	`My reply is {"say":"hi"}.`,
	`<think>Maybe {"say":"draft"}?</think>{"say":"hi"}`,
	`<thought>{"say":"draft"}</thought><answer>{"say":"hi"}</answer>`,
	`<Thinking><reflection>{</reflection>{"say":"draft"}</Thinking>{"say":"hi"}</s>`,
	`[THINK]{"say":"draft"}[/THINK]{"say":"hi"}`,
	`◁think▷{"say":"draft"}◁/think▷{"say":"hi"}`,
	`<|channel|>analysis<|message|>{"say":"draft"}<|end|><|start|>assistant<|channel|>final<|message|>{"say":"hi"}`,
	`<plan>Greet them.</plan>{"say":"hi"}`,
	`Maybe {"say":"draft"}?</think>{"say":"hi"}`,
	`<think>Maybe {"say":"dra</think>{"say":"hi"}`,
}

var testFormat = replyFormat{rules: testRules}

func TestParseReply_FindsTheFinalAction(t *testing.T) {
	for _, content := range greetings {
		actual, err := parseReply(content, testFormat)
		assert.NoError(t, err, content)
		assert.Equal(t, action{say: "hi"}, actual, content)
	}
	actual, err := parseReply(`{"destination":{"x":99.0,"y":0},"remember":"é </think> } <think>"}`, testFormat)
	require.NoError(t, err)
	require.Equal(t, action{destination: &point{X: 99}, remember: "é </think> } <think>"}, actual)
}

func TestParseReply_RefusesAnAmbiguousReply(t *testing.T) {
	requireInvalidReplies(t, [][2]string{
		{`<think>{"say":"draft"}`, "reasoning does not end"},
		{`<reasoning>{"say":"draft"}</reasoning> I stay silent.`, "no valid JSON object"},
		{`<|channel|>analysis<|message|>{"say":"draft"}`, "reasoning does not end"},
		{`{"say":"draft"}<think>No.</think>`, "must come last"},
		{`<think></think>{"say":"draft"}</think>{"say":"hi"}`, "closes no reasoning"},
		{`<plan>{"say":"draft"}</plan>{"say":"hi"}`, "exactly one JSON object"},
		{`<plan id="1">{"say":"draft"}`, `inside the element "plan"`},
		{`{"say":"draft"}[/PLAN] Hello.`, `inside the element "plan"`},
		{`{"say":"hi"} Or else: {"say":"bye"}`, "exactly one JSON object"},
		{`Draft: {"say":"draft"} Final: {"say":"hi"`, "exactly one JSON object"},
		{"Draft: {\"say\":\"draft\"}\nFinal: I greet them.", `labeled "Draft"`},
		{"**Thought:**\n{\"say\":\"draft\"}\n\nNo. I stay silent.", `labeled "Thought"`},
		{`{"say":"draft"} would be rude.`, "inside a sentence"},
		{`I could send {"say":"draft"}. No, I stay silent.`, "inside a sentence"},
	})
}

func TestParseReply_NeverDropsAPartOfTheAction(t *testing.T) {
	requireInvalidReplies(t, [][2]string{
		{`{"say":"hi","Destination":{"x":1,"y":1},"memory":"a"}`, `unknown key "Destination"`},
		{`{"say":"hi","action":{"remember":"a"}}`, `unknown key "action"`},
		{`{"remember":"a","remember":"b"}`, "duplicate key"},
		{`{"say":"hi"} {"destination":{"x":1,"y":1}} {"remember":"a"}`, "exactly one JSON object"},
		{`{"say":"hi"} {"x":1,"y":1}`, "exactly one JSON object"},
		{`{"say":"hi"},"remember":"a"}`, "exactly one JSON object"},
		{"{\"say\":\"hi\"}\n- **Remember**: a", `"Remember" is outside`},
		{`{"destination":{"x":1,"y":1,"remember":"a"}}`, `"destination" must be`},
	})
}

func TestParseReply_NamesTheCause(t *testing.T) {
	requireInvalidReplies(t, [][2]string{
		{`{"say":"hi"`, "no valid JSON object"},
		{`{}`, "the object is empty"},
		{strings.Repeat(`{"a":`, 100_000), "no valid JSON object"},
		{`{"say":3}`, `"say" must be a string`},
		{`{"remember":"` + strings.Repeat("a", maxRememberBytes) + `"}`, "the limit is 1024"},
		{`{"destination":"market"}`, `"destination" must be`},
		{`{"destination":{"x":1}}`, `"destination" must be`},
		{`{"destination":{"x":1.5,"y":1}}`, `"destination" must be`},
		{`{"destination":{"x":1,"y":50}}`, `"y" from 0 to 49`},
	})
}

// requireInvalidReplies takes pairs of a reply and a part of its error.
func requireInvalidReplies(t *testing.T, tests [][2]string) {
	for _, test := range tests {
		_, err := parseReply(test[0], testFormat)
		assert.ErrorContains(t, err, test[1], "%.100s", test[0])
	}
}

func TestParseReply_NoPrefixOfAReplyYieldsADraft(t *testing.T) {
	fragments := rapid.SampledFrom([]string{`{"say":"draft"}`, `{"say":"`, `{`, `}`, `"`, "\n", "```", "Or: ", "<b>"})
	rapid.Check(t, func(t *rapid.T) {
		name := rapid.SampledFrom([]string{"think", "thought", "seed:think", "unheard_of"}).Draw(t, "name")
		reasoning := strings.Join(rapid.SliceOfN(fragments, 0, 6).Draw(t, "reasoning"), "")
		content := "<" + name + ">" + reasoning + "</" + name + `>{"say":"hi"}`
		for size := range len(content) + 1 {
			if parsed, err := parseReply(content[:size], testFormat); err == nil {
				require.Equal(t, action{say: "hi"}, parsed, content[:size])
			}
		}
	})
}

func FuzzParseReply(f *testing.F) {
	for _, content := range greetings {
		f.Add(content)
	}
	f.Add(`{"destination":{"x":9,"y":1e1}}`)
	f.Fuzz(func(t *testing.T, content string) {
		if parsed, err := parseReply(content, testFormat); err == nil {
			destination := cmp.Or(parsed.destination, &point{})
			require.True(t, testRules.Contains(int64(destination.X), int64(destination.Y)))
			require.Less(t, len(parsed.say), maxSayBytes)
		}
	})
}
