package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/cli/localcluster"
	"outstep/test/fixtures/longtest"
)

const retainTuning = `{"Archive":{"Interval":200000000}}`

// getOffloadedStep returns -1 for null, or while the status is unavailable.
func (run *run) getOffloadedStep() int {
	status, body := run.cluster.fetchPath(run.t, "/v1/runs/"+run.id)
	step := parseJSON[struct {
		OffloadedStep *int `json:"offloaded_step"`
	}](run.t, body).OffloadedStep
	if status != http.StatusOK || step == nil {
		return -1
	}
	return *step
}

func (run *run) waitUntilOffloaded(step int) {
	waitUntil(run.t, fmt.Sprint("offloaded_step is ", step), func() bool { return run.getOffloadedStep() == step })
}

// linkedArchive is a directory behind a symbolic link, so that an outage begins and ends atomically.
type linkedArchive struct {
	t         *testing.T
	directory string
}

func newLinkedArchive(t *testing.T) linkedArchive {
	archive := linkedArchive{t, t.TempDir()}
	require.NoError(t, os.Mkdir(filepath.Join(archive.directory, "objects"), 0o700))
	writeFile(t, archive.directory, "outage", "")
	archive.setTarget("objects")
	return archive
}

func (archive linkedArchive) getURL() string { return "file://" + archive.directory + "/link" }

func (archive linkedArchive) setTarget(name string) {
	require.NoError(archive.t, os.Symlink(name, archive.directory+"/next"))
	require.NoError(archive.t, os.Rename(archive.directory+"/next", archive.directory+"/link"))
}

func (cluster *cluster) restartServers(t *testing.T) {
	for _, server := range cluster.Servers {
		server.Kill()
	}
	for _, server := range cluster.Servers {
		require.NoError(t, server.Restart())
	}
	for _, server := range cluster.Servers {
		waitUntil(t, "the server is ready", func() bool {
			response, err := http.Get("http://" + server.Address + "/readyz")
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
		})
	}
}

func TestOffloadedRunAdvancesWithoutTheArchiveAndEqualsItsReplay(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for name, setting := range map[string]string{"fixed": "max_skew: 6", "births": "max_agents: 100000\nmax_skew: 6"} {
		t.Run(name, func(t *testing.T) {
			if t.Parallel(); name == "births" {
				longtest.SkipIfShort(t)
			}
			archive := newLinkedArchive(t)
			checkOffloading(t, archive.getURL(), archive.setTarget, setting, name == "births")
		})
	}
}

// checkOffloading has a town with idle steps and inputs. setTarget, unless nil, is that of a linkedArchive.
func checkOffloading(t *testing.T, url string, setTarget func(string), setting string, hasBirths bool) {
	var stepLimit atomic.Int64
	model := startInputModel(t, hasBirths, func(call *call) {
		waitUntil(t, "the step is allowed", func() bool {
			return int64(call.Step) <= stepLimit.Load() || call.request.Context().Err() != nil
		})
	})
	path := model.writeScenario(t, 150, buildAgentLines(6)...)
	addSettings(t, path, setting)
	cluster := startCluster(t, localcluster.Config{
		ShardCount: 2, WorkerCount: 1, SlotCount: 256,
		ServerFlags: []string{"--archive", url, "--retain", "0s", "--tuning", retainTuning},
	})
	town := cluster.submitRun(t, path)
	town.runCommand("send", "--all", "1", "--step", "20")
	stepLimit.Store(110)
	town.waitUntilOffloaded(31)
	// After a restart, no server has cached any object, and the coordinator loads the run.
	advanceWithoutArchive := func(step int) {
		if setTarget != nil {
			setTarget("outage")
			defer setTarget("objects")
			cluster.restartServers(t)
			status, body := http.StatusOK, ""
			for step := 1; step <= 31 && status == http.StatusOK; step++ { // The servers keep some of the records.
				status, body = cluster.fetchPath(t, fmt.Sprint("/v1/runs/", town.id, "/snapshots/", step))
			}
			require.Equal(t, http.StatusServiceUnavailable, status, body)
		}
		stepLimit.Store(int64(step))
		waitUntil(t, "the town has advanced", func() bool { return town.getStatus().MinStep >= step })
	}
	advanceWithoutArchive(150)
	town.waitUntilOffloaded(150)
	exported := town.waitAndExport()

	town.startSubmit(path, "--set", "steps=180").requireExit(0)
	town.waitUntilOffloaded(63)
	advanceWithoutArchive(180)
	town.waitUntilOffloaded(180)
	path = editScenario(t, path, "steps: 150", "steps: 180")
	extended, _ := town.requireDeliveries()
	require.True(t, strings.HasPrefix(extended, exported))
	town.requireReplay(path, extended)
	town.runCommand("verify")
	require.Equal(t, town.exportAllFields(), town.restoreInto(getSharedCluster(t, 1), town.writeBackup(), "completed").
		exportAllFields())
	fork := cluster.submitRun(t, town.writeForkScenario(path, 45))
	fork.runCommand("wait")
	require.Equal(t, town.runCommand("export", "--steps=46:"), fork.runCommand("export", "--steps=46:"))
	cluster.startCommand(t, "cluster", "scrub").requireExit(0)
}

func TestDataDirectoryReadsItsOffloadedStepsAndNamesADamagedObject(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	archive, dataDirectory := newLinkedArchive(t), t.TempDir()
	model := startModel(t, func(call *call) { // Every third private value is whole, and the others are large deltas.
		private := string(drawText(call.Step/3, 12_000)) + string(drawText(1000+call.Step, 5000))
		call.sendResponse(http.StatusOK, fmt.Sprintf(`{"private":%q}`, private))
	})
	cluster := startCluster(t, localcluster.Config{
		Directory: dataDirectory, WorkerCount: 1, SlotCount: 8,
		ServerFlags: []string{"--archive", archive.getURL(), "--retain", "0s", "--tuning", retainTuning},
	})
	town := cluster.submitRun(t, model.writeScenario(t, 20, buildAgentLines(2)...))
	town.waitUntilOffloaded(20)
	expected := town.waitAndExport()
	require.Contains(t, expected, string(drawText(1020, 5000)))
	cluster.waitForArchiveSince(t, time.Now())
	objects, damaged := filepath.Join(archive.directory, "objects"), filepath.Join(archive.directory, "damaged")
	for _, key := range listObjects(t, objects) {
		content, err := os.ReadFile(filepath.Join(objects, key))
		require.NoError(t, err)
		if strings.Contains(key, "/records-") {
			content = content[1:]
		}
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(damaged, key)), 0o700))
		writeFile(t, damaged, key, string(content))
	}
	archive.setTarget("damaged")
	cluster.restartServers(t)
	status, body := cluster.fetchPath(t, "/v1/runs/"+town.id+"/agents/a00/steps/10")
	require.Equal(t, http.StatusServiceUnavailable, status)
	require.Regexp(t, `/records-\w+: its content is damaged`, body)
	cluster.Kill()
	archive.setTarget("objects")
	require.Equal(t, expected, runOutstep(t, "export", town.id, "--data-dir", dataDirectory))
}

func TestRetainNeedsAnArchive(t *testing.T) {
	t.Parallel()
	startOutstep(t, "up", "--retain", "1h", "--data-dir", t.TempDir()).requireExit(2, "--retain needs --archive")
	startOutstep(t, "up", "--retain", "-1h").requireExit(2, "must not be negative")
}
