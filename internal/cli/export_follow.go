package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/spf13/cobra"

	"outstep/internal/cli/client"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

var errLastStepWritten = errors.New("the last selected step is written")

// follower is one execution of `outstep export --follow`.
type follower struct {
	*exportOptions
	output *bufio.Writer
	// run is the status at the first connection, whose uid and rewind id every later one requires.
	run      *api.RunStatus
	position client.StreamPosition
}

func (options *exportOptions) checkFollowing() error {
	switch {
	case options.isByStep && !options.isFollowing:
		return newInputError("--by-step needs --follow")
	case options.isFollowing && options.format != "jsonl":
		return newInputError("--follow writes only JSON Lines")
	case options.isFollowing && len(options.agentIDs) > 1:
		return newInputError("--follow takes at most one --agent")
	default:
		return nil
	}
}

// followRecords waits through any outage, like `outstep wait`, unless --timeout is given.
func (options *exportOptions) followRecords(command *cobra.Command, flags *connectionFlags, runID string) error {
	output := protectTerminal(command.OutOrStdout())
	if options.outputPath != "" {
		file, err := os.Create(options.outputPath)
		if err != nil {
			return newInputError("--output: %w", err)
		}
		defer file.Close()
		output = file
	}
	follower := &follower{exportOptions: options, output: bufio.NewWriter(output)}
	follow := func() error { return follower.followConnection(command.Context(), flags, runID) }
	if command.Flags().Changed("timeout") {
		return follow()
	}
	flags.timeout = outageNoticeDelay
	return pollThroughOutages(command, func() (bool, error) { return true, follow() })
}

// followConnection detaches from the directory of an `outstep run` before it follows, or that could never exit.
func (follower *follower) followConnection(ctx context.Context, flags *connectionFlags, runID string) error {
	reference := api.RunReference{ID: runID}
	if follower.run != nil {
		reference = follower.run.RunReference
	}
	var detached *client.Client
	err := flags.useRun(ctx, reference, func(ctx context.Context, run openRun) error {
		if follower.run == nil {
			follower.run, follower.position.NextStep = run.RunStatus, follower.steps.first
			if follower.position.NextStep == lastCompleteStep {
				follower.position.NextStep = run.MinStep
			}
		}
		if !run.isTemporary {
			detached = run.Client
			return nil
		}
		if run.HasEnded() || follower.steps.last <= run.MinStep {
			return follower.writeSteps(ctx, run.Client, follower.steps.last)
		}
		return cmp.Or(follower.writeSteps(ctx, run.Client, run.MinStep), newNotExecutedError(run.ID))
	})
	if detached == nil {
		return err
	}
	return follower.writeSteps(ctx, detached, follower.steps.last)
}

func (follower *follower) writeSteps(ctx context.Context, cluster *client.Client, lastStep world.Step) error {
	if max(follower.position.NextStep, follower.run.FirstStep) > lastStep {
		return nil
	}
	parameters := url.Values{"agent": follower.agentIDs, "box": {follower.boxText}}
	if len(follower.fieldNames) > 0 {
		parameters.Set("fields", strings.Join(follower.fieldNames, ","))
	}
	err := cluster.FollowSteps(ctx, follower.run, &follower.position, parameters,
		func(step world.Step, records []byte) error {
			if step > lastStep {
				return errLastStepWritten
			}
			if err := cmp.Or(follower.writeRecords(records), follower.output.Flush()); err != nil {
				return err
			}
			if step == lastStep {
				return errLastStepWritten
			}
			return nil
		})
	if errors.Is(err, errLastStepWritten) {
		return nil
	}
	return err
}

// writeRecords takes a JSON array. It leaves the errors of the output to its Flush.
func (follower *follower) writeRecords(records []byte) error {
	writeLine := func(line []byte) {
		_, _ = follower.output.Write(line)
		_ = follower.output.WriteByte('\n')
	}
	if follower.isByStep {
		writeLine(records)
		return nil
	}
	// Agents' values are opaque, and may have duplicate keys and unpaired surrogates.
	decoder := jsontext.NewDecoder(bytes.NewBuffer(records),
		jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	_, err := decoder.ReadToken()
	for err == nil && decoder.PeekKind() != ']' {
		var record jsontext.Value
		if record, err = decoder.ReadValue(); err == nil {
			writeLine(record)
		}
	}
	if err != nil {
		return fmt.Errorf("the stream has an event that is no JSON array: %w", err)
	}
	return nil
}
