//go:build linux

package unattended

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/cli/client"
	"outstep/internal/rpc/transport"
	"outstep/test/fixtures/loopback"
)

const (
	serverCount  = 3
	clusterToken = "token-of-the-unattended-benchmark"
)

// cluster has no proxy between its processes, which would add to the measured time.
type cluster struct {
	b                      *testing.B
	directory, binaryPath  string
	environment, addresses []string
	servers, workers       []*process
	client                 *client.Client
}

type process struct {
	name      string
	arguments []string
	command   *exec.Cmd
}

func startCluster(b *testing.B, directory string, model *gateway, serverFlags ...string) *cluster {
	started := &cluster{b: b, directory: directory, binaryPath: filepath.Join(directory, "outstep")}
	// Its resolver reads the gateway's hosts file, so that the model can move without privileges.
	output, err := exec.Command("go", "build", "-tags=netgo", "-ldflags=-s -X net.hostsFilePath="+model.hostsPath,
		"-o", started.binaryPath, "outstep/cmd/outstep").CombinedOutput()
	require.NoError(b, err, "%s", output)
	started.environment = []string{
		"OUTSTEP_TOKEN=" + clusterToken, "OUTSTEP_MODEL_URL=" + model.getURL(),
		"OUTSTEP_MODEL_HEADERS_FILE=" + model.headersPath,
	}
	var addresses, peers []string
	for index := range serverCount {
		addresses = append(addresses, loopback.DrawHost()+":17001")
		peers = append(peers, fmt.Sprintf("%d=%s", index+1, addresses[index]))
	}
	for index, address := range addresses {
		name := fmt.Sprint("server", index+1)
		started.servers = append(started.servers, started.addProcess(name, append([]string{
			"server", "--id", strconv.Itoa(index + 1), "--data-dir", filepath.Join(directory, name),
			"--listen", address, "--peers", strings.Join(peers, ","),
		}, serverFlags...)...))
	}
	servers := "--servers=" + strings.Join(addresses, ",")
	require.NoError(b, started.addProcess("init", "cluster", "init", servers).command.Wait())
	for index := range *workerCount {
		started.workers = append(started.workers, started.addProcess(fmt.Sprint("worker", index+1),
			"worker", servers, "--slots", strconv.Itoa(*slotCount), "--allow-plaintext"))
	}
	started.addresses = addresses
	started.client = started.connectClient(clusterToken, 0)
	return started
}

// connectClient returns a client with connections of its own. Consecutive indexes prefer different servers.
func (cluster *cluster) connectClient(token string, index int) *client.Client {
	index %= serverCount
	connected, err := client.New(slices.Concat(cluster.addresses[index:], cluster.addresses[:index]),
		transport.Security{Token: token})
	require.NoError(cluster.b, err)
	return connected
}

func (cluster *cluster) addProcess(name string, arguments ...string) *process {
	added := &process{name: name, arguments: arguments}
	cluster.startProcess(added)
	cluster.b.Cleanup(added.kill)
	return added
}

func (cluster *cluster) startProcess(stopped *process) {
	path := filepath.Join(cluster.directory, stopped.name+".log")
	log, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	require.NoError(cluster.b, err)
	defer log.Close()
	stopped.command = exec.Command(cluster.binaryPath, stopped.arguments...)
	stopped.command.Env, stopped.command.Stdout, stopped.command.Stderr = cluster.environment, log, log
	stopped.command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(cluster.b, stopped.command.Start())
}

func (process *process) kill() {
	_ = process.command.Process.Kill()
	_ = process.command.Wait()
}

// findCoordinator returns the leader of shard 0.
func (cluster *cluster) findCoordinator() *process {
	description, err := cluster.client.GetCluster(cluster.b.Context())
	require.NoError(cluster.b, err)
	require.NotZero(cluster.b, description.Shards[0].Leader, "shard 0 has no leader")
	return cluster.servers[description.Shards[0].Leader-1]
}
