package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"outstep/internal/cli/client"
	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/world/settings"
)

const selectionUsage = "(ID... | --group NAME | --label KEY=VALUE)"

// runSelection names runs by their ids, or by their group and labels.
type runSelection struct {
	ids    []string
	filter api.RunFilter
}

func (selection *runSelection) hasFilter() bool {
	return len(selection.filter.Labels) > 0 || selection.filter.Group != ""
}

// register makes the command's arguments the ids. Unless isOptional, the command needs ids or a filter.
func (selection *runSelection) register(command *cobra.Command, isOptional bool) {
	command.Flags().Func("label", "select the runs with the label `KEY=VALUE`; if repeated, with all of them",
		selection.filter.AddLabel)
	command.Flags().Func("group", "select the runs of the group `NAME`", func(name string) error {
		selection.filter.Group = name
		return settings.ValidateGroupName(name)
	})
	command.ValidArgsFunction = cobra.NoFileCompletions
	command.Args = func(_ *cobra.Command, ids []string) error {
		switch {
		case len(ids) > 0 && selection.hasFilter():
			return errors.New("pass either ids or --label and --group")
		case len(ids) == 0 && !selection.hasFilter() && !isOptional:
			return errors.New("pass the ids of the runs, or --label or --group")
		}
		isListed := map[string]bool{}
		for _, id := range ids {
			if err := settings.ValidateRunName(id); err != nil {
				return err
			}
			if !isListed[id] {
				selection.ids, isListed[id] = append(selection.ids, id), true
			}
		}
		return nil
	}
}

// findRuns fails for an id that names no run. Without ids or a filter, it returns all runs.
func (selection *runSelection) findRuns(ctx context.Context, cluster *client.Client) ([]*api.RunStatus, error) {
	if len(selection.ids) == 0 {
		return cluster.FindRuns(ctx, selection.filter)
	}
	runs := make([]*api.RunStatus, len(selection.ids))
	return runs, forEachRun(selection.ids, func(index int, id string) (err error) {
		runs[index], err = cluster.GetRun(ctx, api.RunReference{ID: id})
		return err
	})
}

// requireRuns is findRuns for a command that acts on the runs, to which a misspelled label must not look like success.
func (selection *runSelection) requireRuns(ctx context.Context, cluster *client.Client) ([]*api.RunStatus, error) {
	runs, err := selection.findRuns(ctx, cluster)
	if err == nil && len(runs) == 0 {
		err = errors.New("no run has all the labels of --label")
		if selection.filter.Group != "" {
			err = fmt.Errorf("the group %q has no run, or none with all the labels of --label",
				selection.filter.Group)
		}
	}
	return runs, err
}

// forEachRun visits every run, also after a failure, and returns the distinct errors in order.
func forEachRun[Run any](runs []Run, visit func(index int, run Run) error) error {
	failures := make([]error, len(runs))
	var group errgroup.Group
	group.SetLimit(client.MaxConcurrentRequestCount)
	for index, run := range runs {
		group.Go(func() error {
			failures[index] = visit(index, run)
			return nil
		})
	}
	_ = group.Wait()
	failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil })
	return errors.Join(slices.CompactFunc(failures, func(a, b error) bool { return a.Error() == b.Error() })...)
}

// bindRuns makes command connect to a cluster and call execute for each selected run. prepare, unless nil, sees
// all of them first. An unknown id fails the command before any run is changed.
func bindRuns(
	command *cobra.Command, prepare func(context.Context, []*api.RunStatus) error,
	execute func(context.Context, openRun) error,
) *connectionFlags {
	flags, selection := &connectionFlags{}, &runSelection{}
	flags.register(command)
	selection.register(command, false)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return flags.useConnection(command.Context(), func(ctx context.Context, opened connection) error {
			runs, err := selection.requireRuns(ctx, opened.Client)
			if err == nil && prepare != nil {
				err = prepare(ctx, runs)
			}
			if err != nil {
				return err
			}
			return forEachRun(runs, func(_ int, run *api.RunStatus) error {
				// A filter also selects runs that have ended, which are as stopped as they can be.
				if selection.hasFilter() && run.HasEnded() {
					return nil
				}
				err := execute(ctx, openRun{opened, run})
				if err != nil && len(runs) > 1 {
					err = fmt.Errorf("%s: %w", run.ID, err)
				}
				return err
			})
		})
	}
	return flags
}

// formatGroup returns "" for the defaults.
func formatGroup(run *api.RunStatus) string {
	switch {
	case run.Priority != 0:
		return fmt.Sprintf("%s, priority %d", run.Group, run.Priority)
	case run.Group != pb.DefaultGroup:
		return run.Group
	default:
		return ""
	}
}

func formatLabels(labels map[string]string) string {
	var pairs []string
	for _, key := range slices.Sorted(maps.Keys(labels)) {
		pairs = append(pairs, key+"="+labels[key])
	}
	return strings.Join(pairs, ", ")
}
