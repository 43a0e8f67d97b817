package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/storage/consensus"
	"outstep/internal/storage/datadir"
	"outstep/internal/storage/statemachine"
	"outstep/internal/storage/store"
	"outstep/internal/world"
)

// A digestMachine has no checksums, so the tests of corruption use a storeCluster.

func (*digestMachine) GetAppliedTerm() uint64                           { return 0 }
func (*digestMachine) GetDamage() error                                 { return nil }
func (*digestMachine) VerifyFiles(string, int64) (string, int64, error) { return "", 0, nil }
func (*digestMachine) VerifyCheckpointFile(string) error                { return nil }
func (*digestMachine) ReportDamagedFile(string, error)                  {}
func (*digestMachine) Halt(cause error)                                 { panic(cause) }

func (*digestMachine) ReadPage(request *pb.PageRequest) (*pb.Page, error) {
	return &pb.Page{End: request.GetEnd()}, nil
}

func (*digestMachine) VerifyContent(string, int64) (string, int64, error) { return "", 0, nil }

func (*digestMachine) VerifyAllContent(context.Context) error { return nil }

func (*digestMachine) AwaitsComparison() bool { return false }

func (*digestMachine) IsInMinority() bool { return false }

func (m *digestMachine) IsMigrating() bool { return m.isMigrating }

func (*digestMachine) Repair(context.Context, []statemachine.PageReader) error {
	return errors.ErrUnsupported
}

const storedAgentCount = 50

// storeCluster runs one shard with real record stores, which hold one run. Any error of a host fails the test.
type storeCluster struct {
	t *testing.T
	// network supplies the nodes' configurations and connections.
	network *testCluster
	limits  consensus.Limits
	hosts   map[uint64]*Host[*store.Store]
	stops   map[uint64]func()
	// expected has the records of the stepCount saved steps.
	expected  []byte
	stepCount world.Step
	// While refusesPages is set, no node can read a page from a peer.
	refusesPages atomic.Bool
	// refusingID, unless 0, is a node from which no peer can read a page.
	refusingID atomic.Uint64
}

// startStoreCluster starts three nodes. With the default limits, their logs keep every entry until a restart.
func startStoreCluster(t *testing.T, limits consensus.Limits) *storeCluster {
	return startStoreReplicas(t, 3, limits)
}

func startStoreReplicas(t *testing.T, replicaCount int, limits consensus.Limits) *storeCluster {
	c := &storeCluster{
		t: t, network: createCluster(t, replicaCount, 1), limits: limits,
		hosts: map[uint64]*Host[*store.Store]{}, stops: map[uint64]func(){},
	}
	t.Cleanup(func() {
		for id := range c.hosts {
			c.stop(id)
		}
	})
	for id, node := range c.network.nodes {
		node.config.ReplicaCount = replicaCount
		c.start(id)
	}
	initCluster(t, c.hosts[2])
	c.commit(&pb.Command{Kind: &pb.Command_CreateRun{CreateRun: &pb.CreateRun{
		RunUid: 1, AgentCount: storedAgentCount, LastStep: world.MaxStep,
	}}})
	c.saveSteps(30)
	c.requireIntact()
	return c
}

func (c *storeCluster) start(ids ...uint64) {
	for _, id := range ids {
		template, resources := c.network.nodes[id].config, store.NewResources(1000, 100)
		connections := map[uint64]*testConnection{}
		for peerID := range uint64(6) {
			connections[peerID] = c.network.dial(peerID)
		}
		host, err := Open(Config[*store.Store]{
			Config: template.Config, Directory: template.Directory, FS: template.FS, Limits: c.limits,
			SetAddresses: template.SetAddresses, Resize: template.Resize, LoadClusterMap: (*store.Store).GetClusterMap,
			GetConnection: func(id uint64) Connection { return connections[id] },
			DialRemovedServer: func(_ context.Context, id uint64, _ string) (Connection, error) {
				return connections[id], nil
			},
			OpenStateMachine: func(_ int, fs vfs.FS, directory string) (*store.Store, error) {
				return store.Open(store.Config{
					Directory: directory, FS: fs, ShardCount: 1, Resources: resources,
					OnFatal: func(err error) { assert.NoError(c.t, err) },
				})
			},
		})
		require.NoError(c.t, err)
		listener := c.network.openListener()
		server := grpc.NewServer(grpc.WaitForHandlers(true), grpc.UnaryInterceptor(c.newInterceptor(id)))
		host.Register(server)
		go func() { _ = server.Serve(listener) }()
		c.network.listeners.Store(id, listener)
		ctx, cancel := context.WithCancel(context.Background())
		result := make(chan error, 1)
		go func() { result <- host.Run(ctx) }()
		c.hosts[id] = host
		c.stops[id] = func() {
			cancel()
			assert.NoError(c.t, <-result)
			c.network.listeners.Delete(id)
			server.Stop()
			for _, connection := range connections {
				connection.Close()
			}
		}
	}
}

func (c *storeCluster) newInterceptor(id uint64) grpc.UnaryServerInterceptor {
	return func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		_, isPageRequest := request.(*pb.PageRequest)
		if isPageRequest && (c.refusesPages.Load() || c.refusingID.Load() == id) {
			return nil, ErrUnavailable
		}
		return handle(ctx, request)
	}
}

func (c *storeCluster) stop(ids ...uint64) {
	for _, id := range ids {
		c.stops[id]()
		delete(c.hosts, id)
	}
}

// commit repeats an idempotent command until it is acknowledged.
func (c *storeCluster) commit(command *pb.Command) {
	data, err := proto.Marshal(command)
	require.NoError(c.t, err)
	c.network.waitUntil("the command is committed", func() bool {
		for _, host := range c.hosts {
			if term, isLeader, _ := host.GetHandle(0).GetLeadership(); isLeader {
				result := make(chan error, 1)
				host.GetHandle(0).Propose(term, data, func(err error) { result <- err })
				return <-result == nil
			}
		}
		return false
	})
}

func (c *storeCluster) saveSteps(count int) {
	for range count {
		batch, step := &pb.RecordBatch{RunUid: 1}, c.stepCount
		random := rand.NewChaCha8([32]byte{byte(step)})
		for agent := range world.AgentIndex(storedAgentCount) {
			value, output := world.Value{Step: step, Bytes: []byte("1")}, make([]byte, 80+agent%2*400)
			_, _ = random.Read(output)
			batch.Records = world.AppendRecord(batch.Records, &world.Record{
				AgentStep: world.AgentStep{Agent: agent, Step: step}, Public: value, Private: value, Output: output,
			})
		}
		c.commit(&pb.Command{Kind: &pb.Command_SaveRecords{SaveRecords: &pb.SaveRecords{
			Batches: []*pb.RecordBatch{batch},
		}}})
		c.expected, c.stepCount = append(c.expected, batch.Records...), step+1
	}
}

func verifyHost(host *Host[*store.Store]) error {
	handle, err := host.GetHandle(0), host.VerifyNodeFiles()
	for _, verify := range []func(string, int64) (string, int64, error){handle.VerifyFiles, handle.VerifyContent} {
		for cursor, isFirst := "", true; isFirst || cursor != ""; isFirst = false {
			var partErr error
			if cursor, _, partErr = verify(cursor, 1<<20); partErr != nil && !errors.Is(partErr, datadir.ErrCorrupt) {
				cursor = ""
			}
			err = errors.Join(err, partErr)
		}
	}
	return errors.Join(err, handle.GetDamage())
}

// requireIntact verifies the files of all nodes until none is damaged, and then reads every record from each.
func (c *storeCluster) requireIntact() {
	c.t.Helper()
	hosts := maps.Clone(c.hosts) // After a timeout, the last attempt overlaps the cleanup.
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		for id, host := range hosts {
			assert.NoError(t, verifyHost(host), "node %d", id)
		}
		for id, host := range hosts {
			require.NoError(t, host.GetHandle(0).WaitReadBarrier(c.t.Context()),
				"node %d reports %v", id, host.getState().Report)
			local, isServing := host.GetHandle(0).GetStateMachine()
			require.True(t, isServing && host.IsReady(), "node %d", id)
			var actual []byte
			request := store.ScanRequest{LastStep: c.stepCount - 1}
			require.NoError(t, local.Scan(1, request, func(batch *pb.RecordBatch) error {
				actual = append(actual, batch.Records...)
				return nil
			}))
			assert.True(c.t, bytes.Equal(c.expected, actual), "node %d has served other records", id)
		}
	}, testTimeout, 50*time.Millisecond)
}

// findLargestFile matches pattern within the node's data directory.
func (c *storeCluster) findLargestFile(id uint64, pattern string) (path string, size int64) {
	paths, err := filepath.Glob(filepath.Join(c.network.nodes[id].config.Directory, pattern))
	require.NoError(c.t, err)
	for _, candidate := range paths {
		if info, err := os.Stat(candidate); err == nil && info.Size() > size {
			path, size = candidate, info.Size()
		}
	}
	require.NotZero(c.t, size, fmt.Sprintf("node %d has no file %s", id, pattern))
	return path, size
}

// flipBit damages the largest matching file at a percentage of its content, without trailing zeros.
func (c *storeCluster) flipBit(id uint64, pattern string, percent int) {
	path, _ := c.findLargestFile(id, pattern)
	content, err := os.ReadFile(path)
	require.NoError(c.t, err)
	offset := len(bytes.TrimRight(content, "\x00")) * percent / 100
	file, err := vfs.Default.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(c.t, err)
	_, err = file.WriteAt([]byte{content[offset] ^ 4}, int64(offset))
	require.NoError(c.t, errors.Join(err, file.Close()))
}
