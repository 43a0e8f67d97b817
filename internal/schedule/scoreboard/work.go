package scoreboard

// One goroutine schedules all runs, so a large run must not hold it for long. Work is counted instead of timed, which
// keeps the scoreboard deterministic. Its unit is one scanned index entry.
const (
	// DefaultWorkLimit is a Config.WorkLimit that takes a few milliseconds.
	DefaultWorkLimit = 1 << 19

	workPerCheck, workPerMove, workPerInsertion, workPerResult = 64, 32, 128, 256
)

// getResultLimit returns the number of agents that one call may return.
func (board *Scoreboard) getResultLimit() int { return max(1, board.workLimit/workPerResult) }
