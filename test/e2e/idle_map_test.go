package e2e

import (
	"fmt"
	"testing"
)

// The step of bo that ends during the pause lets the coordinator derive another idle step of ada, but not save it.
func TestMapAndExplanationOfAPausedRunShowOnlySavedSteps(t *testing.T) {
	t.Parallel()
	release := make(chan struct{})
	model := startModel(t, func(call *call) {
		if call.Agent.ID == "bo" && call.Step == 3 {
			call.waitForRelease(release)
		}
		script{"ada/1": `{"idle":{"steps":999,"wake":"never"}}`}.respond(call)
	})
	run := getSharedCluster(t, 3).submitRun(t, model.writeScenario(t, 1000, sleeperAgents[:2]...))
	waitUntil(t, "step 3 of bo is called", func() bool { return len(listCalledSteps(model.getCalls(), "bo")) == 3 })
	pausing := run.startCommand("pause")
	waitUntil(t, "the run is paused", func() bool { return run.getStatus().State == "paused" })
	close(release)
	pausing.requireExit(0)

	var clocks []int
	waitUntil(t, "the map has step 3 of bo", func() bool {
		clocks = parseJSON[struct{ Clocks []int }](t, run.fetchBody("/map")).Clocks
		return clocks[1] == 3
	})
	run.fetchBody(fmt.Sprint("/agents/ada/steps/", clocks[0]))
	run.fetchBody(fmt.Sprint("/agents/ada/steps/", run.explainAgent("ada")[0].Step-1))
}
