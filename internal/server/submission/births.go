package submission

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"outstep/internal/pb"
	"outstep/internal/server/backup"
	"outstep/internal/world"
)

// initialNames checks the ids in the initial states of a run with births. It stays empty for another run.
type initialNames struct {
	ids, inherited world.AgentIDs
	followed       map[string]struct{}
}

// addAgent takes the agents in id order.
func (names *initialNames) addAgent(spec *pb.RunSpec, initial *pb.InitialAgent) error {
	if initial.GetIsRemoved() && (!spec.HasBirths() || initial.GetIdleSteps() > 0) {
		return errors.New("is_removed needs max_agents, and excludes idle_steps")
	}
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

// addInherited takes the inherited ids in order, after the last agent.
func (names *initialNames) addInherited(spec *pb.RunSpec, ids []string) error {
	for _, id := range ids {
		count := len(names.inherited)
		switch _, isInitial := names.ids.FindIndex(id); {
		case len(names.ids) < int(spec.GetAgentCount()) || count == int(spec.GetInheritedIdCount()):
			return errors.New("must follow the last agent, and number inherited_id_count")
		case isInitial || id == "" || len(id) > world.MaxIDBytes || count > 0 && id <= names.inherited[count-1]:
			return fmt.Errorf("id %.140q is out of order, too long, or that of an agent", id)
		case spec.CouldSpawn(id):
			return fmt.Errorf("a child of a later step could get the id %q, so the fork must keep that agent", id)
		}
		names.inherited = append(names.inherited, id)
	}
	return nil
}

// buildIDsCommand stages ids on shard 0, from the index first.
func buildIDsCommand(entry *pb.Run, shard, first int, ids []string) *pb.Command {
	if shard != 0 {
		return nil
	}
	return wrapStage(&pb.StageAgents{Batch: &pb.RecordBatch{RunUid: entry.GetUid()}, FirstAgent: int32(first),
		Ids: ids})
}

func (names *initialNames) checkComplete(spec *pb.RunSpec) error {
	if count := spec.GetInheritedIdCount(); len(names.inherited) != int(count) {
		return fmt.Errorf("received %d inherited ids, but inherited_id_count is %d", len(names.inherited), count)
	}
	for id := range names.followed {
		_, isInherited := names.inherited.FindIndex(id)
		if _, exists := names.ids.FindIndex(id); !exists && !isInherited {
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
	minStep world.Step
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
	if queue := allocator.vacancies[shard]; len(queue) > 0 &&
		queue[0].Step+minVacantStepCount <= min(record.Step-1, allocator.minStep) {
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
		vacancies: make([][]world.AgentStep, stager.shardCount), minStep: world.Step(reader.Header.GetMinStep()),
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
