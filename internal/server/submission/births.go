package submission

import (
	"cmp"
	"fmt"
	"slices"

	"outstep/internal/pb"
	"outstep/internal/server/backup"
	"outstep/internal/world"
)

// initialNames checks the ids in the initial states of a run with births. It stays empty for another run.
type initialNames struct {
	ids      world.AgentIDs
	followed map[string]struct{}
}

// addAgent takes the agents in id order.
func (names *initialNames) addAgent(spec *pb.RunSpec, initial *pb.InitialAgent) error {
	if !spec.HasBirths() {
		return nil
	}
	if names.followed == nil {
		names.followed = map[string]struct{}{}
	}
	names.ids = append(names.ids, initial.GetId())
	_, follows, _ := world.Attributes(initial.GetAttributes()).Split()
	for id := range follows.IDs() {
		names.followed[string(id)] = struct{}{}
	}
	if spec.CouldSpawn(initial.GetId()) && !spec.GetHasInitialChildIds() {
		return fmt.Errorf("a child could get the id %q, but has_initial_child_ids is not set", initial.GetId())
	}
	return nil
}

func (names *initialNames) checkFollowed() error {
	for id := range names.followed {
		if _, exists := names.ids.FindIndex(id); !exists {
			return fmt.Errorf("follows lists %q, which is not the id of an agent", id)
		}
	}
	return nil
}

// canChangeMaxAgents reports whether a resubmission raises max_agents. It can neither be added nor lowered.
func canChangeMaxAgents(saved, submitted *pb.RunSpec) bool {
	return saved.HasBirths() && submitted.GetMaxAgents() > saved.GetMaxAgents()
}

// minVacantStepCount separates the last step of an index's agent from the first step of its next. A running
// coordinator permits no earlier reuse, and a load takes one for the sign of a rollback.
const minVacantStepCount = 2

// indexAllocator gives the agents of a backup the indexes of this cluster. It chooses as a shard does: a child takes
// the vacant index of its parent's shard with the lowest last step, and then the lowest number, or else a new one.
type indexAllocator struct {
	indexes map[string]world.AgentIndex
	// nextIndexes and vacancies are indexed by shard.
	nextIndexes []world.AgentIndex
	vacancies   [][]world.AgentStep
}

func (allocator *indexAllocator) assignIndex(record *world.Record, isInitial bool) {
	shardCount := len(allocator.nextIndexes)
	if !isInitial && !record.IsBirth() {
		record.Agent = allocator.indexes[string(record.ID)]
		return
	}
	shard := allocator.indexes[string(record.Parent)].GetShard(shardCount)
	if isInitial {
		shard = record.Agent.GetShard(shardCount)
	}
	if queue := allocator.vacancies[shard]; len(queue) > 0 && queue[0].Step+minVacantStepCount < record.Step {
		record.Agent, allocator.vacancies[shard] = queue[0].Agent, queue[1:]
	} else {
		record.Agent = world.AgentIndex(shard) + allocator.nextIndexes[shard]
		allocator.nextIndexes[shard] += world.AgentIndex(shardCount)
	}
	allocator.indexes[string(record.ID)] = record.Agent
}

// addPopulation stages the records of a run with births. Each shard gets them in one sequence, with the removals at the
// end of their step, so that a parent is living when its children arrive.
func (stager *recordStager) addPopulation(reader *backup.Reader) error {
	stager.stripeAgents = world.MaxAgentCount
	allocator := &indexAllocator{
		indexes: map[string]world.AgentIndex{}, nextIndexes: make([]world.AgentIndex, stager.shardCount),
		vacancies: make([][]world.AgentStep, stager.shardCount),
	}
	var removals []world.Record
	var encoded []byte
	stageRemovals := func() (err error) {
		slices.SortFunc(removals, func(a, b world.Record) int { return cmp.Compare(a.Agent, b.Agent) })
		for index := 0; err == nil && index < len(removals); index++ {
			record := &removals[index]
			shard := record.Agent.GetShard(stager.shardCount)
			allocator.vacancies[shard] = append(allocator.vacancies[shard], record.AgentStep)
			delete(allocator.indexes, string(record.ID))
			encoded = world.AppendRecord(encoded[:0], record)
			err = stager.addRecord(record, encoded)
		}
		removals = nil
		return err
	}
	firstStep := world.Step(reader.Header.GetRun().GetSpec().GetFirstStep())
	err := reader.ReadRecords(func(record *world.Record, _ []byte) error {
		if len(removals) > 0 && removals[0].Step < record.Step {
			if err := stageRemovals(); err != nil {
				return err
			}
		}
		if allocator.assignIndex(record, record.Step == firstStep); record.IsRemoved {
			removals = append(removals, record.Clone())
			return nil
		}
		encoded = world.AppendRecord(encoded[:0], record)
		return stager.addRecord(record, encoded)
	})
	if err != nil {
		return err
	}
	return stageRemovals()
}
