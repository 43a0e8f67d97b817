package archive

import (
	"context"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/emptypb"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/world"
	"outstep/test/fixtures/virtualtime"
)

// readOffloaded looks up every key below the end, as a store does.
func readOffloaded(ctx context.Context, reader *Reader, offload *pb.Offload) (*history, error) {
	result, findRecord := new(history), reader.OpenRecords(ctx, offload)
	for step := range world.Step(offload.GetEndStep()) {
		for agent := range world.AgentIndex(testAgentCount) {
			encoded, err := findRecord(world.AgentStep{Step: step, Agent: agent})
			if record := new(world.Record); encoded != nil {
				_, err = world.DecodeStoredRecord(encoded, record)
				result.addRecord(record)
			}
			if err != nil {
				return nil, err
			}
		}
	}
	return result, nil
}

// queueOffloadCheck requires that the bucket as it is now can replace the steps.
func (s *scenario) queueOffloadCheck(run *modelRun, next *pb.Offload) {
	snapshot, expected, end := s.bucket.takeSnapshot(), run.getHistory(), int(next.GetEndStep())
	isRaised, minStep, now := end > int(run.offload.GetEndStep()), int(run.getProgress().GetMinStep()), time.Now()
	isActive := run.run.IsActive()
	firstIndex := slices.IndexFunc(run.versions, func(version historyVersion) bool {
		lacksSteps := func(steps []int32) bool { return len(steps) < end }
		return !slices.ContainsFunc(version.history[:testAgentCount], lacksSteps)
	})
	s.dropChecks = append(s.dropChecks, func() {
		require.True(s.t, !isActive || end == 0 || end <= minStep-world.MaxSkew, "offloading of needed steps")
		if !isRaised {
			return
		}
		require.GreaterOrEqual(s.t, now.Sub(run.versions[firstIndex].time), *s.retention, "early offloading")
		actual, err := readOffloaded(s.t.Context(), NewReader(snapshot), next)
		require.NoError(s.t, err, "offloading of unreadable steps")
		for agent := range testAgentCount {
			require.Equal(s.t, expected[agent][:end], actual[agent], "offloading of other steps")
		}
	})
}

func (s *scenario) checkFinalOffload(run *modelRun) {
	keptCount := int32(world.SpanBlockSteps)
	if run.run.IsActive() {
		keptCount += keptStepCount
	}
	if s.retention != nil && !run.isDropped {
		require.GreaterOrEqual(s.t, run.offload.GetEndStep(), run.getProgress().GetMinStep()-keptCount,
			"late offloading")
		require.True(s.t, run.offload == nil || run.offload.GetKeepsSources() == run.run.IsActive(), "stale sources")
	}
}

// startEndedRun returns once the archive has a run of several increments, none of which is offloaded yet.
func startEndedRun(t *testing.T, prepare func(*scenario)) (*scenario, *modelRun) {
	s := newScenario(t, 3)
	*s.retention = 5 * time.Minute
	run := &modelRun{modelCluster: newModelCluster(1)}
	run.run.Uid, s.runs = 1, []*modelRun{run}
	prepare(s)
	s.startServers()
	for index := range 5 {
		s.mutex.Lock()
		for range 3 {
			run.advance()
		}
		if run.recordVersion(); index == 4 {
			run.run.State = pb.RunState_RUN_STATE_CANCELED
		}
		s.mutex.Unlock()
		time.Sleep(DefaultInterval)
	}
	return s, run
}

func TestOffloading_ArchivesALostObjectAgainBeforeItDeletesItsSteps(t *testing.T) {
	for _, replace := range []func([]byte) []byte{
		func([]byte) []byte { return nil }, func(content []byte) []byte { return content[1:] },
	} {
		virtualtime.Run(t, func(t *testing.T) {
			s, run := startEndedRun(t, func(*scenario) {})
			_ = s.bucket.use(func() {
				for key, content := range s.bucket.objects {
					if strings.Contains(key, "/records-") {
						s.bucket.objects[key] = replace(content)
					}
				}
			})
			time.Sleep(3 * *s.retention)
			s.checkCompleteArchive()
			require.Positive(t, run.offload.GetEndStep())
		})
	}
}

// unsharedServer has an empty archive.
type unsharedServer struct{ rpc.ArchiveServiceClient }

func (unsharedServer) CheckObject(
	ctx context.Context, request *pb.CheckObjectRequest, _ ...grpc.CallOption,
) (*emptypb.Empty, error) {
	return New(Config{Bucket: new(memoryBucket)}).CheckObject(ctx, request)
}

func TestOffloading_DeletesNothingThatDiffersOrThatMostServersCannotRead(t *testing.T) {
	for problem, isShared := range map[string]bool{"records differ": true, "may not share": false} {
		virtualtime.Run(t, func(t *testing.T) {
			s, run := startEndedRun(t, func(s *scenario) {
				s.services[0].config.GetServer = func(nodeID uint64) rpc.ArchiveServiceClient {
					if isShared || nodeID == 1 {
						return s.modelCatalog
					}
					return unsharedServer{}
				}
			})
			s.mutex.Lock()
			if isShared {
				run.records[0][0].Position.Y++
			}
			s.mutex.Unlock()
			time.Sleep(2 * *s.retention)
			require.Contains(t, s.services[1].GetStatus().GetProblem(), problem)
			s.mutex.Lock()
			defer s.mutex.Unlock()
			require.Nil(t, run.offload)
		})
	}
}

func TestReader_NamesEachLostObjectOfAnOffloadedStep(t *testing.T) {
	model := newModelArchive(2)
	for range 2 * maxSerialLinkCount {
		model.advance()
		require.NoError(t, model.writeIncrement(t, 1<<20))
	}
	offload := &pb.Offload{EndStep: int32(model.chain.head.getMinStep()), ManifestKey: model.chain.head.key}
	expected, err := readOffloaded(t.Context(), NewReader(model.bucket), offload)
	require.NoError(t, err)
	failureCount := 0
	for _, key := range slices.Sorted(maps.Keys(model.bucket.objects)) {
		for _, replacement := range [][]byte{nil, model.bucket.objects[key][1:]} {
			bucket := &memoryBucket{objects: maps.Clone(model.bucket.objects)}
			bucket.objects[key] = replacement
			if actual, err := readOffloaded(t.Context(), NewReader(bucket), offload); err == nil {
				require.Equal(t, expected, actual, key)
			} else {
				require.ErrorContains(t, err, key)
				failureCount++
			}
		}
	}
	require.Greater(t, failureCount, 4*maxSerialLinkCount)
}
