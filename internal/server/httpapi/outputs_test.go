package httpapi

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

func TestAPreviewEndsAtACharacterBoundary(t *testing.T) {
	entry := convertOutput(&world.Record{Output: []byte(`"` + strings.Repeat("é", maxPreviewBytes) + `"`)})
	require.True(t, entry.IsTruncated)
	require.Equal(t, `"`+strings.Repeat("é", maxPreviewBytes/2-1), entry.Preview)
}

func TestInvalidOutputAndMapParametersAreRefused(t *testing.T) {
	handler, _ := newReadingHandler(3)
	for path, expected := range map[string]string{
		"/agents/000001/outputs":                           api.CodeInvalidArgument,
		"/agents/000001/outputs?first_step=3&last_step=2":  api.CodeInvalidArgument,
		"/agents/000001/outputs?first_step=-1&last_step=2": api.CodeNotFound,
		"/agents/absent/outputs?first_step=1&last_step=2":  api.CodeNotFound,
		"/map?step=6&allow_unsaved=maybe":                  api.CodeInvalidArgument,
		"/map?step=6&allow_unsaved=false":                  api.CodeNotSavedYet,
	} {
		require.Equal(t, expected, getOutcome(t, handler, newGetRequest(runPath+path)), path)
	}
}
