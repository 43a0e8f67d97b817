package reuse

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/world"
)

const (
	// noAgent is the origin's index of an agent that the fork has added.
	noAgent world.AgentIndex = -1
	// The memory that a frame takes for each agent, and for each call apart from its values.
	frameAgentBytes, frameCallBytes = 32, 192
)

var errScanStopped = errors.New("the window needs no further record")

// window holds the origin's calls, with their inputs, for the steps above lowestClock and up to lastStep.
type window struct {
	history *history
	rules   world.Rules
	// originAgents is indexed by the fork's agents, unless the fork has births.
	originAgents       []world.AgentIndex
	originIDs, forkIDs world.AgentIDs
	originFirstStep    world.Step
	// isFalseBounce is keyed by the body of the bounce of a message to each agent that the fork has added.
	isFalseBounce map[string]bool
	// recipientIDs is nil unless the origin has births. It has those of the messages of each step that was read, from
	// firstRecipientStep on.
	recipientIDs       map[world.Step]map[string]bool
	firstRecipientStep world.Step

	// All scans continue one stream that begins at firstStep, and whose records up to lastStep have been read.
	firstStep, lastStep, lowestClock world.Step
	cursors                          []cursor
	// frames is keyed by the step of their calls. A step at which no record begins has none.
	frames          map[world.Step]*frame
	bytes, maxBytes int
}

// cursor is an agent's state at one step of its latest record.
type cursor struct {
	step, clock     world.Step
	position        world.Position
	path            world.Path
	public, private *version
	attributes      world.Attributes
	inboxCursor     world.MessageKey
	mayTravel       bool
	// These two are set only in an origin with births, where an index passes from one agent to another.
	id        string
	isRemoved bool
}

// call is a step of the origin that is not idle.
type call struct {
	inputPrivate *version
	inboxCursor  world.MessageKey
	// public and private are the results.
	public, private *version
	storedRecord
}

type storedRecord struct {
	agent world.AgentIndex
	// encoded is nil if it exceeded the window's memory limit.
	encoded []byte
}

func newWindow(batch *coordinator.LookupBatch, originIDs []string, maxBytes int) *window {
	spec := batch.Origin.GetSpec()
	firstStep := max(batch.LowestClock, world.Step(spec.GetFirstStep()))
	window := &window{
		rules: spec.GetRules(), originAgents: slices.Repeat([]world.AgentIndex{noAgent}, len(batch.IDs)),
		firstStep: firstStep, lastStep: firstStep - 1, lowestClock: firstStep,
		cursors: make([]cursor, len(originIDs)), frames: map[world.Step]*frame{}, maxBytes: maxBytes,
		originIDs: originIDs, forkIDs: batch.IDs, originFirstStep: world.Step(spec.GetFirstStep()),
		isFalseBounce: map[string]bool{},
	}
	if spec.HasBirths() {
		window.recipientIDs, window.firstRecipientStep = map[world.Step]map[string]bool{}, firstStep+1
	}
	for agent, id := range batch.IDs {
		if index, exists := slices.BinarySearch(originIDs, id); exists {
			window.originAgents[agent] = world.AgentIndex(index)
		} else if spec.GetModel().GetOpenai().GetMaxMessages() > 0 {
			window.isFalseBounce[string(world.BuildBounceBody(id))] = true
		}
	}
	return window
}

// isFull is false until the window covers the slowest agent's next step, so the fork always advances.
func (window *window) isFull() bool {
	return window.bytes >= window.maxBytes && window.lastStep > window.lowestClock
}

func (window *window) dropFrames(lowestClock world.Step) {
	window.lowestClock = max(window.lowestClock, lowestClock)
	for step, dropped := range window.frames {
		if step <= lowestClock {
			window.bytes -= dropped.bytes
			delete(window.frames, step)
		}
	}
	window.dropRecipients()
}

// readSteps raises lastStep to targetStep, or until the window is full.
func (window *window) readSteps(ctx context.Context, reader Reader, origin *pb.Run, targetStep world.Step) error {
	// The selection is the same each time, so that no span is cut or repeated between two scans.
	request := &api.ScanRequest{ResumeStep: window.lastStep + 1, Selection: api.Selection{
		FirstStep: window.firstStep, LastStep: world.Step(window.history.lastStep), AllowUnsaved: true,
	}}
	var currentFrame *frame
	currentStep := window.lastStep
	err := reader.ScanSelection(ctx, origin, request, func(record *world.Record, encoded []byte) error {
		if record.Step > currentStep {
			window.lastStep = min(record.Step-1, targetStep)
			if record.Step > targetStep || window.isFull() {
				return errScanStopped
			}
			currentStep, currentFrame = record.Step, window.addFrame(record.Step, origin)
		}
		if record.ID != nil {
			window.observeLife(currentFrame, record, encoded)
		}
		if cursor := &window.cursors[record.Agent]; record.Step > window.firstStep && !record.IsBirth() &&
			(cursor.public == nil || cursor.clock+1 != record.Step || cursor.id != string(record.ID)) {
			return errHistoryChanged // The scan has skipped a step that was saved meanwhile.
		}
		window.addRecord(currentFrame, record, encoded)
		return nil
	})
	if errors.Is(err, errScanStopped) {
		err = nil
	} else {
		window.lastStep = targetStep
	}
	if err != nil {
		return err
	}
	return window.readTotals(ctx, reader, origin, request.ResumeStep)
}

// addFrame precedes the first record of step. It returns nil if the fork has passed that step.
func (window *window) addFrame(step world.Step, origin *pb.Run) *frame {
	if step <= window.lowestClock {
		return nil
	}
	added := newFrame(window.rules, len(window.cursors))
	added.params = origin.GetSpec().FindParams(step)
	added.population = window.buildPopulation(step - 1)
	window.chargeFrame(added, frameAgentBytes*len(added.ids))
	for agent := range window.cursors {
		if cursor := &window.cursors[agent]; cursor.clock >= step-1 && cursor.public != nil {
			cursor.position, cursor.path = cursor.path.Follow(cursor.position, step-1-cursor.step)
			cursor.step, added.states[agent] = step-1, visibleState{cursor.position, cursor.public}
			if cursor.attributes != nil && added.attributes == nil {
				added.attributes = make([]world.Attributes, len(window.cursors))
				window.chargeFrame(added, frameAgentBytes*len(window.cursors))
			}
			if cursor.attributes != nil {
				added.attributes[agent] = cursor.attributes
			}
		} else if origin.GetState() == pb.RunState_RUN_STATE_CANCELED &&
			(!origin.GetSpec().HasBirths() || cursor.id != "" && !cursor.isRemoved) {
			added.absentStates = append(added.absentStates, absentState{
				lastPosition: cursor.position, maxDistance: window.rules.MaxSpeed * int64(step-1-cursor.step),
				isUnbounded: cursor.mayTravel || cursor.public == nil,
			})
		}
	}
	window.frames[step] = added
	window.chargeFrame(added, frameAgentBytes*(len(window.cursors)+len(added.absentStates)))
	return added
}

func (window *window) chargeFrame(charged *frame, size int) {
	charged.bytes += size
	window.bytes += size
}

func (window *window) addRecord(current *frame, record *world.Record, encoded []byte) {
	cursor, isFirst := &window.cursors[record.Agent], record.Step == window.firstStep || record.IsBirth()
	inputPrivate, inboxCursor, isSelfContained := cursor.private, cursor.inboxCursor, isFirst || !record.IsSpan()
	if isSelfContained && !bytes.Equal(cursor.attributes, record.Attributes) {
		cursor.attributes = bytes.Clone(record.Attributes)
	}
	if isSelfContained {
		cursor.mayTravel = len(record.Idle.Path) > 0 && declaresTravel(window.rules, record)
	}
	if isSelfContained || !record.Idle.NeverWakes() {
		cursor.inboxCursor = record.GetInboxCursor(window.originFirstStep, window.rules.GetMessageDelay())
	}
	cursor.step, cursor.clock, cursor.position, cursor.path = record.Step, record.GetLastStep(), record.Position, nil
	if isFirst || record.Public.Step == record.Step {
		cursor.public = newVersion(record.Public)
	}
	if isFirst || record.Private.Step == record.Step {
		cursor.private = newVersion(record.Private)
	}
	if record.IsSpan() {
		cursor.path = bytes.Clone(record.Idle.Path)
	} else if current != nil && !record.IsBirth() {
		current.calls[record.Agent] = &call{
			inputPrivate: inputPrivate, inboxCursor: inboxCursor, public: cursor.public, private: cursor.private,
			storedRecord: window.retainRecord(current, record.Agent, encoded),
		}
		window.chargeFrame(current, len(cursor.public.Bytes)+len(cursor.private.Bytes))
	}
}

func (window *window) retainRecord(current *frame, agent world.AgentIndex, encoded []byte) storedRecord {
	stored := storedRecord{agent: agent}
	// The records of one step may exceed maxBytes, so the window stops retaining them at twice that.
	if window.bytes+len(encoded) <= 2*window.maxBytes {
		stored.encoded = bytes.Clone(encoded)
	}
	window.chargeFrame(current, frameCallBytes+len(stored.encoded))
	return stored
}
