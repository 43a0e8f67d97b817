package openai

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/world"
)

func TestRevision0_TreatsEveryStringAsText(t *testing.T) {
	spec := newTestSpec(`{{with .Agent.Private}}{{if .no}}a{{end}} {{not .zero}} {{and .no "b"}} {{ge .nine "65"}} ` +
		`{{lt "9:30" "17:00"}} {{eq .no false}} {{eq .zero 0}} {{eq .nine 9}} {{lt .nine "old"}}{{end}}`)
	spec.Model.Openai.Revision = 0
	adapter, err := NewAdapter(spec)
	require.NoError(t, err)
	agent := world.Agent{Private: []byte(`{"no":"FALSE","zero":"0.0","nine":"9"}`)}
	texts, err := adapter.renderTemplates(&world.Request{Agent: agent}, &agentState{})
	require.NoError(t, err)
	require.Equal(t, "a false b true false false false true true", texts.user)
}

func TestBuildResponse_ChangesTheOldestMemoryOnceInHalfOfMaxMemories(t *testing.T) {
	const stepCount = 121
	for _, test := range []struct{ revision, maxMemories, expectedChangeCount int32 }{
		{0, 20, 100}, {1, 20, 10}, {1, 21, 9}, {1, 1, 119}, {1, 0, 0},
	} {
		spec := newTestSpec("{{range .Memories}}{{.Text}};{{end}}")
		spec.Model.Openai.Revision, spec.Model.Openai.MaxMemories = test.revision, test.maxMemories
		adapter, err := NewAdapter(spec)
		require.NoError(t, err)
		var previousPrompt string
		var changeCount int32
		for request := (world.Request{Step: 1}); request.Step <= stepCount; request.Step++ {
			body, pending, err := adapter.BuildRequest(&request, "")
			require.NoError(t, err)
			response, _, err := pending.BuildResponse(fmt.Appendf(nil,
				`{"choices":[{"finish_reason":"stop","message":{"content":"{\"remember\":\"%d\"}"}}]}`, request.Step,
			))
			require.NoError(t, err)
			var fields struct {
				Messages []message
				Private  json.RawMessage
			}
			require.NoError(t, json.Unmarshal(body, &fields))
			require.NoError(t, json.Unmarshal(response, &fields))
			prompt := fields.Messages[1].Content
			require.LessOrEqual(t, strings.Count(prompt, ";"), int(test.maxMemories))
			if test.maxMemories > 0 && request.Step > 1 {
				require.Regexp(t, fmt.Sprintf(`\b%d;$`, request.Step-1), prompt)
			}
			if !strings.HasPrefix(prompt, previousPrompt) {
				changeCount++
			}
			previousPrompt, request.Agent.Private = prompt, fields.Private
		}
		require.Equal(t, test.expectedChangeCount, changeCount, "%+v", test)
	}
}
