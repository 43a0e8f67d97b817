package e2e

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/cli/localcluster"
)

type cluster struct {
	*localcluster.Cluster
	requestCount atomic.Int64
	isShared     bool
	// passedProbes has a startProbe for each that a server process has passed.
	passedProbes sync.Map
}

type startProbe struct {
	processID int
	path      string
}

type sharedCluster struct {
	cluster
	startOnce sync.Once
	// testName is that of the test that has reserved the cluster, or "". sharedClustersMutex guards it.
	testName string
}

var (
	sharedClustersMutex sync.Mutex
	sharedClusters      = map[int][]*sharedCluster{} // by shard count
	runCount            atomic.Int64
)

// startCluster starts a cluster for one test.
func startCluster(t *testing.T, config localcluster.Config) *cluster {
	config.Directory = cmp.Or(config.Directory, t.TempDir())
	started, err := localcluster.Start(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() {
		started.Kill()
		require.Empty(t, listSurvivedPanics(config.Directory))
	})
	return &cluster{Cluster: started}
}

var survivedPanicPattern = regexp.MustCompile(`has panicked.*`)

// listSurvivedPanics searches the logs of the clusters whose directories match pattern.
func listSurvivedPanics(pattern string) (lines []string) {
	paths, _ := filepath.Glob(filepath.Join(pattern, "logs", "*.log"))
	for _, path := range paths {
		content, _ := os.ReadFile(path)
		lines = append(lines, survivedPanicPattern.FindAllString(string(content), -1)...)
	}
	return lines
}

// getSharedCluster returns a cluster for tests that stop no process and need few slots. With -short, as under the race
// detector, tests take turns on a cluster: there, one test's heavy request can delay all others beyond their timeouts.
func getSharedCluster(t *testing.T, shardCount int) *cluster {
	shared := reserveSharedCluster(t, shardCount)
	shared.startOnce.Do(func() {
		directory, err := os.MkdirTemp(sharedDirectory, "cluster")
		require.NoError(t, err)
		shared.Cluster, err = localcluster.Start(context.Background(), localcluster.Config{
			Directory: directory, ShardCount: shardCount, WorkerCount: 2, SlotCount: 64,
		})
		require.NoError(t, err)
		for _, server := range shared.Servers { // A test's first request may be one that is not retried.
			shared.waitForStart(t, server, "/readyz")
		}
	})
	require.NotNil(t, shared.Cluster, "the shared cluster did not start")
	forbidRestarts(t, slices.Concat(shared.Servers, shared.Workers))
	return &shared.cluster
}

// reserveSharedCluster prefers the cluster that t or its parent test has. The result may not have started.
func reserveSharedCluster(t *testing.T, shardCount int) *sharedCluster {
	sharedClustersMutex.Lock()
	defer sharedClustersMutex.Unlock()
	var free *sharedCluster
	for _, shared := range sharedClusters[shardCount] {
		if !testing.Short() || strings.HasPrefix(t.Name()+"/", shared.testName+"/") {
			return shared
		} else if shared.testName == "" {
			free = shared
		}
	}
	if free == nil {
		free = &sharedCluster{cluster: cluster{isShared: true}}
		sharedClusters[shardCount] = append(sharedClusters[shardCount], free)
	}
	free.testName = t.Name()
	t.Cleanup(func() { releaseSharedCluster(free, shardCount) })
	return free
}

// releaseSharedCluster keeps few free clusters, since each takes a third of a core under the race detector.
func releaseSharedCluster(released *sharedCluster, shardCount int) {
	const maxFreeCount = 2
	sharedClustersMutex.Lock()
	defer sharedClustersMutex.Unlock()
	released.testName = ""
	clusters, freeCount := sharedClusters[shardCount], 0
	for _, shared := range clusters {
		if shared.testName == "" {
			freeCount++
		}
	}
	if freeCount > maxFreeCount && released.Cluster != nil {
		released.Kill()
		index := slices.Index(clusters, released)
		sharedClusters[shardCount] = slices.Delete(clusters, index, index+1)
	}
}

// startClusterForLargeRecords is for a test that would delay the requests of others on a shared cluster.
func startClusterForLargeRecords(t *testing.T) *cluster {
	started := startCluster(t, localcluster.Config{ShardCount: 3, WorkerCount: 2, SlotCount: 64})
	forbidRestarts(t, slices.Concat(started.Servers, started.Workers))
	return started
}

// forbidRestarts fails the test if a process has crashed by its end.
func forbidRestarts(t *testing.T, processes []*localcluster.Process) {
	for _, process := range processes {
		processID := process.GetPID()
		t.Cleanup(func() { require.NoError(t, syscall.Kill(processID, 0), "%s has crashed", process.Name) })
	}
}

func stopSharedClusters() {
	for _, clusters := range sharedClusters {
		for _, shared := range clusters {
			if shared.Cluster != nil {
				shared.Kill()
			}
		}
	}
}

func forEachShardCount(t *testing.T, test func(*testing.T, *cluster)) {
	t.Parallel()
	for _, shardCount := range []int{1, 3} {
		t.Run(fmt.Sprint("shards=", shardCount), func(t *testing.T) {
			t.Parallel()
			test(t, getSharedCluster(t, shardCount))
		})
	}
}

func (cluster *cluster) startCommand(t *testing.T, arguments ...string) *process {
	t.Helper()
	return startOutstep(t, append(arguments, "--servers", strings.Join(cluster.GetServerAddresses(), ","))...)
}

// waitForStart returns once probePath has had status 200 since the server's latest start.
func (cluster *cluster) waitForStart(t *testing.T, server *localcluster.Process, probePath string) {
	t.Helper()
	probe := startProbe{server.GetPID(), probePath}
	if _, hasPassed := cluster.passedProbes.Load(probe); hasPassed {
		return
	}
	waitUntil(t, server.Name+" passes "+probePath, func() bool {
		response, err := http.Get("http://" + server.Address + probePath)
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
	cluster.passedProbes.Store(probe, true)
}

// waitForLeader returns the node id of the leader of shard 0.
func (cluster *cluster) waitForLeader(t *testing.T) (leaderID int) {
	t.Helper()
	waitUntil(t, "shard 0 has a leader", func() bool {
		_, body := cluster.fetchPath(t, "/v1/cluster")
		leaderID = parseJSON[struct{ Shards []struct{ Leader int } }](t, body).Shards[0].Leader
		return leaderID != 0
	})
	return leaderID
}

// fetchPath sends each request to the next server, since any server answers for the cluster. It repeats none, but
// waits until a new process listens, and for a run's path until it has been ready.
func (cluster *cluster) fetchPath(t *testing.T, path string) (status int, body string) {
	t.Helper()
	server := cluster.Servers[int(cluster.requestCount.Add(1))%len(cluster.Servers)]
	if strings.HasPrefix(path, "/v1/runs") {
		cluster.waitForStart(t, server, "/readyz")
	} else {
		cluster.waitForStart(t, server, "/healthz")
	}
	return fetchURL(t, http.DefaultTransport, "http://"+server.Address+path, nil)
}

// fetchURL follows no redirect.
func fetchURL(t *testing.T, transport http.RoundTripper, url string, header http.Header) (status int, body string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	require.NoError(t, err)
	if header != nil {
		request.Header = header
	}
	response, err := transport.RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(content)
}

func parseJSON[Value any](t testing.TB, text string) (value Value) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(text), &value), "%.1000s", text)
	return value
}

func parseJSONLines[Value any](t testing.TB, text string) (values []Value) {
	t.Helper()
	for line := range strings.Lines(text) {
		values = append(values, parseJSON[Value](t, line))
	}
	return values
}

type runStatus struct {
	State      string
	Reason     string
	LastError  string `json:"last_error"`
	MinStep    int    `json:"min_step"`
	MaxStep    int    `json:"max_step"`
	SavedSteps int    `json:"saved_steps"`
	Usage      map[string]float64
}

type run struct {
	t       *testing.T
	cluster *cluster
	id      string
}

func (cluster *cluster) submitRun(t *testing.T, scenarioPath string, arguments ...string) *run {
	t.Helper()
	submitted := &run{t, cluster, fmt.Sprint("run-", runCount.Add(1))}
	require.Empty(t, submitted.startSubmit(scenarioPath, arguments...).requireExit(0))
	return submitted
}

func (run *run) startSubmit(scenarioPath string, arguments ...string) *process {
	run.t.Helper()
	if run.cluster.isShared {
		run.t.Cleanup(run.stopCalls)
	}
	return run.cluster.startCommand(run.t,
		append([]string{"submit", scenarioPath, "--run-id", run.id}, arguments...)...)
}

// stopCalls keeps an unfinished run from calling the next owner of its model's port. The run may not exist.
func (run *run) stopCalls() {
	response, err := http.Post("http://"+run.cluster.Servers[0].Address+"/v1/runs/"+run.id+"/pause", "", nil)
	require.NoError(run.t, err)
	response.Body.Close()
}

func (run *run) startCommand(name string, arguments ...string) *process {
	run.t.Helper()
	return run.cluster.startCommand(run.t, append([]string{name, run.id}, arguments...)...)
}

// runCommand requires exit status 0 and returns stdout.
func (run *run) runCommand(name string, arguments ...string) string {
	run.t.Helper()
	return run.startCommand(name, arguments...).requireExit(0)
}

// fetchBody requires status 200 for a path under the run's URL.
func (run *run) fetchBody(path string) string {
	run.t.Helper()
	status, body := run.cluster.fetchPath(run.t, "/v1/runs/"+run.id+path)
	require.Equal(run.t, http.StatusOK, status, "%s: %.1000s", path, body)
	return body
}

func (run *run) requireHTTPError(path string, expectedStatus int, expectedCode string) {
	run.t.Helper()
	status, body := run.cluster.fetchPath(run.t, "/v1/runs/"+run.id+path)
	require.Equal(run.t, expectedStatus, status, "%s: %.1000s", path, body)
	failure := parseJSON[map[string]map[string]string](run.t, body)["error"]
	require.Equal(run.t, expectedCode, failure["code"], path)
	require.NotEmpty(run.t, failure["message"], path)
}

func (run *run) getStatus() runStatus {
	run.t.Helper()
	return parseJSON[runStatus](run.t, run.fetchBody(""))
}

// waitAndExport requires that the run completes and passes verification.
func (run *run) waitAndExport() string {
	run.t.Helper()
	run.runCommand("wait")
	run.runCommand("verify")
	return run.runCommand("export")
}
