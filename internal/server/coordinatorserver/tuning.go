package coordinatorserver

import (
	"outstep/internal/forkjoin"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/schedule/dispatch"
	"outstep/internal/schedule/scoreboard"
)

// Tuning holds the fields of coordinator.Config that tests change. Each policy must be zero or complete.
type Tuning struct {
	StandbyStepCount int64
	RegionPolicy     coordinator.RegionPolicy
	PathPolicy       coordinator.PathPolicy
	ReportPolicy     dispatch.ReportPolicy
	// HasSmallTiles treats a small town like a large one: every batch runs
	// in concurrent tiles, and some checks and saves are left for later decisions.
	HasSmallTiles bool
	// MaxDirectSessionCount is the number of workers above which other servers terminate sessions too.
	MaxDirectSessionCount int
}

func (tuning Tuning) getExecution() scoreboard.Execution {
	if tuning.HasSmallTiles {
		return scoreboard.Execution{Executor: forkjoin.RunEagerly, WorkLimit: 4096, MinSplitLoad: 2}
	}
	return scoreboard.Execution{Executor: forkjoin.Run, WorkLimit: scoreboard.DefaultWorkLimit}
}
