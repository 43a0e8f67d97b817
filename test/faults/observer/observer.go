// Package observer acts as the user of a cluster: it submits one run, reads it
// from every server while it advances, exports it and checks the recorded history.
package observer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"outstep/test/faults/history"
	"outstep/test/faults/modelservice"
)

// checkTimeout bounds Check: the wait for the last steps, and the commands that end, export and verify the run.
const checkTimeout = 2 * time.Minute

// Config describes the cluster and the run.
type Config struct {
	// Binary is the path of the outstep executable, and ClientFlags are added to each of its commands.
	Binary      string
	ClientFlags []string
	// GetServers returns the current address of every server that the cluster has had. It may grow, but not shrink.
	GetServers func() []string
	// GetActiveServers returns those of GetServers that must serve the run. Readers do not call it.
	GetActiveServers func() []string
	// Directory receives the scenario's files.
	Directory string
	RunID     string
	Scenario  Scenario
	// MaxStall is the longest permitted period without progress.
	MaxStall time.Duration
	// MaxSavingPause, unless 0, is the longest permitted period in which saved_steps does not grow.
	MaxSavingPause time.Duration
	// ShardCount is as in history.Limits.
	ShardCount int
	// HasVariableSize exempts two periods whose length grows with the agent count: the wait for
	// a straggler's skew limit from MaxStall, and the wait for the last steps from checkTimeout.
	// Each single step of either period must still take at most MaxStall.
	HasVariableSize bool
	// SlotCount is the total over all workers. Only the check of a token budget needs it.
	SlotCount int
	// RestoreArguments, unless empty, name a copy of the scenario's run, which Start restores instead of submitting.
	RestoreArguments []string
}

// Observer observes one run.
type Observer struct {
	// clusterID holds the string of SetClusterID.
	clusterID atomic.Value

	config      Config
	recorder    *history.Recorder
	start       history.Time
	readers     sync.WaitGroup
	stopReaders context.CancelFunc
}

// Start submits or restores the run and starts the readers, which stop when ctx ends
// or in Check. With a straggler, it returns once the skew has reached its limit.
func Start(ctx context.Context, recorder *history.Recorder, config Config) (*Observer, error) {
	observer := &Observer{config: config, recorder: recorder}
	err := observer.createRun(ctx)
	if err != nil {
		return nil, err
	}
	observer.start = recorder.GetTime()
	ctx, observer.stopReaders = context.WithCancel(ctx)
	observer.readers.Go(func() { observer.followServers(ctx) })
	if town := config.Scenario.Town; town != nil && town.Workload == modelservice.Straggler {
		// The model withholds the straggler's first response until then, so min_step cannot advance.
		getMaxStep := func(status history.Status) int { return status.MaxStep }
		err = observer.waitForClock("max_step", getMaxStep, modelservice.TownRules.MaxSkew)
	}
	if config.HasVariableSize {
		observer.start = recorder.GetTime()
	}
	return observer, err
}

func (observer *Observer) createRun(ctx context.Context) error {
	if len(observer.config.RestoreArguments) == 0 {
		return observer.SubmitScenario(ctx)
	}
	return observer.RunCommand(ctx, append([]string{"restore"}, observer.config.RestoreArguments...)...)
}

// StopReaders returns once no read is in progress.
func (observer *Observer) StopReaders() {
	observer.stopReaders()
	observer.readers.Wait()
}

// SubmitScenario submits the run, or its changed scenario.
func (observer *Observer) SubmitScenario(ctx context.Context, flags ...string) error {
	path, err := observer.config.Scenario.WriteFiles(observer.config.Directory)
	if err != nil {
		return err
	}
	return observer.RunCommand(ctx, append([]string{"submit", path, "--run-id", observer.config.RunID}, flags...)...)
}

// SetBinary replaces Config.Binary for later commands.
func (observer *Observer) SetBinary(path string) { observer.config.Binary = path }

// RunCommand runs an outstep client command against all servers.
func (observer *Observer) RunCommand(ctx context.Context, arguments ...string) error {
	servers := strings.Join(observer.config.GetServers(), ",")
	output, err := observer.buildCommand(ctx, servers, arguments...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("outstep %s: %w: %s", strings.Join(arguments, " "), err, output)
	}
	return nil
}

func (observer *Observer) buildCommand(ctx context.Context, servers string, arguments ...string) *exec.Cmd {
	return exec.CommandContext(ctx, observer.config.Binary,
		slices.Concat(arguments, []string{"--servers", servers}, observer.config.ClientFlags)...)
}

// WaitForStep waits until min_step >= step. It fails if min_step does not advance for MaxStall.
func (observer *Observer) WaitForStep(step int) error {
	return observer.waitForClock("min_step", func(status history.Status) int { return status.MinStep }, step)
}

func (observer *Observer) waitForClock(name string, getClock func(history.Status) int, step int) error {
	lastAdvance, clock, maxStall := time.Now(), 0, observer.config.MaxStall
	for ; clock < min(step, observer.config.Scenario.StepCount); time.Sleep(recordInterval) {
		if status := observer.recorder.GetFrontier().Status; getClock(status) > clock {
			lastAdvance, clock = time.Now(), getClock(status)
		} else if time.Since(lastAdvance) > maxStall {
			return fmt.Errorf("%s did not advance for %v; last status: %+v", name, maxStall, status)
		}
	}
	return nil
}

// Check waits until every step called so far is saved, cancels the run unless
// it is complete, and checks the history. The report is valid even if the error,
// which describes a failure to obtain one consistent export, is not nil.
func (observer *Observer) Check(ctx context.Context, maxDuplicateCount int) (*history.Report, error) {
	config, start := observer.config, time.Now()
	lastStep := observer.recorder.GetFrontier().HighestCalledStep
	if config.Scenario.Town != nil {
		config.Scenario.Town.ReleaseStraggler()
	}
	err := observer.WaitForStep(lastStep)
	end := observer.recorder.GetTime()
	observer.StopReaders()

	if config.HasVariableSize {
		start = time.Now()
	}
	ctx, cancel := context.WithDeadline(ctx, start.Add(checkTimeout))
	defer cancel()
	isUsageExact := maxDuplicateCount == 0 && !config.Scenario.Speculative
	if err == nil && lastStep == config.Scenario.StepCount {
		err = observer.RunCommand(ctx, "wait", config.RunID)
	} else if err == nil {
		err = errors.Join(observer.samplePausedUsage(ctx, isUsageExact),
			observer.RunCommand(ctx, "cancel", config.RunID))
	}
	exportedStep := min(lastStep, observer.recorder.GetFrontier().Status.MinStep)
	export, exportError := observer.compareExports(ctx, exportedStep)
	isUnreadable := err == nil && export == nil
	err = errors.Join(err, exportError)
	if err == nil {
		observer.recordFinalReads(ctx, exportedStep)
		err = errors.Join(observer.RunCommand(ctx, "verify", config.RunID), observer.SampleUsage(ctx, isUsageExact))
	}

	recorded := observer.recorder.GetHistory()
	recorded.Observed = history.Interval{Start: observer.start, End: end}
	recorded.Export, recorded.IsUnreadable = export, isUnreadable
	config.Scenario.describe(recorded)
	limits := history.Limits{MaxStall: config.MaxStall, MaxDuplicateCount: maxDuplicateCount,
		MaxSavingPause: config.MaxSavingPause, ShardCount: config.ShardCount, SlotCount: config.SlotCount,
		ModelTimeout: config.Scenario.ModelTimeout}
	return history.Check(*recorded, limits), err
}

// compareExports exports the run through each active server, and returns one of the exports if any succeeded.
func (observer *Observer) compareExports(ctx context.Context, lastStep int) (*history.Export, error) {
	servers := observer.config.GetActiveServers()
	exports, failures := make([]*history.Export, len(servers)), make([]error, len(servers))
	var group sync.WaitGroup
	for index, server := range servers {
		group.Go(func() { exports[index], failures[index] = observer.fetchExport(ctx, server, lastStep) })
	}
	group.Wait()
	first := slices.Index(failures, nil)
	if first < 0 {
		return nil, errors.Join(failures...)
	}
	for index, export := range exports {
		if failures[index] != nil {
			continue
		}
		if step, found := exports[first].FindDifference(export); found {
			failures[index] = fmt.Errorf("the exports from %s and %s differ at step %d",
				servers[first], servers[index], step)
		}
	}
	return exports[first], errors.Join(failures...)
}

func (observer *Observer) fetchExport(ctx context.Context, server string, lastStep int) (*history.Export, error) {
	command := observer.buildCommand(ctx, server, "export", observer.config.RunID)
	var stderr bytes.Buffer
	command.Stderr = &stderr
	stdout, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	export, readError := history.ReadExport(stdout, lastStep)
	_, drainError := io.Copy(io.Discard, stdout)
	if err := errors.Join(readError, drainError, command.Wait()); err != nil {
		return nil, fmt.Errorf("export from %s: %w: %s", server, err, &stderr)
	}
	return export, nil
}
