package e2e

import (
	"archive/zip"
	"crypto/sha256"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"outstep/internal/cli/localcluster"
	"outstep/internal/storage/raftlog"
)

// extractArchive returns a copy of a data directory that a released version wrote. An archive is never regenerated.
func extractArchive(t *testing.T, name string) (directory string) {
	archive, err := zip.OpenReader(filepath.Join("testdata", name))
	require.NoError(t, err)
	defer archive.Close()
	directory = t.TempDir()
	require.NoError(t, os.CopyFS(directory, archive))
	return directory
}

func TestReleasedDataDirectoryOpens(t *testing.T) {
	directory := extractArchive(t, "format-2.zip")
	expected, err := os.ReadFile("testdata/format-2.jsonl")
	require.NoError(t, err)

	require.Equal(t, string(expected), runOutstep(t, "export", "released", "--data-dir", directory))
	runOutstep(t, "verify", "released", "--data-dir", directory)
	scenarioPath := filepath.Join(directory, "released.yaml")
	startOutstep(t, "run", scenarioPath, "--data-dir", directory).requireExit(0, "already complete")
}

// Each archive has two shards, unequal clocks and one billed failure. The
// expected export is that of an uninterrupted run of the released version.
func TestReleasedUnfinishedRunResumes(t *testing.T) {
	const agentCount, stepCount = 5, 12
	t.Parallel()
	expected, err := os.ReadFile("testdata/format-2-resumed.jsonl")
	require.NoError(t, err)
	for name, archived := range map[string]struct{ savedStepCount, callCount int }{
		"format-2-interrupted.zip": {23, 24}, // stopped with Ctrl-C
		"format-2-killed.zip":      {38, 39}, // every process was killed, and 15 steps are only in the Raft logs
		"format-3-killed.zip":      {38, 65}, // likewise, with running and reserved calls in the count
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory, model := extractArchive(t, name), startModel(t, respondWithChecksum)
			agentLines := append(buildAgentLines(agentCount-1), `{"id":"far","x":90,"y":90}`)
			scenarioPath := model.writeScenario(t, stepCount, agentLines...)
			startOutstep(t, "run", scenarioPath, "--data-dir", directory).requireExit(0, "resuming")

			remainingStepCount := agentCount*stepCount - archived.savedStepCount
			require.Len(t, model.getCalls(), remainingStepCount, "no saved step is called again")
			require.Equal(t, string(expected), runOutstep(t, "export", "town", "--data-dir", directory))
			runOutstep(t, "verify", "town", "--data-dir", directory)
			status := parseJSON[runStatus](t, runOutstep(t, "status", "town", "--json", "--data-dir", directory))
			callCount := archived.callCount + remainingStepCount
			require.Equal(t, map[string]float64{"calls": float64(callCount)}, status.Usage)
		})
	}
}

// The second release wrote this archive. Every process was killed after 34 of 60 steps.
func TestReleasedClusterKeepsItsIDAndItsSteps(t *testing.T) {
	t.Parallel()
	directory := extractArchive(t, "format-3.zip")
	expected, err := os.ReadFile("testdata/format-3.jsonl")
	require.NoError(t, err)
	started := startCluster(t, localcluster.Config{Directory: directory})
	servers := started.GetServerAddresses()

	require.Equal(t, string(expected), runOutstep(t, "export", "released", "--servers", servers[0]))
	for index, server := range servers {
		started.waitForStart(t, started.Servers[index], "/readyz")
		for clusterID, expectedText := range map[string]string{
			"1005296224923696080": `"saved_steps":34`, "7": "belongs to cluster 1005296224923696080",
		} {
			_, body := fetchURL(t, http.DefaultTransport, "http://"+server+"/v1/runs/released",
				http.Header{"Outstep-Cluster": {clusterID}})
			require.Contains(t, body, expectedText)
		}
	}
	started.Kill()
	scenarioPath := filepath.Join(directory, "released.yaml")
	startOutstep(t, "run", scenarioPath, "--data-dir", directory).requireExit(0, "resuming")
	runOutstep(t, "verify", "released", "--data-dir", directory)
}

// The third release wrote this archive. Every process was killed after 29 of 60 steps.
func TestReleasedLogsWithoutAnEndFileOpen(t *testing.T) {
	t.Parallel()
	directory := extractArchive(t, "format-4.zip")
	logPath := filepath.Join(directory, "server-1/shard-0/log")
	require.NoError(t, raftlog.AdoptLegacyLog(vfs.Default, logPath))
	for range 2 {
		log, err := raftlog.Open(vfs.Default, logPath, 1<<20)
		require.NoError(t, err)
		require.NotZero(t, log.GetState().RaftId, "an upgrade would need every server")
		require.NoError(t, log.Close())
	}
	expected, err := os.ReadFile("testdata/format-4.jsonl")
	require.NoError(t, err)
	require.Equal(t, string(expected), runOutstep(t, "export", "released", "--data-dir", directory))
	require.Contains(t, runOutstep(t, "status", "released", "--json", "--data-dir", directory), `"saved_steps": 29,`)
	scenarioPath := filepath.Join(directory, "released.yaml")
	startOutstep(t, "run", scenarioPath, "--data-dir", directory).requireExit(0, "resuming")
	runOutstep(t, "verify", "released", "--data-dir", directory)
}

// fourthReleaseExports has the SHA-256 of each export by the fourth release. Its runs have rooms, follows, messages
// in two periods, totals, spans and deltas. Every process was killed after 911 steps of the run "killed".
var fourthReleaseExports = map[string]string{
	"completed": "132fac809e6bbd7ee1ede10dd672dcd51258200c3753c0a0617a918bfbe959ba",
	"forked":    "33e34aab89bc500fa07cc18f5e60d68d2a5b61d0231ae5b1a8a6ca6c86b3a364",
	"killed":    "5197ca9c07c5bf0a1281e432ff3cf6dbac4e208fb6eea4e1cde8f9a14e9e0257",
}

// requireFourthReleaseRuns compares the runs in directory with that release's exports, and completes the killed one.
func requireFourthReleaseRuns(t *testing.T, directory, scenarioDirectory string) {
	const uninterruptedExport = "59765e50a962332dc024a980fa473b28d44cf8169550c5f65ccafb4379d3b7d8"
	hashExport := func(run string) string {
		return fmt.Sprintf("%x", sha256.Sum256([]byte(runOutstep(t, "export", run, "--data-dir", directory))))
	}
	for run, expected := range fourthReleaseExports {
		require.Equal(t, expected, hashExport(run), run)
		runOutstep(t, "verify", run, "--data-dir", directory)
	}
	scenarioPath := filepath.Join(scenarioDirectory, "killed.yaml")
	startOutstep(t, "run", scenarioPath, "--data-dir", directory, "--workers", "1").requireExit(0, "resuming")
	require.Equal(t, uninterruptedExport, hashExport("killed"))
}

func TestFourthReleaseDirectoryOpensWholeAndContinues(t *testing.T) {
	t.Parallel()
	directory := extractArchive(t, "format-5.zip")
	require.Contains(t, runOutstep(t, "status", "killed", "--json", "--data-dir", directory), `"saved_steps": 911,`)
	require.NotContains(t, runOutstep(t, "runs", "--data-dir", directory), "deleted")
	requireFourthReleaseRuns(t, directory, directory)
}

func TestFourthReleaseBackupsRestoreWholeAndContinue(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "restored")
	for _, run := range slices.Sorted(maps.Keys(fourthReleaseExports)) {
		backupPath, err := filepath.Abs("testdata/backup-3-" + run + ".backup")
		require.NoError(t, err)
		runOutstep(t, "restore", backupPath, "--data-dir", directory)
	}
	requireFourthReleaseRuns(t, directory, extractArchive(t, "format-5.zip"))
}
