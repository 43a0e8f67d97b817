package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os/signal"
	"regexp"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"outstep/internal/analysis/backend"
	"outstep/internal/analysis/stub"
	"outstep/internal/cli/client"
	"outstep/internal/cli/localcluster"
	"outstep/internal/filelimit"
	"outstep/internal/logbuffer"
	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/worker"
)

const (
	defaultWorkerCount = 4
	// maxWorkerCount is below Go's limit on threads, of which the supervisor needs one for each child.
	maxWorkerCount = 5000
	// Slots are only a ceiling, below which admission control finds what a service can take.
	// defaultFleetSlotCount fills the largest batches of 32 GPUs, or typical batches of 150.
	defaultFleetSlotCount = 10_000
	defaultStubSlotCount  = 4000
	// A service that the user wrote may drop connections instead of queueing calls, so each URL gets few slots.
	defaultServiceSlotCount = 256
)

func init() { registerCommand(newRunCommand) }

// localRun is one execution of `outstep run`.
type localRun struct {
	submission
	localClusterFlags

	stdout, stderr io.Writer
	cluster        *localcluster.Cluster
	client         *client.Client
}

func newRunCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "run SCENARIO",
		Short: "Run a scenario on a cluster of local processes",
		Long: `Start three servers, the workers and, for kind stub, the stub service; run the scenario; stop them.

Ctrl-C saves the calls in flight and stops. The same command resumes an interrupted or paused run.`,
		GroupID: groupSimulate,
	}
	run := &localRun{}
	run.submission.register(command)
	run.localClusterFlags.register(command, defaultWorkerCount)
	flags := command.Flags()
	flags.IntVar(&run.slotCount, "slots", 0, fmt.Sprintf(
		"make `N` concurrent calls in each worker (default: in total, one for each agent, "+
			"up to model.max_concurrent_calls, or else %d, %d for each URL of kind http, or %d for the stub)",
		defaultFleetSlotCount, defaultServiceSlotCount, defaultStubSlotCount))
	command.RunE = func(command *cobra.Command, _ []string) error {
		if !flags.Changed("slots") {
			totalCount := chooseTotalSlotCount(run.Spec, run.Backend, filelimit.Get())
			run.slotCount = min(1+(totalCount-1)/max(run.workerCount, 1), worker.MaxSlotCount)
		}
		signal.Ignore(syscall.SIGPIPE) // a run outlives the reader of its progress
		flushLog := logbuffer.Install()
		defer flushLog()
		run.stdout, run.stderr = command.OutOrStdout(), command.ErrOrStderr()
		return run.execute(command.Context())
	}
	return command
}

// chooseTotalSlotCount leaves half of fileLimit free, since a service on this machine has a socket for each call.
func chooseTotalSlotCount(spec *pb.RunSpec, settings backend.Settings, fileLimit filelimit.Limit) int {
	limit := min(defaultFleetSlotCount, max(defaultServiceSlotCount, int(fileLimit)/2))
	switch model := spec.GetModel(); {
	case model.GetKind() == pb.ModelKind_MODEL_KIND_HTTP && !settings.HasGPU():
		slotsPerURL := max(defaultServiceSlotCount, int(model.GetCallsPerEndpoint()))
		limit = min(limit, slotsPerURL*max(1, len(model.GetUrls())))
	case model.GetKind() == pb.ModelKind_MODEL_KIND_STUB && !settings.HasGPU():
		limit = defaultStubSlotCount
	}
	limit = max(limit, int(spec.GetModel().GetCallsPerEndpoint())*max(1, len(spec.GetModel().GetUrls())))
	limit = cmp.Or(int(spec.GetModel().GetMaxConcurrentCalls()), limit)
	usefulCount := cmp.Or(int(spec.GetAgentCount()), limit) // not yet known with `from`
	if spec.GetModel().GetHedgeBudget() > 0 {
		usefulCount *= 2
	}
	return min(usefulCount, limit)
}

func (run *localRun) execute(ctx context.Context) error {
	if err := passModelCredentials(run.Spec, run.security.security.AllowPlaintext); err != nil {
		return err
	}
	cluster, security, err := run.startServers(ctx)
	if err != nil {
		return err
	}
	run.cluster = cluster
	defer run.cluster.Stop(getAbortContext(ctx))
	ctx = run.cluster.WatchFailure(ctx)
	run.client, err = client.New(run.cluster.GetServerAddresses(), security)
	if err != nil {
		return inputError{err}
	}
	defer waitForDashboard(run.cluster.WatchFailure(getAbortContext(ctx)), run.cluster.GetServerAddresses(), security)

	status, err := run.prepareRun(ctx)
	if err != nil {
		return err
	}
	if status.HasEnded() {
		err := run.waitUntilArchived(ctx, run.client, status, run.stderr)
		return cmp.Or(err, run.printSummary(status, nil), checkCompleted(status))
	}
	return run.followRun(ctx, status)
}

// prepareRun submits the scenario, and leaves its run, unless it has ended, as the only running one.
func (run *localRun) prepareRun(ctx context.Context) (*api.RunStatus, error) {
	if model := run.Spec.GetModel(); model.GetKind() == pb.ModelKind_MODEL_KIND_STUB && len(model.GetUrls()) == 0 {
		options := stub.Options{TimeScale: run.TimeScale, RedrawShare: run.RedrawShare, Backend: run.Backend}
		if err := run.cluster.StartStubs(ctx, localcluster.CountStubs(run.countUsableSlots()), options); err != nil {
			return nil, err
		}
		model.Urls, run.hasGeneratedURLs = run.cluster.GetStubURLs(), true
	}
	if run.From != nil && run.From.Reuse { // Lookups begin at once, and skip the leading steps of a running origin.
		if err := run.pauseOtherRuns(ctx); err != nil {
			return nil, err
		}
	}
	submitted, err := run.submitRun(ctx, run.client)
	if err != nil {
		return nil, err
	}
	status, err := run.client.GetRun(ctx, submitted.RunReference)
	if err != nil {
		return nil, err
	}
	if status.State == api.StatePaused {
		// This fails for a spent budget or an inconsistent history.
		if err := run.client.ControlRun(ctx, status.RunReference, "resume"); err != nil {
			return nil, err
		}
	}
	run.printIntroduction(status, submitted.Created)
	if status.HasEnded() {
		return status, nil
	}
	return status, run.pauseOtherRuns(ctx)
}

// countUsableSlots allows each agent an ordinary call and up to three extra ones.
func (run *localRun) countUsableSlots() int {
	totalCount := run.workerCount * run.slotCount
	return min(totalCount, cmp.Or(4*int(run.Spec.GetAgentCount()), totalCount))
}

// pauseOtherRuns keeps the workers from making paid calls for a run that was interrupted earlier.
func (run *localRun) pauseOtherRuns(ctx context.Context) error {
	list, err := run.client.ListRuns(ctx)
	if err != nil {
		return err
	}
	for _, other := range list.Runs {
		if other.ID != run.runID && other.State == api.StateRunning {
			if err := run.client.ControlRun(ctx, other.RunReference, "pause"); err != nil {
				return err
			}
			fmt.Fprintf(run.stderr,
				"Paused run %q, which is unfinished in this data directory; its own command resumes it.\n", other.ID)
		}
	}
	return nil
}

func (run *localRun) printIntroduction(status *api.RunStatus, isNew bool) {
	switch {
	case isNew:
		fmt.Fprintf(run.stderr, "Starting run %q: %s agents, steps %d to %d.\n",
			status.ID, formatCount(status.AgentCount), status.FirstStep, status.Steps)
		return
	case status.State == api.StateCompleted:
		fmt.Fprintf(run.stderr, "Run %q is already complete.\n", status.ID)
	case status.State != api.StateCanceled:
		fmt.Fprintf(run.stderr, "Run %q is %s saved; resuming.\n", status.ID, formatCompletion(status))
	}
	fmt.Fprintf(run.stderr, "To start afresh, pass another --run-id. %s\n", formatForkAdvice(status))
}

// followRun starts the workers and shows progress until the run stops or ctx ends.
func (run *localRun) followRun(ctx context.Context, status *api.RunStatus) error {
	fmt.Fprintf(run.stderr, "Workers:   %s, with %s slots each\nLogs:      %s\nDashboard: %s\n",
		formatCount(run.workerCount), formatCount(run.slotCount), escapeText(run.cluster.GetLogDirectory()),
		formatDashboardURL(run.client.FormatURL(run.cluster.Servers[0].Address), run.runID, run.cluster.GeneratedToken))
	reference, display := status.RunReference, newProgressDisplay(run.stderr, status)
	// The workers start last, so that no call is made with an earlier command's settings.
	if err := run.startWorkers(ctx); err != nil {
		return err
	}
	followErr := pollUntilDone(ctx, func() (bool, error) {
		current, err := run.client.GetRun(ctx, reference)
		if errors.Is(err, client.ErrUnavailable) {
			display.printNotice("The servers are unavailable; still waiting.")
			return false, nil
		}
		if err != nil {
			return false, err
		}
		display.showStatus(current)
		return current.State != api.StateRunning, nil
	})
	display.clearBar()
	if followErr != nil && !errors.Is(followErr, errInterrupted) {
		return followErr
	}
	if followErr != nil {
		fmt.Fprintln(run.stderr, "Saving the calls in flight. Press Ctrl-C again to abandon them.")
	} else if display.latest.State == api.StatePaused {
		fmt.Fprintln(run.stderr, "The run is paused. Saving the calls in flight.")
	}
	return run.finishRun(getAbortContext(ctx), &display.progressMeter, followErr)
}

// finishRun drains the workers, prints the summary and returns the command's outcome. interruption may be nil.
func (run *localRun) finishRun(ctx context.Context, meter *progressMeter, interruption error) error {
	run.cluster.StopWorkers(ctx)
	status, err := run.client.GetRun(ctx, meter.latest.RunReference)
	if err == nil {
		rows := meter.buildSummaryRows(run.Spec.GetModel())
		err = cmp.Or(run.waitUntilArchived(ctx, run.client, status, run.stderr), run.printSummary(status, rows))
	}
	if err != nil {
		return cmp.Or(interruption, err)
	}
	if status.HasEnded() {
		return checkCompleted(status)
	}
	if interruption != nil {
		return fmt.Errorf("%w\nthe same command resumes the run", interruption)
	}
	return fmt.Errorf("%w\nonce the cause is removed, the same command resumes the run", checkCompleted(status))
}

func (run *localRun) printSummary(status *api.RunStatus, extraRows [][]string) error {
	err := printTable(run.stdout, append(buildStatusRows(markInterrupted(status)), extraRows...))
	if status.State == api.StateCompleted {
		fmt.Fprintf(run.stderr, "\nNext:\n  %s\n  %s\n  %s --output %s.parquet\n",
			run.formatCommand("dashboard"), run.formatCommand("verify"), run.formatCommand("export"), run.runID)
	}
	return err
}

var shellWordPattern = regexp.MustCompile(`^[\w./-]+$`)

// formatCommand returns a command line for this run that can be pasted into a shell.
func (run *localRun) formatCommand(name string) string {
	return fmt.Sprintf("outstep %s %s --data-dir %s", name, run.runID, quoteShellWord(run.config.Directory))
}

func quoteShellWord(word string) string {
	if shellWordPattern.MatchString(word) {
		return word
	}
	return "'" + strings.ReplaceAll(escapeText(word), "'", `'\''`) + "'"
}
