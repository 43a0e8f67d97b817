package e2e

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"outstep/internal/cli/localcluster"
	"outstep/internal/world"
	"outstep/test/fixtures/longtest"
)

// listedInput is a line of GET /inputs, and without Agent an element of a request's inputs.
type listedInput struct {
	Agent *string        `json:"agent"`
	Step  int            `json:"step"`
	Body  jsontext.Value `json:"body"`
}

// inputResponse is the output of startInputModel: the inputs of the request, and what the response has declared.
type inputResponse struct {
	Inputs    []listedInput `json:"inputs"`
	IdleSteps int           `json:"idle_steps"`
	Wake      string        `json:"wake"`
}

// startInputModel draws each response from the request without its run id, so a wrong input changes the rest of the
// run. With hasBirths, some responses have a child or are their agent's last.
func startInputModel(t *testing.T, hasBirths bool, onCall func(*call)) *mockModel {
	return startModel(t, func(call *call) {
		onCall(call)
		_, request, _ := strings.Cut(call.body, ",")
		_, inputs, hasInputs := strings.Cut(request, `,"inputs":`)
		hash := fnv.New64a()
		_, _ = io.WriteString(hash, request)
		random := rand.New(rand.NewPCG(hash.Sum64(), 1))
		idleSteps, members := random.IntN(2)*random.IntN(9), ""
		wake := []string{"change", "never", "message"}[random.IntN(3)]
		if hasBirths && random.IntN(8) == 0 {
			members = `,"spawn":[{}]`
		} else if hasBirths && random.IntN(8) == 0 && call.Agent.ID != "a00" {
			members, idleSteps = `,"remove":true`, 0
		}
		if idleSteps > 0 {
			members += fmt.Sprintf(`,"idle":{"steps":%d,"wake":%q}`, idleSteps, wake)
		}
		if !hasInputs {
			inputs = "[]}"
		}
		const format = `{"x":%d,"public":%d%s,"output":{"idle_steps":%d,"wake":%q,"inputs":%s}`
		call.sendResponse(http.StatusOK, fmt.Sprintf(format,
			min(max(call.Agent.X+random.IntN(5)-2, 0), 99), random.IntN(8)/7, members, idleSteps, wake, inputs))
	})
}

func ignoreCall(*call) {}

func writeInputList(t *testing.T, scenarioPath string, lines ...string) string {
	return "inputs.file=" + writeFile(t, filepath.Dir(scenarioPath), fmt.Sprint(rand.Uint32(), ".jsonl"),
		strings.Join(lines, "\n"))
}

// postInput returns the status 0 if the server does not answer.
func (run *run) postInput(query, body string) (status int, response string) {
	server := run.cluster.Servers[int(run.cluster.requestCount.Add(1))%len(run.cluster.Servers)]
	reply, err := http.Post("http://"+server.Address+"/v1/runs/"+run.id+"/inputs?"+query, "application/json",
		strings.NewReader(body))
	if err != nil {
		return 0, err.Error()
	}
	defer reply.Body.Close()
	content, err := io.ReadAll(reply.Body)
	if err != nil {
		return 0, err.Error()
	}
	return reply.StatusCode, string(content)
}

func (run *run) requireInputReply(query, body string, expectedStatus int, expectedText string) {
	run.t.Helper()
	status, response := run.postInput(query, body)
	require.Equal(run.t, expectedStatus, status, "%s: %s", body, response)
	require.Contains(run.t, response, expectedText, body)
}

// requireDeliveries completes a run of startInputModel, and compares each call with the list of inputs by brute force.
// It returns the export, and the number of inputs that calls have received.
func (run *run) requireDeliveries() (exported string, deliveredCount int) {
	t := run.t
	exported = run.waitAndExport()
	list := parseJSONLines[listedInput](t, run.fetchBody("/inputs"))
	slices.SortStableFunc(list, func(a, b listedInput) int { return cmp.Compare(a.Step, b.Step) })
	type agentState struct {
		queue        []listedInput
		lastIdleStep int
		wake         string
	}
	agents := map[string]*agentState{}
	for _, record := range parseJSONLines[struct {
		ID     string         `json:"id"`
		Step   int            `json:"step"`
		Output *inputResponse `json:"output"`
	}](t, exported) {
		agent := agents[record.ID]
		if agent == nil {
			agents[record.ID] = new(agentState)
			for _, input := range list {
				if input.Agent == nil && input.Step > record.Step || input.Agent != nil && *input.Agent == record.ID {
					agents[record.ID].queue = append(agents[record.ID].queue, listedInput{nil, input.Step, input.Body})
				}
			}
			continue
		}
		dueCount := 0
		for dueCount < min(len(agent.queue), world.MaxDueInputCount) && agent.queue[dueCount].Step <= record.Step {
			dueCount++
		}
		if record.Output == nil {
			require.True(t, dueCount == 0 || agent.wake == "never", "step %d of %s is idle", record.Step, record.ID)
			continue
		}
		mayWake := agent.wake == "change" || agent.wake == "message" && dueCount > 0
		require.True(t, record.Step > agent.lastIdleStep || mayWake, "step %d of %s is a call", record.Step, record.ID)
		require.Equal(t, fmt.Sprint(agent.queue[:dueCount]), fmt.Sprint(record.Output.Inputs),
			"step %d of %s", record.Step, record.ID)
		*agent = agentState{agent.queue[dueCount:], record.Step + record.Output.IdleSteps, record.Output.Wake}
		deliveredCount += dueCount
	}
	run.runCommand("verify")
	return exported, deliveredCount
}

// requireReplay submits the run's list of inputs with its scenario, and expects the same records.
func (run *run) requireReplay(path, exported string) {
	replay := run.cluster.submitRun(run.t, path, "--set", writeInputList(run.t, path, run.fetchBody("/inputs")))
	require.Equal(run.t, exported, replay.waitAndExport())
}

func TestInputsGetTheLowestOpenStepAndRepeatNoCall(t *testing.T) {
	t.Parallel()
	release := make(chan struct{})
	model := startModel(t, func(call *call) {
		if call.Step == 3 && call.Agent.ID == "ada" {
			call.waitForRelease(release)
		}
		respondIdle(call)
	})
	// bo is ada's neighbor, and so waits at step 4.
	path := model.writeScenario(t, 9, `{"id":"ada","x":0,"y":0}`, `{"id":"bo","x":1,"y":0}`)
	run := getSharedCluster(t, 3).submitRun(t, path)
	model.waitForCalls(t, 6)
	const first = `{"agent":"ada","body": {"b": 1.0, "a": "\u0041"}}`
	for _, testCase := range []struct {
		query, body    string
		expectedStatus int
		expectedText   string
	}{
		{"request_id=0", first, 200, `{"step":4}`},
		{"request_id=0", first, 200, `{"step":4}`},
		{"request_id=0", `{"agent":"ada","body":2}`, 400, "request_id 0"},
		{"request_id=0", strings.Replace(first, "{", `{"step":4,`, 1), 400, "request_id 0"},
		{"request_id=1", `{"agent":"ada","step":3}`, 409, "invalid_state"},
		{"request_id=1", `{"agent":"ada","step":9}`, 200, `{"step":9}`},
		{"", `{"agent":"bo","step":0}`, 409, "closed"},
		{"", `{"agent":"bo","step":10}`, 409, "above"},
		{"", `{"step":3}`, 409, "closed"},
		{"", `{"body":"all"}`, 200, `{"step":4}`},
		{"", `{"agent":"cy"}`, 404, "cy"},
		{"", `{"agent":""}`, 400, "agent"},
		{"", `{"agent":"bo","text":1}`, 400, "text"},
		{"", `{"agent":"bo","step":4.5}`, 400, "step"},
		{"", `{"agent":"bo"} 1`, 400, "follows"},
		{"", `{"agent":"bo","body":"` + strings.Repeat("x", 4095) + `"}`, 400, "4096"},
	} {
		run.requireInputReply(testCase.query, testCase.body, testCase.expectedStatus, testCase.expectedText)
	}
	require.Equal(t, "The input is due from step 6.\n", run.runCommand("send", "bo", `"Hi"`, "--step", "6"))
	run.startCommand("send", "bo", "Hi").requireExit(2, "quotes")
	run.startCommand("send", "bo", "1", "--all").requireExit(2, "AGENT")
	close(release)
	run.runCommand("wait")

	suffixes := map[string]string{
		"ada 4": `,"inputs":[{"step":4,"body":{"b":1.0,"a":"\u0041"}},{"step":4,"body":"all"}]}`,
		"ada 9": `,"inputs":[{"step":9,"body":null}]}`,
		"bo 4":  `,"inputs":[{"step":4,"body":"all"}]}`, "bo 6": `,"inputs":[{"step":6,"body":"Hi"}]}`,
	}
	require.Len(t, model.getCalls(), 2*9)
	for _, call := range model.getCalls() {
		suffix := cmp.Or(suffixes[fmt.Sprint(call.Agent.ID, " ", call.Step)], "}")
		require.True(t, strings.HasSuffix(call.body, `"public":null}]`+suffix), call.body)
		if suffix != "}" {
			require.Equal(t, call.body+"\n", run.runCommand("input", call.Agent.ID, fmt.Sprint(call.Step)))
		}
	}
	const lastLines = `{"agent":null,"step":4,"body":"all"}` + "\n" + `{"agent":"bo","step":6,"body":"Hi"}` + "\n"
	require.Equal(t, lastLines, run.fetchBody("/inputs?first_index=2"))
	require.Empty(t, run.fetchBody("/inputs?first_index=99"))
	run.requireInputReply("request_id=0", first, 200, `{"step":4}`)
	run.requireInputReply("", `{"agent":"ada"}`, 409, "ended")
	run.startSubmit(path, "--set", "inputs.list=[{agent: ada, step: 2}]").requireExit(0, "keeps its inputs")
	require.Contains(t, run.fetchBody(""), `"input_count":4`)
	run.runCommand("verify")
}

// drawInputList has inputs at every step, to all agents, and more than two requests take.
func drawInputList(agentCount, stepCount int) (lines []string) {
	random := rand.New(rand.NewPCG(1, 2))
	for number := range 3 * stepCount {
		agent := fmt.Sprintf(`"a%02d"`, random.IntN(agentCount))
		if number%40 == 0 {
			agent = "null"
		}
		lines = append(lines, fmt.Sprintf(`{"agent":%s,"step":%d,"body":%d}`, agent, 1+random.IntN(stepCount), number))
	}
	for number := range 2*world.MaxDueInputCount + 5 {
		lines = append(lines, fmt.Sprintf(`{"agent":"a00","step":%d,"body":%d}`, 5+number%2, number))
	}
	return lines
}

func TestForksAndBackupsKeepTheInputsOfAScenario(t *testing.T) {
	t.Parallel()
	for name, setting := range map[string]string{"fixed": "max_skew: 3", "births": "max_agents: 10000"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const stepCount = 40
			path := startInputModel(t, name == "births", ignoreCall).writeScenario(t, stepCount, buildAgentLines(8)...)
			addSettings(t, path, setting)
			lines := drawInputList(8, stepCount)
			for step := 1; name == "births" && step < stepCount; step++ { // Some of these children are born.
				for _, inputStep := range []int{1, step + 3} {
					lines = append(lines, fmt.Sprintf(`{"agent":%q,"step":%d,"body":0}`,
						world.DeriveChildID("a00", world.Step(step), 0), inputStep))
				}
			}
			origin := getSharedCluster(t, 3).submitRun(t, path, "--set", writeInputList(t, path, lines...))
			_, deliveredCount := origin.requireDeliveries()
			require.Greater(t, deliveredCount, 2*world.MaxDueInputCount)
			require.Equal(t, strings.Join(lines, "\n")+"\n", origin.fetchBody("/inputs"))
			parent := origin
			for _, step := range []int{6, 7, 20} {
				laterSteps := fmt.Sprintf("--steps=%d:", step+1)
				origin.runCommand("verify", laterSteps)
				fork := origin.cluster.submitRun(t, parent.writeEditedFork(path, step))
				fork.runCommand("wait")
				fork.runCommand("verify")
				require.Equal(t, origin.runCommand("export", laterSteps), fork.runCommand("export", laterSteps), step)
				parent = fork
			}

			ownList := writeInputList(t, path, `{"agent":"a00","step":6,"body":"past"}`, `{"step":30,"body":"own"}`)
			fork := origin.cluster.submitRun(t, origin.writeEditedFork(path, 6), "--set", ownList)
			fork.runCommand("wait")
			listed := fork.fetchBody("/inputs")
			require.NotContains(t, listed, "past")
			require.Contains(t, listed, `{"agent":"a00","step":6,"body":2003}`)
			for _, input := range parseJSONLines[listedInput](t, listed) {
				require.Equal(t, string(input.Body) == `"own"`, input.Step > 6)
			}

			file, exported := filepath.Join(t.TempDir(), "backup"), fork.runCommand("export")
			fork.runCommand("backup", "--output", file)
			fork.runCommand("delete", "--yes")
			origin.cluster.startCommand(t, "restore", file).requireExit(0)
			require.Equal(t, []string{listed, exported}, []string{fork.fetchBody("/inputs"), fork.runCommand("export")})
			fork.runCommand("verify")
		})
	}
}

func TestReuseCopiesOnlyStepsWithEqualInputs(t *testing.T) {
	t.Parallel()
	t.Run("fixed", func(t *testing.T) { checkReuseWithInputs(t, false) })
	t.Run("births", func(t *testing.T) { checkReuseWithInputs(t, true) })
}

func checkReuseWithInputs(t *testing.T, hasBirths bool) {
	t.Parallel()
	model := startInputModel(t, hasBirths, ignoreCall)
	path := model.writeScenario(t, 30, buildAgentLines(8)...)
	if hasBirths {
		addSettings(t, path, "max_agents: 10000")
	}
	lines := drawInputList(8, 30)
	origin := getSharedCluster(t, 3).submitRun(t, path, "--set", writeInputList(t, path, lines...))
	origin.runCommand("wait")
	callCount, forkPath := len(model.getCalls()), origin.writeEditedFork(path, 6)
	fork := origin.cluster.submitRun(t, forkPath, "--set", "from.reuse=true")
	fork.runCommand("wait")
	fork.runCommand("verify")
	require.Equal(t, origin.runCommand("export", "--steps=7:"), fork.runCommand("export", "--steps=7:"))
	require.Len(t, model.getCalls(), callCount)
	origin.runCommand("diff", fork.id)

	isLate := func(line string) bool { return strings.Contains(line, `"step":2`) }
	for name, changed := range map[string][]string{
		"added":   append(slices.Clone(lines), `{"step":20,"body":"new"}`),
		"removed": slices.DeleteFunc(slices.Clone(lines), isLate),
	} {
		list := writeInputList(t, path, changed...)
		reusing := origin.cluster.submitRun(t, forkPath, "--set", "from.reuse=true", "--set", list)
		expected := origin.cluster.submitRun(t, forkPath, "--set", list).waitAndExport()
		require.Equal(t, expected, reusing.waitAndExport(), name)
		reusing.runCommand("verify")
		fork.startCommand("diff", reusing.id).requireExit(1, "differ")
	}
}

// inputSender sends inputs to a running town, each until a server has answered it twice alike.
type inputSender struct {
	run       *run
	nextID    atomic.Int64
	isStopped atomic.Bool
	senders   sync.WaitGroup
	mutex     sync.Mutex
	// acknowledged has the line that the run's list must have for each input.
	acknowledged []string
	// firstAgentCount of them are for a00, which startInputModel never removes.
	firstAgentCount atomic.Int64
}

func startInputSender(run *run, agentCount int) *inputSender {
	sender := &inputSender{run: run}
	for range 3 {
		sender.senders.Go(func() {
			for !sender.isStopped.Load() && run.t.Context().Err() == nil {
				sender.sendInput(agentCount)
			}
		})
	}
	run.t.Cleanup(sender.senders.Wait)
	return sender
}

func (sender *inputSender) sendInput(agentCount int) {
	id, t := sender.nextID.Add(1), sender.run.t
	agent := fmt.Sprintf(`"a%02d"`, id%int64(agentCount))
	if id%50 == 0 {
		agent = "null"
	}
	var replies []string
	for len(replies) < 2 && t.Context().Err() == nil {
		time.Sleep(10 * time.Millisecond)
		switch status, body := sender.run.postInput(fmt.Sprint("request_id=", id),
			fmt.Sprintf(`{"agent":%s,"body":%d}`, agent, id)); {
		case status == http.StatusOK:
			replies = append(replies, body)
		case status == http.StatusConflict && len(replies) == 0: // The agent has ended or was removed.
			return
		case status != 0 && status != http.StatusServiceUnavailable:
			t.Errorf("input %d got %d: %s", id, status, body)
			return
		}
	}
	if len(replies) == 2 && assert.Equal(t, replies[0], replies[1]) {
		sender.mutex.Lock()
		defer sender.mutex.Unlock()
		sender.acknowledged = append(sender.acknowledged,
			fmt.Sprintf(`{"agent":%s,%s,"body":%d}`, agent, strings.Trim(replies[0], "{}"), id))
		if agent == `"a00"` {
			sender.firstAgentCount.Add(1)
		}
	}
}

func (sender *inputSender) waitForInputs(count int) {
	getCount := func() int {
		sender.mutex.Lock()
		defer sender.mutex.Unlock()
		return len(sender.acknowledged)
	}
	expected := getCount() + count
	waitUntil(sender.run.t, "inputs are acknowledged", func() bool { return getCount() >= expected })
}

func (sender *inputSender) stopAndCheckList() {
	sender.isStopped.Store(true)
	sender.senders.Wait()
	require.ElementsMatch(sender.run.t, sender.acknowledged, strings.Fields(sender.run.fetchBody("/inputs")))
}

// paceByInputs returns an onCall that holds each call of step s until 2s requests have been made, or the sender stops.
// The last 20 of stepCount steps always wait for that, so a00 accepts every input, and has a call after its idle steps.
func paceByInputs(sender *atomic.Pointer[inputSender], stepCount int) func(*call) {
	return func(call *call) {
		for call.request.Context().Err() == nil {
			current := sender.Load()
			if current != nil && (current.isStopped.Load() ||
				current.nextID.Load() >= 2*int64(call.Step) && call.Step <= stepCount-20) {
				return
			}
			time.Sleep(2 * time.Millisecond)
		}
	}
}

func TestAcknowledgedInputsAreDeliveredOnceWhileServersAreKilled(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for name, setting := range map[string]string{"fixed": "max_skew: 6", "births": "max_agents: 100000\nmax_skew: 6"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, localcluster.Config{ShardCount: 3, WorkerCount: 2, SlotCount: 32})
			var sender atomic.Pointer[inputSender]
			model := startInputModel(t, name == "births", paceByInputs(&sender, 150))
			path := model.writeScenario(t, 150, buildAgentLines(12)...)
			addSettings(t, path, setting)
			run := cluster.submitRun(t, path)
			sender.Store(startInputSender(run, 12))
			for index := range 4 {
				sender.Load().waitForInputs(5)
				_, body := cluster.fetchPath(t, "/v1/cluster")
				leaderID := parseJSON[struct{ Shards []struct{ Leader int } }](t, body).Shards[0].Leader
				victims := [][]*localcluster.Process{{cluster.Servers[max(leaderID, 1)-1]}, cluster.Workers[:1],
					cluster.Servers}[index%3]
				for _, victim := range victims {
					victim.Kill()
				}
				for _, victim := range victims {
					require.NoError(t, victim.Restart())
				}
			}
			sender.Load().waitForInputs(5)
			waitUntil(t, "a00 has over 20 inputs", func() bool { return sender.Load().firstAgentCount.Load() > 20 })
			sender.Load().stopAndCheckList()
			exported, deliveredCount := run.requireDeliveries()
			require.Greater(t, deliveredCount, 20)
			run.requireReplay(path, exported)
		})
	}
}

func TestBackupOfARunningTownKeepsItsInputsAndTheirRequestIDs(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	var sender atomic.Pointer[inputSender]
	path := startInputModel(t, false, paceByInputs(&sender, 200)).writeScenario(t, 200, buildAgentLines(30)...)
	origin := getSharedCluster(t, 3).submitRun(t, path, "--set", "max_skew=8")
	_, firstReply := origin.postInput("request_id=0", `{"step":50,"body":0}`)
	sender.Store(startInputSender(origin, 30))
	sender.Load().waitForInputs(40)
	file := filepath.Join(t.TempDir(), "backup")
	origin.runCommand("backup", "--output", file)
	sender.Load().isStopped.Store(true)
	sender.Load().senders.Wait()

	restored := &run{t, getSharedCluster(t, 1), origin.id}
	restored.cluster.startCommand(t, "restore", file).requireExit(0)
	list := restored.fetchBody("/inputs")
	require.Greater(t, strings.Count(list, "\n"), 40)
	require.True(t, strings.HasPrefix(origin.fetchBody("/inputs"), list))
	restored.requireInputReply("request_id=0", `{"step":50,"body":0}`, http.StatusOK, firstReply)
	restored.runCommand("send", "--all", `"paused"`)
	restored.runCommand("resume")
	exported, _ := restored.requireDeliveries()
	require.Contains(t, exported, `"paused"`)
	origin.requireDeliveries()
}

func TestRollbackThatLosesAReceivedInputNeedsARewindBelowIt(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	local := newBudgetedRun(t)
	sendInput := func(step string) {
		startOutstep(t, "send", "town", "a01", step, "--step", step, "--data-dir", local.directory).requireExit(0)
	}
	local.startWithBudget(3*2).requireExit(1, "paused")
	sendInput("5")
	backup := t.TempDir()
	require.NoError(t, os.CopyFS(backup, os.DirFS(local.directory)))
	sendInput("4")
	local.startWithBudget(3*10).requireExit(1, "paused")
	for _, server := range []string{"server-1", "server-2", "server-3"} {
		path := filepath.Join(local.directory, server, "shard-0")
		require.NoError(t, os.RemoveAll(path))
		require.NoError(t, os.Rename(filepath.Join(backup, server, "shard-0"), path))
	}
	local.startWithBudget(1000).requireExit(1, "outstep rewind town")
	require.Contains(t, local.startCommand("rewind").requireExit(0), "to step 2")
	startOutstep(t, "send", "town", "a01", "0", "--step", "6", "--data-dir", local.directory).requireExit(1, "closed")
	local.startWithBudget(1000).requireExit(0, "resuming")
	local.startCommand("verify").requireExit(0)
	var receivedSteps []int
	for _, call := range local.model.getCalls() {
		if strings.Contains(call.body, `"inputs"`) {
			receivedSteps = append(receivedSteps, call.Step)
		}
	}
	require.Equal(t, []int{4, 5, 5}, receivedSteps)
}
