package e2e

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/cli/localcluster"
	"outstep/test/fixtures/longtest"
	"outstep/test/fixtures/loopback"
)

// respondRandomly never repeats an answer, so a step that is computed again differs. It rarely changes private.
func respondRandomly(call *call) {
	private := ""
	if call.Step%7 == 0 {
		private = fmt.Sprintf(`"private":%q,`, rand.Text())
	}
	call.sendResponse(http.StatusOK, fmt.Sprintf(`{%s"public":%q,"usage":{"tokens":3}}`, private, rand.Text()))
}

// generateRandomJSON returns a string that cannot be compressed below byteCount.
func generateRandomJSON(byteCount int) string {
	content := make([]byte, byteCount)
	_, _ = rand.Read(content)
	return fmt.Sprintf(`"%x"`, content)
}

// writeBackup returns the path of a new backup.
func (run *run) writeBackup() string {
	run.t.Helper()
	path := filepath.Join(run.t.TempDir(), "run.backup")
	require.Empty(run.t, run.runCommand("backup", "--output", path))
	return path
}

func (original *run) restoreInto(target *cluster, path, expectedState string) *run {
	original.t.Helper()
	target.startCommand(original.t, "restore", path).requireExit(0, "which is "+expectedState)
	return &run{original.t, target, original.id}
}

func (run *run) exportAllFields(arguments ...string) string {
	run.t.Helper()
	arguments = append(arguments, "--fields", "id,step,x,y,public,private,output,latency_us,usage")
	return run.runCommand("export", arguments...)
}

func TestBackupsOfAnAdvancingRunResumeInAnotherLayout(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const stepCount = 60
	// The original waits at stepLimit, which rises as each backup starts.
	var stepLimit atomic.Int64
	model := startModel(t, func(call *call) {
		waitUntil(t, "the step is allowed", func() bool { return int64(call.Step) <= stepLimit.Load() || t.Failed() })
		respondRandomly(call)
	})
	scenario := model.writeScenario(t, stepCount, buildAgentLines(30)...)
	original := getSharedCluster(t, 3).submitRun(t, scenario)
	target := startCluster(t, localcluster.Config{ServerCount: 4, ShardCount: 2, WorkerCount: 1, SlotCount: 32})
	for range 3 {
		before := original.getStatus()
		stepLimit.Add(stepCount/3 - 1)
		restored := original.restoreInto(target, original.writeBackup(), "paused")
		status := restored.getStatus()
		require.GreaterOrEqual(t, status.SavedSteps, before.SavedSteps)
		require.GreaterOrEqual(t, status.Usage["tokens"], float64(3*status.SavedSteps))
		history := original.exportAllFields("--steps", fmt.Sprint(":", status.MinStep))
		require.Equal(t, history, restored.exportAllFields())

		otherModel := startModel(t, respondRandomly)
		restored.startSubmit(scenario, "--set", "model.url="+otherModel.url).requireExit(0, "already exists")
		restored.runCommand("resume")
		restored.waitAndExport()
		require.True(t, strings.HasPrefix(restored.exportAllFields(), history))
		require.Len(t, otherModel.getCalls(), 30*stepCount-status.SavedSteps)
		restored.runCommand("delete")
	}
	stepLimit.Store(stepCount)
	original.waitAndExport()
}

func TestABackupOfAPausedRunKeepsEveryStepAndTheSpentBudget(t *testing.T) {
	t.Parallel()
	var isRepaired atomic.Bool
	var responseCount atomic.Int64
	model := startModel(t, func(call *call) {
		if call.Agent.ID == "a00" && call.Step == 2 && !isRepaired.Load() {
			call.sendResponse(http.StatusTooManyRequests, "")
			return
		}
		responseCount.Add(1)
		respondRandomly(call)
	})
	// Agent a00 stays at step 1, while those far from it advance until the budget is spent.
	scenario := model.writeScenario(t, 20, buildAgentLines(10)...)
	original := getSharedCluster(t, 1).submitRun(t, scenario, "--set", "model.budget.calls=40")
	original.startCommand("wait").requireExit(1, "budget")
	waitUntil(t, "the calls in flight are saved", func() bool {
		status, expected := original.getStatus(), responseCount.Load()
		return int64(status.SavedSteps) == expected && int64(status.Usage["calls"]) == expected
	})
	original.startSubmit(scenario, "--set", "model.budget.calls=40", "--set", "model.version=v2",
		"--allow-model-change").requireExit(0)

	path := original.writeBackup()
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode())
	restored := original.restoreInto(getSharedCluster(t, 3), path, "paused")
	status := restored.getStatus()
	require.Greater(t, status.MaxStep, status.MinStep+1)
	require.Regexp(t, "restored from a backup.*budget", status.Reason)
	expected := parseJSON[map[string]any](t, original.fetchBody(""))
	actual := parseJSON[map[string]any](t, restored.fetchBody(""))
	require.NotEqual(t, expected["uid"], actual["uid"])
	for _, key := range []string{"min_step", "max_step", "saved_steps", "usage", "model_changes"} {
		require.NotEmpty(t, expected[key], key)
		require.Equal(t, expected[key], actual[key], key)
	}
	require.JSONEq(t, original.fetchBody("/spec"), restored.fetchBody("/spec"))

	isRepaired.Store(true)
	restored.startSubmit(scenario, "--set", "model.budget.calls=200", "--set", "model.version=v2").requireExit(0)
	restored.runCommand("resume")
	restored.waitAndExport()
	require.Equal(t, map[string]float64{"calls": 200, "tokens": 600}, restored.getStatus().Usage)
}

func TestABackupStoresAnUnchangedPrivateValueOnce(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	line := fmt.Sprintf(`{"id":"a","x":0,"y":0,"private":%s}`, generateRandomJSON(500<<10))
	original := getSharedCluster(t, 3).submitRun(t, startModel(t, respondIdle).writeScenario(t, 10, line))
	expected, path := original.waitAndExport(), original.writeBackup()
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Less(t, info.Size(), int64(1<<20))
	require.True(t, expected == original.restoreInto(getSharedCluster(t, 1), path, "completed").waitAndExport())
}

func TestRestoreRefusesDamagedFilesAndExistingRuns(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	scenario := startModel(t, respondRandomly).writeScenario(t, 5, buildAgentLines(20)...)
	original := getSharedCluster(t, 1).submitRun(t, scenario)
	expected, path := original.waitAndExport(), original.writeBackup()
	original.cluster.startCommand(t, "restore", path).requireExit(1, "already exists")
	intact, err := os.ReadFile(path)
	require.NoError(t, err)
	flipped := bytes.Clone(intact)
	flipped[len(flipped)/2] ^= 1

	absent := &run{t, getSharedCluster(t, 3), original.id}
	for cause, content := range map[string][]byte{
		"truncated after 0 bytes": nil, "truncated": intact[:len(intact)-12], "checksum mismatch": flipped,
		"continues after its end": slices.Concat(intact, intact), "not written by outstep backup": []byte(expected),
	} {
		damagedPath := writeFile(t, t.TempDir(), "damaged", string(content))
		absent.cluster.startCommand(t, "restore", damagedPath).requireExit(2, cause)
		startOutstep(t, "restore", damagedPath, "--check").requireExit(2, cause)
		// The server finds the damage too, in some cases after it has staged every record.
		status, body := absent.uploadBackup(content)
		require.Equal(t, http.StatusBadRequest, status)
		require.Contains(t, body, cause)
		absent.requireHTTPError("", http.StatusNotFound, "not_found")
	}
	status, body := (&run{t, absent.cluster, "renamed"}).uploadBackup(intact)
	require.Equal(t, http.StatusBadRequest, status, body)
	status, body = absent.uploadBackup(intact)
	require.Equal(t, http.StatusOK, status, body)
	require.Equal(t, expected, absent.waitAndExport())
}

func (run *run) uploadBackup(content []byte) (status int, body string) {
	run.t.Helper()
	address := "http://" + run.cluster.Servers[0].Address + "/v1/runs/" + run.id + "/backup"
	request, err := http.NewRequestWithContext(run.t.Context(), http.MethodPut, address, bytes.NewReader(content))
	require.NoError(run.t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(run.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(run.t, err)
	return response.StatusCode, string(text)
}

// interruptedBody calls interrupt once, after 2 MiB were read, and fails if that does.
type interruptedBody struct {
	io.ReadCloser
	interrupt func() error
	byteCount int
}

func (body *interruptedBody) Read(buffer []byte) (int, error) {
	if body.byteCount > 2<<20 && body.interrupt != nil {
		interrupt := body.interrupt
		body.interrupt = nil
		return 0, interrupt()
	}
	size, err := body.ReadCloser.Read(buffer)
	body.byteCount += size
	return size, err
}

// startProxy returns a value for --servers that lists a proxy for one server, and then every server.
func (cluster *cluster) startProxy(t *testing.T, serverIndex int, proxy *httputil.ReverseProxy) string {
	rewrite := proxy.Rewrite
	proxy.Rewrite = func(request *httputil.ProxyRequest) {
		request.SetURL(&url.URL{Scheme: "http", Host: cluster.Servers[serverIndex].Address})
		rewrite(request)
	}
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	server := loopback.NewServer(proxy)
	t.Cleanup(server.Close)
	return server.Listener.Addr().String() + "," + strings.Join(cluster.GetServerAddresses(), ",")
}

func TestBackupAndRestoreStartAgainAfterAFailure(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	model := startModel(t, func(call *call) {
		call.sendResponse(http.StatusOK, fmt.Sprintf(`{"output":%s}`, generateRandomJSON(100<<10)))
	})
	original := getSharedCluster(t, 1).submitRun(t, model.writeScenario(t, 10, buildAgentLines(5)...))
	expected, path := original.waitAndExport(), filepath.Join(t.TempDir(), "run.backup")
	servers := original.cluster.startProxy(t, 0, &httputil.ReverseProxy{
		Rewrite: func(*httputil.ProxyRequest) {},
		ModifyResponse: func(response *http.Response) error {
			response.Body = &interruptedBody{ReadCloser: response.Body, interrupt: func() error { return io.EOF }}
			return nil
		},
	})
	startOutstep(t, "backup", original.id, "--output", path, "--servers", servers).requireExit(0, "starting again")

	target := startCluster(t, localcluster.Config{ShardCount: 3})
	var coordinatorID int
	waitUntil(t, "the cluster has a coordinator", func() bool {
		_, body := target.fetchPath(t, "/v1/cluster")
		coordinatorID = parseJSON[struct{ Shards []struct{ Leader int } }](t, body).Shards[0].Leader
		return coordinatorID != 0
	})
	// A first restore shows that every shard has been created, which needs all three servers.
	original.restoreInto(target, path, "completed").runCommand("delete")
	var wasKilled atomic.Bool
	killDuringUpload := func(request *httputil.ProxyRequest) {
		if request.Out.Body == nil {
			return
		}
		request.Out.Body = &interruptedBody{ReadCloser: request.Out.Body, interrupt: func() error {
			target.Servers[coordinatorID-1].Kill()
			wasKilled.Store(true)
			return nil
		}}
	}
	servers = target.startProxy(t, coordinatorID%3, &httputil.ReverseProxy{Rewrite: killDuringUpload})
	startOutstep(t, "restore", path, "--servers", servers).requireExit(0, "completed")
	require.True(t, wasKilled.Load())
	require.True(t, expected == (&run{t, target, original.id}).waitAndExport())
}

// The fixture is a released backup of a paused run, with its scenario and export. It must never be regenerated.
func TestAReleasedBackupRestoresIntoANewDataDirectory(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	fixture, err := filepath.Abs("testdata/backup-1")
	require.NoError(t, err)
	expected, err := os.ReadFile(fixture + ".jsonl")
	require.NoError(t, err)
	first, second := filepath.Join(t.TempDir(), "first"), filepath.Join(t.TempDir(), "second")
	startOutstep(t, "restore", fixture+".backup", "--data-dir", first, "--shards", "2").requireExit(0, "outstep run")
	runOutstep(t, "backup", "backup-1", "--data-dir", first, "--output", first+".backup")
	require.Contains(t, runOutstep(t, "restore", first+".backup", "--check"), `run "backup-1"`)
	runOutstep(t, "restore", first+".backup", "--data-dir", second)
	require.Equal(t, string(expected), runOutstep(t, "export", "backup-1", "--data-dir", second))

	startOutstep(t, "run", fixture+".yaml", "--data-dir", second, "--workers", "1", "--set", "model.budget.calls=1000").
		requireExit(0, "resuming")
	runOutstep(t, "verify", "backup-1", "--data-dir", second, "--rerun")
}
