package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// llamaVariable names the directory that tools/llama/install prints.
const llamaVariable = "OUTSTEP_LLAMA"

// startLlamaServer returns the base URL. It skips the test only if llamaVariable is unset.
func startLlamaServer(t testing.TB, arguments ...string) string {
	directory, isSet := os.LookupEnv(llamaVariable)
	if !isSet {
		t.Skipf("set %s=$(tools/llama/install) to call a real model", llamaVariable)
	}
	arguments = append(arguments, "--model", filepath.Join(directory, "model.gguf"), "--port", "0")
	server := startProcess(t, exec.Command(filepath.Join(directory, "bin", "llama-server"), arguments...))
	return server.waitForOutput(`server is listening on (http://\S+)\s`) + "/v1"
}

// modelRecord is an exported record of a step that a model computed.
type modelRecord struct {
	Step, X, Y          float64
	LatencyMicroseconds float64 `json:"latency_us"`
	Usage               map[string]float64
	Public              struct{ Says string }
	Output              struct{ Content string }
}

// runAndVerify returns the records after step 0, and the duration of outstep run.
func runAndVerify(t testing.TB, scenarioPath string, overrides ...string) ([]modelRecord, time.Duration) {
	scenarioPath, err := filepath.Abs(scenarioPath)
	require.NoError(t, err)
	directory := t.TempDir()
	arguments := []string{"run", scenarioPath, "--data-dir", directory, "--run-id", "real"}
	for _, override := range overrides {
		arguments = append(arguments, "--set", override)
	}
	startTime, run := time.Now(), startOutstep(t, arguments...)
	<-run.exited // a benchmark may exceed hangTimeout
	duration := time.Since(startTime)
	run.requireExit(0)
	runOutstep(t, "verify", "real", "--data-dir", directory)
	return parseJSONLines[modelRecord](t, runOutstep(t, "export", "real", "--data-dir", directory, "--steps", "1:",
		"--fields", "step,x,y,latency_us,usage,public,output")), duration
}

func TestOpenAIExampleRunsOnLlamaServer(t *testing.T) {
	url := startLlamaServer(t, "--threads", strconv.Itoa(min(6, max(1, runtime.GOMAXPROCS(0)/2))))
	records, _ := runAndVerify(t, "../../examples/openai/scenario.yaml",
		"model.url="+url, "steps=2", "model.openai.max_tokens=256")
	require.Len(t, records, 6*2)
	cachedTokenCount := 0.0
	for _, record := range records {
		if len(record.Usage) == 0 && record.Output.Content == "" {
			require.Empty(t, record.Public.Says, "only a silent agent has idle steps")
			continue
		}
		reply := parseJSON[struct{ Say string }](t, record.Output.Content)
		require.Equal(t, strings.TrimSpace(reply.Say), strings.TrimSpace(record.Public.Says))
		require.Greater(t, record.Usage["prompt_tokens"], record.Usage["cached_tokens"])
		cachedTokenCount += record.Usage["cached_tokens"]
	}
	require.Positive(t, cachedTokenCount)
}
