package order

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/schedule/admission"
	"outstep/internal/schedule/routing"
	"outstep/internal/schedule/scoreboard"
	"outstep/internal/world"
)

var testURLs = []string{
	"http://model-0.invalid", "http://model-1.invalid", "http://model-2.invalid", "http://model-3.invalid",
	"http://model-4.invalid",
}

// buildQueue returns an empty queue of agents at step 0, and its cluster, which has no worker.
func buildQueue(agentCount int, urls []string) (*Queue, *routing.Cluster) {
	cluster := routing.NewCluster(admission.NewAdaptive)
	agents := make([]Agent, agentCount)
	queue := NewQueue(Config{
		AgentCount: agentCount, Routes: cluster.AddTable(), EstimateLastStep: func() world.Step { return 100 },
		GetAgent: func(agent world.AgentIndex) *Agent { return &agents[agent] },
	})
	queue.config.Routes.SetModel(&pb.Model{Urls: urls})
	states := make([]world.State, agentCount)
	for agent := range states {
		states[agent] = world.State{Position: world.Position{X: 10 * int32(agent)}, Public: &world.Value{}}
	}
	rules := world.Rules{Width: 1 << 20, Height: 1, MaxSkew: world.MaxSkew}
	queue.SetBoard(scoreboard.New(scoreboard.Config{Rules: rules, LastStep: 100}, states))
	return queue, cluster
}

func TestQueue_TakesRepeatsAndThenTheLowestStep(t *testing.T) {
	queue, cluster := buildQueue(4, nil)
	worker := &routing.Worker{SlotCount: 1}
	cluster.AddWorker(worker, "")
	queue.board.Advance(0, queue.board.GetState(0))
	queue.ObserveAttempt(world.AgentStep{Agent: 3, Step: 1}, nil, worker)
	for agent := range world.AgentIndex(4) {
		queue.Push(agent)
	}
	queue.Remove(queue.config.GetAgent(1))

	var taken []world.AgentStep
	for queue.Len() > 0 {
		cluster.OfferWorker(worker)
		step, target, _ := queue.Take(0, false)
		require.Same(t, worker, target.Worker)
		taken = append(taken, step)
	}
	require.Equal(t, []world.AgentStep{{Agent: 3, Step: 1}, {Agent: 2, Step: 1}, {Agent: 0, Step: 2}}, taken)
}

func TestAffinity_HashedRouteSurvivesAFailoverAndTheRemovalOfOtherEndpoints(t *testing.T) {
	listHashedURLs := func(urls []string) (hashedURLs []string) {
		queue, _ := buildQueue(1000, urls)
		for agent := range world.AgentIndex(1000) {
			hashedURLs = append(hashedURLs, urls[queue.getAffinity(agent, queue.config.GetAgent(agent)).lastIndex])
		}
		return hashedURLs
	}
	after, movedCount := listHashedURLs([]string{testURLs[3], testURLs[2], testURLs[1], testURLs[0]}), 0
	for agent, before := range listHashedURLs(testURLs) {
		if after[agent] != before {
			require.Equal(t, testURLs[4], before)
			movedCount++
		}
	}
	require.InDelta(t, 200, movedCount, 40)
}

func TestAffinity_FollowsACallOnAnyEndpoint(t *testing.T) {
	queue, _ := buildQueue(1, testURLs)
	for index, route := range queue.config.Routes.List() {
		queue.ObserveAttempt(world.AgentStep{Step: 1}, route.Endpoint, &routing.Worker{})
		require.EqualValues(t, index, queue.getAffinity(0, queue.config.GetAgent(0)).lastIndex)
	}
}
