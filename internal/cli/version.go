package cli

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

func init() { registerCommand(newVersionCommand) }

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			_, err := fmt.Fprintln(command.OutOrStdout(), "outstep", formatVersion())
			return err
		},
	}
}

// getRelease returns the module version, which the Go tool derives from the git tag or commit.
func getRelease() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		return info.Main.Version
	}
	return "(unknown)"
}

func formatVersion() string {
	return fmt.Sprintf("%s %s %s/%s", getRelease(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
}
