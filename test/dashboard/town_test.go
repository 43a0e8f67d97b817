package dashboard

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"outstep/internal/cli/client"
	"outstep/internal/cli/localcluster"
	"outstep/internal/cli/scenario"
	"outstep/internal/rpc/transport"
	"outstep/internal/world"
	"outstep/test/fixtures/loopback"
)

const (
	// markupID stands at the center of the world. Its step 3 does not succeed until the test releases it.
	markupID = `<img src=x onerror="document.body.remove()">/?#%`
	// nearID is the only neighbor of markupID, and so stops at step 3.
	nearID = "household-resident-of-the-northern-district-0017"
	// farID is idle from step 3 to step 7. A URL path cannot hold its id.
	farID = ".."
	// heldProgress is the progress until the release.
	heldProgress = "15 of 30 steps saved"

	scenarioFormat = `{seed: 1, steps: 10, world: {width: 1001, height: 1001}, radius: 100, max_speed: 1,
		agents: %s, model: {kind: http, timeout: 10m, url: %q}}`
)

var agents = []world.Agent{
	{ID: farID},
	{ID: markupID, Position: world.Position{X: 500, Y: 500}},
	{ID: nearID, Position: world.Position{X: 590, Y: 500}},
}

var binaryPath string

var buildBinary = sync.OnceValues(func() ([]byte, error) {
	return exec.Command("go", "build", "-buildvcs=false", "-o", binaryPath, "outstep/cmd/outstep").CombinedOutput()
})

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "outstep-dashboard-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(directory)
	binaryPath = filepath.Join(directory, "outstep")
	m.Run()
}

func getBinary(t *testing.T) string {
	output, err := buildBinary()
	require.NoError(t, err, "%s", output)
	return binaryPath
}

type model struct {
	url string
	// Each value ends one attempt at the held step with that HTTP status, and markupID as the body.
	// Closing it releases the step.
	heldStatuses chan int
	// holdsLastStep keeps the run from completing.
	holdsLastStep atomic.Bool
	// inputs gets the agent and the body of each input in a request.
	inputs chan string
}

func startModel(t *testing.T) *model {
	model := &model{heldStatuses: make(chan int), inputs: make(chan string, 100)}
	server := loopback.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var input struct {
			Step   int
			Agent  struct{ ID string }
			Inputs []struct{ Body json.RawMessage }
		}
		assert.NoError(t, json.NewDecoder(request.Body).Decode(&input))
		for _, received := range input.Inputs {
			model.inputs <- input.Agent.ID + " " + string(received.Body)
		}
		var idle string
		switch {
		case input.Agent.ID == farID && input.Step == 2:
			idle = `,"idle":{"steps":5}`
		case input.Agent.ID == markupID && input.Step == 10 && model.holdsLastStep.Load():
			<-t.Context().Done()
		case input.Agent.ID == markupID && input.Step == 3:
			select {
			case status, isHeld := <-model.heldStatuses:
				if isHeld {
					http.Error(writer, markupID, status)
					return
				}
			case <-t.Context().Done():
			}
		}
		fmt.Fprintf(writer, `{"public":"Caf\u00e9 \ud83d\ude00\n\u4f60\u597d \\n\u202e",
			"usage":{"a\u202e":1,"dollars":0.000042},
			"private":{"n":12345678901234567890,"n":[{},"\\"]},"output":"<img src=x> thought, %d"%s}`, input.Step, idle)
	}))
	t.Cleanup(server.Close)
	model.url = server.URL
	return model
}

// town is a cluster with one worker, and its model.
type town struct {
	*model
	t       *testing.T
	cluster *localcluster.Cluster
	client  *client.Client
}

func startCluster(t *testing.T, security transport.Security, flags ...string) *town {
	return startConfiguredCluster(t, security, localcluster.Config{SecurityFlags: flags})
}

func startConfiguredCluster(t *testing.T, security transport.Security, config localcluster.Config) *town {
	started := &town{t: t, model: startModel(t)}
	config.Binary, config.Directory = getBinary(t), t.TempDir()
	config.WorkerCount, config.SlotCount, config.GenerateToken = 1, 4, true
	var err error
	started.cluster, err = localcluster.Start(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(started.cluster.Kill)
	security.Token = started.cluster.GeneratedToken
	started.client, err = client.New(started.cluster.GetServerAddresses(), security)
	require.NoError(t, err)
	return started
}

func (town *town) submitRun(runID string, agents []world.Agent, overrides ...string) {
	text := fmt.Appendf(nil, scenarioFormat, fmt.Sprintf("{generate: {count: %d}}", len(agents)), town.url)
	loaded, err := scenario.Parse("scenario.yaml", text, overrides...)
	require.NoError(town.t, err)
	_, err = town.client.SubmitRun(town.t.Context(), runID, loaded.Spec, agents, false)
	require.NoError(town.t, err)
}

func (town *town) openPage(page browser, query string) {
	page.runActions(chromedp.Navigate(town.getFirstURL() + "/" + query + "#token=" + town.cluster.GeneratedToken))
}

func (town *town) getFirstURL() string { return town.client.FormatURL(town.cluster.Servers[0].Address) }

// signInAt waits until the page at address asks for the token, and enters it.
func (town *town) signInAt(page browser, address string) {
	page.waitForValue("location.host", address)
	page.waitForText("#sign-in", "needs its token")
	page.runActions(chromedp.SendKeys("#token", town.cluster.GeneratedToken+kb.Enter))
}

// openHeldRun shows the run "demo" once only the held step can run.
func openHeldRun(t *testing.T) (browser, *town) {
	page, town := startBrowser(t), startCluster(t, transport.Security{})
	town.submitRun("demo", agents)
	town.openPage(page, "")
	page.waitForText("#progress-text", heldProgress)
	page.waitForValue(`location.href.endsWith("/?run=demo")`, "true")
	page.waitForText("#map-label", "Live, mixing steps 2 to 10")
	return page, town
}
