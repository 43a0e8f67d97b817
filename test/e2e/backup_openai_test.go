package e2e

import (
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/loopback"
	"outstep/test/openaitest"
)

// Each fixture is a backup in the format of its number, paused after 20 of 36 calls. It must never be regenerated.
// The first has revision 0 of the adapter, and the second revision 1. Every saved reply holds the digest of its
// request, so the rerun passes only if this build sends the same bytes and drops the same memories.
func TestARestoredRunKeepsItsPrompts(t *testing.T) {
	t.Parallel()
	mock := loopback.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		reply := fmt.Sprintf(`{"say": "%x", "remember": "%[1]x"}`, sha256.Sum256(body))
		openaitest.WriteCompletion(writer, reply, "stop")
	}))
	t.Cleanup(mock.Close)
	for _, name := range []string{"backup-1-openai", "backup-2-openai"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fixture, err := filepath.Abs(filepath.Join("testdata", name))
			require.NoError(t, err)
			directory := t.TempDir()
			runOutstep(t, "restore", fixture+".backup", "--data-dir", directory)
			startOutstep(t, "run", fixture+".yaml", "--data-dir", directory, "--workers", "1",
				"--set", "model.budget.calls=1000", "--set", "model.url="+mock.URL+"/v1").requireExit(0, "resuming")
			runOutstep(t, "verify", name, "--data-dir", directory, "--rerun")
		})
	}
}
