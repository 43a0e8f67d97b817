package query

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/rpc/api"
	"outstep/internal/rpc/routing"
	"outstep/internal/rpc/transport"
	"outstep/internal/world"
	"outstep/test/fixtures/fakeshards"
	"outstep/test/fixtures/loopback"
)

const testUID, testAgentCount, testClock = 7, 8, 5

var errNoQuorum = status.Error(codes.Unavailable, "no quorum")

// fixture is the view from node 1 of three nodes, of which node 3 leads every shard.
type fixture struct {
	*Cluster
	state                   fakeshards.State
	run                     *pb.Run
	local, follower, leader fakeshards.Node
}

// runInVirtualTime makes every duration exact, so tests assert on timeouts and not on speed.
func runInVirtualTime(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{Cluster: New(Config{NodeID: 1, GetRouting: fakeshards.NewRouting(3, 1, 2, 3)})}
		f.run = f.state.SubmitRun(testUID, testAgentCount)
		f.state.SetClocks(testClock)
		for index, node := range []*fakeshards.Node{&f.local, &f.follower, &f.leader} {
			node.State = &f.state
			f.readers.Store(uint64(index+1), node)
		}
		test(t, f)
		time.Sleep(time.Minute) // synctest fails on any goroutine that is left.
	})
}

func staySilent(ctx context.Context, _ int32) error {
	<-ctx.Done()
	return ctx.Err()
}

func refuseMessage(context.Context, int32) error { return errNoQuorum }

// failEvery calls fail at every interval-th message.
func failEvery(interval int64, fail func(context.Context, int32) error) func(context.Context, int32) error {
	var counts [fakeshards.ShardCount]atomic.Int64
	return func(ctx context.Context, shard int32) error {
		if counts[shard].Add(1)%interval == 0 {
			return fail(ctx, shard)
		}
		return nil
	}
}

func (f *fixture) requireRead(
	t *testing.T, step world.Step, wait time.Duration, expectedCode codes.Code, expectedDuration time.Duration,
) {
	t.Helper()
	startTime := time.Now()
	record, err := f.GetRecord(t.Context(), f.run, world.AgentStep{Agent: 4, Step: step}, wait)
	require.Equal(t, expectedCode, status.Code(err), err)
	require.WithinDuration(t, startTime.Add(expectedDuration), time.Now(), fakeshards.PollInterval)
	if err == nil {
		require.Equal(t, world.Position{X: 4, Y: int32(step)}, record.Position)
	}
}

// scanInOrder returns the number of records visited, each of which must be the next one.
func scanInOrder(t *testing.T, cluster *Cluster, run *pb.Run, lastStep world.Step) (recordCount int32, err error) {
	agentCount := run.GetSpec().GetAgentCount()
	visit := func(record *world.Record, encoded []byte) error {
		require.Equal(t, world.Position{X: recordCount % agentCount, Y: recordCount / agentCount}, record.Position)
		require.Equal(t, world.AppendRecord(nil, record), encoded)
		recordCount++
		return nil
	}
	err = cluster.ScanRecords(t.Context(), run, 0, lastStep, api.Omission{}, visit)
	return recordCount, err
}

func requireCompleteScan(t *testing.T, cluster *Cluster, run *pb.Run) {
	t.Helper()
	recordCount, err := scanInOrder(t, cluster, run, testClock)
	require.NoError(t, err)
	require.Equal(t, (testClock+1)*run.GetSpec().GetAgentCount(), recordCount)
}

func TestAScanDoesNotContinueOnAReplicaWithAnotherHistory(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		f.local.Intercept = failEvery(3, refuseMessage)
		f.leader.RewindGeneration, f.follower.RewindGeneration = 1, 1
		_, err := scanInOrder(t, f.Cluster, f.run, testClock)
		require.ErrorIs(t, err, errRewound)
	})
}

func TestAHealthyLocalReplicaServesEveryRead(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		f.requireRead(t, testClock, 0, codes.OK, 0)
		f.requireRead(t, testClock+1, 0, codes.FailedPrecondition, 0)
		requireCompleteScan(t, f.Cluster, f.run)
		require.Zero(t, f.follower.MessageCount.Load()+f.leader.MessageCount.Load())
	})
}

func TestASilentReplicaDelaysOneReadInEachFallbackDuration(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		f.local.Intercept = staySilent
		for range 2 {
			f.requireRead(t, 1, 0, codes.OK, fallbackDelay)
			f.requireRead(t, 2, 0, codes.OK, 0)
			time.Sleep(fallbackDuration)
		}
	})
}

func TestFailingReplicasDelayNoRead(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		f.local.Intercept, f.leader.Intercept = refuseMessage, refuseMessage
		f.requireRead(t, 1, 0, codes.OK, 0)
	})
}

func TestReadsOutlastAnElection(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		electionEnd := time.Now().Add(2 * time.Second)
		f.leader.Intercept, f.follower.Intercept = staySilent, refuseMessage
		f.local.Intercept = func(context.Context, int32) error {
			if time.Now().Before(electionEnd) {
				return errNoQuorum
			}
			return nil
		}
		_, err := f.GetRun(t.Context(), fakeshards.RunName)
		require.NoError(t, err)
		require.WithinRange(t, time.Now(), electionEnd, electionEnd.Add(50*time.Millisecond))
	})
}

func TestAnIsolatedServerIsUnavailablePromptlyWhateverTheWait(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		f.local.Intercept, f.follower.Intercept, f.leader.Intercept = refuseMessage, staySilent, staySilent
		f.requireRead(t, testClock+1, 0, codes.Unavailable, unavailableTimeout)
		f.requireRead(t, testClock+1, time.Hour, codes.Unavailable, maxReplicaWait+unavailableTimeout)
		_, err := f.GetRun(t.Context(), "absent")
		require.Equal(t, codes.Unavailable, status.Code(err))
		require.ErrorContains(t, err, "no quorum")

		startTime := time.Now()
		_, err = scanInOrder(t, f.Cluster, f.run, testClock)
		require.Equal(t, codes.Unavailable, status.Code(err))
		require.Less(t, time.Since(startTime), 2*unavailableTimeout)
	})
}

func TestAWaitEndsWhenTheStepIsSavedOrAtItsTimeout(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		f.requireRead(t, testClock+1, 5*time.Second, codes.FailedPrecondition, 5*time.Second)
		time.AfterFunc(7*time.Second, func() { f.state.SetClocks(testClock + 1) })
		f.requireRead(t, testClock+1, time.Hour, codes.OK, 7*time.Second)
	})
}

func TestAStepIsServedOnlyOnceEveryShardHasReachedIt(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		f.state.Clocks[2].Store(testClock - 1)
		recordCount, err := scanInOrder(t, f.Cluster, f.run, testClock)
		require.Equal(t, codes.FailedPrecondition, status.Code(err))
		require.Zero(t, recordCount)

		time.AfterFunc(8*time.Second, func() { f.state.SetClocks(testClock) })
		for _, expected := range []bool{false, true} {
			reached, err := f.WaitForStep(t.Context(), f.run, testClock, 5*time.Second)
			require.NoError(t, err)
			require.Equal(t, expected, reached)
		}
	})
}

func TestProgressShowsNoSkewWhenOneShardAnswersLate(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		f.local.Intercept = func(_ context.Context, shard int32) error {
			if shard == 1 {
				time.Sleep(time.Millisecond)
				f.state.SetClocks(f.state.Clocks[0].Load() + 100)
			}
			return nil
		}
		progress, err := f.GetProgress(t.Context(), f.run)
		require.NoError(t, err)
		require.GreaterOrEqual(t, progress.GetMinStep(), int32(testClock))
		require.Equal(t, progress.GetMinStep(), progress.GetMaxStep())
	})
}

func TestScansResumeOnAnotherReplica(t *testing.T) {
	for _, fail := range []func(context.Context, int32) error{refuseMessage, staySilent} {
		// Runs of 1 and 2 agents leave a shard empty.
		for agentCount := int32(1); agentCount <= testAgentCount; agentCount++ {
			runInVirtualTime(t, func(t *testing.T, f *fixture) {
				f.local.Intercept, f.leader.Intercept = failEvery(5, fail), failEvery(2, fail)
				f.follower.Intercept = failEvery(6, fail)
				requireCompleteScan(t, f.Cluster, f.state.SubmitRun(testUID, agentCount))
				require.NotZero(t, f.follower.MessageCount.Load())
			})
		}
	}
}

func TestASilentReplicaDelaysAScanOnceForAllShards(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		f.local.Intercept = staySilent
		startTime := time.Now()
		requireCompleteScan(t, f.Cluster, f.run)
		requireCompleteScan(t, f.Cluster, f.run)
		require.Equal(t, fallbackDelay, time.Since(startTime))
	})
}

func TestScansFinishWhenEveryReplicaIsSlow(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		delayMessage := func(context.Context, int32) error {
			time.Sleep(2 * time.Second)
			return nil
		}
		f.local.Intercept, f.follower.Intercept, f.leader.Intercept = delayMessage, delayMessage, delayMessage
		requireCompleteScan(t, f.Cluster, f.run)
	})
}

func TestAStalledConsumerHoldsThreeBatchesOfEachShard(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		errStalled := errors.New("stalled")
		err := f.ScanRecords(t.Context(), f.run, 0, testClock, api.Omission{}, func(*world.Record, []byte) error {
			time.Sleep(time.Hour)
			return errStalled
		})
		require.Equal(t, errStalled, err)
		const lineageCount = fakeshards.ShardCount
		require.EqualValues(t, lineageCount+3*fakeshards.ShardCount, f.local.MessageCount.Load())
	})
}

func TestAgentIDsAreLoadedOnceAndNeverInPart(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		f.local.Intercept = failEvery(3, refuseMessage)
		agent, err := f.FindAgent(t.Context(), testUID, "000007")
		require.NoError(t, err)
		require.EqualValues(t, 7, agent)
		_, err = f.FindAgent(t.Context(), testUID, "000008")
		require.Equal(t, codes.NotFound, status.Code(err))
		require.EqualValues(t, testAgentCount, f.leader.MessageCount.Load())
	})
}

func TestRemoteStreamsReportTheirEndAndTheirFailure(t *testing.T) {
	var state fakeshards.State
	run := state.SubmitRun(testUID, testAgentCount)
	state.SetClocks(testClock)
	addresses := map[uint64]string{}
	for nodeID, node := range map[uint64]*fakeshards.Node{
		2: {State: &state}, 3: {State: &state, Intercept: failEvery(5, refuseMessage)},
	} {
		listener, err := loopback.Listen()
		require.NoError(t, err)
		server := grpc.NewServer()
		rpc.RegisterShardServiceServer(server, node)
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
		addresses[nodeID] = listener.Addr().String()
	}
	peers, err := transport.NewPeers(addresses, transport.Security{}, func() uint64 { return 0 })
	require.NoError(t, err)
	getRouting := fakeshards.NewRouting(3, 2, 3)
	router := routing.NewServerRouter(1, peers, func() (*pb.Routing, <-chan struct{}) { return getRouting(), nil })
	t.Cleanup(router.Close)

	cluster := New(Config{NodeID: 1, GetAddresses: peers.GetAddresses, Router: router, GetRouting: getRouting})
	ids, err := cluster.GetAgentIDs(t.Context(), testUID)
	require.NoError(t, err)
	require.Len(t, ids, testAgentCount)
	requireCompleteScan(t, cluster, run)
}
