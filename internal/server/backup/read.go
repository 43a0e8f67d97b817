package backup

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/storage/backupfile"
	"outstep/internal/world"
	"outstep/internal/world/settings"
)

// Reader checks that the blocks of a backup describe a possible run. The caller uses ReadIDs, ReadInputs,
// ReadCarriedMessages, ReadRecords, ReadTrailer and CheckDigest once each, in this order.
// An error wraps backupfile.ErrInvalid unless a callback returned it.
type Reader struct {
	Header *pb.BackupHeader

	readBlock func() (*pb.BackupBlock, error)
	// block is the first unconsumed block, or nil at the end.
	block *pb.BackupBlock
	cut   *cut
	// inboxes is nil without lookahead.
	inboxes *inboxTracker
	// visitSpan is set by ReadRecords.
	visitSpan func(*world.Record) error
	// digest is nil unless the run can carry messages. ReadInputs frees ids unless that or births need them.
	digest *pb.AgentsDigest
	ids    []string
}

// NewReader reads the header. readBlock returns io.EOF after the last block.
func NewReader(readBlock func() (*pb.BackupBlock, error)) (*Reader, error) {
	reader := &Reader{readBlock: readBlock}
	if err := reader.advanceBlock(); err != nil {
		return nil, err
	}
	reader.Header = reader.block.GetHeader()
	run := reader.Header.GetRun()
	spec := run.GetSpec()
	settings.RedactModel(spec.GetModel()) // An earlier release recognized fewer credentials.
	if err := cmp.Or(
		settings.ValidateRunName(run.GetName()), settings.ValidateSpec(spec),
		settings.CheckRange("min_step", reader.Header.GetMinStep(), spec.GetFirstStep(), spec.GetSteps()),
	); err != nil {
		return nil, backupfile.NewInvalidError("header: %w", err)
	}
	reader.cut = newCut(reader.Header, func(span *world.Record) error { return reader.visitSpan(span) })
	if delay := reader.cut.rules.GetMessageDelay(); delay > 0 {
		reader.inboxes = newInboxTracker(int(spec.GetAgentCount()), reader.cut.firstStep, delay)
	}
	if spec.CanCarryMessages() {
		reader.digest = pb.NewAgentsDigest(spec)
	}
	return reader, reader.advanceBlock()
}

func (reader *Reader) advanceBlock() (err error) {
	reader.block, err = reader.readBlock()
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// ReadIDs passes the run's ids to visit in chunks, with the index of the first id of each. Any inherited ids follow.
func (reader *Reader) ReadIDs(visit func(first world.AgentIndex, ids []string) error) error {
	spec := reader.Header.GetRun().GetSpec()
	count := int(spec.GetAgentCount())
	if err := reader.readIDRange(0, count, visit); err != nil {
		return err
	}
	initialIDs := reader.ids
	defer func() { reader.ids = initialIDs }()
	return reader.readIDRange(count, count+int(spec.GetInheritedIdCount()), visit)
}

func (reader *Reader) readIDRange(
	idCount, agentCount int, visit func(first world.AgentIndex, ids []string) error,
) error {
	for previousID := ""; idCount < agentCount; {
		ids := reader.block.GetIds().GetIds()
		if len(ids) == 0 || idCount+len(ids) > agentCount {
			return backupfile.NewInvalidError("found %d ids, but agent_count is %d", idCount+len(ids), agentCount)
		}
		for _, id := range ids {
			if id <= previousID || len(id) > world.MaxIDBytes {
				return backupfile.NewInvalidError("id %.140q is out of order or too long", id)
			}
			previousID = id
		}
		if err := visit(world.AgentIndex(idCount), ids); err != nil {
			return err
		}
		idCount += len(ids)
		reader.ids = append(reader.ids, ids...)
		if err := reader.advanceBlock(); err != nil {
			return err
		}
	}
	return nil
}

// ReadRecords passes each record of the cut, in stored form, and its encoding to visit, which may retain neither.
// Each agent's records are in step order.
func (reader *Reader) ReadRecords(visit func(record *world.Record, encoded []byte) error) error {
	if reader.cut.rules.HasBirths {
		return reader.readPopulation(visit)
	}
	var visitErr error
	visitRecord := func(record *world.Record, encoded []byte) error {
		if reader.digest != nil && record.Step == reader.cut.firstStep {
			reader.digest.AddAgent(reader.ids[record.Agent], record)
		}
		visitErr = visit(record, encoded)
		return visitErr
	}
	if reader.inboxes != nil {
		reader.inboxes.sortPending()
	}
	reader.visitSpan = func(span *world.Record) error { return visitRecord(span, world.AppendRecord(nil, span)) }
	for len(reader.block.GetRecords()) > 0 {
		if err := reader.decodeIntoCut(reader.block.GetRecords(), visitRecord); err != nil {
			return cmp.Or(visitErr, backupfile.NewInvalidError("%w", err))
		}
		if err := reader.advanceBlock(); err != nil {
			return err
		}
	}
	if err := reader.cut.finish(); err != nil {
		return cmp.Or(visitErr, backupfile.NewInvalidError("%w", err))
	}
	return nil
}

func (reader *Reader) decodeIntoCut(batch []byte, visit func(*world.Record, []byte) error) error {
	for record := new(world.Record); len(batch) > 0; {
		remaining, err := world.DecodeRecord(batch, record)
		if err != nil {
			return err
		}
		if err := reader.Header.GetRun().GetSpec().ValidateSections(record); err != nil {
			return err
		}
		verdict, err := reader.cut.offerRecord(record)
		if err == nil && verdict != verdictExcluded {
			err = reader.checkMessages(record)
		}
		if err == nil && verdict == verdictIncluded {
			err = visit(record, batch[:len(batch)-len(remaining)])
		} else if err == nil && verdict == verdictExcluded {
			err = fmt.Errorf("step %d of agent %d may depend on a missing step", record.Step, record.Agent)
		}
		if err != nil {
			return err
		}
		batch = remaining
	}
	return nil
}

// ReadTrailer returns the trailer, which must be the last block.
func (reader *Reader) ReadTrailer() (*pb.BackupTrailer, error) {
	trailer := reader.block.GetTrailer()
	if trailer == nil {
		return nil, backupfile.NewInvalidError("the records are not followed by the trailer")
	}
	earlier, later := reader.Header.GetRun(), trailer.GetRun()
	settings.RedactModel(later.GetSpec().GetModel())
	expectedSpec := proto.CloneOf(earlier.GetSpec())
	expectedSpec.Model, expectedSpec.ParamChanges = later.GetSpec().GetModel(), later.GetSpec().GetParamChanges()
	expectedSpec.Origin, expectedSpec.Labels = later.GetSpec().GetOrigin(), later.GetSpec().GetLabels()
	expectedSpec.MaxSkew = min(later.GetSpec().GetMaxSkew(), int32(reader.cut.rules.MaxSkew))
	expectedSpec.MinStepDuration = later.GetSpec().GetMinStepDuration()
	expectedSpec.Priority = later.GetSpec().GetPriority()
	expectedSpec.KeepHighestMaxSkew(earlier.GetSpec())
	if expectedSpec.HasBirths() {
		expectedSpec.MaxAgents = max(expectedSpec.MaxAgents, later.GetSpec().GetMaxAgents())
	}
	if later.GetName() != earlier.GetName() || !proto.Equal(later.GetSpec(), expectedSpec) {
		return nil, backupfile.NewInvalidError("the header and the trailer describe different runs")
	}
	if err := settings.ValidateSpec(later.GetSpec()); err != nil {
		return nil, backupfile.NewInvalidError("trailer: %w", err)
	}
	if err := reader.advanceBlock(); err != nil {
		return nil, err
	}
	if reader.block != nil {
		return nil, backupfile.NewInvalidError("a block follows the trailer")
	}
	return trailer, nil
}
