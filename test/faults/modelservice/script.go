package modelservice

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"outstep/test/faults/history"
)

// groupDistance exceeds the reach of a laggard at the skew limit, so no agent waits for one of another group.
const groupDistance = 500

// Script replaces the random walks of a Town, so that a rare situation occurs in every run.
// The town consists of copies of one group, each on its own row.
type Script struct {
	// Roles has the agents of a group, by name.
	Roles            map[string]Role
	MaxNeighborCount int
}

// Role is the behavior of one agent. Its public value never changes.
type Role struct {
	// XCycle has the agent's x at each step, modulo its length.
	XCycle []int64
	// IsIdle makes each response declare an idle period that only a wake ends.
	IsIdle bool
}

// FormatScriptedID returns the id of the agent that has a role in the group at groupIndex.
func FormatScriptedID(roleName string, groupIndex int64) string {
	return fmt.Sprintf("%s/%07d", roleName, groupIndex)
}

// GetRoleName returns the key in Script.Roles of the agent id.
func GetRoleName(id string) string {
	name, _, _ := strings.Cut(id, "/")
	return name
}

func (script *Script) buildAgents(random *rand.Rand, agentCount int) (agents []history.State) {
	for name, role := range script.Roles {
		for group := range int64(agentCount / len(script.Roles)) {
			agents = append(agents,
				history.State{ID: FormatScriptedID(name, group), X: role.XCycle[0], Y: group * groupDistance})
		}
	}
	slices.SortFunc(agents, func(a, b history.State) int { return cmp.Compare(a.ID, b.ID) })
	for index := range agents {
		agents[index].Public, agents[index].Private = generateValue(random, 0), generateValue(random, 0)
	}
	return agents
}

// buildResponse replaces the private value with a new one of at least privateBytes.
func (script *Script) buildResponse(random *rand.Rand, request *Request, privateBytes, outputBytes int) []byte {
	role := script.Roles[GetRoleName(request.Agent.ID)]
	response := fmt.Appendf(nil, `{"x": %d, "private": %s, "output": %s`,
		role.XCycle[request.Step%len(role.XCycle)], generateValue(random, privateBytes),
		generateValue(random, outputBytes))
	if role.IsIdle {
		response = append(response, `, "idle": {"steps": 100000}`...)
	}
	return append(response, '}')
}
