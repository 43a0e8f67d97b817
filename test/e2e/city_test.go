package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/analysis/lockstep"
	"outstep/internal/analysis/stub"
	"outstep/internal/cli/scenario"
	"outstep/internal/world"
	"outstep/test/fixtures/longtest"
	"outstep/test/fixtures/loopback"
	"outstep/test/fixtures/referencerun"
)

const cityScenario = `seed: 7
steps: 100
world: {width: 400, height: 400}
radius: 20
max_speed: 4
lookahead: 4
counter_names: [outings]
param_changes: [{step: 30, params: 1}, {step: 70, params: 2}]
%s
model:
  kind: stub
  url: %s/step
  stub:
    venues: 9
    routine: {day_steps: 72, memory_bytes_per_step: 10}
    city: {agents: 60, rooms: true, commuter_share: 0.3, commuter_speed_factor: 20, message_share: 0.3,
      messages_per_call: 100, news_period: 7, total: true, transients: 10, transient_steps: 60, mean_follows: 2,
      refollow_share: 0.2}
`

func TestCityEqualsLockstepInExportVerifyAndInput(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	model := loopback.NewServer(stub.NewHandlers(stub.Options{})[0])
	t.Cleanup(model.Close)
	writeScenario := func(source string) string {
		return writeFile(t, t.TempDir(), "city.yaml", fmt.Sprintf(cityScenario, source, model.URL))
	}
	path := writeScenario("agents: {generate: {count: 60}}")
	run := getSharedCluster(t, 3).submitRun(t, path)
	exported := run.waitAndExport()
	run.runCommand("verify")

	loaded, err := scenario.Load(path)
	require.NoError(t, err)
	config, err := stub.NewReference(run.id, loaded.Spec)
	require.NoError(t, err)
	snapshot, ids := referencerun.NewSnapshot(config, 0, loaded.Agents), lockstep.ListIDs(loaded.Agents)
	var expected, forkInitial []string
	for records := snapshot.BuildInitialRecords(); snapshot.Step <= 100; {
		for _, record := range records {
			expected = append(expected, string(world.AppendRecordJSON(nil, ids[record.Agent], &record, ids)))
			if record.Step == 50 {
				record.Output, record.Send = nil, nil // An initial record is no response.
				forkInitial = append(forkInitial, string(world.AppendRecordJSON(nil, ids[record.Agent], &record, ids)))
			}
			var input lockstep.Input
			snapshot.BuildInput(&input, record.Agent)
			if snapshot.Step < 100 && (len(expected)%197 == 1 || record.InboxBacklog.Step > 0) {
				body := run.runCommand("input", ids[record.Agent], fmt.Sprint(snapshot.Step+1))
				require.Equal(t, string(world.AppendRequest(nil, &input.Request)), strings.TrimSpace(body))
			}
		}
		snapshot, records, err = snapshot.ComputeNext(t.Context())
		require.NoError(t, err)
	}
	requireLines(t, expected, exported)
	run.runCommand("verify", "--rerun")
	for _, steps := range []string{"3:9", "13:40", "58:", "last"} {
		run.runCommand("verify", "--steps", steps)
	}
	run.cluster.startCommand(t, "plan", path, "--run-id", run.id, "--slots", "60").requireExit(0)

	fork := run.cluster.submitRun(t, writeScenario(fmt.Sprintf("from: {run: %s, step: 50}", run.id)))
	requireLines(t, append(forkInitial, expected[51*len(ids):]...), fork.waitAndExport())
	fork.runCommand("verify", "--rerun")
	fork.runCommand("verify", "--steps", "53:")
}
