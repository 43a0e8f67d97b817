package e2e

import (
	"cmp"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
)

// This file has a town with idle periods and growing memories, and a lockstep loop that uses no code of the product.

const (
	diaryAgentCount = 12
	diaryStepCount  = 100
	diaryAreaSize   = 40
)

type visibleState struct {
	ID     string `json:"id"`
	X      int    `json:"x"`
	Y      int    `json:"y"`
	Public int    `json:"public"`
}

type diaryAgent struct {
	visibleState
	Private string `json:"private"`
}

type diaryRequest struct {
	Step      int
	Agent     diaryAgent
	Neighbors []visibleState
}

type diaryPeriod struct {
	StepCount int      `json:"steps"`
	Path      [][2]int `json:"path,omitempty"`
	Wake      string   `json:"wake,omitempty"`
}

// computeDiaryStep is a function of every field of request.
func computeDiaryStep(request diaryRequest) (agent diaryAgent, output int, period *diaryPeriod) {
	random := rand.New(rand.NewPCG(uint64(crc32.ChecksumIEEE(fmt.Append(nil, request))), 0))
	drawMove := func(position [2]int) [2]int {
		axis := random.IntN(2)
		position[axis] = min(max(position[axis]+random.IntN(5)-2, 0), diaryAreaSize)
		return position
	}
	agent = request.Agent
	position := drawMove([2]int{agent.X, agent.Y})
	agent.X, agent.Y, agent.Public = position[0], position[1], agent.Public+random.IntN(4)/3
	switch offset := random.IntN(len(agent.Private) + 1); random.IntN(20) {
	case 0:
		agent.Private = agent.Private[offset:]
	case 1, 2, 3:
	case 4, 5, 6, 7:
		agent.Private = agent.Private[:offset] + "edited" + agent.Private[offset:]
	default:
		agent.Private += fmt.Sprint(random.Perm(120))
	}
	if random.IntN(3) == 0 {
		period = &diaryPeriod{1 + random.IntN(1+random.IntN(40)), nil, []string{"", "change", "never"}[random.IntN(3)]}
		for range random.IntN(period.StepCount + 1) {
			position = drawMove(position)
			period.Path = append(period.Path, position)
		}
	}
	return agent, random.IntN(1000), period
}

func respondWithDiary(call *call) {
	var request diaryRequest
	if err := json.Unmarshal([]byte(call.body), &request); err != nil {
		call.sendResponse(http.StatusBadRequest, err.Error())
		return
	}
	agent, output, period := computeDiaryStep(request)
	_ = json.NewEncoder(call).Encode(map[string]any{
		"x": agent.X, "y": agent.Y, "public": agent.Public, "private": agent.Private, "output": output, "idle": period,
	})
}

func buildDiaryAgents() (agents []diaryAgent) {
	for index := range diaryAgentCount {
		state := visibleState{ID: fmt.Sprintf("a%02d", index), X: index % 4 * 9, Y: index / 4 * 9}
		agents = append(agents, diaryAgent{state, strings.Repeat("born ", 40*index)})
	}
	return agents
}

func (model *mockModel) writeDiaryScenario(t *testing.T, stepCount int) string {
	var lines []string
	for _, agent := range buildDiaryAgents() {
		lines = append(lines,
			fmt.Sprintf(`{"id":%q,"x":%d,"y":%d,"public":0,"private":%q}`, agent.ID, agent.X, agent.Y, agent.Private))
	}
	return model.writeScenario(t, stepCount, lines...)
}

// diaryRules has radius 10.
type diaryRules struct {
	isChebyshev      bool
	maxNeighborCount int
}

func (rules diaryRules) findNeighbors(agents []diaryAgent, own diaryAgent) (neighbors []visibleState) {
	getSquaredDistance := func(other visibleState) int {
		dx, dy := other.X-own.X, other.Y-own.Y
		if rules.isChebyshev {
			return max(dx*dx, dy*dy)
		}
		return dx*dx + dy*dy
	}
	for _, other := range agents {
		if other.ID != own.ID && getSquaredDistance(other.visibleState) <= 10*10 {
			neighbors = append(neighbors, other.visibleState)
		}
	}
	slices.SortStableFunc(neighbors, func(a, b visibleState) int {
		return getSquaredDistance(a) - getSquaredDistance(b)
	})
	neighbors = neighbors[:min(len(neighbors), cmp.Or(rules.maxNeighborCount, diaryAgentCount))]
	slices.SortFunc(neighbors, func(a, b visibleState) int { return cmp.Compare(a.ID, b.ID) })
	return neighbors
}

// runLockstep returns the lines of the export, and the number of calls.
func (rules diaryRules) runLockstep() (lines []string, callCount int) {
	addRecord := func(step int, agent diaryAgent, output any) {
		lines = append(lines, fmt.Sprintf(`{"id":%q,"step":%d,"x":%d,"y":%d,"public":%d,"private":%q,"output":%v}`,
			agent.ID, step, agent.X, agent.Y, agent.Public, agent.Private, output))
	}
	agents, periods := buildDiaryAgents(), make([]*diaryPeriod, diaryAgentCount)
	previousInputs := make([][]visibleState, diaryAgentCount)
	for _, agent := range agents {
		addRecord(0, agent, "null")
	}
	for step := 1; step <= diaryStepCount; step++ {
		previous := slices.Clone(agents)
		for index, agent := range previous {
			neighbors, period := rules.findNeighbors(previous, agent), periods[index]
			hasChange := slices.ContainsFunc(neighbors, func(neighbor visibleState) bool {
				return !slices.ContainsFunc(previousInputs[index], func(seen visibleState) bool {
					return seen.ID == neighbor.ID && seen.Public == neighbor.Public
				})
			})
			var output any = "null"
			if period == nil || period.StepCount == 0 || hasChange && period.Wake != "never" {
				agent, output, periods[index] = computeDiaryStep(diaryRequest{step, agent, neighbors})
				callCount++
			} else {
				period.StepCount--
				if len(period.Path) > 0 {
					agent.X, agent.Y, period.Path = period.Path[0][0], period.Path[0][1], period.Path[1:]
				}
			}
			agents[index], previousInputs[index] = agent, neighbors
			addRecord(step, agent, output)
		}
	}
	return lines, callCount
}
