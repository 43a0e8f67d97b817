// Package replay runs movement traces through the model protocol on a real
// cluster, and compares every request with a pairwise neighbor scan. It imports
// none of the product's packages.
//
// Set OUTSTEP_TRACE_DIRECTORY to also replay that directory's *.csv.gz files,
// whose format readTrace describes.
package replay

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/longtest"
	"outstep/test/fixtures/loopback"
)

// visibleState carries the step in Public, which exposes a state of the wrong
// step even if the agent did not move.
type visibleState struct {
	ID     string `json:"id"`
	X      int    `json:"x"`
	Y      int    `json:"y"`
	Public int    `json:"public"`
}

// replayService is a model service that moves each agent along the trace.
type replayService struct {
	t                    *testing.T
	trace                movementTrace
	metric               string
	radius, maxNeighbors int

	mutex sync.Mutex // guards the fields below
	// calledSteps holds the highest step that was requested for each agent.
	calledSteps                                         []int
	callCount, neighborCount, maxNeighborCount, maxSkew int
}

func (service *replayService) getState(step, agent int) visibleState {
	return visibleState{strconv.Itoa(agent), service.trace[step][agent].x, service.trace[step][agent].y, step}
}

func (service *replayService) scanNeighbors(step, agent int) []visibleState {
	getDistance := func(x, y int) int {
		return getSquaredDistance(service.metric, service.trace[step][agent], point{x, y})
	}
	neighbors := []visibleState{}
	for other, position := range service.trace[step] {
		if other != agent && getDistance(position.x, position.y) <= service.radius*service.radius {
			neighbors = append(neighbors, service.getState(step, other))
		}
	}
	if service.maxNeighbors > 0 {
		slices.SortFunc(neighbors, func(a, b visibleState) int {
			return cmp.Or(getDistance(a.X, a.Y)-getDistance(b.X, b.Y), cmp.Compare(a.ID, b.ID))
		})
		neighbors = neighbors[:min(len(neighbors), service.maxNeighbors)]
	}
	slices.SortFunc(neighbors, func(a, b visibleState) int { return cmp.Compare(a.ID, b.ID) })
	return neighbors
}

func (service *replayService) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var input struct {
		Step      int
		Agent     visibleState
		Neighbors []visibleState
	}
	decodeError := json.NewDecoder(request.Body).Decode(&input)
	agent, idError := strconv.Atoi(input.Agent.ID)
	if !assert.NoError(service.t, cmp.Or(decodeError, idError)) ||
		!assert.Equal(service.t, service.getState(input.Step-1, agent), input.Agent) ||
		!assert.Equal(service.t, service.scanNeighbors(input.Step-1, agent), input.Neighbors,
			"agent %d step %d", agent, input.Step) {
		http.Error(writer, "wrong input", http.StatusBadRequest)
		return
	}
	service.mutex.Lock()
	service.calledSteps[agent] = max(service.calledSteps[agent], input.Step)
	service.maxSkew = max(service.maxSkew, input.Step-slices.Min(service.calledSteps))
	service.callCount, service.neighborCount = service.callCount+1, service.neighborCount+len(input.Neighbors)
	service.maxNeighborCount = max(service.maxNeighborCount, len(input.Neighbors))
	service.mutex.Unlock()

	// About 20 slow calls per run make the clocks drift apart.
	if rand.New(rand.NewPCG(uint64(agent), uint64(input.Step))).IntN(len(service.trace)*len(service.calledSteps)) < 20 {
		time.Sleep(200 * time.Millisecond)
	}
	next := service.trace[input.Step][agent]
	fmt.Fprintf(writer, `{"x":%d,"y":%d,"public":%d}`, next.x, next.y, input.Step)
}

func replayTrace(t *testing.T, binary string, trace movementTrace, metric string, maxNeighbors int) {
	width, height, maxSpeed := trace.computeLimits(metric)
	service := &replayService{
		t: t, trace: trace, metric: metric, radius: max(width, height) / 8, maxNeighbors: maxNeighbors,
		calledSteps: make([]int, len(trace[0])),
	}
	server := loopback.NewServer(service)
	defer server.Close()

	directory := t.TempDir()
	var agents []byte
	for agent := range trace[0] {
		line, _ := json.Marshal(service.getState(0, agent))
		agents = append(append(agents, line...), '\n')
	}
	scenario := fmt.Appendf(nil, `{seed: 1, steps: %d, world: {width: %d, height: %d},
		radius: %d, max_speed: %d, metric: %s,
		max_neighbors: %d, agents: {file: agents.jsonl}, model: {kind: http, url: %q}}`,
		len(trace)-1, width, height, service.radius, maxSpeed, metric, maxNeighbors, server.URL)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "agents.jsonl"), agents, 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "replay.yaml"), scenario, 0o600))

	command := exec.Command(binary, "run", "replay.yaml", "--workers", "2", "--slots", "32", "--listen", "127.0.0.1:0")
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	server.Close()
	require.Equal(t, len(trace)-1, slices.Min(service.calledSteps))
	require.Greater(t, service.maxSkew, 1, "the run never left lockstep")
	t.Logf("radius %d, max_speed %d: %d calls, %.1f neighbors on average and at most %d, largest skew %d",
		service.radius, maxSpeed, service.callCount,
		float64(service.neighborCount)/float64(service.callCount), service.maxNeighborCount, service.maxSkew)
}

func TestReplayedTracesHaveBruteForceNeighbors(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	binary := filepath.Join(t.TempDir(), "outstep")
	output, err := exec.Command("go", "build", "-buildvcs=false", "-o", binary, "outstep/cmd/outstep").CombinedOutput()
	require.NoError(t, err, "%s", output)

	traces := map[string]movementTrace{"generated": generateTrace()}
	if directory := os.Getenv("OUTSTEP_TRACE_DIRECTORY"); directory != "" {
		paths, _ := filepath.Glob(filepath.Join(directory, "*.csv.gz"))
		require.NotEmpty(t, paths, "no *.csv.gz in %s", directory)
		for _, path := range paths {
			traces[filepath.Base(path)] = readTrace(t, path)
		}
	}
	for name, trace := range traces {
		t.Run(name+"/euclidean", func(t *testing.T) { replayTrace(t, binary, trace, "euclidean", 0) })
		t.Run(name+"/chebyshev", func(t *testing.T) { replayTrace(t, binary, trace, "chebyshev", 0) })
		t.Run(name+"/max_neighbors", func(t *testing.T) { replayTrace(t, binary, trace, "chebyshev", 3) })
	}
}
