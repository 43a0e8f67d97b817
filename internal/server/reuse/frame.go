package reuse

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"sync"

	"outstep/internal/world"
)

// frame holds the origin's calls of one step, and the states that they read. Queries may run concurrently.
type frame struct {
	rules world.Rules
	// states is indexed by agent. One that is not saved has no public value, and is in the input of no saved call.
	states []visibleState
	calls  map[world.AgentIndex]*call
	// attributes is indexed like states, or nil if no state has any.
	attributes []world.Attributes
	population
	// absentStates is empty unless the origin is canceled.
	absentStates []absentState
	params       string
	totals       world.Counters
	// getEntries returns the saved states in order of their keys. Its first call sorts them.
	getEntries func() []entry
	bytes      int
}

type visibleState struct {
	position world.Position
	public   *version
}

// entry has the key row << 32 | x, where a row is as high as the radius.
type entry struct {
	key   int64
	agent world.AgentIndex
}

// rank orders the agents around a center as max_neighbors selects them: by distance, then id.
type rank struct {
	squaredDistance int64
	idOrder, agent  world.AgentIndex
}

func (a rank) compare(b rank) int {
	return cmp.Or(cmp.Compare(a.squaredDistance, b.squaredDistance), cmp.Compare(a.idOrder, b.idOrder))
}

func (a rank) exceeds(b rank) bool {
	return a.squaredDistance > b.squaredDistance || a.squaredDistance == b.squaredDistance && a.idOrder > b.idOrder
}

func newFrame(rules world.Rules, agentCount int) *frame {
	frame := &frame{rules: rules, states: make([]visibleState, agentCount), calls: map[world.AgentIndex]*call{}}
	frame.getEntries = sync.OnceValue(func() []entry {
		entries := make([]entry, 0, agentCount)
		for agent, state := range frame.states {
			if state.public != nil {
				key := frame.getRow(int64(state.position.Y))<<32 | int64(state.position.X)
				entries = append(entries, entry{key, world.AgentIndex(agent)})
			}
		}
		slices.SortFunc(entries, func(a, b entry) int { return cmp.Compare(a.key, b.key) })
		return entries
	})
	return frame
}

func (frame *frame) getRow(y int64) int64 { return max(0, y) / max(1, frame.rules.Radius) }

func (frame *frame) getRank(center, other world.AgentIndex) rank {
	states := frame.states
	squaredDistance := frame.rules.Metric.GetSquaredDistance(states[center].position, states[other].position)
	return rank{squaredDistance, frame.getIDOrder(other), other}
}

// hasNeighborSet reports whether count distinct agents other than center, of which farthest has the highest rank, are
// exactly its neighbors. The neighbors are all agents up to some rank, so it suffices to count those.
func (frame *frame) hasNeighborSet(center world.AgentIndex, count int, farthest rank) bool {
	rules := &frame.rules
	bound := rank{squaredDistance: rules.Radius * rules.Radius, idOrder: math.MaxInt32}
	if farthest.exceeds(bound) || rules.MaxNeighbors > 0 && count > rules.MaxNeighbors {
		return false
	} else if rules.MaxNeighbors > 0 && count == rules.MaxNeighbors {
		bound = farthest
	}
	entries, position := frame.getEntries(), frame.states[center].position
	x, y, reach := int64(position.X), int64(position.Y), int64(math.Sqrt(float64(bound.squaredDistance)))+1
	for row := frame.getRow(y - reach); row <= frame.getRow(y+reach); row++ {
		firstKey, lastKey := row<<32|max(0, x-reach), row<<32|(x+reach)
		index := sort.Search(len(entries), func(index int) bool { return entries[index].key >= firstKey })
		for ; index < len(entries) && entries[index].key <= lastKey && count >= 0; index++ {
			other := entries[index].agent
			if other != center && !frame.getRank(center, other).exceeds(bound) && frame.isSameRoom(center, other) {
				count--
			}
		}
	}
	return count == 0
}
