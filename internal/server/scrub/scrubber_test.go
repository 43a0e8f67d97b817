package scrub

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/emptypb"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/storage/datadir"
)

// Each fake replica has partCount files and as many ranges, and reads one in readDuration.
const (
	partCount    = 100
	readDuration = 20 * time.Millisecond
)

var errDown = errors.New("the server is down")

// fakeCluster has one shard on three servers, and runs in virtual time.
type fakeCluster struct {
	// mutex guards the fields of the cluster and its servers. A test holds it, except within runFor.
	mutex    sync.Mutex
	leaderID uint64
	servers  map[uint64]*fakeServer
}

type fakeServer struct {
	cluster *fakeCluster
	id      uint64
	// scrubber is nil while the server is down.
	scrubber *Scrubber
	cancel   context.CancelFunc

	// ranges has the checksum of each range.
	ranges       [partCount]uint64
	corruptFile  string
	isSaving     bool
	appliedIndex uint64
	savedState   *pb.ScrubState
	busyTime     time.Duration
	rebuildCount int
	// copyCount is the number of installed checkpoints.
	copyCount int
	// While isCopyBlocked, a rebuild does not end.
	isCopyBlocked bool
	// readIndex is the applied index in each checksum. Those with different indexes are not comparable.
	readIndex uint64
}

func runWithCluster(t *testing.T, test func(*testing.T, *fakeCluster)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &fakeCluster{leaderID: 1, servers: map[uint64]*fakeServer{}}
		cluster.mutex.Lock()
		defer cluster.mutex.Unlock()
		defer cluster.runFor(time.Second)
		for _, id := range []uint64{1, 2, 3} {
			cluster.servers[id] = &fakeServer{cluster: cluster, id: id}
		}
		for _, server := range cluster.servers {
			server.start()
			defer server.stop()
		}
		test(t, cluster)
	})
}

func (cluster *fakeCluster) runFor(duration time.Duration) {
	cluster.mutex.Unlock()
	defer cluster.mutex.Lock()
	time.Sleep(duration)
}

func (cluster *fakeCluster) getRouting() *pb.Routing {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	return &pb.Routing{Shards: []*pb.ShardRoute{{Leader: cluster.leaderID, Voters: []uint64{1, 2, 3}}}}
}

func (cluster *fakeCluster) getTask(nodeID uint64, kind taskKind) *pb.ScrubTask {
	return cluster.servers[nodeID].scrubber.states.copyTask(kind, 0)
}

// runRequest repeats a request until its comparison has ended, and returns that pass.
func (cluster *fakeCluster) runRequest(t *testing.T, request *pb.ScrubRequest) *pb.ScrubPass {
	for range 1000 {
		scrubber := cluster.servers[1].scrubber
		go scrubber.PollServers(t.Context(), request)
		cluster.runFor(time.Second)
		if pass := cluster.getTask(1, comparisons).GetPrevious(); slices.Contains(pass.GetRequestIds(), request.Id) {
			return pass
		}
	}
	require.FailNow(t, "the requested pass does not end")
	return nil
}

func getDuration(pass *pb.ScrubPass) time.Duration {
	return pass.GetEndTime().AsTime().Sub(pass.GetStartTime().AsTime())
}

func (server *fakeServer) start() {
	ctx, cancel := context.WithCancel(context.Background())
	server.cluster.mutex.Unlock() // New may call RebuildReplica.
	scrubber := New(Config{
		NodeID: server.id, Storage: server, GetRouting: server.cluster.getRouting,
		GetAddresses: func() map[uint64]string { return map[uint64]string{1: "", 2: "", 3: ""} },
		GetClient:    func(id uint64) rpc.ScrubServiceClient { return fakeClient{server.cluster, id} },
	})
	server.cluster.mutex.Lock()
	server.cancel, server.scrubber = cancel, scrubber
	go scrubber.Run(ctx)
}

func (server *fakeServer) stop() {
	server.cancel()
	server.scrubber = nil
}

func (server *fakeServer) lock() (unlock func()) {
	server.cluster.mutex.Lock()
	return server.cluster.mutex.Unlock
}

func (server *fakeServer) GetAppliedIndexes() map[int32]uint64 {
	defer server.lock()()
	if server.isSaving {
		server.appliedIndex++
	}
	return map[int32]uint64{0: server.appliedIndex}
}

func (server *fakeServer) VerifyFiles(shard int32, cursor string, _ int64) (string, int64, error) {
	if shard == NodeFiles {
		return "", 0, nil
	}
	time.Sleep(readDuration)
	defer server.lock()()
	server.busyTime += readDuration
	cursor = cmp.Or(cursor, "0")
	index, err := strconv.Atoi(cursor)
	if cursor == server.corruptFile {
		server.corruptFile, err = "", fmt.Errorf("file %s\xff %w", cursor, datadir.ErrCorrupt)
	}
	if index == partCount-1 {
		return "", 1, err
	}
	return strconv.Itoa(index + 1), 1, err
}

func (server *fakeServer) ComputeChecksum(
	_ context.Context, request *pb.ChecksumRequest,
) (*pb.ChecksumResponse, error) {
	time.Sleep(readDuration)
	defer server.lock()()
	server.busyTime += readDuration
	index := request.GetCursor().GetLastStep()
	checksum := &pb.ContentChecksum{Checksum: server.ranges[index], ReadBytes: 1, AppliedIndex: server.readIndex}
	if index < partCount-1 {
		checksum.Next = &pb.ContentCursor{LastStep: index + 1}
	}
	return &pb.ChecksumResponse{
		Checksum: checksum, ReadDuration: durationpb.New(readDuration),
		StoreId: strconv.Itoa(server.copyCount), IsCopy: server.copyCount > 0,
	}, nil
}

func (server *fakeServer) RebuildReplica(report *pb.DivergenceReport) {
	defer server.lock()()
	if report.GetStoreId() != strconv.Itoa(server.copyCount) {
		return
	}
	server.rebuildCount++
	if !server.isCopyBlocked {
		server.copyFrom(server.id%3 + 1)
	}
}

func (server *fakeServer) copyFrom(sourceID uint64) {
	server.copyCount++
	server.ranges = server.cluster.servers[sourceID].ranges
}

func (server *fakeServer) LoadScrubState() (*pb.ScrubState, error) {
	defer server.lock()()
	return server.savedState, nil
}

func (server *fakeServer) SaveScrubState(state *pb.ScrubState) error {
	defer server.lock()()
	server.savedState = state
	return nil
}

type fakeClient struct {
	cluster *fakeCluster
	nodeID  uint64
}

func callServer[Request, Response any](
	ctx context.Context, client fakeClient, method func(*Scrubber, context.Context, Request) (*Response, error),
	request Request,
) (*Response, error) {
	client.cluster.mutex.Lock()
	scrubber := client.cluster.servers[client.nodeID].scrubber
	client.cluster.mutex.Unlock()
	if scrubber == nil {
		return nil, errDown
	}
	return method(scrubber, ctx, request)
}

func (client fakeClient) PollScrub(
	ctx context.Context, request *pb.ScrubRequest, _ ...grpc.CallOption,
) (*pb.ScrubState, error) {
	return callServer(ctx, client, (*Scrubber).PollScrub, request)
}

func (client fakeClient) ComputeChecksum(
	ctx context.Context, request *pb.ChecksumRequest, _ ...grpc.CallOption,
) (*pb.ChecksumResponse, error) {
	return callServer(ctx, client, (*Scrubber).ComputeChecksum, request)
}

func (client fakeClient) ReportDivergence(
	ctx context.Context, report *pb.DivergenceReport, _ ...grpc.CallOption,
) (*emptypb.Empty, error) {
	return callServer(ctx, client, (*Scrubber).ReportDivergence, report)
}

func (cluster *fakeCluster) listRebuildCounts() []int {
	return []int{cluster.servers[1].rebuildCount, cluster.servers[2].rebuildCount, cluster.servers[3].rebuildCount}
}

func TestBackgroundPassesRepeatWithinTheirShareOfTime(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.runFor(time.Hour)
		var busyTime time.Duration
		for id, server := range cluster.servers {
			busyTime += server.busyTime
			for _, kind := range []taskKind{verifications, comparisons} {
				endTime := cluster.getTask(id, kind).GetPrevious().GetEndTime().AsTime()
				require.Less(t, time.Since(endTime), 10*time.Minute)
			}
		}
		require.LessOrEqual(t, busyTime/3, time.Hour*backgroundPercent/100)
		require.Equal(t, []int{0, 0, 0}, cluster.listRebuildCounts())
	})
}

func TestPassesEndDespiteFrequentRestartsAndElections(t *testing.T) {
	for _, uptime := range []time.Duration{2 * time.Second, 20 * time.Second} {
		runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
			cluster.servers[2].corruptFile = strconv.Itoa(partCount - 1)
			cluster.servers[3].ranges[partCount-1] = 1
			for range 400 {
				cluster.runFor(uptime)
				cluster.leaderID = cluster.leaderID%3 + 1
				for _, server := range cluster.servers {
					server.stop()
					server.start()
				}
			}
			require.Empty(t, cluster.servers[2].corruptFile)
			require.Equal(t, []int{0, 0, 1}, cluster.listRebuildCounts())
		})
	}
}

func TestRequestedPassYieldsOnlyToRunningRuns(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		const leaderReadTime = 2 * partCount * readDuration
		cluster.runFor(time.Minute)
		idlePass := cluster.runRequest(t, &pb.ScrubRequest{Id: 1})
		require.InEpsilon(t, leaderReadTime, getDuration(idlePass), 0.05, "it must also start at the first range")

		cluster.servers[1].isSaving = true
		busyPass := cluster.runRequest(t, &pb.ScrubRequest{Id: 2})
		require.InEpsilon(t, 2*leaderReadTime*100/requestedPercent, getDuration(busyPass), 0.05)
		fastPass := cluster.runRequest(t, &pb.ScrubRequest{Id: 3, IsFast: true})
		require.InEpsilon(t, leaderReadTime, getDuration(fastPass), 0.05)

		cluster.runFor(requestTimeout + 30*time.Second)
		current := cluster.getTask(1, comparisons).GetCurrent()
		require.NotNil(t, current, "the request has not expired")
		require.Empty(t, current.GetRequestIds())
	})
}

func TestVerificationContinuesAfterCorruptionAndReportsValidText(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.servers[2].corruptFile = "50"
		cluster.runRequest(t, &pb.ScrubRequest{Id: 1, IsFast: true})
		cluster.runFor(pollInterval) // Server 3 learns of the result at its next poll.
		pass := cluster.servers[3].scrubber.GetStates()[2].GetVerifications()[0].GetPrevious()
		require.Equal(t, map[uint64]string{2: "file 50? is corrupt"}, pass.GetCorruptionCauses())
		require.EqualValues(t, partCount, pass.GetReadBytes())
	})
}

func TestOnlyAnIntactMajorityCausesARebuild(t *testing.T) {
	for name, test := range map[string]struct {
		// wrongRanges has the index of a range by node id.
		wrongRanges           map[uint64]int
		isThirdServerDown     bool
		expectedRebuildCounts []int
	}{
		"the leader differs":           {map[uint64]int{1: 10}, false, []int{1, 0, 0}},
		"a follower differs":           {map[uint64]int{2: 0}, false, []int{0, 1, 0}},
		"all differ in one range":      {map[uint64]int{1: 10, 2: 10}, false, []int{0, 0, 0}},
		"two differ in two ranges":     {map[uint64]int{1: 10, 2: 20}, false, []int{0, 0, 0}},
		"one differs, another is down": {map[uint64]int{2: 10}, true, []int{0, 0, 0}},
	} {
		runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
			for id, index := range test.wrongRanges {
				cluster.servers[id].ranges[index] = id
			}
			if test.isThirdServerDown {
				cluster.servers[3].stop()
			}
			cluster.runFor(20 * time.Minute)
			require.Equal(t, test.expectedRebuildCounts, cluster.listRebuildCounts(), name)
			pass := cluster.getTask(2, comparisons).GetPrevious()
			require.Equal(t, slices.Max(test.expectedRebuildCounts) == 0, pass.GetConflict() != "", name)
			require.Equal(t, test.isThirdServerDown, slices.Equal(pass.GetAbsentNodeIds(), []uint64{3}), name)

			for _, server := range cluster.servers {
				clear(server.ranges[:])
			}
			cluster.runFor(20 * time.Minute)
			require.Empty(t, cluster.getTask(2, comparisons).GetPrevious().GetConflict(), name)
		})
	}
}

// runUntil polls the leader's comparison.
func (cluster *fakeCluster) runUntil(t *testing.T, isDone func(*pb.ScrubTask) bool) {
	for deadline := time.Now().Add(time.Hour); !isDone(cluster.getTask(1, comparisons)); cluster.runFor(readDuration) {
		require.True(t, time.Now().Before(deadline))
	}
}

func hasDivergence(task *pb.ScrubTask) bool { return len(task.GetCurrent().GetDivergenceCauses()) > 0 }

func hasConflict(task *pb.ScrubTask) bool { return task.GetConflict() != "" }

func TestCopyOfAWrongReplicaDoesNotOutvoteTheCorrectOne(t *testing.T) {
	for _, isCopiedDuringPass := range []bool{false, true} {
		runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
			cluster.servers[1].ranges[10] = 1
			if isCopiedDuringPass {
				cluster.runUntil(t, hasDivergence)
			}
			cluster.servers[2].copyFrom(1)
			cluster.runFor(20 * time.Minute)
			require.Equal(t, []int{0, 0, 0}, cluster.listRebuildCounts())
			require.Contains(t, cluster.getTask(1, comparisons).GetConflict(), "servers [3] differ")
		})
	}
}

func TestCopyDoesNotMakeTheOtherReplicaCorrupt(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.servers[1].ranges[10] = 1
		cluster.servers[2].copyFrom(1)
		pass := cluster.runRequest(t, &pb.ScrubRequest{Id: 1})
		require.Empty(t, pass.GetDivergenceCauses())
		require.Empty(t, pass.GetCorruptionCauses())
		require.Contains(t, pass.GetConflict(), "servers [2] are new copies")
	})
}

func TestCopyDoesNotCountAfterAPassThatSkippedTheConflict(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.servers[1].ranges[10] = 1
		cluster.servers[2].copyFrom(1)
		cluster.runUntil(t, hasConflict)
		cluster.servers[3].readIndex = 1
		require.NotZero(t, cluster.runRequest(t, &pb.ScrubRequest{Id: 1}).GetChangingRangeCount())
		cluster.servers[3].readIndex = 0
		cluster.runRequest(t, &pb.ScrubRequest{Id: 2})
		require.Equal(t, []int{0, 0, 0}, cluster.listRebuildCounts())
		require.True(t, cluster.servers[3].scrubber.IsDisputed(0))

		cluster.servers[1].copyFrom(3)
		cluster.servers[2].copyFrom(3)
		cluster.runRequest(t, &pb.ScrubRequest{Id: 3})
		require.False(t, cluster.servers[1].scrubber.IsDisputed(0))
	})
}

func TestCopyCountsOnceAllReplicasHaveAgreedWithIt(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.servers[2].copyFrom(1)
		cluster.runFor(20 * time.Minute)
		cluster.servers[3].ranges[10] = 1
		cluster.runFor(20 * time.Minute)
		require.Equal(t, []int{0, 0, 1}, cluster.listRebuildCounts())
	})
}

func TestStoreIsNotRebuiltForTheContentOfItsPredecessor(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.servers[2].ranges[10] = 1
		cluster.runUntil(t, hasDivergence)
		cluster.servers[2].copyFrom(1)
		cluster.runUntil(t, func(task *pb.ScrubTask) bool { return task.GetPrevious() != nil })
		require.Equal(t, []int{0, 0, 0}, cluster.listRebuildCounts())
		require.Equal(t, []uint64{2}, cluster.getTask(1, comparisons).GetPrevious().GetAbsentNodeIds())
	})
}

func TestRestartResumesOnlyAnUnfinishedRebuild(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		server := cluster.servers[2]
		server.ranges[10], server.isCopyBlocked = 1, true
		cluster.runUntil(t, func(*pb.ScrubTask) bool { return server.rebuildCount == 1 })
		server.isCopyBlocked = false
		for range 2 {
			server.stop()
			server.start()
			require.Equal(t, 2, server.rebuildCount)
		}
	})
}

func TestConflictOutlastsAnInterruptedOrIncompletePass(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.servers[2].ranges[10], cluster.servers[3].ranges[10] = 2, 3
		cluster.runUntil(t, hasConflict)
		cluster.servers[2].copyFrom(1)
		cluster.servers[3].stop()
		require.Empty(t, cluster.runRequest(t, &pb.ScrubRequest{Id: 1}).GetConflict())
		require.True(t, hasConflict(cluster.getTask(1, comparisons)))

		cluster.servers[3].copyFrom(1)
		cluster.servers[3].start()
		cluster.runRequest(t, &pb.ScrubRequest{Id: 2})
		require.False(t, hasConflict(cluster.getTask(1, comparisons)))
	})
}

func TestReturningServerLearnsOfADisputeBeforeItDeletesItsReplica(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		config := cluster.servers[3].scrubber.config
		mayBeDisputed := func() bool { // The server has not polled the others yet.
			cluster.mutex.Unlock()
			defer cluster.mutex.Lock()
			return New(config).MayBeDisputed(0)
		}
		cluster.servers[3].stop()
		require.False(t, mayBeDisputed())
		cluster.servers[1].ranges[10] = 1
		cluster.runUntil(t, hasConflict)
		require.True(t, mayBeDisputed())

		cluster.servers[1].stop()
		cluster.servers[2].stop()
		require.True(t, mayBeDisputed(), "no server answers")
	})
}
