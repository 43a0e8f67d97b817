package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/world"
	"outstep/test/fixtures/longtest"
)

// joinElements returns the results of formatElement for 0 to count - 1, separated by commas.
func joinElements(count int, formatElement func(index int) string) string {
	elements := make([]string, count)
	for index := range elements {
		elements[index] = formatElement(index)
	}
	return strings.Join(elements, ",")
}

func TestTheLargestRecordIsExportedForkedAndRestored(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const lastCoordinate = world.MaxCoordinate - 1
	buildValue := func(byteCount int) string { return buildJSONString(byteCount, "x") }
	quoteID := func(index int) string { return fmt.Sprintf(`"%0*d"`, world.MaxIDBytes, index) }
	quoteName := func(index int) string { return fmt.Sprintf(`"%0*d"`, world.MaxCounterNameBytes, index) }
	members := fmt.Sprintf(`"public":%s,"private":%s,"output":%s,"room":%s,"follows":[%s],"counters":{%s},"send":[%s]`,
		buildValue(world.MaxPublicBytes), buildValue(world.MaxPrivateBytes),
		buildValue(world.MaxOutputBytes), buildValue(world.MaxRoomBytes+2),
		joinElements(world.MaxFollowCount, func(index int) string { return quoteID(index + 1) }),
		joinElements(world.MaxCounterCount, func(index int) string {
			return fmt.Sprintf("%s:%d", quoteName(index), -world.MaxCounterMagnitude)
		}),
		joinElements(world.MaxSendCount, func(int) string {
			return fmt.Sprintf(`{"to":%s,"body":%s}`, quoteID(1), buildValue(world.MaxMessageBodyBytes))
		}))
	idle := fmt.Sprintf(`"idle":{"steps":%d,"wake":"never","path":[%s]}`, world.MaxIdleSteps,
		joinElements(world.MaxIdleSteps, func(index int) string {
			return fmt.Sprintf("[%[1]d,%[1]d]", (1-index%2)*lastCoordinate)
		}))
	usage := joinElements(64, func(index int) string { return quoteID(index) + ":1" })
	model := startModel(t, func(call *call) {
		if `"`+call.Agent.ID+`"` == quoteID(0) {
			call.sendResponse(http.StatusOK, fmt.Sprintf(`{%s,%s,"usage":{%s}}`, members, idle, usage))
		} else {
			call.sendResponse(http.StatusOK, `{"idle":{"steps":9,"wake":"message"}}`)
		}
	})
	var agentLines []string
	for index := range world.MaxFollowCount + 1 {
		agentLines = append(agentLines, fmt.Sprintf(`{"id":%s,"x":%d,"y":0}`, quoteID(index), 100*index))
	}
	path := model.writeScenario(t, 3, agentLines...)
	addSettings(t, path, "lookahead: 2", "counter_names: ["+joinElements(world.MaxCounterCount, quoteName)+"]")
	setWorld := fmt.Sprintf("--set=world={width: %[1]d, height: %[1]d}", world.MaxCoordinate)
	origin := startClusterForLargeRecords(t).submitRun(t, path, setWorld)
	export := origin.waitAndExport()
	record := fmt.Sprintf(`{"id":%s,"step":1,"x":0,"y":0,%s}`, quoteID(0), members)
	require.True(t, strings.Contains(export, record), "the export lacks the record")
	require.True(t, origin.fetchBody("/agents/"+strings.Trim(quoteID(0), `"`)+"/steps/1") == record)
	origin.runCommand("verify", "--rerun")

	fork := origin.cluster.submitRun(t, origin.writeEditedFork(path, 1), setWorld)
	fork.runCommand("wait")
	require.True(t, fork.runCommand("export", "--steps=2:") == origin.runCommand("export", "--steps=2:"))
	restored := origin.restoreInto(getSharedCluster(t, 1), origin.writeBackup(), "completed")
	require.True(t, restored.runCommand("export") == export, "the restored run differs")
}

func TestAnUnknownIDPausesTheRunWithTheResponse(t *testing.T) {
	t.Parallel()
	const response = `{"follows":["nobody"],"output":"sample"}`
	model := startModel(t, func(call *call) { call.sendResponse(http.StatusOK, response) })
	paused := getSharedCluster(t, 1).submitRun(t, model.writeScenario(t, 1, buildAgentLines(1)...))
	paused.startCommand("wait").requireExit(1, `follows lists "nobody"`)
	require.Contains(t, paused.runCommand("status"), response)
}
