//go:build linux

package unattended

import (
	"flag"
	"fmt"
	"log"
	"math"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

var (
	birthShare   = flag.Float64("birth-share", 0.002, "the share of a living town's calls that spawn, and that remove")
	messageShare = flag.Float64("message-share", 0.05, "the share of its calls that send a message")
	inputRate    = flag.Int("inputs", 100, "its inputs a second")
	viewerCount  = flag.Int("viewers", 1000, "its viewers")
)

const (
	groupName = "studio"
	// festivalStep is the step at which the crowd of examples/full.yaml gathers.
	festivalStep = 240

	// These are the targets. minEfficiency is the lower bound over the wall time outside the model's faults.
	minEfficiency                  = 0.95
	maxInputLatency, maxArchiveLag = 100 * time.Millisecond, time.Minute
)

func listLivingOverrides() []string {
	// Children attend no gathering, so the crowd must have its size after the removals.
	crowdSize := mainCrowdSize * float64(*agentCount) / mainAgentCount / math.Pow(1-*birthShare, festivalStep)
	return []string{
		"group=" + groupName, fmt.Sprint("max_agents=", world.MaxAgentCount),
		"lookahead=8", "message_delay=1", "model.prediction.no_side_effects=true",
		fmt.Sprint("model.stub.city.message_share=", *messageShare),
		fmt.Sprint("model.stub.population.birth_share=", *birthShare),
		fmt.Sprint("model.stub.population.removal_share=", *birthShare),
		fmt.Sprint("model.stub.gathering.agents=", min(int(crowdSize), *agentCount)),
	}
}

func (job *job) createToken(role string) string {
	token, err := job.client.CreateToken(job.b.Context(), api.TokenRequest{Role: role, Group: groupName})
	require.NoError(job.b, err)
	return token.Text
}

// progressLog has a time for each step from 1 at which the step was not yet complete, and the archive's worst lag.
type progressLog struct {
	completionTimes []time.Time
	archiveLag      time.Duration
}

// pollProgress returns once the archive has the last step.
func (job *job) pollProgress() (progress progressLog) {
	for previousTime, archivedStep := time.Now(), 0; archivedStep < *stepCount; time.Sleep(50 * time.Millisecond) {
		requestTime := time.Now()
		status, err := job.config.Target.GetStatus(job.b.Context())
		if !assert.NoError(job.b, err) {
			break
		}
		for len(progress.completionTimes) < int(status.MinStep) {
			progress.completionTimes = append(progress.completionTimes, previousTime)
		}
		if previousTime = requestTime; status.ArchivedStep != nil {
			archivedStep = max(archivedStep, int(*status.ArchivedStep))
		}
		if archivedStep < len(progress.completionTimes) {
			progress.archiveLag = max(progress.archiveLag, requestTime.Sub(progress.completionTimes[archivedStep]))
		}
		if !assert.Less(job.b, progress.archiveLag, 10*maxArchiveLag, "the archive is stuck at %d", archivedStep) {
			break
		}
	}
	return progress
}

// logStepTimes shows where the time went.
func (progress progressLog) logStepTimes(hasSkip map[int]bool) {
	var text strings.Builder
	for step := 2; step <= len(progress.completionTimes); step++ {
		duration := progress.completionTimes[step-1].Sub(progress.completionTimes[step-2])
		if fmt.Fprintf(&text, " %d:%.1f", step, duration.Seconds()); hasSkip[step] {
			text.WriteByte('*')
		}
	}
	log.Print("seconds of each step, with * if an agent skipped it:", text.String())
}

// hashExport returns the digest of the run's export from source, which is a flag.
func (job *job) hashExport(source string) uint64 {
	command, digest := exec.Command(job.binaryPath, "export", runID, source), xxhash.New()
	command.Env = append(slices.Clip(job.environment), "TMPDIR="+job.directory)
	command.Stdout, command.Stderr = digest, os.Stderr
	require.NoError(job.b, command.Run())
	return digest.Sum64()
}

// reportLatencies returns the 99th percentile.
func reportLatencies(b *testing.B, name string, latencies []time.Duration) time.Duration {
	if len(latencies) == 0 {
		return 0
	}
	slices.Sort(latencies)
	median, high := latencies[len(latencies)/2], latencies[len(latencies)*99/100]
	log.Printf("%d %ss: p50 %v, p99 %v, maximum %v", len(latencies), name, median.Round(time.Millisecond/10),
		high.Round(time.Millisecond/10), slices.Max(latencies).Round(time.Millisecond))
	b.ReportMetric(high.Seconds()*1000, name+"-p99-ms")
	return high
}

// BenchmarkLivingTown is BenchmarkJob with births, removals, messages for the next step, inputs, viewers and the
// archive. Its clients have tokens of the run's group, whose budget it does not reach.
func BenchmarkLivingTown(b *testing.B) {
	archiveFlag := "--archive=file://" + b.TempDir()
	job := prepareJob(b, []string{archiveFlag}, listLivingOverrides()...)
	require.NoError(b, job.client.SetGroup(b.Context(), groupName, api.GroupChange{
		Budget: map[string]*float64{"calls": new(float64(10 * *agentCount * *stepCount))},
	}))
	viewers, sender := newViewers(job), newInputSender(job)
	progress := make(chan progressLog, 1)
	job.executeRun(func() {
		status, err := job.config.Target.GetStatus(b.Context())
		require.NoError(b, err)
		go func() { progress <- job.pollProgress() }()
		viewers.start(status)
		sender.start(status)
	})
	efficiency := job.lowerBound.Seconds() / (job.wallTime - job.faultTime).Seconds()
	log.Printf("efficiency outside the model's faults: %.3f", efficiency)
	b.ReportMetric(efficiency, "efficiency")
	job.config.Inputs = sender.finish()
	polled := <-progress
	reportLatencies(b, "event", viewers.finish(polled.completionTimes))
	inputLatency := reportLatencies(b, "input", sender.listLatencies())
	log.Printf("the archive was at most %.1f s behind", polled.archiveLag.Seconds())

	lastSteps, hasSkip := map[string]world.Step{}, map[int]bool{}
	job.checkRecords(func(record *world.Record) error {
		if record.IsRemoved {
			lastSteps[string(record.ID)] = record.Step
		}
		if record.IsSkipped() {
			hasSkip[int(record.Step)] = true
		}
		return viewers.checker.addRecord(record)
	})
	polled.logStepTimes(hasSkip)
	require.NoError(b, viewers.checker.finishStep())
	require.NoError(b, checkInputs(sender.replies, job.config.Inputs, lastSteps))
	require.Equal(b, job.hashExport("--servers="+strings.Join(job.addresses, ",")), job.hashExport(archiveFlag),
		"the archive's export differs from the cluster's")
	log.Print("the events, the list of inputs and the archive's export are right")
	job.checkOutages()
	assert.GreaterOrEqual(b, efficiency, minEfficiency, "lower bound over the wall time outside the model's faults")
	assert.LessOrEqual(b, inputLatency, maxInputLatency, "p99 of the time until an input is acknowledged")
	assert.LessOrEqual(b, polled.archiveLag, maxArchiveLag, "age of the oldest complete step that is not archived")
}
