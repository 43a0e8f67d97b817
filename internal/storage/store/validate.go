package store

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// MaxCommandBytes keeps every log entry small enough to replicate in one message.
const MaxCommandBytes = 64 << 20

// ValidateCommand returns ErrInvalidArgument for a command that must not enter
// the shard's log, where it would stop every replica or be dropped unnoticed.
func ValidateCommand(command *pb.Command, shard, shardCount int) error {
	if size := proto.Size(command); size > MaxCommandBytes {
		return fmt.Errorf("%w: command has %d bytes, above the limit of %d", ErrInvalidArgument, size, MaxCommandBytes)
	}
	var err error
	switch kind := command.GetKind().(type) {
	case *pb.Command_SaveRecords:
		for _, batch := range kind.SaveRecords.GetBatches() {
			if err = validateRecords(batch, shard, shardCount); err != nil {
				break
			}
		}
	case *pb.Command_StageAgents:
		if err = validateRecords(kind.StageAgents.GetBatch(), shard, shardCount); kind.StageAgents.GetFirstAgent() < 0 {
			err = fmt.Errorf("first_agent %d is negative", kind.StageAgents.GetFirstAgent())
		}
	case *pb.Command_CreateRun:
		err = validateDefinition(kind.CreateRun)
	case *pb.Command_PutRun, *pb.Command_PutRoster:
		if shard != 0 {
			err = fmt.Errorf("shard %d stores neither the catalog nor the roster", shard)
		}
	case *pb.Command_DropRun:
	default:
		err = errors.New("command kind is missing or unknown")
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	return nil
}

func validateDefinition(definition *pb.CreateRun) error {
	if count := definition.GetAgentCount(); count < 1 || count > world.MaxAgentCount {
		return fmt.Errorf("agent_count %d is outside 1 to %d", count, world.MaxAgentCount)
	}
	if first, last := definition.GetFirstStep(), definition.GetLastStep(); first < 0 || first > last || last > world.MaxStep {
		return fmt.Errorf("steps %d to %d are not a range within 0 to %d", first, last, world.MaxStep)
	}
	return nil
}

func validateRecords(batch *pb.RecordBatch, shard, shardCount int) error {
	return decodeRecords(batch.GetRecords(), func(record *world.Record, _ []byte) error {
		if owner := record.Agent.GetShard(shardCount); owner != shard {
			return fmt.Errorf("agent %d belongs to shard %d, not to shard %d", record.Agent, owner, shard)
		}
		if len(record.Public.Bytes) > world.MaxPublicBytes || len(record.Private.Bytes) > world.MaxPrivateBytes ||
			len(record.Output) > world.MaxOutputBytes {
			return fmt.Errorf("step %d of agent %d has an oversized value", record.Step, record.Agent)
		}
		return nil
	})
}
