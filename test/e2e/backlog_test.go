package e2e

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/world"
	"outstep/test/fixtures/longtest"
)

func TestExportSelectsSendWithoutOutput(t *testing.T) {
	t.Parallel()
	origin, _, _ := startEffectsRun(t)
	require.Contains(t, origin.runCommand("export", "--fields", "id,step,send"),
		`{"id":"bo","step":1,"send":[{"to":"cy","body":4}]}`)
}

const floodAgentCount = 30

// respondWithFlood is a pure function of the request without its run id. It overflows the inbox of a00.
func respondWithFlood(call *call) {
	_, request, _ := strings.Cut(call.body, ",")
	digest := world.ComputeDigest([]byte(request))
	random := rand.New(rand.NewPCG(digest, 0))
	drawID := func() string { return fmt.Sprintf("a%02d", random.IntN(floodAgentCount)) }
	messages := []string{fmt.Sprintf(`{"to":%q,"body":%d}`, drawID(), digest)}
	for index := 1; call.Step%8 < 4 && index < world.MaxSendCount; index++ {
		messages = append(messages, fmt.Sprintf(`{"to":"a00","body":%d}`, index))
	}
	response := fmt.Sprintf(`{"output":"%x","send":[%s]`, digest, strings.Join(messages, ","))
	for _, member := range []string{
		fmt.Sprintf(`,"idle":{"steps":%d,"wake":"%v"}`, 1+random.IntN(5), world.Wake(random.IntN(3))),
		fmt.Sprintf(`,"room":%q`, []string{"", "inn"}[random.IntN(2)]),
		fmt.Sprintf(`,"counters":{"coins":%d}`, random.IntN(5)-2),
		fmt.Sprintf(`,"public":%d`, random.IntN(2)),
		strings.Replace(fmt.Sprintf(`,"follows":[%q]`, drawID()), `"`+call.Agent.ID+`"`, "", 1),
	} {
		if random.IntN(2) == 0 {
			response += member
		}
	}
	call.sendResponse(http.StatusOK, response+"}")
}

func TestFullInboxesSurviveForksAndRestores(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for _, lookahead := range []int{1, 5} {
		t.Run(fmt.Sprint(lookahead), func(t *testing.T) {
			t.Parallel()
			model := startModel(t, respondWithFlood)
			path := model.writeScenario(t, 24, buildAgentLines(floodAgentCount)...)
			addSettings(t, path, fmt.Sprint("lookahead: ", lookahead), "counter_names: [coins]")
			clusters := []*cluster{getSharedCluster(t, 3), getSharedCluster(t, 1)}
			origin := clusters[0].submitRun(t, path)
			origin.runCommand("wait")
			origin.runCommand("verify")
			fullInboxCount := 0
			for _, call := range model.getCalls() {
				if call.Agent.ID == "a00" {
					input := origin.runCommand("input", "a00", fmt.Sprint(call.Step))
					require.Equal(t, call.body, strings.TrimSpace(input))
					fullInboxCount += strings.Count(call.body, `"from"`) / world.MaxInboxCount
				}
			}
			require.Positive(t, fullInboxCount)

			parent := origin
			for index, step := range []int{2, 4, 7, 10, 12, 15, 19} {
				fork := parent.cluster.submitRun(t, parent.writeEditedFork(path, step),
					"--set", fmt.Sprint("steps=", step+1))
				fork.runCommand("wait")
				restored := fork.restoreInto(clusters[(index+1)%2], fork.writeBackup(), "completed")
				if parent != origin {
					parent.runCommand("delete")
				}
				parent = restored.cluster.submitRun(t, restored.writeEditedFork(path, step+1))
				parent.runCommand("wait")
				laterSteps := fmt.Sprintf("--steps=%d:", step+2)
				require.Equal(t, origin.runCommand("export", laterSteps), parent.runCommand("export", laterSteps))
				parent.runCommand("verify", fmt.Sprintf("--steps=%d:", step+4))
				fork.runCommand("delete")
				restored.runCommand("delete")
			}
		})
	}
}
