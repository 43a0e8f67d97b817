package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/storage/consensus"
	"outstep/internal/storage/datadir"
	"outstep/internal/storage/placement"
	"outstep/internal/storage/statemachine"
	"outstep/test/fixtures/loopback"
)

const testTimeout = 30 * time.Second

func TestMain(m *testing.M) {
	flag.Parse()
	if !testing.Verbose() {
		slog.SetDefault(slog.New(slog.DiscardHandler))
	}
	os.Exit(m.Run())
}

// digestState summarizes the non-empty entries that were applied, in order.
type digestState struct {
	Index, EntryCount, Digest uint64
}

func (s *digestState) add(data []byte) {
	s.EntryCount++
	s.Digest = s.Digest*1099511628211 ^ xxhash.Sum64(data)
}

type digestMachine struct {
	fs          vfs.FS
	directory   string
	isMigrating bool

	mutex        sync.Mutex
	state        digestState
	durableIndex atomic.Uint64
	// clusterMap is not stored, so the leader commits it again after a restart.
	clusterMap atomic.Pointer[pb.ClusterMap]
}

func openDigestMachine(fileSystem vfs.FS, directory string) (*digestMachine, error) {
	m := &digestMachine{fs: fileSystem, directory: directory}
	file, err := fileSystem.Open(filepath.Join(directory, "state"))
	if errors.Is(err, fs.ErrNotExist) {
		return m, nil
	}
	if err != nil {
		return nil, err
	}
	defer file.Close()
	err = binary.Read(file, binary.BigEndian, &m.state)
	m.durableIndex.Store(m.state.Index)
	return m, err
}

func (m *digestMachine) getState() digestState {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.state
}

func (m *digestMachine) Apply(entries []statemachine.Entry) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, entry := range entries {
		m.state.Index++
		if entry.Index != m.state.Index {
			return fmt.Errorf("got entry %d, expected %d", entry.Index, m.state.Index)
		}
		var command pb.Command
		if proto.Unmarshal(entry.Data, &command) == nil && command.GetPutClusterMap() != nil {
			m.clusterMap.Store(command.GetPutClusterMap())
		} else if len(entry.Data) > 0 {
			m.state.add(entry.Data)
		}
	}
	return nil
}

func (m *digestMachine) GetAppliedIndex() uint64 { return m.getState().Index }
func (m *digestMachine) GetDurableIndex() uint64 { return m.durableIndex.Load() }
func (m *digestMachine) Close() error            { return nil }

func (m *digestMachine) Flush() error {
	index, err := m.Checkpoint(m.directory)
	if err == nil {
		m.durableIndex.Store(index)
	}
	return err
}

func (m *digestMachine) Checkpoint(directory string) (uint64, error) {
	state, path := m.getState(), filepath.Join(directory, "state")
	if err := datadir.CreateDirectory(m.fs, directory); err != nil {
		return 0, err
	}
	file, err := m.fs.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return 0, err
	}
	if err := errors.Join(binary.Write(file, binary.BigEndian, state), file.Sync(), file.Close()); err != nil {
		return 0, err
	}
	return state.Index, errors.Join(m.fs.Rename(path+".new", path), datadir.SyncDirectory(m.fs, directory))
}

// testCluster runs hosts in this process, with real sockets and directories.
// Every start of a node listens on a new port.
type testCluster struct {
	// isInitialized holds once the first startAll has created the cluster.
	isInitialized bool

	t     testing.TB
	nodes map[uint64]*testNode
	// listeners maps the id of each running node to its net.Listener.
	listeners sync.Map
	// isInMemory replaces the sockets with pipes, as a synctest bubble requires.
	isInMemory bool
	// expected has the acknowledged entries of each shard.
	expected []digestState
}

type testNode struct {
	config Config[*digestMachine]
	// These are nil while the node is stopped.
	host   *Host[*digestMachine]
	cancel context.CancelFunc
	result chan error
	// hasFailed reports whether the last host ended with an error.
	hasFailed bool
	// isMigrating is the result of IsMigrating of its state machines.
	isMigrating bool
}

// smallLimits makes a few hundred entries enough to truncate the log.
var smallLimits = consensus.Limits{
	MessageBytes: 4 << 10, InflightBytes: 64 << 10, BacklogBytes: 256 << 10,
	CacheBytes: 8 << 10, UnflushedBytes: 16 << 10, RetainedBytes: 64 << 10, SegmentBytes: 16 << 10,
}

func createCluster(t testing.TB, nodeCount, shardCount int) *testCluster {
	c := &testCluster{t: t, nodes: map[uint64]*testNode{}, expected: make([]digestState, shardCount)}
	var ids []uint64
	for id := range uint64(nodeCount) {
		ids = append(ids, id+1)
	}
	for _, id := range ids {
		c.createNode(id, ids...)
	}
	return c
}

// listAddresses returns placeholders, since dial goes by node id.
func listAddresses(ids ...uint64) map[uint64]string {
	addresses := map[uint64]string{}
	for _, id := range ids {
		addresses[id] = fmt.Sprintf("node-%d:7000", id)
	}
	return addresses
}

func (c *testCluster) createNode(id uint64, peerIDs ...uint64) {
	c.nodes[id] = &testNode{config: Config[*digestMachine]{
		Config: placement.Config{
			NodeID: id, Addresses: listAddresses(peerIDs...), ShardCount: len(c.expected), ReplicaCount: 3,
		},
		Directory: filepath.Join(c.t.TempDir(), "data"), FS: vfs.Default, Limits: smallLimits,
		SetAddresses:   func(map[uint64]string) error { return nil },
		Resize:         func(int, int) (int, error) { return MaxShardCount, nil },
		LoadClusterMap: func(machine *digestMachine) (*pb.ClusterMap, error) { return machine.clusterMap.Load(), nil },
	}}
	c.t.Cleanup(c.stopAll)
}

func startCluster(t testing.TB, nodeCount, shardCount int) *testCluster {
	c := createCluster(t, nodeCount, shardCount)
	c.startAll()
	c.requireConverged()
	return c
}

// testConnection discards the requests of DeliverEntries from the time that isEntrySocketDead is set until a check.
type testConnection struct {
	*grpc.ClientConn
	isEntrySocketDead atomic.Bool
}

func (connection *testConnection) NewStream(
	ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	stream, err := connection.ClientConn.NewStream(ctx, description, method, options...)
	if err == nil && description.ClientStreams {
		_ = stream.Context() // As in transport.Connection, this keeps gRPC from reopening a stream without its sender.
	}
	if err == nil && method == rpc.ReplicationService_DeliverEntries_FullMethodName {
		stream = lossyStream{stream, &connection.isEntrySocketDead}
	}
	return stream, err
}

func (connection *testConnection) CheckSocket(method string) {
	if method == rpc.ReplicationService_DeliverEntries_FullMethodName {
		connection.isEntrySocketDead.Store(false)
	}
}

type lossyStream struct {
	grpc.ClientStream
	isDead *atomic.Bool
}

func (stream lossyStream) SendMsg(message any) error {
	if stream.isDead.Load() && message.(*pb.DeliverRequest).GetHeader() == nil {
		return nil
	}
	return stream.ClientStream.SendMsg(message)
}

func (c *testCluster) dial(id uint64) *testConnection {
	connection, err := grpc.NewClient("passthrough:///node", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(8<<20), grpc.WithStaticConnWindowSize(16<<20),
		grpc.WithConnectParams(grpc.ConnectParams{MinConnectTimeout: testTimeout, Backoff: backoff.Config{
			BaseDelay: 50 * time.Millisecond, MaxDelay: 500 * time.Millisecond, Multiplier: 2,
		}}),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			switch listener, _ := c.listeners.Load(id); listener := listener.(type) {
			case *bufconn.Listener:
				return listener.DialContext(ctx)
			case net.Listener:
				return new(net.Dialer).DialContext(ctx, "tcp", listener.Addr().String())
			}
			return nil, errors.New("the node is stopped")
		}))
	require.NoError(c.t, err)
	return &testConnection{ClientConn: connection}
}

func (c *testCluster) openListener() net.Listener {
	if c.isInMemory {
		return bufconn.Listen(1 << 20)
	}
	listener, err := loopback.Listen()
	require.NoError(c.t, err)
	return listener
}

func (c *testCluster) tryStart(id uint64) error {
	node := c.nodes[id]
	config, connections := node.config, map[uint64]*testConnection{}
	var mutex sync.Mutex
	config.GetConnection = func(id uint64) Connection {
		mutex.Lock()
		defer mutex.Unlock()
		if connections[id] == nil {
			connections[id] = c.dial(id)
		}
		return connections[id]
	}
	config.DialRemovedServer = func(_ context.Context, id uint64, _ string) (Connection, error) {
		return config.GetConnection(id), nil
	}
	config.OpenStateMachine = func(_ int, fs vfs.FS, directory string) (*digestMachine, error) {
		opened, err := openDigestMachine(fs, directory)
		if err == nil {
			opened.isMigrating = node.isMigrating
		}
		return opened, err
	}
	host, err := Open(config)
	if err != nil {
		return err
	}
	listener := c.openListener()
	server := grpc.NewServer(grpc.StaticStreamWindowSize(8<<20), grpc.StaticConnWindowSize(16<<20),
		grpc.WaitForHandlers(true))
	host.Register(server)
	go func() { _ = server.Serve(listener) }()
	c.listeners.Store(id, listener)

	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	node.host, node.cancel, node.result = host, cancel, result
	go func() {
		err := host.Run(ctx)
		c.listeners.Delete(id)
		server.Stop()
		for _, connection := range connections {
			connection.Close()
		}
		result <- err
	}()
	return nil
}

func (c *testCluster) start(ids ...uint64) {
	for _, id := range ids {
		// After a fatal error, Run may return before the lock is released. A real server's exit releases it.
		err, deadline := c.tryStart(id), time.Now().Add(testTimeout)
		for c.nodes[id].hasFailed && err != nil && strings.Contains(err.Error(), "lock held by current process") &&
			time.Now().Before(deadline) {
			time.Sleep(2 * time.Millisecond)
			err = c.tryStart(id)
		}
		require.NoError(c.t, err)
	}
}

func (c *testCluster) startAll() {
	for id, node := range c.nodes {
		if node.host == nil {
			c.start(id)
		}
	}
	if !c.isInitialized {
		c.isInitialized = true
		initCluster(c.t, c.nodes[2].host)
	}
}

func initCluster[M statemachine.StateMachine](t testing.TB, host *Host[M]) {
	require.Eventually(t, func() bool {
		_, err := host.controller.InitCluster(context.Background(), &emptypb.Empty{})
		return err == nil
	}, testTimeout, time.Millisecond)
}

// recoverShards requires that a shard waits for the command.
func recoverShards[M statemachine.StateMachine](t testing.TB, host *Host[M]) {
	require.Eventually(t, func() bool {
		response, err := host.controller.RecoverCluster(context.Background(), &pb.RecoveryRequest{})
		return err == nil && len(response.Shards) > 0
	}, testTimeout, 10*time.Millisecond)
}

func (c *testCluster) waitForExit(id uint64) error {
	node := c.nodes[id]
	defer node.cancel()
	select {
	case err := <-node.result:
		node.host, node.cancel, node.result = nil, nil, nil
		node.hasFailed = err != nil
		return err
	case <-time.After(testTimeout):
		require.FailNow(c.t, "the node did not exit", "node %d", id)
		return nil
	}
}

func (c *testCluster) stop(ids ...uint64) {
	for _, id := range ids {
		c.nodes[id].cancel()
		require.NoError(c.t, c.waitForExit(id))
	}
}

func (c *testCluster) stopAll() {
	for id, node := range c.nodes {
		if node.host != nil {
			c.stop(id)
		}
	}
}

func (c *testCluster) wipe(ids ...uint64) {
	for _, id := range ids {
		require.NoError(c.t, os.RemoveAll(c.nodes[id].config.Directory))
	}
}

// copyDirectory returns a copy of a stopped node's data directory.
func (c *testCluster) copyDirectory(id uint64) string {
	destination := filepath.Join(c.t.TempDir(), "copy")
	require.NoError(c.t, os.CopyFS(destination, os.DirFS(c.nodes[id].config.Directory)))
	return destination
}

func (c *testCluster) waitUntil(description string, holds func() bool) {
	c.t.Helper()
	require.Eventually(c.t, holds, testTimeout, 2*time.Millisecond, description)
}

// findLeader returns 0 if no running node leads the shard.
func (c *testCluster) findLeader(shard int) (id, term uint64) {
	for id, node := range c.nodes {
		if node.host != nil && node.host.GetGroup(shard) != nil {
			if term, ok, _ := node.host.GetGroup(shard).GetLeadership(); ok {
				return id, term
			}
		}
	}
	return 0, 0
}

func (c *testCluster) waitForLeader(shard int) (id, term uint64) {
	c.t.Helper()
	c.waitUntil("the shard has a leader", func() bool {
		id, term = c.findLeader(shard)
		return id != 0
	})
	return id, term
}

// write commits entryCount more entries, each exactly once, through any changes of leader.
func (c *testCluster) write(shard, entryCount int) {
	c.t.Helper()
	makeData := func(number uint64) []byte { return binary.BigEndian.AppendUint64(make([]byte, 500), number) }
	expected := &c.expected[shard]
	acknowledgedCount := expected.EntryCount
	for range entryCount {
		expected.add(makeData(expected.EntryCount))
	}
	for {
		id, term := c.waitForLeader(shard)
		group := c.nodes[id].host.GetGroup(shard)
		appliedCount := group.machines.getCurrent().getState().EntryCount
		require.GreaterOrEqual(c.t, appliedCount, acknowledgedCount, "the leader lacks acknowledged entries")
		require.LessOrEqual(c.t, appliedCount, expected.EntryCount, "the leader has unexpected entries")
		if appliedCount == expected.EntryCount {
			return
		}
		results := make(chan error, entryCount)
		for number := appliedCount; number < expected.EntryCount; number++ {
			group.Propose(term, makeData(number), func(err error) { results <- err })
		}
		for number := appliedCount; number < expected.EntryCount; number++ {
			if <-results == nil {
				acknowledgedCount = number + 1
			}
		}
	}
}

// requireConverged waits until every running node is ready and holds exactly the acknowledged entries.
func (c *testCluster) requireConverged() {
	c.t.Helper()
	for id, node := range c.nodes {
		if node.host == nil {
			continue
		}
		c.waitUntil(fmt.Sprintf("node %d has joined", id), node.host.IsReady)
		var states []replicaState // Those of incomplete polls count too, since each has passed a read barrier.
		c.waitUntil(fmt.Sprintf("node %d is ready", id), func() (ok bool) {
			states, ok = appendStates(states, node.host)
			return ok
		})
		for _, replica := range states {
			replica.state.Index = 0
			require.Equal(c.t, c.expected[replica.shard], replica.state, "node %d, shard %d", id, replica.shard)
		}
	}
}

type replicaState struct {
	shard int
	state digestState
}

// appendStates reads each replica that host has now. A canceled move may have removed an earlier one.
func appendStates(states []replicaState, host *Host[*digestMachine]) (_ []replicaState, isComplete bool) {
	if !host.IsReady() {
		return states, false
	}
	for shard, group := range host.groups.getCurrent() {
		if group.WaitReadBarrier(context.Background()) != nil {
			return states, false
		}
		machine, ok := group.GetStateMachine()
		if !ok {
			return states, false
		}
		states = append(states, replicaState{shard, machine.getState()})
	}
	return states, host.IsReady()
}

// requireNoLeader outlasts every election timeout.
func (c *testCluster) requireNoLeader(shard int) {
	c.t.Helper()
	for range 250 {
		id, _ := c.findLeader(shard)
		require.Zero(c.t, id, "a leader was elected")
		time.Sleep(10 * time.Millisecond)
	}
}
