package client

import (
	"context"
	"fmt"
	"sync"

	"outstep/internal/rpc/api"
	"outstep/internal/world"
	"outstep/internal/world/resolver"
)

// ScanRecords calls visit exactly once for each selected step of each selected agent, by step and then id order,
// with a resolved record. The record is valid only until visit returns. selection must not allow unsaved steps.
func (client *Client) ScanRecords(
	ctx context.Context, run api.RunReference, selection api.Selection, visit func(*world.Record) error,
) error {
	return client.scanInto(ctx, run, selection, resolver.New(selection.FirstStep, visit))
}

// ScanSteps is ScanRecords with the values after the first step as they are stored: absent if unchanged, or as deltas.
func (client *Client) ScanSteps(
	ctx context.Context, run api.RunReference, selection api.Selection, visit func(*world.Record) error,
) error {
	return client.scanInto(ctx, run, selection, resolver.NewExpander(selection.FirstStep, visit))
}

func (client *Client) scanInto(
	ctx context.Context, run api.RunReference, selection api.Selection, output *resolver.Resolver,
) error {
	if err := client.ScanStoredRecords(ctx, run, selection, output.AddRecord); err != nil {
		return err
	}
	return output.Finish(selection.LastStep)
}

// ScanStoredRecords visits the selected records as they are stored, spans included, after a resolved first step.
// It reads from several servers at once, and continues a broken stream on another.
func (client *Client) ScanStoredRecords(
	ctx context.Context, run api.RunReference, selection api.Selection, visit func(*world.Record) error,
) error {
	status, err := client.GetRun(ctx, run)
	if err != nil {
		return err
	}
	return client.ScanOpenRun(ctx, status, selection, visit)
}

// ScanOpenRun is ScanStoredRecords for a caller that has a status of the run. It uses only fields that never change.
func (client *Client) ScanOpenRun(
	ctx context.Context, status *api.RunStatus, selection api.Selection, visit func(*world.Record) error,
) error {
	agentCount := status.AgentCount
	if status.HasBirths() { // Its indexes cannot be selected, so a shard is one stripe.
		agentCount = min(agentCount, stripeAgents)
	}
	parts, err := client.splitScan(ctx, selection, agentCount)
	if err != nil {
		return err
	}
	var downloads sync.WaitGroup
	defer downloads.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var sources []world.RecordSource
	history := getHistoryGuard(ctx)
	for _, part := range parts {
		stream := newScanStream(part, history)
		// A scan of some agents waits for seeks, not for the network, and would send nothing while a frame fills.
		stream.acceptsCompression = len(selection.Agents) == 0
		downloads.Go(func() { stream.download(ctx, client, status.RunReference) })
		sources = append(sources, stream.readRecord)
	}
	// A resolver finds every gap after the first step, but learns the agents from that one. With births, only the
	// shards know their number.
	missingCount := selection.CountAgents(status.AgentCount)
	checkFirstStep := func() error {
		if missingCount != 0 && !selection.AllowUnsaved && !status.HasBirths() {
			return fmt.Errorf("the scan lacks %d agents at step %d", missingCount, selection.FirstStep)
		}
		return nil
	}
	err = world.MergeRecords(sources, func(record *world.Record, _ []byte) error {
		if record.Step == selection.FirstStep {
			missingCount--
		} else if err := checkFirstStep(); err != nil {
			return err
		}
		return visit(record)
	})
	if err != nil {
		return err
	}
	return checkFirstStep()
}
