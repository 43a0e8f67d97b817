package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/cli/localcluster"
	"outstep/internal/world"
)

const allowGuesses = "model.prediction.no_side_effects=true"

// guessTown has three distant agents. Step 1 of "slow" waits for release, and then sends a message to "ada".
type guessTown struct {
	*mockModel
	path    string
	release chan struct{}
}

func startGuessTown(t *testing.T, respondToGuess func(*call)) *guessTown {
	town := &guessTown{release: make(chan struct{})}
	town.mockModel = startModel(t, func(call *call) {
		switch {
		case call.Agent.ID == "slow" && call.Step == 1:
			call.waitForRelease(town.release)
			call.sendResponse(http.StatusOK, `{"send":[{"to":"ada","body":"late"}]}`)
		case call.Step == 2 && call.request.Header.Get("Outstep-Attempt-Kind") == "prediction":
			respondToGuess(call)
		default:
			respondWithChecksum(call)
		}
	})
	town.path = town.writeScenario(t, 2, `{"id":"ada","x":0,"y":0}`, `{"id":"bo","x":0,"y":99}`,
		`{"id":"slow","x":99,"y":0}`)
	addSettings(t, town.path, "lookahead: 4", "message_delay: 1")
	return town
}

func (town *guessTown) submitWithTwoCalls(t *testing.T) *run {
	return getSharedCluster(t, 3).submitRun(t, town.path, "--set", allowGuesses,
		"--set", "model.max_concurrent_calls=2")
}

func (town *guessTown) listCalls(agentID string, step int) []*call {
	return slices.DeleteFunc(town.getCalls(), func(call *call) bool {
		return call.Agent.ID != agentID || call.Step != step
	})
}

// requireOneRepeatedGuess releases the slow call.
func (town *guessTown) requireOneRepeatedGuess(run *run) {
	t := run.t
	close(town.release)
	require.Contains(t, run.waitAndExport(), `"to":"ada"`)
	require.Len(t, town.listCalls("bo", 2), 1)
	calls := town.listCalls("ada", 2)
	require.Len(t, calls, 2)
	require.Contains(t, calls[0].body, `"inbox":[]`)
	require.Contains(t, calls[1].body, `"inbox":[{"from":"slow","step":1,"body":"late"}]`)
	require.NotEqual(t, calls[0].getIdempotencyKey(), calls[1].getIdempotencyKey())
}

func TestGuessIsHeldThroughAPauseAndRepeatedOnlyAfterAMessage(t *testing.T) {
	t.Parallel()
	town := startGuessTown(t, respondWithChecksum)
	run := town.submitWithTwoCalls(t)
	// With two calls at a time, the second guess starts only if the first holds no slot.
	town.waitForCalls(t, 5)
	run.runCommand("pause")
	run.runCommand("resume")
	require.Equal(t, 1, run.getStatus().MaxStep)
	town.requireOneRepeatedGuess(run)
	require.EqualValues(t, 7, run.getStatus().Usage["calls"])
}

func TestGuessSurvivesAFailover(t *testing.T) {
	t.Parallel()
	town := startGuessTown(t, respondWithChecksum)
	cluster := startCluster(t, localcluster.Config{WorkerCount: 1, SlotCount: 4})
	run := cluster.submitRun(t, town.path, "--set", allowGuesses)
	town.waitForCalls(t, 5)
	leaderID := cluster.waitForLeader(t)
	cluster.Servers[leaderID-1].Kill()
	require.NoError(t, cluster.Servers[leaderID-1].Restart())
	town.requireOneRepeatedGuess(run)
}

func TestFailureOfAGuessCountsOnlyIfItsInboxProvesRight(t *testing.T) {
	t.Parallel()
	town := startGuessTown(t, func(call *call) { call.sendResponse(http.StatusOK, `{"x":-1}`) })
	run := town.submitWithTwoCalls(t)
	town.waitForCalls(t, 5)
	close(town.release)
	run.runCommand("wait")
	require.Empty(t, town.listCalls("ada", 2)[1].request.Header.Get("Outstep-Previous-Error"))
	require.Contains(t, town.listCalls("bo", 2)[1].request.Header.Get("Outstep-Previous-Error"), "-1")
}

func TestMessageDelayEqualsLockstep(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ delay, modelSettings string }{
		{"1", ""},
		{"1", "prediction: {no_side_effects: true}"},
		{"2", "hedging: {budget: 0.5}, prediction: {budget: 1, no_side_effects: true}"},
	} {
		t.Run(test.delay+" "+test.modelSettings, func(t *testing.T) {
			t.Parallel()
			settings := "steps: 16\n" + remoteHiveSettings + "4\nmessage_delay: " + test.delay
			town := startHive(t, steadyHive, 40, settings, test.modelSettings)
			origin := getSharedCluster(t, 3).submitRun(t, town.path)
			steps := town.requireLockstep(origin)
			origin.runCommand("verify", "--rerun")
			previousCount := town.callCount.Load()
			path := town.writeFork(t, fmt.Sprintf("run: %s, step: 7, reuse: true", origin.id))
			fork := origin.cluster.submitRun(t, path)
			require.Equal(t, len(slices.Concat(steps[7:]...)), strings.Count(fork.waitAndExport(), "\n"))
			fork.runCommand("diff", origin.id)
			require.Equal(t, previousCount, town.callCount.Load())
		})
	}
}

func TestTownWithAMessageDelayContinuesFromABackup(t *testing.T) {
	t.Parallel()
	model := startModel(t, func(call *call) {
		_, input, _ := strings.Cut(call.body, `"seed"`)
		idle := []string{``, `,"idle":{"steps":3,"wake":"message"}`}[len(input)%2]
		call.sendResponse(http.StatusOK, fmt.Sprintf(`{"output":%d,"send":[{"to":"a%02d"}]%s}`,
			len(input), (len(input)+call.Step)%12, idle))
	})
	path := model.writeScenario(t, 12, buildAgentLines(12)...)
	addSettings(t, path, "lookahead: 5", "message_delay: 2")
	expected := getSharedCluster(t, 3).submitRun(t, path).waitAndExport()
	paused := getSharedCluster(t, 3).submitRun(t, path, "--set", "model.budget.calls=50")
	paused.startCommand("wait").requireExit(1, "budget")
	restored := &run{t, getSharedCluster(t, 1), paused.id}
	restored.cluster.startCommand(t, "restore", paused.writeBackup()).requireExit(0)
	restored.startSubmit(path, "--set", "message_delay=1").requireExit(2, "message_delay")
	restored.startSubmit(path, "--set", "model.budget.calls=5000", "--set", allowGuesses).requireExit(0)
	restored.runCommand("resume")
	require.Equal(t, expected, restored.waitAndExport())
}

// Step 1 of "parent" waits for an hour, so nothing decides the result of step 2 of "ada".
func TestInterruptDoesNotWaitForHeldResults(t *testing.T) {
	t.Parallel()
	for name, settings := range map[string]string{"guess": "message_delay: 1", "name": "max_agents: 9"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			model := startModel(t, func(call *call) {
				switch {
				case call.Agent.ID == "parent":
					call.Header().Set("Retry-After", "3600")
					call.sendResponse(http.StatusTooManyRequests, "")
				case call.Step == 2 && name == "name":
					childID := world.DeriveChildID("parent", 1, 0)
					call.sendResponse(http.StatusOK, fmt.Sprintf(`{"follows":[%q]}`, childID))
				default:
					respondIdle(call)
				}
			})
			path := model.writeScenario(t, 2, `{"id":"ada","x":0,"y":0}`, `{"id":"parent","x":99,"y":0}`)
			addSettings(t, path, "lookahead: 4", settings)
			process := startOutstep(t, "run", path, "--workers", "1", "--data-dir", t.TempDir(), "--set", allowGuesses)
			waitUntil(t, "step 2 is called", func() bool {
				return slices.ContainsFunc(model.getCalls(), func(call *call) bool { return call.Step == 2 })
			})
			process.signalGroup(syscall.SIGINT)
			process.requireExit(1, "interrupted")
		})
	}
}
