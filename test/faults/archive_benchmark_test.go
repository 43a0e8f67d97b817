//go:build linux

package faults

import (
	"encoding/hex"
	"flag"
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
	"outstep/internal/world"
	"outstep/test/faults/cluster"
	"outstep/test/faults/history"
)

const retainedAgentCount = 250

var retainedStepCount = flag.Int("retained-step-count", 1500, "steps in BenchmarkRetention")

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

func (c *archivedCluster) submitGrid(agentCount, stepCount int, origin string) {
	var agents strings.Builder
	for index := range agentCount {
		fmt.Fprintf(&agents, "{\"id\":\"a%d\",\"x\":%d,\"y\":%d}\n", index, index%100*100, index/100*100)
	}
	name, source, directory := runID, "agents: {file: agents.jsonl}", c.b.TempDir()
	if origin != "" {
		name, source = "fork", "from: "+origin
	}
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
			lost.submitGrid(2000, 100_000, "")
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

// BenchmarkRetention runs 250 agents that rewrite 10 KB, with an increment every 2 s, without and with --retain. The
// archive is down for 10 s after four fifths of the run, where "steps/s" and "peak-disk" end. A disk is one server's.
// Use -benchtime=1x.
func BenchmarkRetention(b *testing.B) {
	for _, flags := range [][]string{nil, {"--retain=0s"}} {
		b.Run(fmt.Sprint("offloads=", len(flags) > 0), func(b *testing.B) {
			directory := createDirectory(b)
			archive := directory + "/link"
			setTarget := func(name string) {
				require.NoError(b, os.Symlink(name, directory+"/next"))
				require.NoError(b, os.Rename(directory+"/next", archive))
			}
			require.NoError(b, os.Mkdir(directory+"/objects", 0o700))
			setTarget("objects")
			c := startArchivedCluster(b, 10_000, 50*time.Millisecond,
				append(flags, "--archive=file://"+archive, `--tuning={"Archive":{"Interval":2000000000}}`)...)
			measureDisk := func() float64 { return measureMiB(filepath.Dir(c.Servers[0].FindFiles("FORMAT")[0])) }
			c.submitGrid(retainedAgentCount, *retainedStepCount, "")
			startTime, status, peakMiB := time.Now(), c.getStatus(), 0.0
			for ; int(status.MinStep) < *retainedStepCount*4/5; status = c.getStatus() {
				peakMiB = max(peakMiB, measureDisk())
				time.Sleep(500 * time.Millisecond)
			}
			b.ReportMetric(float64(status.SavedSteps)/time.Since(startTime).Seconds(), "steps/s")
			b.ReportMetric(peakMiB, "peak-disk-MiB")
			setTarget("/dev/null")
			time.Sleep(10 * time.Second)
			b.ReportMetric(float64(c.getStatus().SavedSteps-status.SavedSteps)/10, "outage-steps/s")
			setTarget("objects")
			c.runCommand("wait", runID)
			isStep := func(step *world.Step) bool { return step != nil && int(*step) == *retainedStepCount }
			for !isStep(status.ArchivedStep) || len(flags) > 0 && !isStep(status.OffloadedStep) {
				time.Sleep(time.Second)
				status = c.getStatus()
			}
			time.Sleep(5 * time.Second)
			b.ReportMetric(measureDisk(), "final-disk-MiB")
			b.ReportMetric(measureMiB(directory+"/objects"), "archive-MiB")
			c.measureReads()
			b.ReportMetric(c.Servers[0].GetPeakResidentMiB(), "peak-memory-MiB")
		})
	}
}

func (c *archivedCluster) measureReads() {
	const readCount = 200
	startTime := time.Now()
	for range readCount {
		path := fmt.Sprintf("/v1/runs/%s/agents/a%d/steps/%d", runID, rand.IntN(retainedAgentCount),
			rand.IntN(*retainedStepCount))
		statusCode, body := c.Servers[0].FetchPath(path)
		require.Equal(c.b, http.StatusOK, statusCode, "%s", body)
	}
	c.b.ReportMetric(time.Since(startTime).Seconds()*1000/readCount, "read-ms")
	startTime = time.Now()
	c.runCommand("verify", runID)
	c.b.ReportMetric(time.Since(startTime).Seconds(), "verify-s")
	step := rand.IntN(*retainedStepCount)
	c.submitGrid(0, step+1, fmt.Sprintf("{run: %s, step: %d}", runID, step))
	c.runCommand("wait", "fork")
}
