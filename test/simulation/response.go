package simulation

import (
	"fmt"
	"slices"

	"outstep/internal/world"
)

const (
	// From firstIdleSeed, responses declare idle periods, and may edit large private values.
	firstIdleSeed = 2_000_000_000
	// idleRunStepCount exceeds the skew limit, and covers several blocks of spans.
	idleRunStepCount = 100
	maxPrivateBytes  = 4 * world.MaxInlineBytes
)

// response has the parts of an answer that a record encodes in another form. The oracle takes them from here.
type response struct {
	private []byte
	period  *idlePeriod
}

type idlePeriod struct {
	sourceStep, lastStep world.Step
	wake                 world.Wake
	path                 []world.Position
	// elapsedStepCount is positive only in a fork's initial state.
	elapsedStepCount world.Step
}

// encode omits the path.
func (period *idlePeriod) encode() world.IdlePeriod {
	return world.IdlePeriod{
		SourceStep: period.sourceStep, LastStep: period.lastStep, Wake: period.wake,
		ElapsedStepCount: period.elapsedStepCount,
	}
}

// extendResponse draws the idle period and the large private value of a call's record.
func (s *Simulation) extendResponse(t *task, record *world.Record) {
	var drawn response
	if s.hasLargePrivate && record.Private.Step == t.Step {
		drawn.private = s.drawEdit(t.request.Agent.Private)
		t.encodePrivate(record, drawn.private)
	}
	if s.scriptedPaths[record.AgentStep] != nil || s.drawBool(s.idleRate) {
		drawn.period = s.drawIdlePeriod(record, t.Description.Spec.GetRules())
	}
	s.responses[string(record.Output)] = drawn
}

func (s *Simulation) drawIdlePeriod(record *world.Record, rules world.Rules) *idlePeriod {
	if path := s.scriptedPaths[record.AgentStep]; path != nil {
		return declarePath(record, path)
	}
	length := 1 + s.random.IntN(drawElement(s, []int{2, 8, 8, 8, 8, 8, 40}))
	if s.drawBool(s.longestPeriodRate) {
		length = int(world.MaxIdleSteps - record.Idle.ElapsedStepCount)
	}
	if record.Agent == floodRecipient && s.isFloodStep(record.Step) && s.drawBool(0.5) {
		// No further message of the flood becomes due after this period, so only the backlog can end the next.
		length = int(s.firstFloodStep + floodStepCount + s.getMessageDelay() - record.Step)
	}
	period := &idlePeriod{
		sourceStep: record.Step, lastStep: record.Step + world.Step(length), wake: s.drawWake(record.AgentStep),
		elapsedStepCount: record.Idle.ElapsedStepCount,
	}
	record.Idle = period.encode()
	position, maxMoveCount := record.Position, min(length, idleRunStepCount)
	for range drawElement(s, []int{0, s.random.IntN(maxMoveCount), maxMoveCount}) {
		next := s.drawIdleMove(period, position, rules)
		record.Idle.Path, period.path = record.Idle.Path.AppendMove(position, next), append(period.path, next)
		position = next
	}
	return period
}

// drawEdit returns a new JSON string. Mostly it replaces a short range of previous, or appends to it.
func (s *Simulation) drawEdit(previous []byte) []byte {
	if len(previous) < len(`""`) || len(previous) > maxPrivateBytes || s.drawBool(0.05) {
		return fmt.Appendf(nil, `"%s"`, s.drawText(2*world.MaxInlineBytes))
	}
	start, end := len(previous)-1, len(previous)-1
	if s.drawBool(0.5) {
		start = 1 + s.random.IntN(end)
		end = min(end, start+s.random.IntN(200))
	}
	return slices.Concat(previous[:start], s.drawText(200), previous[end:])
}

func (s *Simulation) drawText(maxBytes int) (text []byte) {
	for range 1 + s.random.IntN(maxBytes/16) {
		text = fmt.Appendf(text, "%016x", s.random.Uint64())
	}
	return text
}

func declarePath(record *world.Record, path []world.Position) *idlePeriod {
	period := &idlePeriod{
		sourceStep: record.Step, lastStep: record.Step + world.Step(len(path)), wake: world.WakeNever, path: path,
	}
	record.Idle = period.encode()
	position := record.Position
	for _, next := range path {
		record.Idle.Path, position = record.Idle.Path.AppendMove(position, next), next
	}
	return period
}
