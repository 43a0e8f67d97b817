package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// Shard 0 stores each run's list of inputs, and three indexes of it. No key ever changes, and each is a bucket of its
// own, so a read verifies exactly the keys that it passes. These bytes follow prefixInputIndex and the run's UID.
const (
	inputsByAgent   = 1 // + length of the id (1 byte), id, step, index: empty
	inputsByRequest = 2 // + request id (little endian, so that consecutive ids are in different ranges): the index
	inputsByStep    = 3 // + step as in pb.RecipientSelection, id: empty
)

// A page of the list or of recipients ends at inputPageBytes, with keyCostBytes for each entry.
const inputPageBytes = 1 << 20

// errInputsNotApplied lets the client try again, since the coordinator names an input as soon as it proposes it.
var errInputsNotApplied = errors.New("the replica has not applied the run's latest inputs yet")

func makeInputKey(uid world.RunUID, index int32) []byte {
	return binary.BigEndian.AppendUint32(appendRunKey(nil, prefixInput, uid), uint32(index))
}

func makeInputIndexPrefix(uid world.RunUID, kind byte) []byte {
	return append(appendRunKey(nil, prefixInputIndex, uid), kind)
}

func makeAgentInputKey(uid world.RunUID, id string, input world.InputKey) []byte {
	key := append(append(makeInputIndexPrefix(uid, inputsByAgent), byte(len(id))), id...)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(key, uint32(input.Step)), uint32(input.Index))
}

func makeInputRequestKey(uid world.RunUID, requestID uint64) []byte {
	return binary.LittleEndian.AppendUint64(makeInputIndexPrefix(uid, inputsByRequest), requestID)
}

func makeRecipientKey(uid world.RunUID, step int32, id string) []byte {
	return append(binary.BigEndian.AppendUint32(makeInputIndexPrefix(uid, inputsByStep), uint32(step)), id...)
}

// hasInputIndex reports whether key ends in the index of an input, and so is written only once.
func hasInputIndex(key []byte) bool {
	return key[0] == prefixInput ||
		key[0] == prefixInputIndex && len(key) > runKeyBytes && key[runKeyBytes] == inputsByAgent
}

// getInputRangeBytes divides the largest list of inputs into at most about 2^16 ranges, or one for each agent or step.
func getInputRangeBytes(key []byte) int {
	const kindKeyBytes = runKeyBytes + 1
	switch {
	case key[0] == prefixInput:
		return runKeyBytes + 3
	case len(key) <= kindKeyBytes:
		return len(key)
	case key[runKeyBytes] == inputsByAgent:
		return kindKeyBytes + 1 + int(key[kindKeyBytes])
	case key[runKeyBytes] == inputsByRequest:
		return kindKeyBytes + 2
	}
	return kindKeyBytes + 4
}

func (store *Store) validateInputs(command *pb.PutInputs) error {
	if store.config.Shard != 0 {
		return newArgumentError("shard %d stores no inputs", store.config.Shard)
	}
	if first := int(command.GetFirstIndex()); first < 0 || first+len(command.GetInputs()) > world.MaxInputCount {
		return newArgumentError("first_index %d of %d inputs is out of range", first, len(command.GetInputs()))
	}
	for _, input := range command.GetInputs() {
		if step := input.GetStep(); step < 1 || step > world.MaxStep || len(input.GetAgent()) > world.MaxIDBytes ||
			len(input.GetBody()) > world.MaxInputBodyBytes {
			return newArgumentError("an input for step %d has an invalid step, agent or body", step)
		}
	}
	return nil
}

// putInputs counts as a record of the current generation. A shard that lacks that generation may have computed the
// input's step without it, and coordinator.CheckLineages then refuses the pair.
func (update *update) putInputs(command *pb.PutInputs) error {
	return update.modifyFence(command.GetRunUid(), func(run *run) bool {
		return run.pending.inputs.GetCount() == command.GetFirstIndex()
	}, func(run *run) (err error) {
		progress := run.editInputProgress()
		progress.MinStep, progress.Generation = command.GetMinStep(), run.pending.getGeneration()
		run.pending.lineage = markHasRecords(run.pending.lineage)
		for _, input := range command.GetInputs() {
			key, id := world.InputKey{Step: world.Step(input.GetStep()), Index: progress.Count}, input.GetAgent()
			dueStep := max(input.GetStep(), int32(run.firstStep)+1)
			progress.Count, progress.HighestStep = progress.Count+1, max(progress.HighestStep, dueStep)
			err = errors.Join(err, writeMessage(update.batch, makeInputKey(run.uid, key.Index), input),
				update.batch.Set(makeAgentInputKey(run.uid, id, key), nil, nil),
				update.batch.Set(makeRecipientKey(run.uid, dueStep, id), nil, nil))
			if input.RequestId != nil {
				err = errors.Join(err, writeValue(update.batch, makeInputRequestKey(run.uid, input.GetRequestId()),
					binary.BigEndian.AppendUint32(nil, uint32(key.Index))))
			}
		}
		return err
	})
}

// editInputProgress replaces the pending progress, which readers may share, by a copy.
func (run *run) editInputProgress() *pb.InputProgress {
	run.pending.inputs = cmp.Or(proto.CloneOf(run.pending.inputs), new(pb.InputProgress))
	return run.pending.inputs
}

// ReadInputs answers request from the local state. The caller decides whether that needs a quorum check.
func (store *Store) ReadInputs(request *pb.ReadInputsRequest) (*pb.ExternalInputList, error) {
	reader := &inputReader{uid: world.RunUID(request.GetRunUid())}
	err := store.useRun(reader.uid, func(run *run) error {
		err := store.callLocked(func() error {
			reader.list = &pb.ExternalInputList{TotalCount: run.published.progress.GetInputs().GetCount()}
			if request.GetGeneration() == 0 {
				return nil
			}
			return run.published.checkGeneration(request.GetGeneration())
		})
		if err != nil {
			return err
		} else if reader.list.TotalCount < request.GetMinCount() {
			return errInputsNotApplied
		}
		return store.readRun(run, noSteps, func(*pebble.DB) error {
			return store.useBucketReader(nil, func(buckets *bucketReader) error {
				reader.buckets = buckets
				return reader.readSelection(request)
			})
		})
	})
	return reader.list, err
}

type inputReader struct {
	uid       world.RunUID
	buckets   *bucketReader
	list      *pb.ExternalInputList
	pageBytes int
}

func (reader *inputReader) readSelection(request *pb.ReadInputsRequest) error {
	switch selection := request.GetSelection().(type) {
	case *pb.ReadInputsRequest_FirstIndex:
		return reader.readRange(max(selection.FirstIndex, 0), reader.list.TotalCount, reader.hasRoom)
	case *pb.ReadInputsRequest_RequestId:
		return reader.readRequest(selection.RequestId)
	case *pb.ReadInputsRequest_Due:
		return reader.readDue(selection.Due)
	case *pb.ReadInputsRequest_Recipients:
		return reader.readRecipients(selection.Recipients)
	}
	return newArgumentError("the selection of inputs is missing or unknown")
}

var errPageEnd = errors.New("the page is complete")

// visitKeys passes the verified keys in [start, end) to visit, until that returns false. It reuses the arguments.
func (reader *inputReader) visitKeys(start, end []byte, visit func(key, payload []byte) bool) error {
	if bytes.Compare(start, end) >= 0 {
		return nil
	}
	var payload []byte
	reader.buckets.onValue = func(_, value []byte) error {
		payload = append(payload[:0], value...)
		return nil
	}
	passed := pebble.KeyRange{Start: start, End: end}
	err := reader.buckets.visitBuckets(passed, func(bucket *bucketState) error {
		if err := bucket.getMismatch(); err != nil || visit(bucket.name, payload) {
			return err
		}
		passed.End = makeNextKey(bucket.name)
		return errPageEnd
	})
	if err != nil && !errors.Is(err, errPageEnd) {
		return err
	}
	return reader.buckets.store.verifyRangeTotals(passed)
}

func (reader *inputReader) hasRoom(entryBytes int) bool {
	reader.list.IsTruncated = reader.pageBytes >= inputPageBytes
	reader.pageBytes += entryBytes + keyCostBytes
	return !reader.list.IsTruncated
}

// readRange appends the inputs from first to end, exclusive.
func (reader *inputReader) readRange(first, end int32, hasRoom func(entryBytes int) bool) error {
	var decodeErr error
	next, list := first, reader.list
	startKey, endKey := makeInputKey(reader.uid, first), makeInputKey(reader.uid, end)
	err := reader.visitKeys(startKey, endKey, func(key, value []byte) bool {
		if int32(binary.BigEndian.Uint32(key[runKeyBytes:])) != next || !hasRoom(len(value)) {
			return false
		}
		input := new(pb.ExternalInput)
		decodeErr = proto.Unmarshal(value, input)
		input.Index, next, list.Inputs = next, next+1, append(list.Inputs, input)
		return decodeErr == nil
	})
	if err = cmp.Or(err, decodeErr); err == nil && next < end && !list.IsTruncated {
		return newGapError(makeInputKey(reader.uid, next), "input %d of run %s is missing", next, reader.uid)
	}
	return err
}

func (reader *inputReader) readInput(index int32) error {
	return reader.readRange(index, index+1, func(int) bool { return true })
}

func (reader *inputReader) readRequest(requestID uint64) error {
	index, key := int32(-1), makeInputRequestKey(reader.uid, requestID)
	err := reader.visitKeys(key, makeNextKey(key), func(_, value []byte) bool {
		index = int32(binary.BigEndian.Uint32(value))
		return false
	})
	if err != nil || index < 0 {
		return err
	}
	return reader.readInput(index)
}

func (reader *inputReader) readDue(selection *pb.DueInputSelection) error {
	const limit = world.MaxDueInputCount + 1
	cursor, end := selection.GetCursor().Convert(), world.InputKey{Step: world.Step(selection.GetStep()) + 1}
	if id := selection.GetAgent(); id == "" || len(id) > world.MaxIDBytes ||
		min(cursor.Step, cursor.BirthStep, world.Step(cursor.Index), end.Step) < 0 {
		return newArgumentError("the selection %v has an invalid id or a negative number", selection)
	}
	var due []world.InputKey
	appendKeys := func(id string, first world.InputKey) error {
		endCount := len(due) + limit
		return reader.visitKeys(makeAgentInputKey(reader.uid, id, first), makeAgentInputKey(reader.uid, id, end),
			func(key, _ []byte) bool {
				numbers := binary.BigEndian.Uint64(key[len(key)-8:])
				due = append(due, world.InputKey{Step: world.Step(numbers >> 32), Index: int32(numbers)})
				return len(due) < endCount
			})
	}
	firstShared := cursor.InputKey
	if firstShared.Step <= cursor.BirthStep {
		firstShared = world.InputKey{Step: cursor.BirthStep + 1}
	}
	err := cmp.Or(appendKeys(selection.GetAgent(), cursor.InputKey), appendKeys("", firstShared))
	slices.SortFunc(due, world.InputKey.Compare)
	for index := 0; index < min(len(due), limit) && err == nil; index++ {
		err = reader.readInput(due[index].Index)
	}
	return err
}

func (reader *inputReader) readRecipients(selection *pb.RecipientSelection) error {
	if min(selection.GetFirstStep(), selection.GetLastStep()) < 0 {
		return newArgumentError("the selection %v has a negative step", selection)
	}
	const stepOffset = runKeyBytes + 1
	start := makeRecipientKey(reader.uid, selection.GetFirstStep(), selection.GetFirstAgent())
	end := makeRecipientKey(reader.uid, selection.GetLastStep()+1, "")
	return reader.visitKeys(start, end, func(key, _ []byte) bool {
		if !reader.hasRoom(len(key)) {
			return false
		}
		reader.list.Inputs = append(reader.list.Inputs, &pb.ExternalInput{
			Step: int32(binary.BigEndian.Uint32(key[stepOffset:])), Agent: string(key[stepOffset+4:]),
		})
		return true
	})
}
