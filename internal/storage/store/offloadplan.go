package store

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/world"
)

const (
	// A command takes no further record at offloadCommandBytes, and no further step at maxDeletedStepCount.
	offloadCommandBytes = 1 << 20
	maxDeletedStepCount = 1024
	// A step whose kept records exceed maxReplacedBytes stays whole, since one command must replace it.
	maxReplacedBytes = 16 << 20
	// agentsPerRead bounds the time for which the plan holds an iterator.
	agentsPerRead = 256
)

var errOffloadOvertaken = fmt.Errorf("%w: the run has changed during the offload", ErrSealed)

// offloadPlan moves a shard to a target by commands, after each of which every read is still correct.
type offloadPlan struct {
	store   *Store
	run     *run
	propose func(*pb.Command) error
	// command is the next one. Its Offload is the state that it leaves.
	command *pb.OffloadRecords
	// agents has each index that the shard has used.
	agents []world.AgentIndex
}

// Offload requires that the archive's records were compared with the shard's. propose returns once this store has
// applied the command. After an error, another call continues.
func (store *Store) Offload(request *pb.OffloadRequest, propose func(*pb.Command) error) error {
	if store.IsMigrating() { // Another replica may still derive the digests of its messages from its records.
		return errors.New("the replicas have not compared their digests since the upgrade")
	}
	return store.useRunWithClocks(world.RunUID(request.GetRun().GetRunUid()), func(run *run) error {
		current := cmp.Or(run.offload.Load(), new(pb.Offload))
		plan := &offloadPlan{store: store, run: run, propose: propose, command: &pb.OffloadRecords{
			RunUid: uint64(run.uid), Generation: request.GetGeneration(), ReopeningNumber: request.GetReopeningNumber(),
			PreviousVersion: current.GetVersion(), Offload: proto.CloneOf(current),
		}}
		store.mutex.Lock()
		for index := range max(run.getLocalAgentCount(), len(run.published.clocks)) {
			plan.agents = append(plan.agents, world.AgentIndex(index*run.shardCount+run.shard))
		}
		store.mutex.Unlock()
		return plan.reachTarget(request.GetTarget())
	})
}

func (plan *offloadPlan) reachTarget(target *pb.Offload) (err error) {
	state, end := plan.command.GetOffload(), world.Step(target.GetEndStep())
	state.IsSettled = false
	if err := plan.restoreSteps(max(end, plan.run.firstStep), world.Step(state.GetEndStep())); err != nil {
		return err
	}
	var sources map[world.Step][]world.AgentIndex
	if target.GetKeepsSources() && end > 0 {
		if sources, err = plan.restoreSources(end); err != nil {
			return err
		}
	}
	// A reader must find the restored records before it sees a lower end.
	if err := plan.flushCommand(); err != nil {
		return err
	}
	if int32(end) > state.GetEndStep() {
		state.ArchiveUrl, state.ManifestKey = target.GetArchiveUrl(), target.GetManifestKey()
	}
	state.EndStep, state.KeepsSources = int32(end), target.GetKeepsSources()
	state.HighestEndStep = max(state.GetHighestEndStep(), state.GetEndStep())
	if err := plan.deleteSteps(end, sources); err != nil {
		return err
	}
	state.IsSettled = true
	return plan.sendCommand()
}

func (plan *offloadPlan) sendCommand() error {
	command := plan.command
	command.Offload.Version = rand.Uint64()
	err := plan.propose(&pb.Command{Kind: &pb.Command_OffloadRecords{OffloadRecords: proto.CloneOf(command)}})
	if err == nil && plan.run.offload.Load().GetVersion() != command.Offload.Version {
		err = errOffloadOvertaken
	}
	command.PreviousVersion, command.Records = command.Offload.Version, nil
	command.FirstDeletedStep, command.EndDeletedStep = 0, 0
	return err
}

// flushCommand does nothing if the command would change no record.
func (plan *offloadPlan) flushCommand() error {
	if len(plan.command.GetRecords()) == 0 && plan.command.GetEndDeletedStep() == 0 {
		return nil
	}
	return plan.sendCommand()
}

func (plan *offloadPlan) useReader(lastStep world.Step, read func(*recordReader) error) error {
	return plan.store.useReader(plan.run, world.AgentStep{Step: lastStep + 1}, false, read)
}

// addRecords adds the records of agents at step that the store lacks, in as many commands as necessary.
func (plan *offloadPlan) addRecords(step world.Step, agents []world.AgentIndex) (err error) {
	for command := plan.command; len(agents) > 0 && err == nil; {
		err = plan.useReader(step, func(reader *recordReader) error {
			for range min(len(agents), agentsPerRead) {
				if len(command.Records) >= offloadCommandBytes {
					break
				}
				key := world.AgentStep{Step: step, Agent: agents[0]}
				if agents = agents[1:]; !reader.records.findStep(key) {
					encoded, err := reader.findEncoded(key)
					if err != nil {
						return err
					}
					command.Records = append(command.Records, encoded...)
				}
			}
			return nil
		})
		if err == nil && len(command.Records) >= offloadCommandBytes {
			err = plan.sendCommand()
		}
	}
	return err
}

// restoreSteps first deletes the cached records of the steps, whose spans may overlap the archive's.
func (plan *offloadPlan) restoreSteps(first, end world.Step) error {
	if first >= end {
		return nil
	}
	plan.command.FirstDeletedStep, plan.command.EndDeletedStep = int32(first), int32(end)
	err := plan.sendCommand()
	for step := first; step < end && err == nil; step++ {
		err = plan.addRecords(step, plan.agents)
	}
	return err
}

// restoreSources returns the records below end that the later ones refer to, by step. Those are the ones that the state
// at end needs, because a later step refers to the same records or to newer ones. Each living agent has a key there.
func (plan *offloadPlan) restoreSources(end world.Step) (map[world.Step][]world.AgentIndex, error) {
	var keys []world.AgentStep
	for agents := range slices.Chunk(plan.agents, agentsPerRead) {
		if err := plan.useReader(end, func(reader *recordReader) error {
			return reader.visitReferences(end, agents, func(record *world.Record) {
				if record.Step < end && !record.IsSpan() {
					keys = append(keys, record.AgentStep)
				}
			})
		}); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(keys, world.AgentStep.Compare)
	sources, steps := map[world.Step][]world.AgentIndex{}, []world.Step(nil)
	for _, key := range slices.Compact(keys) {
		sources[key.Step], steps = append(sources[key.Step], key.Agent), append(steps, key.Step)
	}
	for _, step := range slices.Compact(steps) {
		if err := plan.addRecords(step, sources[step]); err != nil {
			return nil, err
		}
	}
	return sources, nil
}

// visitReferences visits every record that a read of agents at step needs, some of them twice.
func (reader *recordReader) visitReferences(
	step world.Step, agents []world.AgentIndex, visit func(*world.Record),
) error {
	var lookups []lookup
	for _, agent := range agents {
		key := world.AgentStep{Step: step, Agent: agent}
		if encoded, err := reader.findEncoded(key); err != nil {
			return err
		} else if encoded != nil || !reader.run.hasBirths {
			lookups = append(lookups, newLookup(0, key))
		}
	}
	return cmp.Or(reader.visitSources(slices.Clone(lookups), func(_ int, source *world.Record) error {
		visit(source)
		return nil
	}), reader.visitRecords(lookups, func(_ int, record *world.Record) (world.Step, error) {
		if visit(record); record.Compressed.DeltaBytes > 0 {
			if err := reader.decompressRecord(); err != nil {
				return noStep, err
			}
		}
		return getPrivateReference(record), nil
	}))
}

// deleteSteps replaces a step by its sources only if those are at most half of its records, so a source is copied less
// than once on average.
func (plan *offloadPlan) deleteSteps(end world.Step, sources map[world.Step][]world.AgentIndex) error {
	var steps []world.Step
	isReplaceable := map[world.Step]bool{}
	if err := plan.store.readRun(plan.run, end, func(database *pebble.DB) error {
		keys := makeDigestRange(makeWholeStepRange(prefixRecord, plan.run.uid, 0, max(end-1, 0)))
		return iterateRange(database, keys, func(iterator *pebble.Iterator) error {
			stored, err := readDigest(iterator)
			step := decodeStep(iterator.Key())
			steps, isReplaceable[step] = append(steps, step), step < end && 2*len(sources[step]) <= int(stored.keyCount)
			return err
		})
	}); err != nil {
		return err
	}
	for index, step := range steps {
		var records []byte
		var err error
		if isReplaceable[step] {
			records, err = plan.readRecords(step, sources[step])
		}
		command, isReplaced := plan.command, err == nil && isReplaceable[step] && len(records) <= maxReplacedBytes
		if isReplaced && command.GetEndDeletedStep() == 0 {
			command.FirstDeletedStep = int32(step)
		}
		if isReplaced {
			command.EndDeletedStep, command.Records = int32(step+1), append(command.Records, records...)
		}
		isFull := len(command.Records) >= offloadCommandBytes || (index+1)%maxDeletedStepCount == 0
		if err == nil && (!isReplaced || isFull) {
			err = plan.flushCommand()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readRecords stops above maxReplacedBytes.
func (plan *offloadPlan) readRecords(step world.Step, agents []world.AgentIndex) (records []byte, err error) {
	if len(agents) == 0 {
		return nil, nil
	}
	err = plan.useReader(step, func(reader *recordReader) error {
		for index := 0; index < len(agents) && len(records) <= maxReplacedBytes; index++ {
			encoded, err := reader.findEncoded(world.AgentStep{Step: step, Agent: agents[index]})
			if err != nil {
				return err
			}
			records = append(records, encoded...)
		}
		return nil
	})
	return records, err
}
