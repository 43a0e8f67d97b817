//go:build linux

package knownbugs

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"outstep/test/faults/cluster"
)

// commandTimeout bounds every command, so that a hang fails its test.
const commandTimeout = 2 * time.Minute

var (
	binaryPath  string
	buildBinary = sync.OnceValues(func() ([]byte, error) { return buildProgram(binaryPath, "outstep/cmd/outstep") })
	// testSemaphore limits the load on the timing tests of other packages.
	testSemaphore = make(chan struct{}, 4)
)

func buildProgram(outputPath, mainPackage string) (output []byte, err error) {
	return exec.Command("go", "build", "-buildvcs=false", "-o", outputPath, mainPackage).CombinedOutput()
}

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "outstep-knownbugs-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(directory)
	binaryPath = filepath.Join(directory, "outstep")
	m.Run()
}

// object is a JSON object.
type object map[string]any

// mergeKeys returns a copy of base with the keys of overrides.
func (base object) mergeKeys(overrides object) object {
	merged := maps.Clone(base)
	maps.Copy(merged, overrides)
	return merged
}

func decodeJSON[Value any](t *testing.T, text string) (value Value) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(text), &value), text)
	return value
}

// workspace is the working directory and the environment of one test's commands.
type workspace struct {
	t           *testing.T
	directory   string
	environment []string
}

// newWorkspace also makes the test parallel.
func newWorkspace(t *testing.T) *workspace {
	t.Parallel()
	testSemaphore <- struct{}{}
	t.Cleanup(func() { <-testSemaphore })
	output, err := buildBinary()
	require.NoError(t, err, "%s", output)
	w := &workspace{t: t, directory: t.TempDir(), environment: []string{"GOMAXPROCS=2"}}
	// The servers of a data directory can outlive the commands that used them, and write to it until they exit.
	t.Cleanup(func() { require.True(t, pollUntil(commandTimeout, w.isUnused), "a process still uses %s", w.directory) })
	return w
}

func (w *workspace) isUnused() bool {
	processes, err := procfs.AllProcs()
	require.NoError(w.t, err)
	return !slices.ContainsFunc(processes, func(process procfs.Proc) bool {
		directory, _ := process.Cwd() // The process may have exited.
		arguments, _ := process.CmdLine()
		return strings.Contains(directory+" "+strings.Join(arguments, " "), w.directory)
	})
}

func (w *workspace) buildCommand(arguments ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(w.t.Context(), commandTimeout)
	w.t.Cleanup(cancel)
	command := exec.CommandContext(ctx, binaryPath, arguments...)
	command.Dir, command.Env = w.directory, w.environment
	// After SIGINT, a command waits for the servers that it started, which write to the directory.
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	command.WaitDelay = cluster.WaitTimeout
	return command
}

// startCommand leaves command running until the test ends.
func (w *workspace) startCommand(command *exec.Cmd) {
	require.NoError(w.t, command.Start())
	w.t.Cleanup(func() { _ = command.Wait() })
}

const exitBadInput = 2

type commandResult struct {
	stdout, stderr string
	exitCode       int
}

// tryCommand accepts any exit code.
func (w *workspace) tryCommand(arguments ...string) commandResult {
	w.t.Helper()
	var stdout, stderr strings.Builder
	command, startTime := w.buildCommand(arguments...), time.Now()
	command.Stdout, command.Stderr = &stdout, &stderr
	err := command.Run()
	require.Less(w.t, time.Since(startTime), commandTimeout, "outstep %v: %s", arguments, &stderr)
	require.NotEqual(w.t, -1, command.ProcessState.ExitCode(), "outstep %v: %v", arguments, err)
	return commandResult{stdout.String(), stderr.String(), command.ProcessState.ExitCode()}
}

// runCommand requires exit code 0, and returns stdout.
func (w *workspace) runCommand(arguments ...string) string {
	w.t.Helper()
	result := w.tryCommand(arguments...)
	require.Zero(w.t, result.exitCode, "outstep %v: %s%s", arguments, result.stdout, result.stderr)
	return result.stdout
}

// writeJSONLines returns name.
func (w *workspace) writeJSONLines(name string, lines ...object) string {
	var contents bytes.Buffer
	for _, line := range lines {
		require.NoError(w.t, json.NewEncoder(&contents).Encode(line))
	}
	require.NoError(w.t, os.WriteFile(filepath.Join(w.directory, name), contents.Bytes(), 0o600))
	return name
}

// writeScenario adds the required keys that scenario lacks, and returns the file's name. "agents" is a []object.
func (w *workspace) writeScenario(runID string, scenario object) string {
	defaults := object{"seed": 1, "world": object{"width": 1 << 20, "height": 1000}, "radius": 2, "max_speed": 1}
	scenario = defaults.mergeKeys(scenario)
	if agents, ok := scenario["agents"].([]object); ok {
		scenario["agents"] = object{"file": w.writeJSONLines(runID+"-agents.jsonl", agents...)}
	}
	return w.writeJSONLines(runID+".json", scenario)
}

func buildScenario(agents []object, stepCount int, model object) object {
	return object{"agents": agents, "steps": stepCount, "model": model}
}

func buildFork(origin object, lastStep int, model any) object {
	return object{"from": origin, "steps": lastStep, "model": model}
}

// buildAgents returns agents a0, a1, ... with the keys of overrides. Without "x", none can reach another.
func buildAgents(count int, overrides object) (agents []object) {
	for index := range count {
		agents = append(agents, object{"id": fmt.Sprint("a", index), "x": 1000 * index, "y": 0}.mergeKeys(overrides))
	}
	return agents
}

// generateText returns size random characters of base32.
func generateText(size int) string {
	var text strings.Builder
	for text.Len() < size {
		text.WriteString(rand.Text())
	}
	return text.String()[:size]
}

type runStatus struct {
	State, Reason string
	LastError     string `json:"last_error"`
	MinStep       int    `json:"min_step"`
	SavedSteps    int    `json:"saved_steps"`
	Usage         map[string]float64
}

func (w *workspace) getStatus(runID string) runStatus {
	w.t.Helper()
	return decodeJSON[runStatus](w.t, w.runCommand("status", runID, "--json"))
}

type record struct {
	ID             string
	Step, X, Y     int
	Public, Output any
	Private        json.RawMessage
}

func decodeRecords(t *testing.T, text string) (records []record) {
	for line := range strings.Lines(text) {
		records = append(records, decodeJSON[record](t, line))
	}
	return records
}

func (w *workspace) exportRecords(runID string) []record {
	return decodeRecords(w.t, w.runCommand("export", runID))
}

// pollUntil reports whether condition became true within timeout.
func pollUntil(timeout time.Duration, condition func() bool) bool {
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}
