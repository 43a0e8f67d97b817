package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"outstep/internal/rpc/api"
)

// printChanges tells the user what a resubmission has changed, with one line for each setting.
func printChanges(command *cobra.Command, submitted *api.Submission) {
	for _, change := range submitted.RelaxedLimits {
		command.PrintErrf("The limit %s.\n", escapeText(change))
	}
	for _, change := range submitted.ChangedSettings {
		key, _, _ := strings.Cut(change, " changed")
		describesKey := func(limit string) bool { return strings.HasPrefix(limit, key+" is ") }
		if !slices.ContainsFunc(submitted.RelaxedLimits, describesKey) {
			command.PrintErrf("The setting %s.\n", escapeText(change))
		}
	}
	if steps := submitted.KeptParamSteps; len(steps) > 0 {
		command.PrintErrf("The run keeps its param_changes at steps %.200s, which this scenario lacks. "+
			"To remove an entry, pass the whole list with --set param_changes=LIST.\n", fmt.Sprint(steps))
	}
}
