package scrub

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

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
	mutex         sync.Mutex
	leaderID      uint64
	voterIDs      []uint64
	proposalCount int
	servers       map[uint64]*fakeServer
}

type fakeServer struct {
	cluster *fakeCluster
	id      uint64
	// scrubber is nil while the server is down.
	scrubber *Scrubber
	cancel   context.CancelFunc

	// These are the cursors at which a pass finds corruption, once.
	corruptFile, corruptRange string
	report                    *pb.DigestReport
	// digestSum is what its replica computes at a pb.Command.SumDigests.
	digestSum    uint64
	isSaving     bool
	appliedIndex uint64
	savedState   *pb.ScrubState
	busyTime     time.Duration
}

func runWithCluster(t *testing.T, test func(*testing.T, *fakeCluster)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &fakeCluster{leaderID: 1, voterIDs: []uint64{1, 2, 3}, servers: map[uint64]*fakeServer{}}
		cluster.mutex.Lock()
		defer cluster.mutex.Unlock()
		defer cluster.runFor(time.Second)
		for _, id := range []uint64{1, 2, 3} {
			cluster.servers[id] = &fakeServer{cluster: cluster, id: id, report: new(pb.DigestReport)}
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
	synctest.Wait() // Timers that expire at the same instant run in any order.
}

func (cluster *fakeCluster) getRouting() *pb.Routing {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	return &pb.Routing{Shards: []*pb.ShardRoute{
		{Leader: cluster.leaderID, Voters: cluster.voterIDs, Replicas: []uint64{1, 2, 3}},
	}}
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
	server.cluster.mutex.Unlock() // New loads the saved state.
	scrubber := New(Config{
		NodeID: server.id, Storage: server, GetRouting: server.cluster.getRouting,
		GetReplicaCount: func() int { return 3 },
		GetAddresses:    func() map[uint64]string { return map[uint64]string{1: "", 2: "", 3: ""} },
		GetClient:       func(id uint64) rpc.ScrubServiceClient { return fakeClient{server.cluster, id} },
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
	return server.readPart(cursor, &server.corruptFile)
}

func (server *fakeServer) VerifyContent(_ int32, cursor string, _ int64) (string, int64, error) {
	return server.readPart(cursor, &server.corruptRange)
}

func (server *fakeServer) readPart(cursor string, corruptCursor *string) (string, int64, error) {
	time.Sleep(readDuration)
	defer server.lock()()
	server.busyTime += readDuration
	cursor = cmp.Or(cursor, "0")
	index, err := strconv.Atoi(cursor)
	if cursor == *corruptCursor {
		*corruptCursor, err = "", fmt.Errorf("part %s\xff %w", cursor, datadir.ErrCorrupt)
	}
	if index == partCount-1 {
		return "", 1, err
	}
	return strconv.Itoa(index + 1), 1, err
}

func (server *fakeServer) GetDigestReports() map[int32]*pb.DigestReport {
	defer server.lock()()
	return map[int32]*pb.DigestReport{0: proto.CloneOf(server.report)}
}

// Propose applies command on each running server, as a store does.
func (server *fakeServer) Propose(_ int32, command *pb.Command) {
	defer server.lock()()
	server.cluster.proposalCount++
	for _, other := range server.cluster.servers {
		switch report := other.report; {
		case other.scrubber == nil || report.IsIncomplete:
		case command.GetSumDigests() != 0:
			report.Sum = &pb.DigestSum{Id: command.GetSumDigests(), Sum: other.digestSum}
		case proto.Equal(report.Sum, command.GetConfirmDigests()):
			report.IsMigrating, report.HasMajority = false, true
		case report.Sum.GetId() == command.GetConfirmDigests().GetId():
			report.HasMajority = report.Sum.GetSum() == command.GetConfirmDigests().GetSum()
		}
	}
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

func (client fakeClient) PollScrub(
	ctx context.Context, request *pb.ScrubRequest, _ ...grpc.CallOption,
) (*pb.ScrubState, error) {
	client.cluster.mutex.Lock()
	scrubber := client.cluster.servers[client.nodeID].scrubber
	client.cluster.mutex.Unlock()
	if scrubber == nil {
		return nil, errDown
	}
	return scrubber.PollScrub(ctx, request)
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
		require.Zero(t, cluster.proposalCount)
	})
}

func TestPassesEndDespiteFrequentRestartsAndElections(t *testing.T) {
	for _, uptime := range []time.Duration{2 * time.Second, 20 * time.Second} {
		runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
			cluster.servers[2].corruptFile = strconv.Itoa(partCount - 1)
			cluster.servers[3].corruptRange = strconv.Itoa(partCount - 1)
			for range 400 {
				cluster.runFor(uptime)
				cluster.leaderID = cluster.leaderID%3 + 1
				for _, server := range cluster.servers {
					server.stop()
					server.start()
				}
			}
			require.Empty(t, cluster.servers[2].corruptFile)
			require.Empty(t, cluster.servers[3].corruptRange)
		})
	}
}

func TestRequestedPassYieldsOnlyToRunningRuns(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		const readTime = 2 * partCount * readDuration
		cluster.runFor(time.Minute)
		idlePass := cluster.runRequest(t, &pb.ScrubRequest{Id: 1})
		require.InEpsilon(t, readTime, getDuration(idlePass), 0.05, "it must also start at the first range")

		cluster.servers[1].isSaving = true
		busyPass := cluster.runRequest(t, &pb.ScrubRequest{Id: 2})
		require.InEpsilon(t, readTime*100/requestedPercent, getDuration(busyPass), 0.05)
		fastPass := cluster.runRequest(t, &pb.ScrubRequest{Id: 3, IsFast: true})
		require.InEpsilon(t, readTime, getDuration(fastPass), 0.05)

		cluster.runFor(requestTimeout + 30*time.Second)
		current := cluster.getTask(1, comparisons).GetCurrent()
		require.NotNil(t, current, "the request has not expired")
		require.Empty(t, current.GetRequestIds())
	})
}

func TestPassesContinueAfterCorruptionAndReportValidText(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.servers[2].corruptFile, cluster.servers[2].corruptRange = "50", "50"
		cluster.runRequest(t, &pb.ScrubRequest{Id: 1, IsFast: true})
		cluster.runFor(pollInterval) // Server 3 learns of the result at its next poll.
		for _, kind := range []taskKind{verifications, comparisons} {
			pass := kind(cluster.getStates(3)[2])[0].GetPrevious()
			require.Equal(t, "part 50? is corrupt", pass.GetCorruptionCause())
			require.EqualValues(t, partCount, pass.GetReadBytes())
		}
	})
}

func (cluster *fakeCluster) getStates(nodeID uint64) map[uint64]*pb.ScrubState {
	scrubber := cluster.servers[nodeID].scrubber
	cluster.mutex.Unlock()
	defer cluster.mutex.Lock()
	return scrubber.GetStates()
}

func (cluster *fakeCluster) countMigrations() (count int) {
	for _, server := range cluster.servers {
		if server.report.IsMigrating {
			count++
		}
	}
	return count
}

func TestMigrationEndsOnlyOnceEveryVoterHasTheSameSum(t *testing.T) {
	for name, setFault := range map[string]func(cluster *fakeCluster, isFaulty bool){
		"incomplete": func(cluster *fakeCluster, isFaulty bool) { cluster.servers[3].report.IsIncomplete = isFaulty },
		"down": func(cluster *fakeCluster, isFaulty bool) {
			if isFaulty {
				cluster.servers[3].stop()
			} else {
				cluster.servers[3].start()
			}
		},
		"replaced": func(cluster *fakeCluster, isFaulty bool) {
			if cluster.voterIDs = []uint64{1, 2, 3}; isFaulty {
				cluster.voterIDs = cluster.voterIDs[:2]
			}
		},
		"different": func(cluster *fakeCluster, isFaulty bool) {
			if cluster.servers[3].digestSum = 0; isFaulty {
				cluster.servers[3].digestSum = 1
			}
		},
	} {
		runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
			// The leader has built its store from the log alone.
			cluster.servers[2].report.IsMigrating, cluster.servers[3].report.IsMigrating = true, true
			setFault(cluster, true)
			cluster.runFor(time.Minute)
			require.Equal(t, 2, cluster.countMigrations(), name)
			conflict := cluster.getStates(2)[1].GetConflicts()[0]
			require.Equal(t, name == "different", strings.Contains(conflict, "servers [[1 2] [3]]"), name)

			setFault(cluster, false)
			cluster.runFor(2 * conflictInterval)
			require.Zero(t, cluster.countMigrations(), name)
			require.Empty(t, cluster.getStates(1)[1].GetConflicts(), name)
		})
	}
}

func TestAMajorityWithTheSameSumMayServeAndIsNotComparedAgain(t *testing.T) {
	for _, isEqual := range []bool{true, false} {
		runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
			for _, server := range cluster.servers {
				server.report.IsMigrating = true
			}
			cluster.servers[3].stop()
			if !isEqual {
				cluster.servers[2].digestSum = 1
			}
			cluster.runFor(time.Minute)
			require.Equal(t, isEqual, cluster.servers[1].report.HasMajority)
			require.Equal(t, isEqual, cluster.servers[2].report.HasMajority)
			require.Equal(t, isEqual, cluster.proposalCount == 2)

			cluster.servers[3].start()
			cluster.runFor(2 * conflictInterval)
			require.True(t, cluster.servers[1].report.HasMajority && cluster.servers[3].report.HasMajority)
			require.Equal(t, isEqual, cluster.servers[2].report.HasMajority)
		})
	}
}
