package coordinator

import (
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// A Mirror takes time in proportion to the steps between the lowest and the highest clock. For a run with many of
// them, the other replicas of shard 0 therefore keep a standby Mirror, and the next coordinator only finishes it.
//
// A standby cannot resume a broken stream, because the shard may since have lost steps and saved different
// ones, with the same count and generation. But an unbroken stream equals its replica's state. When it reports the
// new coordinator's generation, which is random and new, that replica has applied the coordinator's own OpenRun. So
// the standby holds exactly what a stream that began after the OpenRun would have delivered.

// defaultStandbyStepCount is the number of steps whose load takes about as long as an election.
const defaultStandbyStepCount = 200_000

// All runs are loaded at once, so each gets an equal share of that number. The limit on the
// number of shares keeps thousands of small runs from having a standby each.
const maxStandbyShareCount = 32

// maxStandbyLagStepCount is a number of agent steps whose states take about 100 MB.
const maxStandbyLagStepCount = 4_000_000

// NewStandbyConfig returns the configuration of a standby for run, which is one of roster.StandbyRuns.
func NewStandbyConfig(
	roster *pb.Roster, run *pb.Run, shardCount int, minStep world.Step, pathPolicy PathPolicy,
) MirrorConfig {
	return MirrorConfig{
		Spec: run.GetSpec(), ShardCount: shardCount, MinStep: minStep,
		budgets: newValueBudgets(pathPolicy).getShare(1, len(roster.GetStandbyRuns())), pathPolicy: pathPolicy,
	}
}

// checkStandbyLag bounds a standby's memory. No skew limit waits for its streams, and a replica that has stopped
// applying entries still sends heartbeats, so the standby would retain every later state of the other shards.
// One span can raise the lowest clock by world.MaxSkew, so a range of twice that does not indicate a lag.
func (mirror *Mirror) checkStandbyLag(progress *pb.Progress) (mismatch string) {
	lowestClock, agentCount := mirror.GetFirstStep(), len(mirror.values.agents)
	if mirror.board != nil {
		lowestClock, agentCount = mirror.board.GetLowestSavedClock(), mirror.board.CountLiving()
	}
	lag := int64(world.Step(progress.GetMaxStep()) - lowestClock - 2*world.MaxSkew)
	if lag*int64(agentCount) <= maxStandbyLagStepCount {
		return ""
	}
	return fmt.Sprintf("is at step %d, but another shard's stream at step %d", progress.GetMaxStep(), lowestClock)
}

// updateStandby adds the run to standbyRuns or removes it. The hysteresis keeps a standby from being rebuilt often.
func (core *Core) updateStandby(run *activeRun, progress *pb.Progress) {
	spec := run.description.GetSpec()
	loadedStepCount := progress.GetSavedSteps() -
		int64(progress.GetMinStep()-spec.GetFirstStep()-max(2, spec.GetLookahead()))*int64(spec.GetAgentCount())
	if spec.HasBirths() { // The saved steps do not tell the mean clock.
		stepCount := (progress.GetMaxStep()-progress.GetMinStep())/2 + max(2, spec.GetLookahead())
		loadedStepCount = int64(stepCount) * int64(run.load.board.CountLiving())
	}
	loadedStepCount *= int64(min(len(core.runs), maxStandbyShareCount))
	if loadedStepCount < core.standbyStepCount/2 {
		core.removeStandby(run.uid)
	} else if loadedStepCount >= core.standbyStepCount && core.standbyRuns[run.uid] == nil {
		core.standbyRuns[run.uid], core.isRosterChanged = &pb.Run{Uid: uint64(run.uid), Spec: removeModel(spec)}, true
	}
}

// removeModel returns a copy of spec without the settings that may be large.
func removeModel(spec *pb.RunSpec) *pb.RunSpec {
	spec = proto.CloneOf(spec)
	spec.Model, spec.Params, spec.ParamChanges = nil, "", nil
	return spec
}

func (state *rosterState) removeStandby(uid world.RunUID) {
	state.isRosterChanged = state.isRosterChanged || state.standbyRuns[uid] != nil
	delete(state.standbyRuns, uid)
}

func (state *rosterState) listStandbyRuns() (runs []*pb.Run) {
	for _, uid := range slices.Sorted(maps.Keys(state.standbyRuns)) {
		runs = append(runs, state.standbyRuns[uid])
	}
	return runs
}
