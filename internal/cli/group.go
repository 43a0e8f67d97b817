package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/world/settings"
)

func init() { registerCommand(newGroupCommand) }

func newGroupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "group COMMAND",
		Short:   "Set and list the weights and budgets that groups of runs share",
		GroupID: groupCluster,
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return command.Help() }, // See newClusterCommand.
	}
	command.AddCommand(newGroupSetCommand(), newGroupListCommand())
	return command
}

func parsePositiveNumber(text string) (*float64, error) {
	number, err := strconv.ParseFloat(text, 64)
	if err != nil || !(number > 0) || math.IsInf(number, 0) {
		return nil, errors.New("expected a positive number")
	}
	return &number, nil
}

func newGroupSetCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "set NAME [--weight W] [--budget NAME=AMOUNT]", Short: "Change the weight or the budgets of a group",
		Args: cobra.MatchAll(cobra.ExactArgs(1), func(_ *cobra.Command, names []string) error {
			return settings.ValidateGroupName(names[0])
		}),
	}
	change := api.GroupChange{Budget: map[string]*float64{}}
	command.Flags().Func("weight", "give the group running calls in proportion to `W`", func(text string) (err error) {
		change.Weight, err = parsePositiveNumber(text)
		return err
	})
	command.Flags().Func("budget", "limit a total of all its runs with `NAME=AMOUNT`, or remove that with NAME=null",
		func(text string) (err error) {
			name, amount, hasAmount := strings.Cut(text, "=")
			if !hasAmount {
				return errors.New("expected NAME=AMOUNT")
			}
			if change.Budget[name] = nil; amount != "null" {
				change.Budget[name], err = parsePositiveNumber(amount)
			}
			return err
		})
	return bindClusterOrDirectory(command, func(ctx context.Context, opened connection) error {
		return opened.SetGroup(ctx, command.Flags().Arg(0), change)
	})
}

func newGroupListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the groups with their spending", Args: cobra.NoArgs}
	asJSON := addJSONFlag(command)
	return bindClusterOrDirectory(command, func(ctx context.Context, opened connection) error {
		list, err := opened.ListGroups(ctx)
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(command.OutOrStdout(), list)
		}
		formatNumber := func(number float64) string { return strconv.FormatFloat(number, 'f', -1, 64) }
		rows := [][]string{{"GROUP", "WEIGHT", "RUNNING CALLS", "CALLS", "BUDGETS"}}
		for _, group := range list.Groups {
			var budgets []string
			for _, name := range slices.Sorted(maps.Keys(group.Budget)) {
				budgets = append(budgets,
					fmt.Sprintf("%s %s of %s", name, formatNumber(group.Usage[name]), formatNumber(group.Budget[name])))
			}
			rows = append(rows, []string{
				group.Name, formatNumber(group.Weight), formatCount(group.RunningCallCount),
				formatCount(int(group.Usage[pb.CallsUsage])), strings.Join(budgets, ", "),
			})
		}
		return printTable(command.OutOrStdout(), rows)
	})
}
