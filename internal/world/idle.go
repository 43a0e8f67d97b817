package world

import "encoding/binary"

// MaxIdleSteps is the inclusive limit of an idle period's length.
const MaxIdleSteps = 100_000

// SpanBlockSteps is part of the on-disk format. A span, which is a record of consecutive idle steps, lies
// within one aligned block of this many steps, so a reader finds it without searching earlier blocks.
const SpanBlockSteps = 32

// GetBlockStart returns the first step of the block that contains step.
func (step Step) GetBlockStart() Step { return step - step%SpanBlockSteps }

// Path is a sequence of moves, each a pair of signed varints: dx, then dy. It is part of the on-disk format.
type Path []byte

// AppendMove appends the move between two positions.
func (path Path) AppendMove(from, to Position) Path {
	return binary.AppendVarint(binary.AppendVarint(path, int64(to.X-from.X)), int64(to.Y-from.Y))
}

// Follow applies up to moveCount moves to position, and returns the result with the remaining moves.
func (path Path) Follow(position Position, moveCount Step) (Position, Path) {
	for ; moveCount > 0 && len(path) > 0; moveCount-- {
		dx, xSize := binary.Varint(path)
		dy, ySize := binary.Varint(path[xSize:])
		position, path = Position{position.X + int32(dx), position.Y + int32(dy)}, path[xSize+ySize:]
	}
	if len(path) == 0 {
		return position, nil
	}
	return position, path
}

// IsValid reports whether path consists of whole moves that keep start a valid Position.
func (path Path) IsValid(start Position) bool {
	coordinates, axis := [2]int64{int64(start.X), int64(start.Y)}, 0
	for ; len(path) > 0; axis ^= 1 {
		difference, size := binary.Varint(path)
		coordinates[axis] += difference
		if size <= 0 || uint64(coordinates[axis]) >= MaxCoordinate {
			return false
		}
		path = path[size:]
	}
	return axis == 0
}

// Wake says what ends an idle period early. Its values are part of the on-disk format.
type Wake uint8

const (
	// WakeOnChange ends the period at a due message or input, a new neighbor or a neighbor's new public value.
	WakeOnChange Wake = iota
	// WakeNever lets the period run to its end.
	WakeNever
	// WakeOnMessage ends the period only at a due message or input.
	WakeOnMessage
)

// String returns the name that the model protocol uses.
func (wake Wake) String() string { return [...]string{"change", "never", "message"}[wake] }

// IdlePeriod holds the steps that a response has declared idle. The zero value covers no step.
type IdlePeriod struct {
	// SourceStep is the step of the record that declares the period: a call's, or an initial one.
	SourceStep Step
	// LastStep is inclusive, at most SourceStep + MaxIdleSteps, and may lie past the end of the run.
	LastStep Step
	// ElapsedStepCount is 0 unless a fork with lookahead took the period from its origin. It then counts the
	// steps from the response that declared the period to SourceStep, since Rules.TrimPath counts from there.
	ElapsedStepCount Step
	Wake             Wake
	// Path holds the moves after the position that the period accompanies. The agent stays where it ends.
	Path Path
}

// IsDeclared reports whether period differs from the zero value.
func (period *IdlePeriod) IsDeclared() bool { return period.LastStep > 0 }

// NeverWakes reports whether the period always runs to its end.
func (period *IdlePeriod) NeverWakes() bool { return period.Wake == WakeNever }

// Covers reports whether step is idle unless the agent wakes.
func (period *IdlePeriod) Covers(step Step) bool {
	return period.SourceStep < step && step <= period.LastStep
}
