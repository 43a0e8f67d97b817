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
	"```json\n{\"say\": \"hi\"}\n```\n",
	"<think>Draft:</think>\r\n~~~ jsonc\r\n{\"say\":\"hi\"}\r\n~~~",
	"\u00a0```{\"say\":\"hi\"}```",
	`<think>Maybe {"say":"draft"}?</think>{"say":"hi"}`,
	`<thought>{"say":"draft"}</thought>{"say":"hi"}`,
	`<Thinking><reflection>{</reflection>{"say":"draft"}</Thinking>{"say":"hi"}`,
	`[THINK]{"say":"draft"}[/THINK]{"say":"hi"}`,
	`◁think▷{"say":"draft"}◁/think▷{"say":"hi"}`,
	`<|channel|>analysis<|message|>{"say":"draft"}<|end|><|start|>assistant<|channel|>final<|message|>{"say":"hi"}`,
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

func TestParseReply_AcceptsProseOnlyWithAllowProse(t *testing.T) {
	for _, reply := range []string{
		"Draft:\n@", "Luonnos:\nAjatus: nälkä\nAction: @", "**Option 1: Go to the well**\n@", "下書き：@",
		"Final answer: @",
		"Das ist nur ein erster Entwurf.\n@", "@\nWait, that is rude.", "@.", "- @", "[@]", "`@`", "@</s>",
		"<answer>@</answer>", "<plan>Greet them.</plan>@", "Draft<think></think>@", "```json\n@\n```\nOr not.",
		"```\nFirst draft\n@\n```", "```json\nDraft\n@\n```", "```\n```json\n@\n```\n```", "```json\n@", "@\n```",
	} {
		content := strings.Replace(reply, "@", `{"say":"hi"}`, 1)
		for revision := range int32(LatestRevision + 1) {
			_, err := parseReply(content, replyFormat{rules: testRules, revision: revision})
			assert.ErrorIs(t, err, errProse, reply)
			actual, err := parseReply(content, replyFormat{rules: testRules, revision: revision, allowsProse: true})
			assert.NoError(t, err, reply)
			assert.Equal(t, action{say: "hi"}, actual, reply)
		}
	}
}

func TestParseReply_RefusesAnyTextBesideTheObject(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		text := rapid.StringMatching(`\s*[\pL\pN\pP]\PC*`).Draw(t, "text")
		for _, content := range []string{text + `{"say":"hi"}`, `{"say":"hi"}` + text} {
			_, err := parseReply(content, testFormat)
			require.Error(t, err, content)
		}
	})
}

func TestParseReply_ChoosesNoObjectAmongSeveralInProse(t *testing.T) {
	for _, content := range []string{
		`{"say":"hi"} Or else: {"say":"bye"}`, `Draft: {"say":"draft"} Final: {"say":"hi"`, `<think>{"say":"draft"}`,
	} {
		_, err := parseReply(content, replyFormat{rules: testRules, allowsProse: true})
		assert.Error(t, err, content)
	}
}

func TestParseReply_RefusesAnAmbiguousReply(t *testing.T) {
	requireInvalidReplies(t, [][2]string{
		{`<think>{"say":"draft"}`, "reasoning does not end"},
		{`<reasoning>{"say":"draft"}</reasoning> I stay silent.`, "no valid JSON object"},
		{`<|channel|>analysis<|message|>{"say":"draft"}`, "reasoning does not end"},
		{`{"say":"draft"}<think>No.</think>`, "must come last"},
		{`<think></think>{"say":"draft"}</think>{"say":"hi"}`, "closes no reasoning"},
		{`<plan>{"say":"draft"}</plan>{"say":"hi"}`, "exactly one JSON object"},
		{`<plan id="1">{"say":"draft"}`, "the whole reply"},
		{`{"say":"draft"}[/PLAN] Hello.`, "the whole reply"},
		{`{"say":"hi"} Or else: {"say":"bye"}`, "exactly one JSON object"},
		{`Draft: {"say":"draft"} Final: {"say":"hi"`, "exactly one JSON object"},
		{"Draft: {\"say\":\"draft\"}\nFinal: I greet them.", "the whole reply"},
		{"**Thought:**\n{\"say\":\"draft\"}\n\nNo. I stay silent.", "the whole reply"},
		{`{"say":"draft"} would be rude.`, "the whole reply"},
		{`I could send {"say":"draft"}. No, I stay silent.`, "the whole reply"},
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
		{"{\"say\":\"hi\"}\n- **Remember**: a", "the whole reply"},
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
