package coordinator

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/world"
)

const (
	walkStepCount   = 1000
	pathMargin      = 2*world.MaxSkew + 1
	prefixMoveCount = pathMargin + 512
)

// newWalkFixture returns a run whose agents move by (1, 0) in every step, and a Mirror with this budget for paths.
func newWalkFixture(t *testing.T, pathBudget byteBudget) *fixture {
	f := newFixture(t)
	spec := f.entry.Spec
	spec.Steps, spec.Width, spec.MaxSpeed, spec.MaxSkew = walkStepCount, 2*walkStepCount, 1, world.MaxSkew
	for index := range f.shards {
		path := bytes.Repeat([]byte{2, 0}, walkStepCount)
		f.shards[index].idle = world.IdlePeriod{LastStep: walkStepCount, Wake: world.WakeNever, Path: path}
	}
	f.standby = NewMirror(MirrorConfig{Spec: spec, ShardCount: len(f.shards), budgets: valueBudgets{path: pathBudget}})
	return f
}

func TestARunIsLoadedAgainBeforeItDerivesAStepBeyondAPathsPrefix(t *testing.T) {
	const pathBytes = 2 * walkStepCount
	for _, budget := range []byteBudget{2 * pathBytes, 2*pathBytes - 1} {
		f := newWalkFixture(t, budget)
		f.startCore()
		run, firstLoad := f.core.runs[runUID], f.core.runs[runUID].load
		heldBytes := byteBudget(defaultPathPolicy.ByteBudget) - f.core.valueBudgets.path
		for run.load == firstLoad && f.entry.State == running {
			require.EqualValues(t, run.schedule.GetClock(1), run.schedule.GetState(1).Position.X)
			f.handleEvents(f.readFeed(0), f.readFeed(1))
		}
		if budget == 2*pathBytes {
			require.Equal(t, completed, f.entry.State)
			require.Equal(t, newValueBudgets(PathPolicy{}), f.core.valueBudgets)
			continue
		}
		require.EqualValues(t, pathBytes+2*prefixMoveCount, heldBytes)
		require.ErrorContains(t, firstLoad.reloadCause, "must be read again")
		require.LessOrEqual(t, firstLoad.board.GetClock(1), world.Step(prefixMoveCount))
		require.Greater(t, f.shards[1].clock, world.Step(prefixMoveCount-pathMargin))
	}
}

func TestStandbyIsUnusableNearTheEndOfAPathsPrefix(t *testing.T) {
	f := newWalkFixture(t, 0)
	applyFeed := func(shard int) error {
		f.shards[shard].clock = prefixMoveCount - world.MaxSkew
		message := f.readFeed(shard).(StepsReceived)
		return f.standby.ApplySteps(shard, message.Steps, message.Progress)
	}
	require.NoError(t, applyFeed(0))
	require.ErrorIs(t, applyFeed(1), ErrAbsent)
}

func TestPathsAboveTheirBudgetDoNotEndTheCore(t *testing.T) {
	f := newWalkFixture(t, 0)
	f.startCore()
	for f.sent.Rollbacks == nil && f.entry.State == running {
		f.handleEvents(f.readFeed(0), f.readFeed(1))
	}
	require.NoError(t, f.sent.Rollbacks)
	require.Equal(t, completed, f.entry.State)
}
