//go:build linux

package faults

import (
	"encoding/hex"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/rpc/api"
	"outstep/test/faults/cluster"
	"outstep/test/faults/history"
)

// archivedCluster has a model that rewrites privateBytes of hexadecimal digits at each step.
type archivedCluster struct {
	*scaleCluster
	directory string
}

func startArchivedCluster(b *testing.B, privateBytes int, latency time.Duration, flags ...string) *archivedCluster {
	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		var seed [32]byte
		for index, value := range body {
			seed[index%len(seed)] = 31*seed[index%len(seed)] + value
		}
		private := make([]byte, privateBytes/2)
		_, _ = rand.NewChaCha8(seed).Read(private)
		time.Sleep(latency)
		fmt.Fprintf(writer, `{"private":%q}`, hex.EncodeToString(private))
	})
	c := &archivedCluster{&scaleCluster{b: b}, createDirectory(b)}
	c.Cluster = cluster.Start(b, cluster.Config{
		Binary: productBinary.getPath(b), Directory: c.directory, ServerCount: 3, ShardCount: 3, ServerFlags: flags,
		SlotCount: scaleSlotCount, NewModelHandler: func(string) http.Handler { return handler },
		ReplicaCount: 3, LogEvent: func(string, ...any) {},
	})
	c.StartWorkers(4)
	return c
}

func (c *archivedCluster) submitGrid(agentCount, stepCount int) {
	var agents strings.Builder
	for index := range agentCount {
		fmt.Fprintf(&agents, "{\"id\":\"a%d\",\"x\":%d,\"y\":%d}\n", index, index%100*100, index/100*100)
	}
	name, source, directory := runID, "agents: {file: agents.jsonl}", c.b.TempDir()
	scenario := fmt.Sprintf("seed: 1\nsteps: %d\nworld: {width: 10000, height: 10000}\nradius: 5\nmax_speed: 1\n%s\n"+
		"model: {kind: http, url: %q}\n", stepCount, source, cluster.ModelURL)
	require.NoError(c.b, os.WriteFile(directory+"/agents.jsonl", []byte(agents.String()), 0o600))
	require.NoError(c.b, os.WriteFile(directory+"/town.yaml", []byte(scenario), 0o600))
	c.runCommand("submit", directory+"/town.yaml", "--run-id", name)
}

func (c *archivedCluster) getStatus() (status api.RunStatus) {
	c.WaitUntil("a server has the status", func() bool {
		statusCode, body := c.Servers[rand.IntN(len(c.Servers))].FetchPath("/v1/runs/" + runID)
		return statusCode == http.StatusOK && history.DecodeJSON(body, &status) == nil
	})
	return status
}

func measureMiB(path string) (total float64) {
	_ = filepath.WalkDir(path, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() { // A server deletes files meanwhile.
			if info, err := entry.Info(); err == nil {
				total += float64(info.Size()) / (1 << 20)
			}
		}
		return nil
	})
	return total
}

// BenchmarkArchive runs 2,000 agents with an input every 200 ms, kills the coordinator after 30 s, and all servers
// after 70 s. "lost-s" is the age of the oldest step or input that a new cluster then lacks. "archive/backup"
// compares the archive's bytes with a backup of the restored run. That run then continues, and is verified.
// Use -benchtime=1x.
func BenchmarkArchive(b *testing.B) {
	for _, privateBytes := range []int{200, 10_000} {
		b.Run(fmt.Sprint(privateBytes, "_bytes"), func(b *testing.B) {
			archive := createDirectory(b)
			lost := startArchivedCluster(b, privateBytes, 300*time.Millisecond, "--archive", "file://"+archive)
			lost.submitGrid(2000, 100_000)
			statuses, startTime, hasFailedOver := map[time.Time]api.RunStatus{}, time.Now(), false
			for ; time.Since(startTime) < 70*time.Second; time.Sleep(200 * time.Millisecond) {
				if !hasFailedOver && time.Since(startTime) > 30*time.Second {
					leader, _ := lost.FindReplicas(0)
					leader.SendSignal(syscall.SIGKILL)
					undoSignal(lost.Cluster, leader, syscall.SIGKILL)
					hasFailedOver = true
				}
				lost.runCommand("send", runID, "a1", "1")
				statuses[time.Now()] = lost.getStatus()
			}
			cluster.Kill(lost.GetOthers()...)
			lossTime, archiveMiB, lostDuration := time.Now(), measureMiB(archive), time.Duration(0)

			c, backup := startArchivedCluster(b, privateBytes, 0), filepath.Join(b.TempDir(), "backup")
			c.runCommand("restore", "--all", "--archive", "file://"+archive)
			restored := c.getStatus()
			for statusTime, status := range statuses {
				if status.SavedSteps > restored.SavedSteps || status.InputCount > restored.InputCount {
					lostDuration = max(lostDuration, lossTime.Sub(statusTime))
				}
			}
			c.runCommand("backup", runID, "--output", backup)
			c.runCommand("pause", runID, "--at-step", fmt.Sprint(restored.MaxStep+5))
			c.runCommand("resume", runID)
			c.WaitUntil("the run has continued", func() bool { return c.getStatus().MinStep >= restored.MaxStep+5 })
			c.runCommand("verify", runID)
			b.ReportMetric(lostDuration.Seconds(), "lost-s")
			b.ReportMetric(archiveMiB/measureMiB(backup), "archive/backup")
		})
	}
}
