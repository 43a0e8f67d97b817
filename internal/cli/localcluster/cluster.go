// Package localcluster runs servers, workers and stub services as supervised
// child processes on one machine. No child outlives the process that started it.
package localcluster

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"golang.org/x/sys/unix"

	"outstep/internal/analysis/stub"
	"outstep/internal/rpc/routing"
)

const (
	defaultServerCount = 3
	maxSlotsPerStub    = 5000
)

// Config describes a cluster. Only Directory is required.
type Config struct {
	// Binary is the path of the outstep executable. The default is the running one.
	Binary    string
	Directory string
	// ServerCount and ShardCount are fixed when Directory is created. A value of
	// 0 selects the saved count, or 3 servers and 1 shard for a new directory.
	ServerCount, ShardCount int
	// ReplicaCount, unless 0, is the servers' --replicas.
	ReplicaCount int
	// WorkerCount workers are started, with SlotCount slots each.
	WorkerCount, SlotCount int
	StubCount              int
	Stub                   stub.Options
	// Listen is the address of the first server. The default is a free loopback port.
	Listen string
	// SecurityFlags are appended to the command line of each server and worker.
	SecurityFlags []string
	// ServerFlags are appended to the command line of each server.
	ServerFlags []string
	// GenerateToken makes the servers require a token that is kept in Directory.
	GenerateToken bool
}

// Cluster is a set of child processes. One that exits unexpectedly is restarted.
type Cluster struct {
	// Servers[i] has node id i + 1.
	Servers, Workers, Stubs []*Process
	// GeneratedToken is empty without Config.GenerateToken.
	GeneratedToken string

	config    Config
	stubURLs  []string
	directory *directory
	ports     portReservations
	pipe      *parentPipe
	failure   context.Context
	fail      context.CancelCauseFunc
}

// Start locks config.Directory and starts the processes. It returns once the
// servers and stubs accept connections; a leader may not be elected yet.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	directory, err := waitForDirectory(ctx, config.Directory)
	if err != nil {
		return nil, err
	}
	return startInDirectory(ctx, config, directory)
}

func startInDirectory(ctx context.Context, config Config, directory *directory) (*Cluster, error) {
	cluster := &Cluster{config: config, directory: directory}
	cluster.failure, cluster.fail = context.WithCancelCause(context.Background())
	if err := cluster.startProcesses(ctx); err != nil {
		cluster.Kill()
		return nil, err
	}
	return cluster, nil
}

func (cluster *Cluster) startProcesses(ctx context.Context) (err error) {
	config := &cluster.config
	if config.Binary == "" {
		config.Binary, err = os.Executable()
		if err != nil {
			return err
		}
	}
	cluster.pipe, err = newParentPipe()
	if err != nil {
		return err
	}
	if config.GenerateToken {
		cluster.GeneratedToken, err = cluster.directory.lockToken()
		if err != nil {
			return err
		}
		tokenFlag := "--token-file=" + filepath.Join(cluster.directory.path, tokenName)
		config.SecurityFlags = append([]string{tokenFlag}, config.SecurityFlags...)
	}
	layout, err := cluster.directory.resolveLayout(config.ServerCount, config.ShardCount)
	if err != nil {
		return err
	}
	if err := cluster.startServers(layout); err != nil {
		return err
	}
	if err := cluster.StartStubs(ctx, config.StubCount, config.Stub); err != nil {
		return err
	}
	if err := cluster.waitUntilListening(ctx, cluster.Servers); err != nil {
		return err
	}
	if err := cluster.initCluster(ctx, layout); err != nil {
		return err
	}
	if err := cluster.directory.publishServers(cluster.GetServerAddresses()); err != nil {
		return err
	}
	return cluster.StartWorkers(ctx, config.WorkerCount, config.SlotCount)
}

// initCluster creates the cluster of a new directory. In any other, empty servers mean that data is missing.
func (cluster *Cluster) initCluster(ctx context.Context, layout layout) error {
	if !layout.NeedsInit {
		return nil
	}
	ctx = cluster.WatchFailure(ctx)
	arguments := slices.Concat([]string{"cluster", "init", "--servers", cluster.Servers[0].Address},
		cluster.config.SecurityFlags)
	command := exec.CommandContext(ctx, cluster.config.Binary, arguments...)
	cluster.pipe.connect(command)
	if output, err := command.CombinedOutput(); err != nil {
		return cmp.Or(context.Cause(ctx), fmt.Errorf("outstep cluster init: %w: %s", err, bytes.TrimSpace(output)))
	}
	layout.NeedsInit = false
	return cluster.directory.saveLayout(layout)
}

func (cluster *Cluster) startServers(layout layout) (err error) {
	endpoints, peers := make([]endpoint, layout.ServerCount), make([]string, layout.ServerCount)
	for index := range endpoints {
		if index == 0 {
			endpoints[index], err = cluster.reserveFirstServer()
		} else {
			endpoints[index], err = cluster.ports.reserve(freeLoopbackAddress)
		}
		if err != nil {
			return err
		}
		peers[index] = fmt.Sprintf("%d=%s", index+1, endpoints[index].dialAddress)
	}
	// Every shard has a majority while at most one server is down.
	group := &processGroup{maxFailedCount: 1, fail: cluster.fail}
	layoutFlags := []string{"--peers", strings.Join(peers, ","), "--shards", strconv.Itoa(layout.ShardCount)}
	if cluster.config.ReplicaCount != 0 {
		layoutFlags = append(layoutFlags, "--replicas", strconv.Itoa(cluster.config.ReplicaCount))
	}
	for index, endpoint := range endpoints {
		name := fmt.Sprint("server-", index+1)
		server := cluster.newProcess(name, group, slices.Concat([]string{
			"server", "--id", strconv.Itoa(index + 1), "--data-dir", filepath.Join(cluster.directory.path, name),
			"--listen", endpoint.listenAddress,
		}, layoutFlags, cluster.config.SecurityFlags, cluster.config.ServerFlags))
		server.Address = endpoint.dialAddress
		// The directory stays locked until its last server has exited, even if this process is killed.
		server.inheritedFiles = []*os.File{cluster.directory.ownerLock}
		cluster.Servers = append(cluster.Servers, server)
		if err := server.Restart(); err != nil {
			return err
		}
	}
	return nil
}

// StartStubs adds stubCount stub processes and waits until they accept connections. With
// options.Backend it adds at most one, which serves every endpoint, since more would multiply the capacity.
func (cluster *Cluster) StartStubs(ctx context.Context, stubCount int, options stub.Options) error {
	if !options.Backend.IsZero() {
		stubCount = min(stubCount, 1)
	}
	backend, err := json.Marshal(options.Backend)
	if err != nil {
		return err
	}
	group := &processGroup{maxFailedCount: stubCount - 1, fail: cluster.fail}
	for range stubCount {
		arguments := []string{
			"stub", "--backend", string(backend),
			"--time-scale", fmt.Sprint(options.TimeScale), "--redraw-share", fmt.Sprint(options.RedrawShare),
		}
		var lastAddress string // the stub listens on it after all others
		for range options.Backend.CountEndpoints() {
			endpoint, err := cluster.ports.reserve(freeLoopbackAddress)
			if err != nil {
				return err
			}
			arguments, lastAddress = append(arguments, "--listen", endpoint.listenAddress), endpoint.dialAddress
			cluster.stubURLs = append(cluster.stubURLs, "http://"+lastAddress+"/step")
		}
		process := cluster.newProcess(fmt.Sprint("stub-", len(cluster.Stubs)+1), group, arguments)
		process.Address = lastAddress
		cluster.Stubs = append(cluster.Stubs, process)
		if err := process.Restart(); err != nil {
			return err
		}
	}
	return cluster.waitUntilListening(ctx, cluster.Stubs)
}

// StartWorkers adds workerCount workers with slotCount slots each. They connect in the background.
func (cluster *Cluster) StartWorkers(ctx context.Context, workerCount, slotCount int) error {
	group := &processGroup{maxFailedCount: workerCount - 1, fail: cluster.fail}
	arguments := slices.Concat([]string{
		"worker", "--servers", strings.Join(cluster.GetServerAddresses(), ","), "--slots", strconv.Itoa(slotCount),
	}, cluster.config.SecurityFlags)
	for range workerCount {
		worker := cluster.newProcess(fmt.Sprint("worker-", len(cluster.Workers)+1), group, arguments)
		cluster.Workers = append(cluster.Workers, worker)
		if err := cmp.Or(worker.Restart(), context.Cause(ctx)); err != nil {
			return err
		}
	}
	return nil
}

func (cluster *Cluster) newProcess(name string, group *processGroup, arguments []string) *Process {
	return &Process{
		Name: name, LogPath: filepath.Join(cluster.GetLogDirectory(), name+".log"),
		binary: cluster.config.Binary, arguments: arguments, pipe: cluster.pipe, group: group,
		restartBackoff: routing.NewBackoff(minRestartDelay, maxRestartDelay),
	}
}

func (cluster *Cluster) waitUntilListening(ctx context.Context, processes []*Process) error {
	for _, process := range processes {
		if err := pollUntil(ctx, func() bool { return process.isListening() || process.failed.Load() }); err != nil {
			return err
		}
	}
	return context.Cause(cluster.failure)
}

// WatchFailure returns a context that is also canceled, with the reason as its
// cause, when so many processes keep crashing that no run can advance.
func (cluster *Cluster) WatchFailure(ctx context.Context) context.Context {
	ctx, cancel := context.WithCancelCause(ctx)
	context.AfterFunc(cluster.failure, func() { cancel(context.Cause(cluster.failure)) })
	return ctx
}

// GetServerAddresses returns the address of each server, in node id order.
func (cluster *Cluster) GetServerAddresses() (addresses []string) {
	for _, server := range cluster.Servers {
		addresses = append(addresses, server.Address)
	}
	return addresses
}

// GetStubURLs returns the model URL of each endpoint of each stub.
func (cluster *Cluster) GetStubURLs() []string { return slices.Clone(cluster.stubURLs) }

// GetLogDirectory returns the directory that holds one log file for each process.
func (cluster *Cluster) GetLogDirectory() string {
	return filepath.Join(cluster.directory.path, logDirectoryName)
}

// StopWorkers returns once the workers have saved their calls and exited.
// It kills them when ctx ends, or when the cluster has failed, since they could then wait forever.
func (cluster *Cluster) StopWorkers(ctx context.Context) {
	stopProcesses(cluster.WatchFailure(ctx), cluster.Workers)
}

// Stop drains the workers, waits for attached commands, stops the servers and
// stubs, and unlocks the directory. When ctx ends, it kills the remaining processes.
// Every process has exited when it returns. Later calls do nothing.
func (cluster *Cluster) Stop(ctx context.Context) {
	cluster.StopWorkers(ctx)
	cluster.directory.withdrawServers(ctx, func() {
		slog.Info("waiting for another outstep command that is reading the data directory",
			"directory", cluster.directory.path)
	})
	stopProcesses(ctx, slices.Concat(cluster.Servers, cluster.Stubs))
	cluster.ports.release()
	if cluster.pipe != nil {
		cluster.pipe.close()
	}
	cluster.directory.tokenLock.Close() // does nothing if nil
	cluster.directory.ownerLock.Close()
}

// Kill is Stop without a drain.
func (cluster *Cluster) Kill() {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	cluster.Stop(ctx)
}

// CountStubs returns the number of stub processes that serve totalSlotCount
// concurrent calls. Workers keep idle connections to every stub, so a stub is
// given calls for at most a quarter of its file descriptors.
func CountStubs(totalSlotCount int) int {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // fails only for invalid arguments
	slotsPerStub := int(min(max(limit.Cur/4, 1), maxSlotsPerStub))
	return (totalSlotCount + slotsPerStub - 1) / slotsPerStub
}
