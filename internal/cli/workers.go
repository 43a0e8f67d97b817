package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"outstep/internal/rpc/api"
)

func init() { registerCommand(newWorkersCommand) }

func newWorkersCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "workers",
		Short: "List the connected workers, with their slots, latency, failures and release",
		Long: `List the connected workers. The latency is the mean of about the latest 64 successful calls.
A worker's counts begin again whenever it reconnects, as after a failover.`,
		GroupID: groupCluster,
		Args:    cobra.NoArgs,
	}
	asJSON := addJSONFlag(command)
	var flags connectionFlags
	flags.register(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return flags.useConnection(command.Context(), func(ctx context.Context, opened connection) error {
			list, err := opened.ListWorkers(ctx)
			if err != nil {
				return err
			}
			if *asJSON {
				return printJSON(command.OutOrStdout(), list)
			}
			return printTable(command.OutOrStdout(), buildWorkerRows(list.Workers))
		})
	}
	return command
}

func buildWorkerRows(workers []api.Worker) [][]string {
	rows := [][]string{
		{"NAME", "STATE", "BUSY", "SLOTS", "LATENCY", "SUCCESSES", "FAILURES", "REJECTIONS", "RELEASE", "LAST ERROR"},
	}
	for _, worker := range workers {
		state, latency := "active", "-"
		if worker.IsDraining {
			state = "draining"
		}
		if worker.SuccessCount > 0 {
			latency = formatDuration(time.Duration(worker.MeanLatencySeconds * float64(time.Second)))
		}
		rows = append(rows, []string{
			worker.Name, state, formatCount(worker.BusySlotCount), formatCount(worker.SlotCount), latency,
			formatCount(worker.SuccessCount), formatCount(worker.FailureCount), formatCount(worker.RejectionCount),
			worker.Release, fmt.Sprintf("%.100s", worker.LastError),
		})
	}
	return rows
}
