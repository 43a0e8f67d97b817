package coordinatorserver

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/server/query"
	"outstep/internal/storage/replica"
	"outstep/internal/storage/store"
	"outstep/internal/world"
)

const rosterPollInterval = time.Second

// standbySet keeps a Mirror of each of the roster's standby runs, while this server follows in shard 0.
type standbySet struct {
	group   *replica.Handle[*store.Store]
	cluster *query.Cluster
	tuning  Tuning
	// feeders maps a world.RunUID to a *mirrorFeeder.
	feeders sync.Map
}

// standbySource has what a takeover then need not read.
type standbySource struct {
	ids []string
	// localStore is this server's of shard 0. The standby's inputs are valid only as long as it is.
	localStore *store.Store
}

// readInputs leaves to a later call, or to the takeover, what the store cannot serve yet. source may be nil.
func (source *standbySource) readInputs(uid world.RunUID, mirror *coordinator.Mirror) {
	if source != nil {
		_ = readMirrorInputs(mirror, coordinator.Operation{Run: uid, IDs: source.ids}, source.localStore.ReadInputs)
	}
}

func (set *standbySet) followRoster(ctx context.Context) {
	for contexts.Sleep(ctx, rosterPollInterval) {
		localStore, ok := set.group.GetStateMachine()
		if !ok {
			set.removeFeeders(nil) // Shard 0 may have moved away.
			continue
		}
		if roster, err := localStore.GetRoster(); err == nil {
			set.removeFeeders(roster)
			set.addFeeders(ctx, roster, localStore)
		}
	}
}

func (set *standbySet) hasStoreOf(feeder *mirrorFeeder) bool {
	localStore, ok := set.group.GetStateMachine()
	return ok && localStore == feeder.standby.localStore
}

// removeFeeders removes those that have failed or are no longer listed.
func (set *standbySet) removeFeeders(roster *pb.Roster) {
	for uid, value := range set.feeders.Range {
		feeder := value.(*mirrorFeeder)
		isListed := func(run *pb.Run) bool {
			return uid == world.RunUID(run.GetUid()) && feeder.lastStep == run.GetSpec().GetSteps()
		}
		isNeeded := feeder.ctx.Err() == nil && set.hasStoreOf(feeder) &&
			slices.ContainsFunc(roster.GetStandbyRuns(), isListed)
		if !isNeeded && set.feeders.CompareAndDelete(uid, feeder) {
			slog.Info("standby stopped", "run_uid", uid, "cause", context.Cause(feeder.ctx))
			feeder.stop(nil)
		}
	}
}

func (set *standbySet) addFeeders(ctx context.Context, roster *pb.Roster, localStore *store.Store) {
	for _, run := range roster.GetStandbyRuns() {
		uid := world.RunUID(run.GetUid())
		if _, exists := set.feeders.Load(uid); exists {
			continue
		}
		ids, err := set.cluster.GetAgentIDs(ctx, uid)
		if err != nil {
			continue
		}
		// This read can wait for an election that this server wins, so leadership is tested after it.
		progress, err := set.cluster.GetProgress(ctx, run)
		if _, isLeader, _ := set.group.GetLeadership(); err == nil && !isLeader {
			slog.Info("standby started", "run_uid", uid)
			shardCount := len(set.cluster.GetRouting().GetShards())
			minStep := world.Step(progress.GetMinStep())
			config := coordinator.NewStandbyConfig(roster, run, shardCount, minStep, set.tuning.PathPolicy)
			config.Execution = set.tuning.getExecution()
			source := &standbySource{ids, localStore}
			set.feeders.Store(uid, startFeeder(ctx, uid, config, set.cluster.FollowReplica, source))
		}
	}
}

func (set *standbySet) getAgentIDs(ctx context.Context, uid world.RunUID) ([]string, error) {
	if feeder, exists := set.feeders.Load(uid); exists {
		return feeder.(*mirrorFeeder).standby.ids, nil
	}
	return set.cluster.GetAgentIDs(ctx, uid)
}

// takeMirror returns the run's standby once it has caught up with generation, or else nil.
func (set *standbySet) takeMirror(ctx context.Context, uid world.RunUID, generation uint64) *coordinator.Mirror {
	value, exists := set.feeders.LoadAndDelete(uid)
	if !exists {
		return nil
	}
	feeder := value.(*mirrorFeeder)
	mirror, err := feeder.takeMirror(ctx, generation)
	if err == nil && !set.hasStoreOf(feeder) {
		mirror, err = nil, errors.New("the local store of shard 0 was replaced")
	}
	if err != nil {
		slog.Warn("the standby is unusable; loading the run from its shards", "run_uid", uid, "cause", err)
	}
	return mirror
}
