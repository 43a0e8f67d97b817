package e2e

import (
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// startPythonService runs python3 with the package that `outstep init` writes. It returns the
// directory and a --set value for the URL.
func startPythonService(t *testing.T, arguments ...string) (directory, urlSetting string) {
	t.Parallel()
	const requirements = "import httptools, msgspec, sys, time_machine, uvicorn, uvloop; " +
		"assert sys.version_info >= (3, 10)"
	if err := exec.Command("python3", "-c", requirements).Run(); err != nil {
		t.Skipf("Python 3.10 or later with the package's dependencies is not installed: %v", err)
	}
	directory = t.TempDir()
	runOutstep(t, "init", directory)
	command := exec.Command("python3", append(arguments, "--port", "0")...)
	command.Dir, command.Env = directory, append(os.Environ(), "PYTHONPATH=outstep-service")
	return directory, "model.url=" + startProcess(t, command).waitForOutput(`http://\S+/step`)
}

func TestInitPrintsACommandThatInstallsThePythonPackage(t *testing.T) {
	t.Parallel()
	if os.Getenv("OUTSTEP_PIP") == "" {
		t.Skip("OUTSTEP_PIP is not set; this test needs a package index")
	}
	directory := filepath.Join(t.TempDir(), "ada's $town")
	installation := startOutstep(t, "init", directory).waitForOutput(`cd .* install \S+`)
	output, err := exec.Command("sh", "-c", installation).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "outstep-service")))

	service := startProcess(t, exec.Command(filepath.Join(directory, ".venv/bin/python"), "-E",
		filepath.Join(directory, "daily.py"), "--port", "0"))
	run := getSharedCluster(t, 1).submitRun(t, filepath.Join(directory, "daily.yaml"),
		"--set", "model.url="+service.waitForOutput(`http://\S+/step`), "--set", "steps=30")
	run.runCommand("wait")
	run.runCommand("verify")
}

func TestInitWarnsOfAFileThatShadowsThePythonPackage(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	writeFile(t, directory, "outstep_service.py", "")
	startOutstep(t, "init", directory).requireExit(0, "Delete outstep_service.py")
	require.FileExists(t, filepath.Join(directory, "outstep-service/outstep_service/__init__.py"))
}

func TestPythonRetriesAfterATimeoutJoinTheRunningCall(t *testing.T) {
	directory, urlSetting := startPythonService(t, "-c", `
import asyncio, outstep_service
async def step(request):
    with open("calls", "a") as file:
        file.write(".")
    await asyncio.sleep(3)
    return {"output": "Café 😀"}
outstep_service.serve_steps(step)`, "--processes", "3")
	path := editScenario(t, filepath.Join(directory, "village.yaml"), "file: village-agents.jsonl",
		"generate: {count: 20}")
	run := getSharedCluster(t, 1).submitRun(t, path, "--set", urlSetting, "--set", "steps=1",
		"--set", "model.timeout=1s")
	require.Equal(t, 20, strings.Count(run.waitAndExport(), `"output":"Café 😀"`))
	calls, err := os.ReadFile(filepath.Join(directory, "calls"))
	require.NoError(t, err)
	require.Len(t, calls, 20)
}

func TestPythonVillageSpreadsItsRumorDeterministically(t *testing.T) {
	directory, urlSetting := startPythonService(t, "village.py")
	run := getSharedCluster(t, 1).submitRun(t, filepath.Join(directory, "village.yaml"), "--set", urlSetting, "--set",
		"steps=10", "--set", "radius=15")
	run.runCommand("wait")
	run.runCommand("verify", "--rerun", "--slots", "200")
	require.Equal(t, 1, strings.Count(run.fetchBody("/snapshots/0"), `"rumor":"The mayor`))
	require.Greater(t, strings.Count(run.fetchBody("/snapshots/10"), `"rumor":"The mayor`), 1)
}

func TestPythonServiceHoldsAThousandConcurrentCalls(t *testing.T) {
	directory, urlSetting := startPythonService(t, "-c", `
import threading, outstep_service
barrier = threading.Barrier(1000)
outstep_service.serve_steps(lambda request: {"output": barrier.wait()})`)
	path := editScenario(t, filepath.Join(directory, "village.yaml"), "file: village-agents.jsonl",
		"generate: {count: 1000}")
	summary := runOutstep(t, "run", path, "--workers", "2", "--slots", "500", "--set", urlSetting, "--set", "steps=1",
		"--set", "model.calls_per_endpoint=1000")
	require.Regexp(t, `(?m)calls 1,000$`, summary)
}

func TestPythonExceptionPausesTheRunWithItsMessage(t *testing.T) {
	directory, urlSetting := startPythonService(t, "-c",
		`import outstep_service; outstep_service.serve_steps(lambda request: request["mood"])`)
	run := getSharedCluster(t, 1).submitRun(t, filepath.Join(directory, "porting.yaml"), "--set", urlSetting)
	run.startCommand("wait").requireExit(1, "paused", "KeyError('mood')")
}

func TestPythonPortingPatterns(t *testing.T) {
	directory, urlSetting := startPythonService(t, "porting.py")
	path := filepath.Join(directory, "porting.yaml")
	export := getSharedCluster(t, 3).submitRun(t, path, "--set", urlSetting).waitAndExport()
	require.Equal(t, export,
		getSharedCluster(t, 1).submitRun(t, path, "--set", urlSetting, "--set", "max_skew=1").waitAndExport())

	type memory struct {
		Recent  []string
		Archive string
	}
	eventsByAgent, memoryByAgent, wellUserByStep := map[string][]string{}, map[string]memory{}, map[int]string{}
	hasHeard, answerCount := map[string]bool{}, 0
	for _, record := range parseJSONLines[struct {
		ID      string
		Step    int
		Private memory
		Output  []string
	}](t, export) {
		eventsByAgent[record.ID] = append(eventsByAgent[record.ID], record.Output...)
		memoryByAgent[record.ID] = record.Private
		for _, event := range record.Output {
			speaker, text, _ := strings.Cut(event, ": ")
			hasHeard[fmt.Sprint(record.ID, speaker, text, record.Step)] = true
			switch text {
			case "Draws water.":
				require.Empty(t, wellUserByStep[record.Step], "%s shares the well at step %d", record.ID, record.Step)
				wellUserByStep[record.Step] = record.ID
			case "Pleased to meet you.":
				require.True(t, hasHeard[fmt.Sprint(speaker, record.ID, "Have we met?", record.Step-1)],
					"answer without a question at step %d", record.Step)
				answerCount++
			}
		}
	}
	require.Greater(t, len(wellUserByStep), 10)
	require.Greater(t, answerCount, 10)

	blobCount := 0
	for id, current := range memoryByAgent {
		recalled := current.Recent
		for ; current.Archive != ""; blobCount++ {
			blob, err := os.ReadFile(filepath.Join(directory, "blobs", current.Archive))
			require.NoError(t, err)
			require.Equal(t, current.Archive, fmt.Sprintf("%x", sha256.Sum256(blob)))
			current = parseJSON[memory](t, string(blob))
			recalled = append(current.Recent, recalled...)
		}
		require.True(t, slices.Equal(eventsByAgent[id], recalled), "memory of %s", id)
	}
	require.Greater(t, blobCount, 10)
}

func TestPythonRemoteEffectPatterns(t *testing.T) {
	directory, urlSetting := startPythonService(t, "remote.py")
	run := getSharedCluster(t, 3).submitRun(t, filepath.Join(directory, "remote.yaml"), "--set", urlSetting)
	outputs := map[string]map[int]string{}
	for _, record := range parseJSONLines[struct {
		ID, Output string
		Step       int
	}](t, run.waitAndExport()) {
		if record.Step == 0 {
			outputs[record.ID] = map[int]string{}
		} else if record.Output != "" {
			outputs[record.ID][record.Step] = record.Output
		}
	}
	for id, expected := range map[string]map[int]string{
		"commuter": {6: "arrives"},
		"caller":   {6: "Lunch at noon?", 8: "hangs up"},
		"callee":   {5: "Hello?", 7: "Gladly.", 8: "hangs up"},
		"listener": {2: "bulletin of step 1", 12: "bulletin of step 11"},
		"poor-buyer": {
			1: "pays 1", 2: "pays 1", 3: "pays 1", 4: "pays 1", 9: "pays 2", 10: "pays 2", 11: "pays 2", 12: "pays 2",
		},
	} {
		require.Equal(t, expected, outputs[id], id)
	}
	run.runCommand("verify", "--rerun")
}

func TestPythonTalkGivesEachTranscriptToBothAgents(t *testing.T) {
	directory, urlSetting := startPythonService(t, "talk.py", "--processes", "1")
	run := getSharedCluster(t, 3).submitRun(t, filepath.Join(directory, "talk.yaml"), "--set", urlSetting,
		"--set", "steps=21")
	run.runCommand("wait")
	talkedCounts := map[string]int{}
	for _, record := range parseJSONLines[struct {
		Private struct{ Memory []struct{ Kind, Text string } }
	}](t, run.fetchBody("/snapshots/21")) {
		for _, entry := range record.Private.Memory {
			if entry.Kind == "talked" {
				talkedCounts[entry.Text]++
			}
		}
	}
	require.NotEmpty(t, talkedCounts)
	for turn, count := range talkedCounts {
		require.Equal(t, 2, count, turn)
	}
}

func TestPythonScenesLoseAndDuplicateNoGuest(t *testing.T) {
	directory, urlSetting := startPythonService(t, "scenes.py")
	run := getSharedCluster(t, 1).submitRun(t, filepath.Join(directory, "scenes.yaml"), "--set", urlSetting,
		"--set", "steps=4")
	var namesByStep [5][]string
	for _, record := range parseJSONLines[struct {
		Step   int
		Public []struct{ Name string }
	}](t, run.waitAndExport()) {
		for _, guest := range record.Public {
			namesByStep[record.Step] = append(namesByStep[record.Step], guest.Name)
		}
	}
	require.NotEqual(t, namesByStep[0], namesByStep[4], "nobody has moved")
	require.ElementsMatch(t, namesByStep[0], namesByStep[4])
}
