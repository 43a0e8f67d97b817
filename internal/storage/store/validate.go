package store

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/storage/datadir"
	"outstep/internal/world"
	"outstep/internal/world/delta"
)

// MaxCommandBytes keeps every log entry small enough to replicate in one message.
const MaxCommandBytes = 64 << 20

func newArgumentError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrInvalidArgument, fmt.Sprintf(format, arguments...))
}

// ValidateCommand returns ErrInvalidArgument for a command that must not enter
// the shard's log, where it would stop every replica or be dropped unnoticed.
func (store *Store) ValidateCommand(command *pb.Command) error {
	if size := proto.Size(command); size > MaxCommandBytes {
		return newArgumentError("command has %d bytes, above the limit of %d", size, MaxCommandBytes)
	}
	switch kind := command.GetKind().(type) {
	case *pb.Command_SaveRecords:
		for _, batch := range kind.SaveRecords.GetBatches() {
			if err := store.validateBatch(batch); err != nil {
				return err
			}
		}
	case *pb.Command_StageAgents:
		if first := kind.StageAgents.GetFirstAgent(); first < 0 {
			return newArgumentError("first_agent %d is negative", first)
		}
		return errors.Join(store.validateCarriedMessages(kind.StageAgents.GetCarriedMessages()),
			store.validateBatch(kind.StageAgents.GetBatch()))
	case *pb.Command_CreateRun:
		return validateDefinition(kind.CreateRun)
	case *pb.Command_OpenRun:
		return errors.Join(validateGeneration(kind.OpenRun.GetGeneration()),
			layout{}.validateSteps(0, world.Step(kind.OpenRun.GetLastStep())))
	case *pb.Command_RewindRun:
		return store.validateRewind(kind.RewindRun)
	case *pb.Command_PutRun, *pb.Command_PutLedger, *pb.Command_PutRoster, *pb.Command_PutClusterMap,
		*pb.Command_PutToken, *pb.Command_RevokeToken:
		if store.config.Shard != 0 {
			return newArgumentError("shard %d stores no catalog, roster or cluster map", store.config.Shard)
		}
	case *pb.Command_PutInputs:
		return store.validateInputs(kind.PutInputs)
	case *pb.Command_PutReuseStep:
		return validateGeneration(&pb.Generation{Id: kind.PutReuseStep.GetGeneration()})
	case *pb.Command_CloseRun:
		return validateGeneration(&pb.Generation{Id: kind.CloseRun.GetGeneration()})
	case *pb.Command_PutReopenings:
		return validateGeneration(&pb.Generation{Id: kind.PutReopenings.GetGeneration()})
	case *pb.Command_DropRun, *pb.Command_SumDigests, *pb.Command_ConfirmDigests:
	default:
		return newArgumentError("command kind is missing or unknown")
	}
	return nil
}

// validateRewind also returns datadir.ErrCorrupt, unless this replica can read the keys that the rewind reads.
// If none could, all would halt at the command.
func (store *Store) validateRewind(rewind *pb.RewindRun) error {
	generation := rewind.GetGeneration()
	if id := generation.GetId(); id == rewind.GetPreviousGeneration() {
		return newArgumentError("generation %016x of a rewind equals previous_generation", id)
	}
	if err := validateGeneration(generation); err != nil {
		return err
	}
	uid, keptStep := world.RunUID(rewind.GetRunUid()), world.Step(generation.GetMinStep())
	_, err := store.GetProgressUpTo(uid, keptStep)
	if err == nil {
		err = store.useDatabase(func(database *pebble.DB) error {
			_, err := listMessageRangesAbove(database, uid, keptStep)
			return err
		})
	}
	if errors.Is(err, datadir.ErrCorrupt) {
		return err
	}
	return nil
}

func validateDefinition(definition *pb.CreateRun) error {
	if count := definition.GetAgentCount(); count < 1 || count > world.MaxAgentCount {
		return newArgumentError("agent_count %d is outside 1 to %d", count, world.MaxAgentCount)
	}
	first, last := world.Step(definition.GetFirstStep()), world.Step(definition.GetLastStep())
	return layout{}.validateSteps(first, last)
}

func validateGeneration(generation *pb.Generation) error {
	if generation.GetId() == 0 {
		return newArgumentError("generation.id is 0")
	}
	if step := generation.GetMinStep(); step < 0 || step > world.MaxStep {
		return newArgumentError("generation.min_step %d is outside 0 to %d", step, world.MaxStep)
	}
	return nil
}

func (store *Store) validateBatch(batch *pb.RecordBatch) error {
	// For a run that does not exist yet, Apply repeats the check of the references.
	layout := layout{shard: store.config.Shard, shardCount: store.config.ShardCount, agentCount: world.MaxAgentCount}
	err := ignoreMissingRun(store.useRun(world.RunUID(batch.GetRunUid()), func(run *run) error {
		layout = run.layout
		return nil
	}))
	if err == nil {
		err = decodeRecords(batch.GetRecords(), func(record *world.Record, _ []byte) error {
			return layout.validateRecord(record)
		})
	}
	if err == nil && layout.hasBirths {
		err = decodeFamilies(batch.GetRecords(), func(parent *world.Record, _ []byte, children []world.Record) error {
			return layout.validateChildren(parent, children)
		})
	}
	if errors.Is(err, world.ErrMalformedRecord) {
		return newArgumentError("%v", err)
	}
	return err
}

func (layout layout) validateRecord(record *world.Record) error {
	if owner := record.Agent.GetShard(layout.shardCount); owner != layout.shard {
		return newArgumentError("agent %d belongs to shard %d, not to shard %d", record.Agent, owner, layout.shard)
	}
	if err := cmp.Or(record.ValidateStored(layout.firstStep), record.ValidateSections(layout.agentCount)); err != nil {
		return newArgumentError("%v", err)
	}
	if record.IsSpan() && layout.hasStep(record.Step) && !layout.hasStep(record.GetLastStep()) {
		return newArgumentError("a span of agent %d ends at step %d, above last_step %d",
			record.Agent, record.GetLastStep(), layout.lastStep)
	}
	if record.PrivateDelta.Bytes != nil {
		// Only a read finds a well-formed delta that does not fit its base, or a wrong frame: see ErrUnresolvable.
		if _, err := delta.Apply(nil, nil, record.PrivateDelta.Bytes); errors.Is(err, delta.ErrMalformed) {
			return newArgumentError("step %d of agent %d has a %v", record.Step, record.Agent, err)
		}
	}
	return nil
}
