package fork

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"hash"
	"math/big"
	"slices"

	"outstep/internal/analysis/lockstep"
	"outstep/internal/cli/client"
	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

// A fork has no input before that of its first step, so its scheduler cannot make that step's wake test. The command
// makes it instead, and records it in pb.WakeTest. A fork of the fork at the same step then repeats the test against
// the same baseline, so a chain of such forks equals one fork with their net edits.

// wakeBaseline holds the states in the input of a snapshot's step, in the order of ids.
type wakeBaseline struct {
	runID      string
	rules      world.Rules
	ids        world.AgentIDs
	positions  []world.Position
	publics    [][]byte
	attributes []world.Attributes
	digest     []byte
	// isSubstitute says that run runID is gone, so the states are those of the origin's first input instead.
	isSubstitute bool
}

// canWake reports whether a neighbor can wake agent. The fork's scheduler tests the carried messages itself.
func canWake(agent world.Agent) bool {
	return agent.Idle != nil && agent.Idle.Wake == world.WakeOnChange
}

// computeDigest returns pb.WakeTest.digest. Digests are stored, so the hashed bytes must never change.
func (baseline *wakeBaseline) computeDigest(agents []world.Agent) []byte {
	digest, rules := sha256.New(), baseline.rules
	fmt.Fprintf(digest, "%d %d %d\n", rules.Radius, rules.Metric, rules.MaxNeighbors)
	if rules.HasBirths {
		baseline.hashPopulations(digest, agents)
		return digest.Sum(nil)
	}
	for index, agent := range agents {
		previous := baseline.positions[index]
		fmt.Fprintf(digest, "%x %d %d %x %x %d %d\n", agent.ID, previous.X, previous.Y, baseline.publics[index],
			[]byte(baseline.attributes[index]), agent.Position.X, agent.Position.Y)
		hashPeriod(digest, agent)
	}
	return digest.Sum(nil)
}

func hashPeriod(digest hash.Hash, agent world.Agent) {
	if period := agent.Idle; canWake(agent) {
		fmt.Fprintf(digest, "%d %d %x\n", period.LastStep, period.ElapsedStepCount, []byte(period.Path))
	}
}

// UndoWakeTest restores the baseline and the idle periods from before the origin's own wake test, if the snapshot is
// the first of a fork. It must precede the edits.
func (snapshot *Snapshot) UndoWakeTest(ctx context.Context, cluster *client.Client) error {
	test := snapshot.originWakeTest
	if test == nil {
		return nil
	}
	source, err := snapshot.readWakeSource(ctx, cluster)
	if err != nil {
		return fmt.Errorf("read run %q, from which run %q descends: %w", test.GetRun(), snapshot.origin.ID, err)
	}
	if source != nil {
		snapshot.baseline = source.baseline
	} else {
		baseline := snapshot.baseline
		baseline.runID, baseline.digest, baseline.isSubstitute = test.GetRun(), test.GetDigest(), true
	}
	wokenAgents := new(big.Int).SetBytes(test.GetWokenAgents())
	for index := range snapshot.Agents {
		switch agent := &snapshot.Agents[index]; {
		case wokenAgents.Bit(index) == 0:
		case source == nil:
			agent.Idle = &world.IdlePeriod{Wake: world.WakeOnChange} // It covers no step, and only marks the agent.
		default:
			if sourceIndex, exists := world.SortedAgents(source.Agents).FindIndex(agent.ID); exists {
				agent.Idle = source.Agents[sourceIndex].Idle
			}
		}
	}
	return nil
}

// readWakeSource returns nil if the run that originWakeTest names no longer has the states of that test.
func (snapshot *Snapshot) readWakeSource(ctx context.Context, cluster *client.Client) (*Snapshot, error) {
	test := snapshot.originWakeTest
	run, err := cluster.GetRun(ctx, api.RunReference{ID: test.GetRun()})
	if client.HasCode(err, api.CodeNotFound) {
		return nil, nil
	} else if err != nil || snapshot.step < run.FirstStep || snapshot.step > run.MinStep {
		return nil, err
	}
	source, err := ReadSnapshot(ctx, cluster, run, snapshot.step)
	if err != nil || source.baseline == nil || !bytes.Equal(source.baseline.digest, test.GetDigest()) {
		return nil, err
	}
	return source, nil
}

// WakeAgents ends the period of each agent whose first input in the fork has a new or changed neighbor.
// It returns nil if no agent of the snapshot can wake, and an error if a substitute baseline leaves a wake undecided.
func (snapshot *Snapshot) WakeAgents(rules world.Rules, agents world.SortedAgents) (*pb.WakeTest, error) {
	baseline := snapshot.baseline
	if baseline == nil {
		return nil, nil
	}
	compareNeighbors, wokenAgents := baseline.newNeighborComparison(rules, agents), new(big.Int)
	hadRemovedAgents := snapshot.originWakeTest.GetHasRemovedAgents()
	for index, agent := range slices.Backward(agents) { // The highest bit allocates the whole set.
		if !canWake(agent) {
			continue
		}
		change := compareNeighbors(world.AgentIndex(index))
		wasWoken, wakes := !agent.Idle.IsDeclared(), change.addedCount+change.changedCount > 0
		isCertain := change.changedCount > 0 || change.unknownCount > 0 && !hadRemovedAgents
		// A substitute has the cause of each earlier wake. For every other agent, it has a subset of the true baseline.
		if baseline.isSubstitute && (wasWoken && change.removedCount+change.changedCount > 0 ||
			!wasWoken && wakes && !isCertain) {
			// deploy/slurm/outstep.sbatch reads the run's id from this message.
			return nil, fmt.Errorf("whether idle agent %q wakes depends on run %q, which no longer has that step; "+
				`restore that run, fork a later step, or wake the agent with the edit {"id":%[1]q}`,
				agent.ID, baseline.runID)
		}
		if wasWoken || wakes {
			agents[index].Idle = nil
			wokenAgents.SetBit(wokenAgents, index, 1)
		}
	}
	isRemoved := func(id string) bool {
		_, exists := agents.FindIndex(id)
		return !exists
	}
	return &pb.WakeTest{
		Run: baseline.runID, Digest: baseline.digest, WokenAgents: wokenAgents.Bytes(),
		HasRemovedAgents: hadRemovedAgents || slices.ContainsFunc(baseline.ids, isRemoved),
	}, nil
}

// neighborChange counts the neighbors that are new, that have another public value, and that are gone.
// unknownCount counts the new ones that are nowhere in the baseline.
type neighborChange struct{ addedCount, changedCount, removedCount, unknownCount int }

// newNeighborComparison matches neighbors by id, since additions and removals shift the indexes.
// The result takes only agents that the baseline has.
func (baseline *wakeBaseline) newNeighborComparison(
	rules world.Rules, agents world.SortedAgents,
) func(world.AgentIndex) neighborChange {
	attributes := make([]world.Attributes, len(agents))
	positions := make([]world.Position, len(agents))
	baselineIndexes, isUnchanged := slices.Repeat([]world.AgentIndex{-1}, len(agents)), make([]bool, len(agents))
	for index, agent := range agents {
		positions[index] = agent.Position
		attributes[index] = encodeAttributes(agent.Attributes, agents)
		if baselineIndex, exists := baseline.ids.FindIndex(agent.ID); exists {
			baselineIndexes[index] = baselineIndex
			isUnchanged[index] = bytes.Equal(agent.Public, baseline.publics[baselineIndex])
		}
	}
	previousGrid := lockstep.NewGrid(baseline.rules, baseline.positions).WithAttributes(baseline.attributes)
	currentGrid := lockstep.NewGrid(rules, positions).WithAttributes(attributes)
	var previous, current []world.AgentIndex
	return func(agent world.AgentIndex) (change neighborChange) {
		previous = previousGrid.FindNeighbors(previous, baselineIndexes[agent])
		current = currentGrid.FindNeighbors(current, agent)
		for _, neighbor := range current {
			if baselineIndexes[neighbor] < 0 {
				change.unknownCount++
			}
			if _, wasNeighbor := slices.BinarySearch(previous, baselineIndexes[neighbor]); !wasNeighbor {
				change.addedCount++
			} else if !isUnchanged[neighbor] {
				change.changedCount++
			}
		}
		change.removedCount = len(previous) - (len(current) - change.addedCount)
		return change
	}
}
