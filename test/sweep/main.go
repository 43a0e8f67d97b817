// Command sweep measures a running cluster that serves many runs on many workers.
//
// "sweep workers" runs many workers in one process. Each has its own connections to the servers, as a worker process
// has. "sweep measure" submits one run of a stub scenario for each seed, reports the rate, fairness and stability
// of the cluster, and checks every record against lockstep. "sweep studio" is the same with larger defaults.
package main

import (
	"context"
	"fmt"
	"os"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"outstep/internal/rpc/transport"
	"outstep/internal/worker"
	"outstep/internal/worker/model"
)

// clusterFlags locates the cluster under test. Its token is read from OUTSTEP_TOKEN.
type clusterFlags struct {
	servers  []string
	security transport.Security
}

func main() {
	debug.SetGCPercent(400)
	cluster := &clusterFlags{security: transport.Security{Token: os.Getenv("OUTSTEP_TOKEN")}}
	root := &cobra.Command{Use: "sweep", SilenceUsage: true}
	flags := root.PersistentFlags()
	flags.StringSliceVar(&cluster.servers, "servers", nil, "the cluster's servers, as `HOST:PORT,...`")
	flags.BoolVar(&cluster.security.AllowPlaintext, "allow-plaintext", false, "allow unencrypted traffic off loopback")
	cobra.CheckErr(root.MarkPersistentFlagRequired("servers"))
	root.AddCommand(newWorkersCommand(cluster),
		newMeasureCommand(cluster, "measure", "Measure concurrent runs and check every record", measureDefaults),
		newMeasureCommand(cluster, "studio", "Measure 1,000 uneven runs in 50 groups for ten minutes", studioDefaults))
	if root.ExecuteContext(context.Background()) != nil {
		os.Exit(1)
	}
}

func newWorkersCommand(cluster *clusterFlags) *cobra.Command {
	command := &cobra.Command{Use: "workers", Short: "Run many workers in one process", Args: cobra.NoArgs}
	count := command.Flags().Int("count", 1000, "run `N` workers")
	slotCount := command.Flags().Int("slots", 8, "give each worker `N` slots")
	command.RunE = func(command *cobra.Command, _ []string) error {
		group, ctx := errgroup.WithContext(command.Context())
		for index := range *count {
			group.Go(func() error {
				return worker.Run(ctx, worker.Config{
					Servers: cluster.servers, SlotCount: *slotCount, Security: cluster.security,
					Model: model.Options{AllowPlaintext: cluster.security.AllowPlaintext},
					Name:  fmt.Sprintf("sweep:%d:%d", os.Getpid(), index),
				})
			})
			time.Sleep(2 * time.Second / time.Duration(*count)) // Separate processes do not send heartbeats in phase.
		}
		return group.Wait()
	}
	return command
}
