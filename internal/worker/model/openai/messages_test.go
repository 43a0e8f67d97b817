package openai

import (
	"encoding/json"
	"slices"
	"sort"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/world"
)

func TestSentTextFitsInAMessageBody(t *testing.T) {
	for _, character := range []string{"x", `\"`, `\u0001`, "<", `\u2028`, `\ud800`, "\xff", "é"} {
		parseRepeated := func(count int) ([]sentMessage, error) {
			return parseSend([]byte(`[{"to":"a","text":"`+strings.Repeat(character, count)+`"}]`), 1)
		}
		send, _ := parseRepeated(sort.Search(world.MaxMessageBodyBytes, func(count int) bool {
			_, err := parseRepeated(count + 1)
			return err != nil
		}))
		encoded, err := (&agentState{send: send}).encodeResponse(output{})
		require.NoError(t, err)
		var response struct {
			Send []struct{ Body json.RawMessage }
		}
		require.NoError(t, json.Unmarshal(encoded, &response))
		body := response.Send[0].Body
		require.LessOrEqual(t, len(body), world.MaxMessageBodyBytes, character)
		require.Greater(t, len(body), world.MaxMessageBodyBytes-len(`\u0001`), character)
	}
}

func TestPromptCanPrintTheLargestInbox(t *testing.T) {
	spec := newTestSpec("{{range .Inbox}}At step {{.Step}}, {{.From}} wrote: {{.Body}}\n{{end}}")
	spec.Lookahead = 1
	adapter, err := NewAdapter(spec)
	require.NoError(t, err)
	text := strings.Repeat("x", world.MaxMessageBodyBytes-2)
	message := world.InboxMessage{From: strings.Repeat("a", world.MaxIDBytes), Body: []byte(`"` + text + `"`)}
	request := &world.Request{Inbox: slices.Repeat([]world.InboxMessage{message}, world.MaxInboxCount)}
	body, _, err := adapter.BuildRequest(request, "")
	require.NoError(t, err)
	require.Equal(t, world.MaxInboxCount, strings.Count(string(body), text))
}

func TestPromptQuotesAMessageLikeSpeech(t *testing.T) {
	spec := newTestSpec("{{range .Inbox}}{{.Body}}{{end}}|{{.Agent.Says}}")
	spec.Lookahead = 1
	adapter, err := NewAdapter(spec)
	require.NoError(t, err)
	request := &world.Request{
		Agent: world.Agent{Public: []byte(`{"says":"a\nb"}`)}, Inbox: []world.InboxMessage{{Body: []byte(`"a\nb"`)}},
	}
	state, err := parseAgentState(&request.Agent, testRules)
	require.NoError(t, err)
	texts, err := adapter.renderTemplates(request, state)
	require.NoError(t, err)
	message, speech, _ := strings.Cut(texts.user, "|")
	require.Equal(t, speech, message)
}
