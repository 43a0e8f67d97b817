package scoreboard

// mode says who checks the agents, and which structures are maintained.
//
//	New ──▶ loading ──first search──▶ local ──Delegate──▶ delegating ──regions are ready──▶ delegated
//	                                  ▲   ▲                   │                                 │
//	                                  │   └──────Revoke───────┘                              Revoke
//	                                  │                                                         ▼
//	                                  └───────────────every agent is indexed─────────────── rebuilding
type mode uint8

const (
	// modeLoading replays saved steps. Only the histories and the frontier are maintained (load.go).
	modeLoading mode = iota
	// modeLocal checks every agent against a complete index.
	modeLocal
	// modeDelegating checks nothing while the agents are copied to regions. The index still provides the inputs.
	modeDelegating
	// modeDelegated has no index. Regions check the agents and list their neighbors (delegation.go).
	modeDelegated
	// modeRebuilding checks nothing while the agents are indexed again (rebuild.go).
	modeRebuilding
	// modeRegion is the only mode of a Region's scoreboard, which checks the agents of one strip (region.go).
	modeRegion
)

func (current mode) hasRegions() bool { return current == modeDelegating || current == modeDelegated }

func (current mode) hasCompleteIndex() bool {
	return current != modeDelegated && current != modeRebuilding
}

// HasIndex reports whether the scoreboard checks the agents against its own index. Delegate,
// CountWaiters, VisitLaggards, and AppendNeighbors for a step that is not released require that.
func (board *Scoreboard) HasIndex() bool {
	return board.mode.hasCompleteIndex() && !board.mode.hasRegions()
}
