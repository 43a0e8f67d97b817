package cli

import (
	"cmp"
	"context"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"outstep/internal/cli/client"
	"outstep/internal/cli/scenario"
	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/world/settings"
)

func init() { registerCommand(newSubmitCommand) }

// submission holds the flags and the scenario that run and submit share.
type submission struct {
	*scenario.Scenario
	command          *cobra.Command
	flags            scenarioFlags
	runID            string
	allowModelChange bool
	isBudgetOnly     bool
	mustBeNew        bool
	// hasGeneratedURLs is set if the command has started the stubs that model.urls names.
	hasGeneratedURLs bool
	scanMessages     client.MessageScan
	scanInputs       client.InputScan
	inheritedIDs     []string
}

func (submission *submission) register(command *cobra.Command) {
	submission.command = command
	submission.flags.register(command)
	command.Flags().StringVar(&submission.runID, "run-id", "",
		"name the run `ID` (default: the scenario's file name without its extension)")
	command.Flags().BoolVar(&submission.allowModelChange, "allow-model-change", false,
		"continue a run with other model settings or other code, and let a fork copy the steps of other code")
	command.Args = cobra.ExactArgs(1)
	command.PreRunE = func(command *cobra.Command, arguments []string) (err error) {
		path := arguments[0]
		if !command.Flags().Changed("run-id") {
			submission.runID = strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))
		}
		if err := settings.ValidateRunName(submission.runID); err != nil {
			return newInputError("%w; choose another with --run-id", err)
		}
		submission.Scenario, err = submission.flags.loadScenario(path)
		return err
	}
}

func (submission *submission) submitRun(ctx context.Context, cluster *client.Client) (*api.Submission, error) {
	if err := submission.checkEmbeddedKeys(ctx, cluster); err != nil {
		return nil, err
	}
	if err := submission.inheritRevision(ctx, cluster); err != nil {
		return nil, err
	}
	if submission.From != nil {
		if err := submission.copyOriginAgents(ctx, cluster); err != nil {
			return nil, err
		}
	} else if submission.Inputs != nil {
		submission.scanInputs = submission.Inputs.Scan
	}
	submitted, err := cluster.SubmitRunWithScans(ctx, submission.runID, &pb.SubmitRequest{
		Spec: submission.Spec, AllowModelChange: submission.allowModelChange, ExplicitKeys: submission.ReplacedKeys,
		IsBudgetOnly: submission.isBudgetOnly, MustBeNew: submission.mustBeNew,
		HasGeneratedUrls: submission.hasGeneratedURLs, InheritedIds: submission.inheritedIDs,
	}, submission.Agents, submission.scanMessages, submission.scanInputs)
	if err == nil {
		printChanges(submission.command, submitted)
		if submission.Inputs != nil && !submitted.Created {
			submission.command.PrintErrln("The run keeps its inputs; those of a scenario apply only to a new run.")
		}
	}
	if client.HasCode(err, api.CodeInvalidArgument) {
		err = inputError{err}
	}
	// These may be large, and `outstep run` lasts for hours.
	submission.Agents, submission.scanMessages, submission.scanInputs = nil, nil, nil
	return submitted, err
}

// checkClusterModel refuses a model that only `outstep run` can complete.
func (submission *submission) checkClusterModel() error {
	model := submission.Spec.GetModel()
	if model.GetKind() == pb.ModelKind_MODEL_KIND_STUB && len(model.GetUrls()) == 0 {
		return newInputError("model.url is required: submit starts no stub service, " +
			"so start `outstep stub` and pass --set model.url=http://HOST:PORT/step")
	}
	if err := settings.CheckNoCredentials(model); err != nil {
		return inputError{err}
	}
	return nil
}

// buildSummary omits what the scenario lacks. The agents of a fork are unknown without its cluster.
func (submission *submission) buildSummary() map[string]any {
	summary := map[string]any{"id": submission.runID, "steps": submission.Spec.GetSteps()}
	if submission.From != nil {
		summary["origin"] = submission.From.Run
	} else {
		summary["agent_count"] = submission.Spec.GetAgentCount()
	}
	if budget := submission.Spec.GetModel().GetBudget(); len(budget) > 0 {
		summary["budget"] = budget
	}
	return summary
}

func newSubmitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "submit SCENARIO",
		Short:   "Start a run on a cluster, or update the settings of an existing run",
		GroupID: groupControl,
	}
	var submission submission
	var flags connectionFlags
	submission.register(command)
	flags.register(command)
	isCheck := command.Flags().Bool("check", false,
		"only check the scenario and its files, without a cluster, and print a summary as JSON")
	isExisting := command.Flags().Bool("existing", false, "with --check, omit the rules that apply only to a new run")
	command.Flags().BoolVar(&submission.isBudgetOnly, "budget-only", false,
		"give an existing run the amounts in model.budget, and keep its other settings")
	command.Flags().BoolVar(&submission.mustBeNew, "new", false, "refuse to change an existing run with this id")
	command.MarkFlagsMutuallyExclusive("new", "budget-only")
	command.RunE = func(command *cobra.Command, _ []string) error {
		model := submission.Spec.GetModel()
		if err := submission.checkClusterModel(); err != nil {
			return err
		}
		if *isCheck && !*isExisting {
			if err := cmp.Or(checkNewURLs(model.GetUrls(), nil), submission.flags.latestRevisionError); err != nil {
				return err
			}
		}
		if *isCheck {
			return printJSON(command.OutOrStdout(), submission.buildSummary())
		}
		return flags.useConnection(command.Context(), func(ctx context.Context, opened connection) error {
			submitted, err := submission.submitRun(ctx, opened.Client)
			if err != nil {
				return err
			}
			switch {
			case submitted.Created:
				command.PrintErrf("Submitted run %q.\n", submitted.ID)
			case submission.isBudgetOnly:
				command.PrintErrf("Run %q is %s; it now has the submitted budget.\n", submitted.ID, submitted.State)
			default:
				command.PrintErrf("Run %q already exists and is %s; it now has the scenario's settings.\n",
					submitted.ID, submitted.State)
			}
			if opened.isTemporary {
				command.PrintErrln(
					"No worker is running for this data directory; use outstep run to execute the scenario.")
			}
			return nil
		})
	}
	return command
}
