package e2e

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/certificates"
	"outstep/test/fixtures/longtest"
)

// elasticCluster has servers that the test starts and stops one by one.
type elasticCluster struct {
	t *testing.T
	// serverFlags go to every server, and securityFlags to every process.
	serverFlags, securityFlags []string
	addresses                  map[int]string
	servers                    map[int]*process
}

// startElasticCluster returns a healthy cluster, which has addresses for servers up to id 6.
func startElasticCluster(t *testing.T, serverCount int, securityFlags []string, serverFlags ...string) *elasticCluster {
	cluster := &elasticCluster{t, serverFlags, securityFlags, map[int]string{}, map[int]*process{}}
	var initialIDs []int
	for id := 1; id <= 6; id++ {
		cluster.addresses[id] = reserveAddress(t)
		if id <= serverCount {
			initialIDs = append(initialIDs, id)
		}
	}
	for _, id := range initialIDs {
		cluster.startServer(id, initialIDs...)
	}
	cluster.startCommand(serverCount, "cluster", "init").requireExit(0)
	cluster.waitForStatus(1, "healthy")
	return cluster
}

func (cluster *elasticCluster) formatPeers(ids ...int) string {
	var peers []string
	for _, id := range ids {
		peers = append(peers, fmt.Sprint(id, "=", cluster.addresses[id]))
	}
	return strings.Join(peers, ",")
}

func (cluster *elasticCluster) startServer(id int, peerIDs ...int) {
	arguments := []string{
		"server", "--id", fmt.Sprint(id), "--data-dir", cluster.t.TempDir(), "--zone", fmt.Sprint("zone-", id%3),
		"--peers", cluster.formatPeers(peerIDs...),
	}
	arguments = slices.Concat(arguments, cluster.serverFlags, cluster.securityFlags)
	cluster.servers[id] = startOutstep(cluster.t, arguments...)
}

func (cluster *elasticCluster) killServers(ids ...int) {
	for _, id := range ids {
		cluster.servers[id].signalGroup(syscall.SIGKILL)
	}
}

// startCommand gives the command only the address of one server.
func (cluster *elasticCluster) startCommand(serverID int, arguments ...string) *process {
	return startOutstep(cluster.t,
		slices.Concat(arguments, []string{"--servers", cluster.addresses[serverID]}, cluster.securityFlags)...)
}

// waitForStatus returns the output of cluster status once it matches every pattern.
func (cluster *elasticCluster) waitForStatus(serverID int, patterns ...string) (output string) {
	cluster.t.Helper()
	defer func() {
		if cluster.t.Failed() {
			cluster.t.Log(output)
		}
	}()
	waitUntil(cluster.t, fmt.Sprintf("the status matches %q", patterns), func() bool {
		time.Sleep(100 * time.Millisecond)
		status := cluster.startCommand(serverID, "cluster", "status")
		<-status.exited
		output = status.stdout.String()
		require.Equal(cluster.t, strings.Contains(output, "healthy"), status.command.ProcessState.Success(), output)
		return !slices.ContainsFunc(patterns, func(pattern string) bool {
			return !regexp.MustCompile(pattern).MatchString(output)
		})
	})
	return output
}

// startRun starts a worker and a run through one server. The run is slow until finishRun, which requires that
// a wait from the start sees it complete and that no call was repeated.
func (cluster *elasticCluster) startRun(serverID int) (finishRun func()) {
	const agentCount, stepCount = 6, 300
	var isFinishing atomic.Bool
	t := cluster.t
	model := startModel(t, func(call *call) {
		for delay := 0; !isFinishing.Load() && (delay < 10 || call.Step == stepCount); delay++ {
			time.Sleep(10 * time.Millisecond)
		}
		respondWithChecksum(call)
	})
	t.Cleanup(func() { isFinishing.Store(true) })
	scenario := model.writeScenario(t, stepCount, buildAgentLines(agentCount)...)
	cluster.startCommand(serverID, "submit", scenario, "--run-id", "town").requireExit(0)
	// Nothing shows when wait has learned the other servers. So two later processes must first reach the same one.
	wait := cluster.startCommand(serverID, "wait", "town")
	cluster.startCommand(serverID, "status", "town").requireExit(0)
	cluster.startCommand(serverID, "worker")
	model.waitForCalls(t, 3*agentCount)
	return func() {
		isFinishing.Store(true)
		wait.requireExit(0)
		require.Equal(t, agentCount*stepCount, len(model.getCalls()), "model calls")
	}
}

func TestARunOutlivesEveryServerThatItsWorkerAndClientWereGiven(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	certFile, keyFile := certificates.WriteCertificate(t)
	security := []string{"--token-file", writeFile(t, t.TempDir(), "token", testToken), "--tls-ca", certFile}
	cluster := startElasticCluster(t, 3, security, "--shards", "2", "--tls-cert", certFile, "--tls-key", keyFile)
	finishRun := cluster.startRun(1)

	cluster.startServer(4, 1, 2, 4)
	for range 2 {
		add := cluster.startCommand(1, "cluster", "add", cluster.formatPeers(4, 5), cluster.formatPeers(6))
		require.Contains(t, add.requireExit(0), "Added server 6 at "+cluster.addresses[6])
	}
	// Nothing can leave before there are three other servers.
	decommission := cluster.startCommand(1, "cluster", "decommission", "1", "2,3")
	decommission.waitForOutput("Waiting: server .* replica.*; server 6 is down")
	cluster.startServer(5, 1, 2, 3, 4, 5)
	cluster.startServer(6, 1, 2, 3, 6)
	require.Contains(t, decommission.requireExit(0), "Server 3 is removed, and safe to switch off")
	for id := 1; id <= 3; id++ {
		cluster.servers[id].requireExit(0)
	}

	finishRun()
	cluster.startCommand(6, "verify", "town").requireExit(0)
	cluster.waitForStatus(5, "healthy", `\n1 .* removed`, `\n4 .* zone-1 +ready +2 `, `\n1 +\d +4,5,6 +- +1 more`)
	cluster.startCommand(4, "cluster", "decommission", "1").requireExit(0)
	cluster.startCommand(4, "cluster", "add", cluster.formatPeers(1)).requireExit(2, "removed")
}

func TestADeadServerIsHealedAndCanBeDecommissioned(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	cluster := startElasticCluster(t, 4, nil, "--healing-delay", "3s")
	finishRun := cluster.startRun(2)
	cluster.killServers(2)
	cluster.waitForStatus(1, "degraded", "server 2 is down", "Survives +1 more failure", " 1,3,4 +- ",
		"zone-1.* majority") // Servers 1 and 4 share that zone, which is the second problem.
	_, metrics := fetchURL(t, http.DefaultTransport, "http://"+cluster.addresses[1]+"/metrics", nil)
	for _, sample := range []string{
		"problems 2", "tolerated_failures 1", "moving_shards 0", `server_up{server="2"} 0`, `server_up{server="4"} 1`,
	} {
		require.Contains(t, metrics, "\noutstep_cluster_"+sample+"\n")
	}

	cluster.startCommand(3, "cluster", "decommission", "2").requireExit(0)
	cluster.waitForStatus(1, "healthy")
	_, body := fetchURL(t, http.DefaultTransport, "http://"+cluster.addresses[1]+"/v1/cluster", nil)
	require.Equal(t, []struct{ ID int }{{1}, {3}, {4}}, parseJSON[struct{ Nodes []struct{ ID int } }](t, body).Nodes)
	finishRun()
}

func TestFiveServersDefaultToFiveReplicasAndTheCountCanChange(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	cluster := startElasticCluster(t, 5, nil)
	cluster.waitForStatus(1, "Survives +2 more failures")
	cluster.startCommand(1, "cluster", "decommission", "5").requireExit(2, "5 replicas")
	cluster.startCommand(2, "cluster", "set-replicas", "3").requireExit(0)
	cluster.waitForStatus(1, "healthy", `\n0 +\d +\d,\d,\d +- +1 more failure`)
	cluster.startCommand(3, "cluster", "set-replicas", "5").requireExit(0)
	cluster.waitForStatus(1, "healthy", "1,2,3,4,5 +- +2 more failures")

	cluster.killServers(1, 2)
	cluster.waitForStatus(3, "degraded", "Survives +no further failure", `\n0 +[345] `)
	output := cluster.startCommand(3, "cluster", "status", "--json").requireExit(1, "the cluster is degraded")
	require.Contains(t, parseJSON[struct{ Problems []string }](t, output).Problems, "server 1 is down")
}

func TestAddingAServerAgainCancelsItsDecommission(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	cluster := startElasticCluster(t, 3, nil)
	cluster.startCommand(1, "cluster", "add", cluster.formatPeers(4)).requireExit(0)
	output := cluster.startCommand(1, "cluster", "decommission", "3", "--no-wait").requireExit(0)
	require.Contains(t, output, "Keep it running")
	interrupted := cluster.startCommand(1, "cluster", "decommission", "3")
	canceled := cluster.startCommand(2, "cluster", "decommission", "3")
	interrupted.waitForOutput("server 3 has 1 replica; server 4 is down")
	interrupted.signalGroup(syscall.SIGINT)
	interrupted.requireExit(1, "the decommission continues")

	canceled.waitForOutput("Waiting")
	cluster.startCommand(1, "cluster", "add", cluster.formatPeers(3)).requireExit(0)
	canceled.requireExit(1, "canceled its decommission")
	cluster.startCommand(1, "cluster", "decommission", "4").requireExit(0)
	cluster.waitForStatus(1, "healthy", " 1,2,3 +- ")
}

func TestALostMajorityIsRecoveredOnlyOnRequest(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	cluster := startElasticCluster(t, 5, nil)
	cluster.startRun(5)()
	export := cluster.startCommand(5, "export", "town").requireExit(0) // Server 5 has every step that it serves.
	startRecovery := func(arguments string) *process {
		return cluster.startCommand(4, strings.Fields("cluster recover "+arguments)...)
	}
	startRecovery("1 2 3 --yes").requireExit(2, "node 1 is up")

	cluster.killServers(1, 2, 3)
	cluster.waitForStatus(4, "unavailable", "server 1 is down", "server 2 is down", "server 3 is down", `\n0 +- `)
	cluster.startCommand(4, "cluster", "decommission", "1", "--timeout", "0s").requireExit(1, "shard 0")
	startRecovery("1 2 --yes").requireExit(2, "node 3 is down")
	startRecovery("1 2 3").requireExit(2, "--yes")
	require.Contains(t, startRecovery("1 2 3 --dry-run").requireExit(0), "Shards without a majority: 0\n")
	startOnTerminal(t, "n\n", "cluster", "recover", "1,2,3", "--servers", cluster.addresses[4]).
		requireExit(1, "[y/N]", "nothing was changed")
	require.NotContains(t, cluster.waitForStatus(4, "unavailable"), "removed")

	startRecovery("1 2 3 --yes").requireExit(0)
	require.Contains(t, startRecovery("1 2 3 --yes").requireExit(0), "already removed")
	cluster.waitForStatus(4, "degraded", `(?s)( removed +0 .*){3}`, `\n0 +[45] +4,5 `)
	cluster.startServer(6, 4, 5, 6)
	cluster.startCommand(4, "cluster", "add", cluster.formatPeers(6)).requireExit(0)
	cluster.startCommand(4, "cluster", "set-replicas", "3").requireExit(0)
	cluster.waitForStatus(4, "healthy", " 4,5,6 +- ")
	cluster.killServers(5)
	require.Equal(t, export, cluster.startCommand(6, "export", "town").requireExit(0))
}

func TestInvalidMembershipCommandsAreRefused(t *testing.T) {
	t.Parallel()
	cluster := getSharedCluster(t, 1)
	for arguments, expected := range map[string]string{
		"add":                                 "at least 1 arg",
		"add 4":                               "ID=HOST:PORT",
		"add 4=127.0.0.1:1 4=127.0.0.1:2":     "listed twice",
		"add 4=127.0.0.1:0":                   "between 1 and 65535",
		"add 4=user@127.0.0.1:1":              "HOST:PORT",
		"add 4=" + cluster.Servers[1].Address: "node 2",
		"decommission 0":                      "server id",
		"decommission 9":                      "node 9",
		"decommission 1":                      "3 replicas",
		"set-replicas 4":                      "3 or 5",
		"set-replicas 5":                      "5 replicas",
		"recover 9 --yes":                     "node 9",
		"recover 9007199254740992 --yes":      "server id",
	} {
		cluster.startCommand(t, strings.Fields("cluster "+arguments)...).requireExit(2, expected)
	}
	startOutstep(t, "cluster", "status").requireExit(2, "--servers")
	startOutstep(t, "cluster", "health").requireExit(2, "unknown command")
	peers := fmt.Sprintf("1=%s,2=%s,3=%s", reserveAddress(t), reserveAddress(t), reserveAddress(t))
	for _, flag := range []string{"--replicas=4", "--zone=a\x1b", "--healing-delay=-1s"} {
		name, _, _ := strings.Cut(flag, "=")
		startOutstep(t, "server", "--id", "1", "--data-dir", "data", "--peers", peers, flag).requireExit(2, name)
	}
	startOutstep(t, "bench", "town.yaml", "--replicas", "5").requireExit(2, "--server-count must be between 5")
}

func TestInvalidMembershipRequestsAreRefused(t *testing.T) {
	t.Parallel()
	cluster := getSharedCluster(t, 1)
	cluster.startCommand(t, "cluster", "set-replicas", "3").requireExit(0) // waits for a leader, and changes nothing
	url := "http://" + cluster.Servers[0].Address + "/v1/cluster/"
	for _, test := range []struct{ path, body, expected string }{
		{"membership", ``, "invalid"},
		{"membership", `{"remove":[1]}`, "remove"},
		{"membership", `{"decommission":[-1]}`, "decommission"},
		{"membership", `{"add":[{"address":"127.0.0.1:1"}]}`, "id must be"},
		{"membership", `{"replica_count":4}`, "3 or 5"},
		{"membership", `{"add":[{"id":4}]}`, "HOST:PORT"},
		{"membership", `{"add":[{"id":4,"address":"127.0.0.1/path:1"}]}`, "HOST:PORT"},
		{"recover", `{"lost":[1,2]}`, "dry_run"},
		{"recover", `{"dry_run":false}`, "lost"},
	} {
		response, err := http.Post(url+test.path, "application/json", strings.NewReader(test.body))
		require.NoError(t, err)
		body, _ := io.ReadAll(response.Body)
		response.Body.Close()
		require.Equal(t, http.StatusBadRequest, response.StatusCode, "%s", body)
		require.Contains(t, string(body), test.expected)
	}
}
