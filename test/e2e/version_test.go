package e2e

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/test/fixtures/longtest"
	"outstep/test/fixtures/loopback"
)

// firstReleaseServer ignores the metadata of calls, and checks a version only in the header of Deliver.
type firstReleaseServer struct {
	rpc.UnimplementedShardServiceServer
	rpc.UnimplementedReplicationServiceServer
	rpc.UnimplementedCoordinatorServiceServer
	address                  string
	watchCount, sessionCount atomic.Int64
}

func startFirstReleaseServer(t *testing.T) *firstReleaseServer {
	listener, err := loopback.Listen()
	require.NoError(t, err)
	old, server := &firstReleaseServer{address: listener.Addr().String()}, grpc.NewServer()
	rpc.RegisterShardServiceServer(server, old)
	rpc.RegisterReplicationServiceServer(server, old)
	rpc.RegisterCoordinatorServiceServer(server, old)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return old
}

func (old *firstReleaseServer) WatchRouting(
	_ *pb.ClusterEvidence, stream rpc.ShardService_WatchRoutingServer,
) error {
	old.watchCount.Add(1)
	return stream.Send(&pb.Routing{NodeId: 2, Shards: []*pb.ShardRoute{{Leader: 2, Term: 1}}})
}

func (old *firstReleaseServer) Schedule(rpc.CoordinatorService_ScheduleServer) error {
	old.sessionCount.Add(1)
	return nil
}

func (*firstReleaseServer) Deliver(stream rpc.ReplicationService_DeliverServer) error {
	request, err := stream.Recv()
	if version := request.GetHeader().GetProtocolVersion(); err == nil && version != 1 {
		return status.Errorf(codes.FailedPrecondition, "node 2 speaks replication protocol 1, not %d", version)
	}
	return err
}

func TestAWorkerOpensNoSessionWithTheFirstRelease(t *testing.T) {
	t.Parallel()
	old := startFirstReleaseServer(t)
	worker := startOutstep(t, "worker", "--servers", old.address)
	waitUntil(t, "the worker has retried", func() bool { return old.watchCount.Load() >= 4 })
	require.Zero(t, old.sessionCount.Load())
	worker.waitForOutput("protocol mismatch: the server announces no version")
	if longtest.IsEnabled() {
		worker.requireExit(1, "every server refuses this worker")
	}
}

func TestAServerStopsAmongAMajorityOfTheFirstRelease(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	second, third, address := startFirstReleaseServer(t), startFirstReleaseServer(t), reserveAddress(t)
	startOutstep(t, "server", "--id", "1", "--data-dir", t.TempDir(), "--listen", address,
		"--peers", fmt.Sprintf("1=%s,2=%s,3=%s", address, second.address, third.address)).
		requireExit(1, "a majority of the cluster refuses this server", "replication protocol 1, not 2")
}

func TestAServerLeavesItsDirectoryUnchangedWhileAPeerRunsAnotherRelease(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(extractArchive(t, "format-4.zip"), "server-1")
	hashFiles := func() string {
		command := exec.Command("sh", "-c", "find . -type f ! -name LOCK | sort | xargs cksum")
		command.Dir = directory
		return startProcess(t, command).requireExit(0)
	}
	expected := hashFiles()
	peers := fmt.Sprintf("1=%s,2=%s,3=%s", reserveAddress(t), startFirstReleaseServer(t).address, reserveAddress(t))
	startOutstep(t, "server", "--id", "1", "--data-dir", directory, "--peers", peers, "--shards", "2").
		requireExit(1, "not upgraded, because node 2 runs another release")
	require.Equal(t, expected, hashFiles())
}

func TestAServerRefusesWorkersAndPeersOfTheFirstRelease(t *testing.T) {
	t.Parallel()
	cluster := startProxiedCluster(t, 3, 1)
	connection, err := grpc.NewClient(cluster.addresses[0], grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer connection.Close()
	for method, expected := range map[string]codes.Code{
		rpc.ReplicationService_Deliver_FullMethodName:  codes.FailedPrecondition, // the code that an old peer logs
		rpc.CoordinatorService_Schedule_FullMethodName: codes.Unimplemented,
		rpc.ShardService_WatchRouting_FullMethodName:   codes.Unimplemented,
		rpc.ShardService_Save_FullMethodName:           codes.Unimplemented,
		rpc.ShardService_Propose_FullMethodName:        codes.Unimplemented,
	} {
		err := connection.Invoke(t.Context(), method, &emptypb.Empty{}, &emptypb.Empty{})
		require.Equal(t, expected, status.Code(err), method)
		require.ErrorContains(t, err, "protocol mismatch")
	}
	cluster.servers[0].waitForOutput("refusing a worker or peer.*protocol mismatch")
}
