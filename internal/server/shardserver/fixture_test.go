package shardserver

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/storage/replica"
	"outstep/internal/storage/statemachine"
	"outstep/internal/storage/store"
	"outstep/internal/world"
	"outstep/test/fixtures/loopback"
)

const (
	testUID  = 7
	testTerm = 3
)

var testRun = &pb.ShardRun{RunUid: testUID}

type proposedEntry struct {
	term uint64
	data []byte
	done func(error)
}

// fakeGroup is a real store under a Raft group whose commits the test controls.
type fakeGroup struct {
	store             *store.Store
	proposed          chan proposedEntry
	leadershipEnded   chan struct{}
	electionCount     atomic.Uint64
	otherReplicaCount atomic.Int64
	isSuspended       atomic.Bool

	mutex sync.Mutex
	// unapplied holds committed entries, which a read barrier applies.
	unapplied    [][]byte
	barrierError error
}

func newFakeGroup(t *testing.T) *fakeGroup {
	local, err := store.Open(store.Config{
		Directory: "records", FS: vfs.NewMem(), ShardCount: 1, Resources: store.NewResources(1, 1000),
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, local.Close()) })
	return &fakeGroup{store: local, proposed: make(chan proposedEntry, 1000), leadershipEnded: make(chan struct{})}
}

func (group *fakeGroup) CountLocalReplicas() int { return 1 + int(group.otherReplicaCount.Load()) }

func (group *fakeGroup) GetStateMachine() (*store.Store, bool) {
	return group.store, !group.isSuspended.Load()
}

func (group *fakeGroup) GetLeadership() (uint64, bool, <-chan struct{}) {
	select {
	case <-group.leadershipEnded:
		return testTerm, false, nil
	default:
		return testTerm, true, group.leadershipEnded
	}
}

func (group *fakeGroup) Propose(term uint64, data []byte, done func(error)) {
	group.proposed <- proposedEntry{term, data, done}
}

func (group *fakeGroup) WaitReadBarrier(context.Context) error {
	group.mutex.Lock()
	defer group.mutex.Unlock()
	for ; len(group.unapplied) > 0 && group.barrierError == nil; group.unapplied = group.unapplied[1:] {
		group.barrierError = group.applyEntry(group.unapplied[0])
	}
	return group.barrierError
}

func (group *fakeGroup) applyEntry(data []byte) error {
	index, term := group.store.GetAppliedIndex()+1, testTerm+group.electionCount.Load()
	return group.store.Apply([]statemachine.Entry{{Index: index, Term: term, Data: data}})
}

func (group *fakeGroup) finishEntry(entry proposedEntry) { entry.done(group.applyEntry(entry.data)) }

// commitElsewhere makes this replica lag by commands.
func (group *fakeGroup) commitElsewhere(t *testing.T, commands ...*pb.Command) {
	group.mutex.Lock()
	defer group.mutex.Unlock()
	for _, command := range commands {
		data, err := proto.Marshal(command)
		require.NoError(t, err)
		group.unapplied = append(group.unapplied, data)
	}
}

func (group *fakeGroup) loseQuorum() {
	group.mutex.Lock()
	defer group.mutex.Unlock()
	group.barrierError = replica.ErrUnavailable
}

// startService serves a replica that has not yet applied the creation of a run of one agent.
func startService(t *testing.T) (rpc.ShardServiceClient, *fakeGroup) {
	group := newFakeGroup(t)
	group.commitElsewhere(t,
		makeCreate(testUID, 1), makeStage(makeBatches(0)[0], 0, "ada"),
		makePut(testUID, pb.RunState_RUN_STATE_RUNNING), makePut(testUID+1, pb.RunState_RUN_STATE_STAGING))

	listener, err := loopback.Listen()
	require.NoError(t, err)
	grpcServer := grpc.NewServer()
	service := newServer()
	service.shards[0] = newLocalShard(0, group)
	rpc.RegisterShardServiceServer(grpcServer, service)
	go func() { _ = grpcServer.Serve(listener) }()
	t.Cleanup(grpcServer.Stop)
	plaintext := grpc.WithTransportCredentials(insecure.NewCredentials())
	connection, err := grpc.NewClient(listener.Addr().String(), plaintext)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, connection.Close()) })
	return rpc.NewShardServiceClient(connection), group
}

func makeCreate(uid uint64, agentCount int32) *pb.Command {
	definition := &pb.CreateRun{RunUid: uid, AgentCount: agentCount, LastStep: 1000}
	return &pb.Command{Kind: &pb.Command_CreateRun{CreateRun: definition}}
}

func makeStage(batch *pb.RecordBatch, agent int32, id string) *pb.Command {
	stage := &pb.StageAgents{Batch: batch, FirstAgent: agent, Ids: []string{id}}
	return &pb.Command{Kind: &pb.Command_StageAgents{StageAgents: stage}}
}

func makePut(uid uint64, state pb.RunState) *pb.Command {
	return &pb.Command{Kind: &pb.Command_PutRun{PutRun: &pb.Run{Uid: uid, Name: "town", State: state}}}
}

func makeBatches(step world.Step) []*pb.RecordBatch {
	value := world.Value{Step: step, Bytes: []byte("null")}
	record := &world.Record{AgentStep: world.AgentStep{Step: step}, Public: value, Private: value}
	return []*pb.RecordBatch{{RunUid: testUID, Records: world.AppendRecord(nil, record)}}
}
