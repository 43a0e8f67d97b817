package e2e

import (
	"bufio"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/http/httputil"
	"net/textproto"
	"net/url"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/longtest"
	"outstep/test/fixtures/loopback"
	"outstep/test/fixtures/tcpproxy"
)

// startWithFileLimit starts outstep with a hard limit on open files.
func startWithFileLimit(t *testing.T, fileLimit int, arguments ...string) *process {
	script := fmt.Sprintf(`ulimit -n %d && exec "$0" "$@"`, fileLimit)
	command := newOutstepCommand(t, arguments...)
	return startProcess(t, exec.Command("sh", append([]string{"-c", script}, command.Args...)...))
}

// reserveAddress holds a socket that is bound with SO_REUSEADDR and never listens. A child can listen on
// its address, but the kernel does not assign the port to another test in the meantime.
func reserveAddress(t *testing.T) string {
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	require.NoError(t, err)
	syscall.CloseOnExec(socket)
	t.Cleanup(func() { syscall.Close(socket) })
	require.NoError(t, syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1))
	require.NoError(t, syscall.Bind(socket, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	bound, err := syscall.Getsockname(socket)
	require.NoError(t, err)
	return fmt.Sprint("127.0.0.1:", bound.(*syscall.SockaddrInet4).Port)
}

// proxiedCluster has a proxy between each two servers, one worker, and a run that does not end.
type proxiedCluster struct {
	t        *testing.T
	modelURL string
	// These are indexed by node id - 1, and proxies by the dialer first.
	addresses []string
	servers   []*process
	proxies   [][]*tcpproxy.Proxy
}

const (
	testFileLimit  = 1024
	endlessRunPath = "/v1/runs/endless"
)

func startProxiedCluster(t *testing.T, serverCount, shardCount int, serverFlags ...string) *proxiedCluster {
	cluster := &proxiedCluster{t: t, proxies: make([][]*tcpproxy.Proxy, serverCount)}
	for range serverCount {
		cluster.addresses = append(cluster.addresses, reserveAddress(t))
	}
	for index, address := range cluster.addresses {
		var peers []string
		for peerIndex, peerAddress := range cluster.addresses {
			proxy := tcpproxy.Start(t, peerAddress)
			cluster.proxies[index] = append(cluster.proxies[index], proxy)
			peers = append(peers, fmt.Sprintf("%d=%s", peerIndex+1, proxy.Address))
		}
		arguments := append([]string{
			"server", "--id", fmt.Sprint(index + 1), "--data-dir", t.TempDir(), "--listen", address,
			"--peers", strings.Join(peers, ","), "--shards", fmt.Sprint(shardCount),
		}, serverFlags...)
		cluster.servers = append(cluster.servers, startWithFileLimit(t, testFileLimit, arguments...))
		cluster.servers[index].waitForOutput("server started")
	}
	runOutstep(t, "cluster", "init", "--servers", cluster.addresses[0])
	model := loopback.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		time.Sleep(50 * time.Millisecond)
		fmt.Fprint(writer, "{}")
	}))
	t.Cleanup(model.Close)
	cluster.modelURL = model.URL
	var agents strings.Builder
	for index := range 10 {
		fmt.Fprintf(&agents, `{"id":"a%d","x":%d,"y":0}`+"\n", index, index)
	}
	cluster.startSubmit("endless", agents.String(), cluster.addresses...).requireExit(0)
	return cluster
}

func (cluster *proxiedCluster) startSubmit(runID, agents string, servers ...string) *process {
	t, directory := cluster.t, cluster.t.TempDir()
	writeFile(t, directory, "agents.jsonl", agents)
	scenario := writeFile(t, directory, "scenario.yaml", "{seed: 1, steps: 100000, world: {width: 50, height: 50}, "+
		"radius: 100, max_speed: 1, agents: {file: agents.jsonl}, model: {kind: http, url: '"+cluster.modelURL+"'}}")
	return startOutstep(t, "submit", scenario, "--run-id", runID, "--servers", strings.Join(servers, ","))
}

func (cluster *proxiedCluster) startWorker() {
	startOutstep(cluster.t, "worker", "--servers", strings.Join(cluster.addresses, ","))
}

func (cluster *proxiedCluster) fetchPath(index int, path string) (status int, body string) {
	transport := &http.Transport{DisableKeepAlives: true, ResponseHeaderTimeout: hangTimeout}
	return fetchURL(cluster.t, transport, "http://"+cluster.addresses[index]+path, nil)
}

// requireProgress waits for more steps than could have been dispatched before the call.
func (cluster *proxiedCluster) requireProgress(index int) {
	var steps []int
	waitUntil(cluster.t, "every agent advances", func() bool {
		require.False(cluster.t, slices.ContainsFunc(cluster.servers, (*process).hasExited), "a server exited")
		if status, body := cluster.fetchPath(index, endlessRunPath); status == http.StatusOK {
			steps = append(steps, parseJSON[runStatus](cluster.t, body).MinStep)
		}
		return len(steps) > 0 && steps[len(steps)-1] >= steps[0]+5
	})
}

// Servers 4 and 5 each lead a shard. The coordinator has a replica of those only if there are five.
func TestRunAdvancesWhileTheCoordinatorIsCutOffFromShardLeaders(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	t.Run("three replicas", func(t *testing.T) { checkCutOffCoordinator(t, "3", 1) })
	t.Run("five replicas", func(t *testing.T) { checkCutOffCoordinator(t, "5", 3) })
}

// checkCutOffCoordinator requires a shard whose preferred leader is server 4.
func checkCutOffCoordinator(t *testing.T, replicaCount string, shard int) {
	cluster := startProxiedCluster(t, 5, 5, "--replicas", replicaCount)
	cluster.startWorker()
	cluster.requireProgress(0)
	type description struct {
		Nodes  []struct{ Reachable bool }
		Shards []struct{ Leader int }
	}
	describeCluster := func(index int) description {
		_, body := cluster.fetchPath(index, "/v1/cluster")
		return parseJSON[description](t, body)
	}
	waitUntil(t, "server 4 leads its shard", func() bool { return describeCluster(0).Shards[shard].Leader == 4 })
	coordinator := describeCluster(0).Shards[0].Leader - 1
	for _, other := range []int{3, 4} {
		cluster.proxies[coordinator][other].IsBlocked.Store(true)
		cluster.proxies[other][coordinator].IsBlocked.Store(true)
	}
	time.Sleep(2 * time.Second) // The coordinator's first-hand routes expire.
	cluster.requireProgress(coordinator)
	waitUntil(t, "the coordinator has the status of every node", func() bool {
		return !slices.Contains(describeCluster(coordinator).Nodes, struct{ Reachable bool }{})
	})
	// Server 4 forwards these to the coordinator, whose proposals must reach every shard.
	runOutstep(t, "pause", "endless", "--servers", cluster.addresses[3])
	runOutstep(t, "verify", "endless", "--servers", cluster.addresses[coordinator])
	runOutstep(t, "delete", "endless", "--servers", cluster.addresses[3])
}

func TestServersRefuseReadersBeyondTheFileLimitAndKeepWorking(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	cluster := startProxiedCluster(t, 3, 1)
	for index, address := range cluster.addresses {
		var reader net.Conn
		for range 1100 {
			var err error
			reader, err = net.Dial("tcp", address)
			require.NoError(t, err)
			defer reader.Close()
			fmt.Fprintf(reader, "GET %s/agents/a0/steps/100000?wait=5m HTTP/1.1\r\nHost: %s\r\n\r\n",
				endlessRunPath, address)
		}
		require.NoError(t, reader.SetReadDeadline(time.Now().Add(hangTimeout)))
		response, err := http.ReadResponse(bufio.NewReader(reader), nil)
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Equal(t, http.StatusServiceUnavailable, response.StatusCode, "%s", body)
		require.Contains(t, string(body), "the limit on open files is 1024")
		status, _ := cluster.fetchPath(index, "/healthz")
		require.Equal(t, http.StatusOK, status)
		for _, path := range []string{"/snapshots/0", "/records", "/backup"} {
			status, _ = cluster.fetchPath(index, endlessRunPath+path)
			require.Equal(t, http.StatusServiceUnavailable, status, "%s took a socket reserved for commands", path)
		}
	}
	cluster.startWorker()
	for _, proxy := range slices.Concat(cluster.proxies...) {
		proxy.ResetConnections()
	}
	cluster.requireProgress(0)
	runOutstep(t, "pause", "endless", "--servers", cluster.addresses[0])
}

func TestAFileLimitThatCannotSufficeIsRefusedAtStartup(t *testing.T) {
	t.Parallel()
	address := reserveAddress(t)
	startWithFileLimit(t, 256, "worker", "--servers", address, "--slots", "250").
		requireExit(1, "250 slots", "the limit on open files is 256")
	peers := fmt.Sprintf("1=%s,2=%s,3=%s", address, reserveAddress(t), reserveAddress(t))
	startWithFileLimit(t, 256, "server", "--id", "1", "--data-dir", t.TempDir(), "--listen", address,
		"--peers", peers, "--shards", "64").requireExit(1, "64 replicas", "the limit on open files is 256")
}

var largeAgentLine = `{"id":"a","x":0,"y":0,"private":"` + strings.Repeat("x", 1_000_000) + `"}`

func (cluster *proxiedCluster) setBulkDelay(delay time.Duration) {
	for _, proxy := range slices.Concat(cluster.proxies...) {
		proxy.BulkDelay.Store(int64(delay))
	}
}

// One Raft entry of the submission takes twice the election timeout to cross a link.
func TestALargeEntryOnSlowLinksCausesNoElection(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	cluster := startProxiedCluster(t, 3, 1)
	countLeaders := func() (count int) {
		for _, server := range cluster.servers {
			server.waitForOutput("leader is known")
			count += strings.Count(server.stderr.String(), "leader is known")
		}
		return count
	}
	expectedCount := countLeaders()
	cluster.setBulkDelay(70 * time.Millisecond)
	cluster.startSubmit("large", largeAgentLine, cluster.addresses...).requireExit(0)
	require.Equal(t, expectedCount, countLeaders())
}

// Without interim responses, the client takes the delay for a dead server, and sends another copy over the same links.
func TestASmallSubmissionOnSlowLinksGetsInterimResponses(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	cluster := startProxiedCluster(t, 3, 1)
	var hasInterimResponse atomic.Bool
	trace := &httptrace.ClientTrace{Got1xxResponse: func(int, textproto.MIMEHeader) error {
		hasInterimResponse.Store(true)
		cluster.setBulkDelay(0)
		return nil
	}}
	rewrite := func(request *httputil.ProxyRequest) {
		request.SetURL(&url.URL{Scheme: "http", Host: cluster.addresses[0]})
		request.Out = request.Out.WithContext(httptrace.WithClientTrace(request.Out.Context(), trace))
	}
	observer := loopback.NewServer(&httputil.ReverseProxy{Rewrite: rewrite, ErrorLog: log.New(io.Discard, "", 0)})
	t.Cleanup(observer.Close)
	cluster.setBulkDelay(hangTimeout)
	cluster.startSubmit("large", largeAgentLine, observer.Listener.Addr().String()).requireExit(0)
	require.True(t, hasInterimResponse.Load())
}
