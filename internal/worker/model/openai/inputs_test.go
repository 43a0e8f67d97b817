package openai

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/world"
)

func TestPromptCanPrintTheLargestInputs(t *testing.T) {
	adapter, err := NewAdapter(newTestSpec("{{range .Inputs}}At step {{.Step}}: {{.Body}}\n{{end}}"))
	require.NoError(t, err)
	text := strings.Repeat("x", world.MaxInputBodyBytes-2)
	input := world.ExternalInput{InputKey: world.InputKey{Step: 7}, Body: []byte(`"` + text + `"`)}
	request := &world.Request{Inputs: slices.Repeat([]world.ExternalInput{input}, world.MaxDueInputCount)}
	body, _, err := adapter.BuildRequest(request, "")
	require.NoError(t, err)
	require.Equal(t, world.MaxDueInputCount, strings.Count(string(body), text))
	require.Equal(t, world.MaxDueInputCount, strings.Count(string(body), "At step 7: "))
}
