//go:build linux

// Package cluster runs real outstep processes on loopback and injects process,
// network and disk faults. Each address on a command line is that of a proxy for this one
// pair of processes. Clients connect directly, so they reach both sides of a partition.
package cluster

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"outstep/test/fixtures/loopback"

	"github.com/stretchr/testify/require"
)

// WaitTimeout bounds every wait for a state that the cluster must reach.
const WaitTimeout = 30 * time.Second

// firstPort is below the range of ephemeral ports.
const firstPort = 17000

// Config describes a cluster.
type Config struct {
	Binary string
	// CreatesClusterAtStart holds if Binary is a release without the command cluster init.
	CreatesClusterAtStart bool
	// FaultyServerBinary, unless empty, replaces Binary for the servers and permits disk faults.
	FaultyServerBinary string
	// SweepBinary, unless empty, replaces Binary for the workers. Each process then has SlotCount workers of one slot.
	SweepBinary string
	// Directory receives the data directories and logs.
	Directory                          string
	ServerCount, ShardCount, SlotCount int
	// ReplicaCount is the expected number of voters of each shard. It adds no flag.
	ReplicaCount int
	ServerFlags  []string
	// Zones, unless empty, has the --zone of each server.
	Zones []string
	// HasDirectWorkers gives workers the servers' own addresses, without which they learn no others on loopback.
	// Such workers cannot be partitioned.
	HasDirectWorkers bool
	// Environment holds the environment variables of every process.
	Environment []string
	// NewModelHandler returns the model service of one worker.
	NewModelHandler func(worker string) http.Handler
	LogEvent        func(format string, arguments ...any)
}

// Cluster is used by one goroutine, except for GetAddresses. Its methods fail the test on any error.
type Cluster struct {
	// Servers[i] has node id i+1.
	Servers, Workers []*Process

	t         testing.TB
	config    Config
	processes []*Process
	links     []*link
	// linkMutex guards the inboundLinks of every process.
	linkMutex sync.Mutex
	// host is a loopback address that only this cluster uses, so a port stays free while its process is down.
	host     string
	lastPort int
	// addresses has the address of each of Servers.
	addresses atomic.Pointer[[]string]
}

// Start starts the servers and waits until they are ready. The end of the test stops every process.
func Start(t testing.TB, config Config) *Cluster {
	if signal.Ignored(syscall.SIGHUP) {
		// A server would inherit that from nohup, and miss a CutPower until it has installed its own handler.
		signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP)
	}
	cluster := &Cluster{t: t, config: config, lastPort: firstPort, host: reserveHost(t)}
	t.Cleanup(cluster.stopProcesses)
	for range config.ServerCount {
		cluster.appendServer()
	}
	for _, server := range cluster.Servers {
		cluster.AssignAddress(server)
	}
	for _, server := range cluster.Servers {
		server.Start()
	}
	if !config.CreatesClusterAtStart {
		cluster.InitCluster(cluster.Servers[0])
	}
	cluster.WaitUntilReady()
	return cluster
}

// InitCluster requires that server and its peers are empty.
func (cluster *Cluster) InitCluster(server *Process) {
	command := exec.Command(cluster.config.Binary, "cluster", "init", "--servers", server.GetAddress())
	command.Env = append(os.Environ(), cluster.config.Environment...)
	output, err := command.CombinedOutput()
	require.NoError(cluster.t, err, "%s", output)
}

// reserveHost returns a loopback address on whose firstPort it listens until the test ends.
func reserveHost(t testing.TB) string {
	for {
		host := loopback.DrawHost()
		listener, err := net.Listen("tcp", net.JoinHostPort(host, strconv.Itoa(firstPort)))
		if !errors.Is(err, syscall.EADDRINUSE) {
			require.NoError(t, err)
			t.Cleanup(func() { _ = listener.Close() })
			return host
		}
	}
}

func (cluster *Cluster) addProcess(name string) *Process {
	process := &Process{
		Name: name, cluster: cluster, serverLinks: map[*Process]*link{}, inboundLinks: map[*Process]*link{},
	}
	cluster.processes = append(cluster.processes, process)
	return process
}

func (cluster *Cluster) appendServer() *Process {
	id := len(cluster.Servers) + 1
	server := cluster.addProcess(fmt.Sprint("server", id))
	server.ID, server.buildCommand = id, func() *exec.Cmd { return cluster.buildServerCommand(server) }
	cluster.Servers = append(cluster.Servers, server)
	return server
}

func (cluster *Cluster) allocateAddress() string {
	cluster.lastPort++
	return net.JoinHostPort(cluster.host, strconv.Itoa(cluster.lastPort))
}

func (cluster *Cluster) addLink() *link {
	link := newLink(cluster.allocateAddress())
	cluster.links = append(cluster.links, link)
	return link
}

// AssignAddress gives a stopped server a new address. Each other process learns it at its next start.
func (cluster *Cluster) AssignAddress(server *Process) {
	cluster.assignListenAddress(server)
	for _, dialer := range cluster.GetOthers(server) {
		cluster.addServerLink(dialer, server)
	}
}

func (cluster *Cluster) assignListenAddress(server *Process) {
	server.address = cluster.allocateAddress()
	cluster.addresses.Store(new(ListAddresses(cluster.Servers)))
}

// GetOthers returns every server and worker except the excluded ones.
func (cluster *Cluster) GetOthers(excluded ...*Process) []*Process {
	return slices.DeleteFunc(slices.Concat(cluster.Servers, cluster.Workers),
		func(process *Process) bool { return slices.Contains(excluded, process) })
}

// GetAddresses returns the address of every server, retired ones included.
func (cluster *Cluster) GetAddresses() []string { return *cluster.addresses.Load() }

// ListAddresses returns the address of each of servers.
func ListAddresses(servers []*Process) (addresses []string) {
	for _, server := range servers {
		addresses = append(addresses, server.GetAddress())
	}
	return addresses
}

// SetBinary replaces Config.Binary for each later start of a process.
func (cluster *Cluster) SetBinary(path string) { cluster.config.Binary = path }

func (cluster *Cluster) buildServerCommand(server *Process) *exec.Cmd {
	var peers []string
	for _, peer := range cluster.Servers {
		if peer == server {
			peers = append(peers, fmt.Sprintf("%d=%s", peer.ID, server.GetAddress()))
		} else if link := server.serverLinks[peer]; link != nil {
			peers = append(peers, fmt.Sprintf("%d=%s", peer.ID, link.address))
		}
	}
	arguments := append([]string{
		"--id", strconv.Itoa(server.ID), "--data-dir", server.getPath(""), "--listen", server.GetAddress(),
		"--peers", strings.Join(peers, ","), "--shards", strconv.Itoa(cluster.config.ShardCount),
	}, cluster.config.ServerFlags...)
	if len(cluster.config.Zones) > 0 {
		arguments = append(arguments, "--zone", cluster.config.Zones[server.ID-1])
	}
	if cluster.config.FaultyServerBinary != "" {
		return exec.Command(cluster.config.FaultyServerBinary,
			append(arguments, "--fault-file", server.getPath(".fault"))...)
	}
	return exec.Command(cluster.config.Binary, append([]string{"server"}, arguments...)...)
}

// ModelURL is the model address for scenarios. Its host is never resolved: each
// worker has an HTTP_PROXY of its own, which is the model service.
const ModelURL = "http://model.invalid/step"

// StartWorkers starts count more workers.
func (cluster *Cluster) StartWorkers(count int) {
	for range count {
		worker := cluster.addProcess(fmt.Sprintf("worker%d", len(cluster.Workers)+1))
		cluster.Workers = append(cluster.Workers, worker)
		if !cluster.config.HasDirectWorkers {
			for _, server := range cluster.Servers {
				cluster.addServerLink(worker, server)
			}
		}
		worker.modelLink = cluster.addLink()
		worker.modelServer = cluster.startModelServer(cluster.config.NewModelHandler(worker.Name))
		worker.buildCommand = func() *exec.Cmd { return cluster.buildWorkerCommand(worker) }
		cluster.openLinks(worker)
		worker.Start()
	}
}

// buildWorkerCommand lists only the servers with which the cluster was created.
func (cluster *Cluster) buildWorkerCommand(worker *Process) *exec.Cmd {
	var servers []string
	for _, server := range cluster.Servers[:cluster.config.ServerCount] {
		if cluster.config.HasDirectWorkers {
			servers = append(servers, server.GetAddress())
		} else {
			servers = append(servers, worker.serverLinks[server].address)
		}
	}
	command := exec.Command(cluster.config.Binary, "worker", "--servers", strings.Join(servers, ","), "--slots",
		strconv.Itoa(cluster.config.SlotCount))
	if cluster.config.SweepBinary != "" {
		command = exec.Command(cluster.config.SweepBinary, "workers", "--servers", strings.Join(servers, ","),
			"--count", strconv.Itoa(cluster.config.SlotCount), "--slots", "1")
	}
	command.Env = []string{"HTTP_PROXY=http://" + worker.modelLink.address, "GOMAXPROCS=2"}
	return command
}

// StartHTTPServer serves handler until the test ends, and returns its address.
func (cluster *Cluster) StartHTTPServer(handler http.Handler) string {
	return cluster.serveHTTP(&http.Server{Handler: handler}).Addr().String()
}

func (cluster *Cluster) serveHTTP(server *http.Server) net.Listener {
	listener, err := net.Listen("tcp", cluster.allocateAddress())
	require.NoError(cluster.t, err)
	go func() { _ = server.Serve(listener) }()
	cluster.t.Cleanup(func() { _ = server.Close() })
	return listener
}

// StartStub starts the product's stub service and returns its URL.
func (cluster *Cluster) StartStub(timeScale float64) string {
	stub, address := cluster.addProcess("stub"), cluster.allocateAddress()
	stub.buildCommand = func() *exec.Cmd {
		return exec.Command(cluster.config.Binary, "stub", "--listen", address, "--time-scale", fmt.Sprint(timeScale))
	}
	stub.Start()
	cluster.WaitUntil("the stub listens", func() bool {
		connection, err := net.Dial("tcp", address)
		return err == nil && connection.Close() == nil
	})
	return "http://" + address + "/step"
}

// WaitUntil polls condition for at most WaitTimeout.
func (cluster *Cluster) WaitUntil(description string, condition func() bool) {
	cluster.t.Helper()
	start := time.Now()
	for ; !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Since(start) > WaitTimeout {
			cluster.t.Fatalf("timed out after %v waiting until %s", WaitTimeout, description)
		}
	}
	ReportThinMargin(cluster.t, "the wait until "+description, time.Since(start), WaitTimeout)
}

// ReportThinMargin names a case that is close to failing. CI prints such lines even if every case passes.
func ReportThinMargin(t testing.TB, description string, duration, limit time.Duration) {
	if limit > 0 && duration > limit*2/3 {
		fmt.Printf("NOTICE: %s: %s took %v of %v\n", t.Name(), description, duration.Round(time.Millisecond), limit)
	}
}

// RequireAllRunning fails the test if any process has exited, other than a retired server.
func (cluster *Cluster) RequireAllRunning() {
	for _, process := range cluster.processes {
		require.True(cluster.t, process.isRetired || process.IsRunning(), "%s exited unexpectedly", process.Name)
	}
}

// crashPattern includes the panics that a server survives.
var crashPattern = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE)(.*\n){1,20}|has panicked.*`)

func (cluster *Cluster) stopProcesses() {
	for _, process := range cluster.processes {
		if process.IsRunning() {
			_ = process.command.Process.Signal(os.Kill)
		}
	}
	for _, process := range cluster.processes {
		if process.IsRunning() {
			process.WaitForExit()
		}
		if crash := crashPattern.FindString(process.ReadLog()); crash != "" {
			cluster.t.Errorf("%s crashed: %s", process.Name, crash)
		}
	}
	for _, link := range cluster.links {
		link.refuseConnections()
		link.closeConnections()
		link.unblock()
	}
}
