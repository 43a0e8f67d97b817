package simulation

import (
	"slices"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/world"
)

// This file feeds coordinator.Mirror as package coordinatorserver does.

const (
	rosterPollInterval = time.Second
	standbyTimeout     = time.Second
)

type mirrorFeeder struct {
	uid          world.RunUID
	mirror       *coordinator.Mirror
	closeStreams []func()
	isStopped    bool
	// owner is set for a standby.
	owner *replica
	// Both are set by loadRun.
	generation uint64
	onEnd      func(error)
}

func (p *process) startFeeder(
	uid world.RunUID, config coordinator.MirrorConfig, selectSource func(shard int) *replica,
) *mirrorFeeder {
	feeder := &mirrorFeeder{uid: uid, mirror: coordinator.NewMirror(config), onEnd: ignoreResult}
	for shard := range config.ShardCount {
		request := coordinator.Operation{Shard: shard, Run: uid, FirstStep: feeder.mirror.GetFirstStep()}
		onSteps := func(steps []coordinator.SavedStep, message *pb.FollowResponse) {
			feeder.mirror.AddCarriedKeys(message.CarriedKeys)
			if err := feeder.mirror.ApplySteps(shard, steps, message.Progress); err != nil {
				feeder.stop(err)
			}
			feeder.readStandbyInputs()
			feeder.stopIfCaughtUp()
		}
		feeder.closeStreams = append(feeder.closeStreams,
			p.followShard(selectSource(shard), request, onSteps, feeder.stop))
	}
	return feeder
}

func (feeder *mirrorFeeder) stop(err error) {
	if !feeder.isStopped {
		feeder.isStopped = true
		for _, closeStream := range feeder.closeStreams {
			closeStream()
		}
		feeder.onEnd(err)
	}
}

func (feeder *mirrorFeeder) cancel() {
	feeder.onEnd = ignoreResult
	feeder.stop(nil)
}

func (feeder *mirrorFeeder) stopIfCaughtUp() {
	if feeder.generation != 0 && feeder.mirror.IsCaughtUp(feeder.generation) {
		feeder.stop(nil)
	}
}

func (r *replica) followRoster() {
	roster := must(r.machine.GetRoster())
	r.standbys = slices.DeleteFunc(r.standbys, func(feeder *mirrorFeeder) bool {
		if !slices.ContainsFunc(roster.StandbyRuns, func(run *pb.Run) bool { return run.Uid == uint64(feeder.uid) }) {
			feeder.cancel()
		}
		return feeder.isStopped
	})
	for _, run := range roster.StandbyRuns {
		if r.status.IsLeading || r.findStandby(world.RunUID(run.Uid)) >= 0 {
			continue
		}
		if minStep, ok := r.readMinStep(world.RunUID(run.Uid)); ok {
			config := coordinator.NewStandbyConfig(roster, run, r.shardCount, minStep, r.pathPolicy)
			config.Execution = drawExecution(r.random.Uint64())
			feeder := r.startFeeder(world.RunUID(run.Uid), config, r.drawStandbySource)
			feeder.owner, r.standbys = r, append(r.standbys, feeder)
		}
	}
}

func (r *replica) readMinStep(uid world.RunUID) (minStep world.Step, ok bool) {
	minStep = world.MaxStep
	for shard, source := range r.server.replicas {
		if source == nil {
			source = r.findLeader(shard)
		}
		if source == nil {
			return 0, false
		}
		progress, err := source.machine.GetProgress(uid)
		if err != nil {
			return 0, false
		}
		minStep = min(minStep, world.Step(progress.MinStep))
	}
	return minStep, true
}

// drawStandbySource also covers clusters in which the server has no replica of the shard.
func (r *replica) drawStandbySource(shard int) *replica {
	if r.drawBool(0.3) {
		return r.drawReplica(shard)
	}
	return r.server.replicas[shard]
}

func (r *replica) findStandby(uid world.RunUID) int {
	return slices.IndexFunc(r.standbys, func(feeder *mirrorFeeder) bool {
		return feeder.uid == uid && !feeder.isStopped
	})
}

// maxLoadCount ends a seed whose loads keep failing. Each takes so little virtual time that memory would run out first.
const maxLoadCount = 5000

// loadRun ends with an error if the standby fails, so that the next attempt reads the shards.
func (c *coordinatorDriver) loadRun(
	operation coordinator.Operation, result *coordinator.OperationEnded, onEnd func(error),
) (cancel func()) {
	if c.counts["load"]++; c.counts["load"] > maxLoadCount {
		fail("busy loop: the coordinators have begun %d loads", maxLoadCount)
	}
	var feeder *mirrorFeeder
	index := c.replica.findStandby(operation.Run)
	if index >= 0 {
		feeder = c.replica.standbys[index]
		c.replica.standbys = slices.Delete(c.replica.standbys, index, index+1)
		c.runLater(standbyTimeout, func() { feeder.stop(errUnavailable) })
		c.runLater(0, feeder.stopIfCaughtUp)
	} else {
		feeder = c.startFeeder(operation.Run, operation.Mirror, c.drawLeader)
	}
	feeder.generation, feeder.onEnd = operation.Mirror.Generation, func(err error) {
		if err == nil && c.readMirrorInputs(feeder, operation) {
			return
		} else if err == nil {
			result.Mirror, err = feeder.mirror, feeder.mirror.Finish(operation)
		}
		if err == nil && len(c.listUnsavedFastMoves(c.getTown(operation.Run), c.lookahead-1)) > 0 {
			c.counts[pendingTravelEvent]++
		}
		if err == nil && index >= 0 {
			c.counts["standby takeover"]++
		}
		onEnd(err)
	}
	return feeder.cancel
}
