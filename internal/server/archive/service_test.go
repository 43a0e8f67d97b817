package archive

import (
	"cmp"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/world"
	"outstep/test/fixtures/knownbug"
	"outstep/test/fixtures/virtualtime"
)

var seedCount = flag.Uint64("seed-count", 20, "the number of seeds of TestService")

// scenario drives the services of three servers with random changes and faults, and checks what they promise.
type scenario struct {
	*modelCatalog
	t      *testing.T
	random *rand.Rand
	bucket *faultyBucket
	// dropChecks has a check for each run that was dropped, since only the test's goroutine may fail it.
	dropChecks []func()
	groupTime  time.Time
}

func startScenario(t *testing.T, seed uint64) *scenario {
	s := &scenario{
		modelCatalog: &modelCatalog{Cluster: new(modelCluster), leadershipChanged: make(chan struct{})},
		t:            t, random: rand.New(rand.NewPCG(seed, 1)), bucket: newFaultyBucket(seed),
	}
	s.onDrop = func(run *modelRun) {
		snapshot := s.bucket.takeSnapshot()
		s.dropChecks = append(s.dropChecks, func() { s.checkDroppedRun(snapshot, run) })
	}
	for range 3 {
		s.addServer(Config{Bucket: s.bucket, Tuning: Tuning{MaxIncrementBytes: []int64{1500, 0}[seed%2]}})
	}
	for _, service := range s.services {
		go service.Run(t.Context())
	}
	return s
}

func (s *scenario) changeRun(name string) {
	run := s.findVisibleRun(name)
	if run == nil {
		run = &modelRun{modelCluster: newModelCluster(s.random.Uint64())}
		run.run.Uid, run.run.Name = uint64(len(s.runs)+1), name
		s.runs = append(s.runs, run)
	}
	defer run.recordVersion()
	switch entry, choice := run.run, s.random.IntN(30); {
	case choice < 3:
		request := &pb.ControlRunRequest{Action: pb.RunAction_RUN_ACTION_DELETE}
		s.services[0].DeferDeletion(request, choice == 0)
		request.PendingDeletion.PreviousState = entry.GetState()
		entry.PendingDeletion, entry.State = request.GetPendingDeletion(), pb.RunState_RUN_STATE_DELETING
	case !entry.IsActive() && choice < 6:
		entry.State = pb.RunState_RUN_STATE_RUNNING
		entry.Spec.Steps++
	case !entry.IsActive():
	case choice < 7:
		entry.State = pb.RunState_RUN_STATE_COMPLETED
	case choice == 7:
		run.discardSteps(testSkew)
		run.discardTime = time.Now()
	case choice == 8:
		run.discardSteps(0)
		entry.RewindGeneration, run.discardTime = run.generations[len(run.generations)-1].GetId(), time.Now()
	default:
		run.advance()
	}
}

func (s *scenario) changeLeader() {
	close(s.leadershipChanged)
	s.leader, s.leadershipChanged = s.random.IntN(len(s.services)), make(chan struct{})
	for _, run := range s.runs {
		if run.run.IsActive() {
			run.startGeneration()
		}
	}
}

func (s *scenario) applyRandomEvents() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.changeRun(fmt.Sprint("town-", s.random.IntN(2)))
	switch s.random.IntN(20) {
	case 0, 1:
		s.changeLeader()
	case 2:
		s.bucket.setFault(noFault)
	case 3, 4:
		s.bucket.setFault(bucketFault(s.random.IntN(int(bucketFaultCount))))
	case 5:
		s.groups, s.groupTime = []*pb.Group{{Name: "team", Weight: float64(1 + s.random.IntN(3))}}, time.Now()
	}
}

// readRun returns nil if the run has no manifest, or its newest one was damaged as it was written.
func (s *scenario) readRun(snapshot *memoryBucket, run *modelRun) (_ *Run, _ *history, isDamaged bool) {
	archived, err := layout{snapshot}.readRun(s.t.Context(), run.run.GetUid(), false)
	if err != nil && namesDamagedManifest(snapshot, err) || err == nil && archived == nil {
		return nil, new(history), err != nil
	}
	require.NoError(s.t, err, "unreadable archive")
	history, err := readHistory(s.t, archived)
	require.NoError(s.t, err, "unreadable archive")
	return archived, history, false
}

func (s *scenario) checkDroppedRun(snapshot *memoryBucket, run *modelRun) {
	if run.run.GetPendingDeletion().GetPurges() {
		require.Contains(s.t, snapshot.objects, "purged/"+formatUID(run.run.GetUid()), "unfinished purge")
		return
	}
	_, archived, _ := s.readRun(snapshot, run)
	require.Equal(s.t, run.getHistory(), archived, "deletion of unarchived steps")
}

// checkStatuses compares each server's age and archived steps with what a restore would find.
func (s *scenario) checkStatuses() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for ; len(s.dropChecks) > 0; s.dropChecks = s.dropChecks[1:] {
		s.dropChecks[0]()
	}
	snapshot, age := s.bucket.takeSnapshot(), time.Hour
	for _, service := range s.services {
		age = min(age, service.GetStatus().GetAge().AsDuration())
	}
	syncTime := time.Now().Add(-age)
	for _, run := range s.runs {
		if run.isDropped || run.run.GetPendingDeletion().GetPurges() {
			continue
		}
		_, archived, isDamaged := s.readRun(snapshot, run)
		hasPrefix := func(version historyVersion) bool { return archived.isPrefixOf(version.history) }
		require.True(s.t, slices.ContainsFunc(run.versions, hasPrefix), "mixed histories")
		for _, version := range run.versions {
			if !isDamaged && version.time.Before(syncTime) && !version.time.Before(run.discardTime) {
				require.True(s.t, version.isPrefixOf(archived), "understated age: %v, expected at least %v",
					age, time.Since(version.time))
			}
		}
		step := s.services[0].GetArchivedStep(run.run, world.MaxStep)
		if step != nil && !isDamaged && run.discardTime.IsZero() {
			require.Less(s.t, int(*step), len(archived[0]), "overstated archived step")
		}
	}
	if !s.groupTime.IsZero() && s.groupTime.Before(syncTime) {
		groups, err := ReadGroups(s.t.Context(), snapshot, func(string) bool { return true })
		require.True(s.t, err != nil || len(groups) == 1 && proto.Equal(groups[0], s.groups[0]), "stale group")
	}
}

// checkCompleteArchive follows maxAge without a fault.
func (s *scenario) checkCompleteArchive() {
	s.checkStatuses()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	snapshot := s.bucket.takeSnapshot()
	catalog, err := ReadCatalog(s.t.Context(), snapshot)
	require.NoError(s.t, cmp.Or(err, catalog.Err), "unreadable archive")
	newestRuns := map[string]*modelRun{}
	for _, run := range s.runs {
		require.Equal(s.t, !run.run.IsVisible(), run.isDropped, "unfinished deletion")
		if !run.run.GetPendingDeletion().GetPurges() {
			newestRuns[run.run.GetName()] = run
			_, archived, _ := s.readRun(snapshot, run)
			require.Equal(s.t, run.getHistory(), archived, "incomplete archive")
			continue
		}
		for key := range snapshot.objects {
			require.False(s.t, strings.HasPrefix(key, "runs/"+formatUID(run.run.GetUid())), "unfinished purge")
		}
	}
	require.Len(s.t, catalog.Runs, len(newestRuns))
	for _, archived := range catalog.Runs {
		run := newestRuns[archived.Entry.GetName()]
		require.Equal(s.t, run.run.GetUid(), archived.Entry.GetUid(), "older run of the name")
		require.Equal(s.t, run.isDropped, archived.IsDeleted, "wrong deletion marker")
	}
	groups, err := ReadGroups(s.t.Context(), snapshot, func(string) bool { return true })
	require.NoError(s.t, err)
	require.Len(s.t, groups, len(s.groups), "stale group")
	require.Empty(s.t, s.bucket.overwrittenKeys)
	require.Regexp(s.t, "^$|in a rollback", s.services[0].GetStatus().GetProblem())
}

func TestService_KeepsItsPromisesThroughFailoversAndBucketFaults(t *testing.T) {
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.DiscardHandler))
	count := *seedCount
	if testing.Short() {
		count = 2
	}
	for seed := range count {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			virtualtime.Run(t, func(t *testing.T) {
				s := startScenario(t, seed)
				for range 80 {
					s.applyRandomEvents()
					time.Sleep(time.Millisecond + time.Duration(s.random.Int64N(int64(8*time.Second))))
					s.checkStatuses()
				}
				s.bucket.setFault(noFault)
				time.Sleep(slowRequestDuration + maxAge)
				s.checkCompleteArchive()
			})
		})
	}
}

func TestRollback_OfADeletionRemovesItsMarkers(t *testing.T) {
	for _, purges := range []bool{false, true} {
		virtualtime.Run(t, func(t *testing.T) {
			s := startScenario(t, 1)
			run := &modelRun{modelCluster: newModelCluster(1)}
			run.run.Uid = 1
			run.advance()
			run.recordVersion()
			running, deleted := run.run, proto.CloneOf(run.run)
			deleted.State = pb.RunState_RUN_STATE_DELETING
			deleted.PendingDeletion = &pb.PendingDeletion{Purges: purges, PreviousState: running.GetState()}
			for _, entry := range []*pb.Run{running, deleted, running} {
				s.mutex.Lock()
				s.runs, run.run, run.isDropped = []*modelRun{run}, entry, false
				s.changeLeader()
				s.mutex.Unlock()
				time.Sleep(maxAge)
				s.checkCompleteArchive()
			}
		})
	}
}

// A directory whose file system is unmounted looks like an empty archive.
func TestService_ReportsAnArchiveThatHasVanished(t *testing.T) {
	var problem string
	virtualtime.Run(t, func(t *testing.T) {
		s := startScenario(t, 1)
		run := &modelRun{modelCluster: newModelCluster(1)}
		run.run.Uid = 1
		run.advance()
		run.recordVersion()
		s.mutex.Lock()
		s.runs = []*modelRun{run}
		s.mutex.Unlock()
		time.Sleep(maxAge)
		s.checkCompleteArchive()

		require.NoError(t, s.bucket.use(func() { clear(s.bucket.objects) }))
		time.Sleep(maxAge)
		problem = s.services[0].GetStatus().GetProblem()
	})
	require.NotEmpty(knownbug.ExpectFailure(t), problem)
}
