package cli

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math"
	"os"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"outstep/internal/analysis/lockstep"
	"outstep/internal/analysis/stub"
	"outstep/internal/cli/bench"
	"outstep/internal/cli/client"
	"outstep/internal/cli/localcluster"
	"outstep/internal/cli/scenario"
	"outstep/internal/rpc/transport"
	"outstep/internal/storage/replica"
	"outstep/internal/worker"
	"outstep/internal/world/settings"
)

func init() { registerCommand(newBenchCommand) }

type benchOptions struct {
	scenario benchScenarioFlags
	security securityFlags
	// local.Directory is the parent of the local cluster's temporary directory.
	local                         localcluster.Config
	servers, stubs                []string
	runName                       string
	measureReads, measureDispatch bool
}

func newBenchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bench SCENARIO",
		Short: "Time a stub scenario on a real cluster and check every record",
		Example: `  outstep bench examples/quickstart.yaml --workers 4 --slots 100
  outstep bench examples/town.yaml --steps 100 --time-scale 0 --read-latency`,
		GroupID: groupSimulate,
		Args:    cobra.ExactArgs(1),
	}
	var options benchOptions
	options.scenario.register(command)
	options.security.register(command)
	isJSON := addJSONFlag(command)
	flags := command.Flags()
	flags.IntVar(&options.local.WorkerCount, "workers", 8, "start `N` workers; with --servers, wait for N")
	flags.IntVar(&options.local.SlotCount, "slots", 125, "give each worker `N` slots")
	flags.IntVar(&options.local.ServerCount, "server-count", 3, "start `N` servers")
	flags.IntVar(&options.local.ShardCount, "shards", 1, "create `N` shards")
	addReplicasFlag(command, &options.local.ReplicaCount)
	flags.IntVar(&options.local.StubCount, "stub-count", 0, "start `N` stubs (default: as many as the slots need)")
	flags.StringVar(&options.local.Directory, "temp-dir", ".",
		"keep the servers' data in a temporary directory under `DIR`")
	flags.StringSliceVar(&options.servers, "servers", nil,
		"use the running cluster at `HOST:PORT,...` and start no process")
	flags.StringSliceVar(&options.stubs, "stubs", nil,
		"with --servers: every stub, as `HOST:PORT,...`; workers call these unless model.url is set")
	flags.StringVar(&options.runName, "run-id", "", "name the run `ID` (default: bench-TIMESTAMP)")
	flags.BoolVar(&options.measureReads, "read-latency", false, "time point reads and snapshots during the run")
	flags.BoolVar(&options.measureDispatch, "dispatch-latency", false,
		"time from the last blocking response to the dependent call")
	command.MarkFlagsRequiredTogether("servers", "stubs")
	for _, localFlag := range []string{
		"slots", "server-count", "shards", "replicas", "stub-count", "temp-dir", "time-scale", "redraw-share",
	} {
		command.MarkFlagsMutuallyExclusive("servers", localFlag)
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		options.runName = cmp.Or(options.runName, fmt.Sprintf("bench-%d", time.Now().UnixMilli()))
		if err := options.validateFlags(); err != nil {
			return inputError{err}
		}
		defer debug.SetGCPercent(debug.SetGCPercent(lockstep.GCPercent))
		loaded, err := options.scenario.loadScenario(arguments[0])
		if err != nil {
			return err
		}
		security, err := options.security.loadSecurity()
		if err != nil {
			return err
		}
		measureCluster := options.measureLocalCluster
		if len(options.servers) > 0 {
			measureCluster = options.measureRunningCluster
		}
		report, err := measureCluster(command.Context(), loaded, security)
		if err != nil {
			return err
		}
		if *isJSON {
			return printJSON(command.OutOrStdout(), report)
		}
		return report.WriteText(command.OutOrStdout())
	}
	return command
}

func (options *benchOptions) validateFlags() error {
	maxCount := maxWorkerCount
	if len(options.servers) > 0 {
		maxCount = math.MaxInt32 // No worker is a child process.
	}
	return cmp.Or(
		settings.ValidateRunName(options.runName),
		checkRange("workers", options.local.WorkerCount, 1, maxCount),
		checkRange("slots", options.local.SlotCount, 1, worker.MaxSlotCount),
		checkRange("server-count", options.local.ServerCount, max(minServerCount, options.local.ReplicaCount), 64),
		checkRange("shards", options.local.ShardCount, 1, replica.MaxShardCount),
		checkRange("stub-count", options.local.StubCount, 0, 64),
	)
}

func (options *benchOptions) measureLocalCluster(
	ctx context.Context, loaded *scenario.Scenario, security transport.Security,
) (report *bench.Report, err error) {
	local := options.local
	local.SecurityFlags, local.GenerateToken = options.security.formatArguments(), security.Token == ""
	local.Stub = stub.Options{TimeScale: loaded.TimeScale, RedrawShare: loaded.RedrawShare, Backend: loaded.Backend}
	if local.StubCount > 0 && !loaded.Backend.IsZero() {
		return nil, newInputError("--stub-count cannot be combined with model.stub.backend; set its endpoints")
	}
	local.StubCount = cmp.Or(local.StubCount, localcluster.CountStubs(local.WorkerCount*local.SlotCount))
	local.Directory, err = os.MkdirTemp(local.Directory, "outstep-bench-")
	if err != nil {
		return nil, inputError{err}
	}
	defer func() {
		if err != nil && ctx.Err() == nil {
			slog.Warn("keeping the data and logs of the failed benchmark", "directory", local.Directory)
		} else {
			err = cmp.Or(err, os.RemoveAll(local.Directory))
		}
	}()
	cluster, err := localcluster.Start(ctx, local)
	if err != nil {
		return nil, err
	}
	defer cluster.Kill()
	security.Token = cmp.Or(security.Token, cluster.GeneratedToken)
	clusterContext := cluster.WatchFailure(ctx)
	loaded.Spec.Model.Urls = cluster.GetStubURLs()
	config, err := options.buildConfig(clusterContext, loaded, cluster.GetServerAddresses(), security)
	if err != nil {
		return nil, cmp.Or(context.Cause(clusterContext), err)
	}
	config.StubURLs = cluster.GetStubURLs()
	config.ServerProbes, config.WorkerProbes = newProbes(cluster.Servers), newProbes(cluster.Workers)
	config.StubProbes = newProbes(cluster.Stubs)
	return bench.Run(clusterContext, config)
}

func newProbes(processes []*localcluster.Process) (probes []bench.Probe) {
	for _, process := range processes {
		probes = append(probes, bench.NewLocalProbe(process.GetPID))
	}
	return probes
}

func (options *benchOptions) measureRunningCluster(
	ctx context.Context, loaded *scenario.Scenario, security transport.Security,
) (*bench.Report, error) {
	err := cmp.Or(checkAddresses("servers", options.servers...), checkAddresses("stubs", options.stubs...))
	if err != nil {
		return nil, err
	}
	config, err := options.buildConfig(ctx, loaded, options.servers, security)
	if err != nil {
		return nil, err
	}
	for _, address := range options.stubs {
		config.StubURLs = append(config.StubURLs, "http://"+address+"/step")
	}
	if len(loaded.Spec.Model.Urls) == 0 {
		loaded.Spec.Model.Urls = config.StubURLs
	}
	for _, address := range options.servers {
		server, err := client.New([]string{address}, security)
		if err != nil {
			return nil, err
		}
		config.ServerProbes = append(config.ServerProbes, bench.NewMetricsProbe(server.GetBody))
	}
	return bench.Run(ctx, config)
}

func (options *benchOptions) buildConfig(
	ctx context.Context, loaded *scenario.Scenario, servers []string, security transport.Security,
) (bench.Config, error) {
	connection, err := client.New(servers, security)
	if err != nil {
		return bench.Config{}, inputError{err}
	}
	if len(options.servers) > 0 {
		connection.FollowServers(ctx)
	}
	slog.Info("waiting for the cluster", "servers", servers, "workers", options.local.WorkerCount, "run",
		options.runName)
	config, err := bench.NewConfig(ctx, connection, options.runName, loaded, options.local.WorkerCount)
	config.MeasureReads, config.MeasureDispatch = options.measureReads, options.measureDispatch
	return config, err
}
