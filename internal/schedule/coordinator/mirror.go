package coordinator

import (
	"cmp"
	"fmt"
	"slices"

	"outstep/internal/pb"
	"outstep/internal/schedule/dispatch"
	"outstep/internal/schedule/scoreboard"
	"outstep/internal/world"
)

// MirrorConfig describes the feeds from which a Mirror is built.
type MirrorConfig struct {
	Spec       *pb.RunSpec
	ShardCount int
	// MinStep is at most every clock.
	MinStep world.Step
	// Generation, unless 0, is the only one that a feed may report.
	Generation uint64
	Execution  scoreboard.Execution
	// budgets is the mirror's allowance for values.
	budgets    valueBudgets
	pathPolicy PathPolicy
	// keepsHistories is scoreboard.Config.KeepsHistories.
	keepsHistories bool
}

// Mirror builds a run's scoreboard from one unbroken Follow stream for each shard. Its cost grows with the number of
// agents and the range of their clocks, so it belongs to no Core until it is finished, and delays no other run.
// It is not safe for concurrent use.
type Mirror struct {
	config MirrorConfig
	values *valueTable
	shards []shardView

	// board is nil until no agent's first state is missing. Until then, the steps collect in the two lists.
	board                        *scoreboard.Scoreboard
	missingCount                 int
	initialUpdates, laterUpdates []boardUpdate
	// groupers is nil unless the run has births. It is indexed by shard, and missingCount then counts shards.
	groupers []stepGrouper

	inconsistency *Inconsistency

	// Finish sets these, so that the Core visits no agent. knownClocks is indexed by shard.
	prepared    dispatch.PreparedLoad
	knownClocks [][]byte
}

// NewMirror returns an empty Mirror.
func NewMirror(config MirrorConfig) *Mirror {
	firstStep := getFirstLoadedStep(config.Spec, config.MinStep)
	agentCount := int(config.Spec.GetAgentCount())
	values := newValueTable(new(config.budgets), agentCount, firstStep, world.Step(config.Spec.GetSteps()))
	values.pathMargin = 2*config.Spec.GetRules().MaxSkew + 1
	values.prefixMoveCount = values.pathMargin + cmp.Or(config.pathPolicy, defaultPathPolicy).StepsPerLoad +
		max(config.MinStep-1-firstStep, 0)
	values.remote = newRemoteTable(config.Spec, firstStep)
	mirror := &Mirror{
		values: values, config: config, shards: make([]shardView, config.ShardCount), missingCount: agentCount,
		initialUpdates: make([]boardUpdate, agentCount),
	}
	if config.Spec.HasBirths() {
		values.ids = make([]string, agentCount)
		mirror.groupers, mirror.missingCount = make([]stepGrouper, config.ShardCount), config.ShardCount
	}
	return mirror
}

// GetFirstStep returns the step at which each stream must begin.
func (mirror *Mirror) GetFirstStep() world.Step { return mirror.values.firstStep }

// AddCarriedKeys takes pb.FollowResponse.CarriedKeys.
func (mirror *Mirror) AddCarriedKeys(keys []*pb.MailboxKey) {
	if mirror.values.remote.lookahead > 0 && mirror.values.hasBirths() {
		mirror.values.remote.holdCarriedKeys(keys)
	} else if mirror.values.remote.lookahead > 0 {
		mirror.values.remote.addCarriedKeys(keys)
	}
}

// ApplySteps takes one message of a shard's stream. After an error, which wraps ErrAbsent, the Mirror is unusable.
func (mirror *Mirror) ApplySteps(shard int, steps []SavedStep, progress *pb.Progress) error {
	view, mismatch := &mirror.shards[shard], ""
	if expected := mirror.config.Generation; expected != 0 {
		mismatch = checkGeneration(progress, expected)
	} else {
		mismatch = mirror.checkStandbyLag(progress)
	}
	if mismatch == "" && mirror.values.hasBirths() {
		mismatch = mirror.applyStepsWithBirths(shard, steps, progress)
	} else if mismatch == "" {
		apply := func(update boardUpdate) string {
			if update.Step == mirror.GetFirstStep() {
				view.savedStepCount += int64(update.Step) - int64(mirror.config.Spec.GetFirstStep()) - 1
			}
			mirror.addUpdate(update)
			return ""
		}
		mismatch = view.acceptSteps(mirror.values, steps, progress, mirror.preloadSteps, apply)
	}
	if mismatch != "" {
		return fmt.Errorf("%w: shard %d %s", ErrAbsent, shard, mismatch)
	}
	view.progress = progress
	if mirror.board == nil {
		return nil
	}
	if mirror.board.NeedsReload() && mirror.config.Generation == 0 {
		return errFollowedStateDiscarded
	}
	mirror.values.updateBoard(mirror.board, mirror.board.WakeAt)
	mirror.board.TrimHistories()
	mirror.values.releaseReplaced(mirror.board.GetLowestSavedClock())
	if err := mirror.values.checkPathCoverage(mirror.board.GetLowestSavedClock()); err != nil {
		return fmt.Errorf("%w: %w", ErrAbsent, err)
	}
	return nil
}

func (mirror *Mirror) addUpdate(update boardUpdate) {
	switch {
	case update.Step == mirror.GetFirstStep():
		mirror.initialUpdates[update.Agent] = update.clone()
		if !mirror.values.hasBirths() {
			mirror.countInitialPart()
		}
	case mirror.board == nil:
		mirror.laterUpdates = append(mirror.laterUpdates, update.clone())
	case mirror.inconsistency == nil:
		if mismatch := update.applyTo(mirror.board); mismatch != "" {
			cause := fmt.Sprintf("shard %d %s", update.Agent.GetShard(len(mirror.shards)), mismatch)
			mirror.inconsistency = &Inconsistency{Cause: cause, CommonStep: mirror.board.GetLowestSavedClock()}
		} else if update.id != "" {
			mirror.values.inputs.wakeAfterStep(mirror.board, &update)
		}
	}
}

func (mirror *Mirror) countInitialPart() {
	mirror.missingCount--
	if mirror.missingCount == 0 {
		mirror.buildBoard()
	}
}

func (mirror *Mirror) buildBoard() {
	ids := slices.Clone(mirror.values.ids)
	spec, states := mirror.config.Spec, make([]world.State, len(mirror.initialUpdates))
	for agent, update := range mirror.initialUpdates {
		states[agent] = update.state
		if ids != nil {
			ids[agent] = update.id
		}
	}
	mirror.board = scoreboard.New(scoreboard.Config{
		Rules: spec.GetRules(), FirstStep: mirror.GetFirstStep(), LastStep: world.Step(spec.GetSteps()),
		Execution: mirror.config.Execution, KeepsHistories: mirror.config.keepsHistories, IDs: ids,
	}, states)
	for _, update := range mirror.initialUpdates {
		update.completeState(mirror.board)
	}
	for _, update := range mirror.laterUpdates {
		mirror.addUpdate(update)
	}
	mirror.initialUpdates, mirror.laterUpdates = nil, nil
}

// IsCaughtUp reports whether every stream has reached generation. The Mirror then has every step of earlier ones.
func (mirror *Mirror) IsCaughtUp(generation uint64) bool {
	return !slices.ContainsFunc(mirror.shards, func(view shardView) bool {
		return view.progress.GetGeneration() != generation
	})
}

// Finish checks the cut of a Mirror that is caught up. Without an error, the Mirror may end the Load operation.
func (mirror *Mirror) Finish(load Operation) error {
	board, firstStep, ids := mirror.board, mirror.GetFirstStep(), load.IDs
	if actual := mirror.config.Spec; !hasEqualLimits(actual, load.Mirror.Spec) {
		return fmt.Errorf("the standby's last step %d or max_skew %d is outdated",
			actual.GetSteps(), actual.GetMaxSkew())
	}
	if board == nil ||
		board.CountLiving() > 0 && getFirstLoadedStep(mirror.config.Spec, board.GetLowestSavedClock()) < firstStep {
		return fmt.Errorf("%w: step %d was lost", ErrAbsent, mirror.config.MinStep)
	}
	if board.NeedsReload() {
		return errFollowedStateDiscarded
	}
	if board.HasBirths() {
		board.SetInitialIDs(ids)
	}
	if load.PauseStep > 0 {
		// checkCut derives idle steps, so this precedes it. A clock is higher only after a rollback of the catalog.
		board.SetLastStep(min(max(load.PauseStep, board.GetHighestClock()), board.GetLastStep()))
	}
	mirror.finishInputs(load)
	if mirror.inconsistency = mirror.checkInputs(); mirror.inconsistency == nil {
		mirror.inconsistency = checkCut(board, ids, len(mirror.shards))
	}
	if mirror.inconsistency == nil && hasOwnStepCap(load.Mirror.Spec) {
		board.DeriveIdleSteps() // The cap may then fall below the highest clock.
	}
	mirror.prepared = dispatch.PrepareLoad(mirror.config.Spec, board)
	for shard := range mirror.shards {
		clocks := mirror.values.encodeClocks(shard, len(mirror.shards), board.GetLowestSavedClock())
		mirror.knownClocks = append(mirror.knownClocks, clocks)
	}
	return nil
}

func checkCut(board *scoreboard.Scoreboard, ids []string, shardCount int) *Inconsistency {
	lowest, highest := board.GetLowestClock(), board.GetHighestClock()
	if found := checkSkew(lowest, highest, board.GetRules().MaxSkew); found != nil {
		return found
	}
	dependent, laggard, found := board.FindMissingDependency()
	if !found {
		return nil
	}
	if board.HasBirths() {
		return &Inconsistency{Cause: describeLostDependency(board, dependent), CommonStep: lowest}
	}
	return &Inconsistency{CommonStep: lowest, Cause: fmt.Sprintf(
		"step %d of agent %q was computed after step %d of agent %q, which shard %d no longer has",
		dependent.Step, ids[dependent.Agent], board.GetClock(laggard)+1, ids[laggard], laggard.GetShard(shardCount))}
}
