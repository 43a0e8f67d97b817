package cli

import (
	"context"
	"errors"
	"fmt"
	"net/url"

	"github.com/spf13/cobra"

	"outstep/internal/rpc/api"
)

func init() { registerCommand(newDashboardCommand) }

func newDashboardCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "dashboard [ID]",
		Short: "Open a data directory or a cluster in the dashboard",
		Long: `Print the URL of the dashboard.

For a data directory whose servers are not running, also run them until Ctrl-C. No model is called.`,
		GroupID: groupInspect,
		Args:    cobra.MaximumNArgs(1),
	}
	var flags connectionFlags
	flags.register(command)
	addListenFlag(command, &flags.listen)
	flags.origins.register(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if command.Flags().Changed("listen") {
			if err := flags.security.checkListener(flags.listen); err != nil {
				return err
			}
		}
		return flags.useConnection(command.Context(), func(ctx context.Context, opened connection) error {
			runID := command.Flags().Arg(0)
			baseURL := opened.GetURL() // the first server, to which --listen applies
			_, err := opened.ListRuns(ctx)
			if flags.serversClient != nil {
				baseURL = opened.GetURL() // one that is up
			}
			if err == nil && runID != "" {
				_, err = opened.GetRun(ctx, api.RunReference{ID: runID})
			}
			if err == nil {
				address := formatDashboardURL(baseURL, runID, opened.generatedToken)
				_, err = fmt.Fprintln(command.OutOrStdout(), address)
			}
			if err != nil || !opened.isTemporary {
				return err
			}
			command.PrintErrln("Serving the dashboard and the HTTP API. Press Ctrl-C to stop.")
			<-ctx.Done()
			if errors.Is(context.Cause(ctx), errInterrupted) {
				return nil
			}
			return context.Cause(ctx)
		})
	}
	return command
}

func addListenFlag(command *cobra.Command, address *string) {
	command.Flags().StringVar(address, "listen", "127.0.0.1:0",
		"serve the dashboard and API on `HOST:PORT`; port 0 picks a free one")
}

// formatDashboardURL puts the token in the fragment, which a browser sends in no request and no Referer header.
func formatDashboardURL(baseURL, runID, generatedToken string) string {
	address := baseURL + "/"
	if runID != "" {
		address += "?run=" + url.QueryEscape(runID)
	}
	if generatedToken != "" {
		address += "#token=" + generatedToken
	}
	return address
}
