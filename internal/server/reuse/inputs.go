package reuse

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"outstep/internal/pb"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/world"
)

// InputReader is the part of query.Cluster that MatchInputs needs.
type InputReader interface {
	ReadInputs(ctx context.Context, request *pb.ReadInputsRequest) (*pb.ExternalInputList, error)
}

// MatchInputs completes a result of LookUp, which ignores external inputs. It keeps a hit only if the fork's call
// would receive the same ones as the origin's did, and gives its record the fork's receipt.
func MatchInputs(
	ctx context.Context, reader InputReader, batch *coordinator.LookupBatch, result coordinator.LookupResult,
) (coordinator.LookupResult, error) {
	var hasMiss atomic.Bool
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for index := range result.Answers {
		answer, lookup := &result.Answers[index], &batch.Lookups[index]
		if answer.Record == nil || lookup.InputCursor == nil && !world.HasInputReceipt(answer.Record) {
			continue
		}
		group.Go(func() (err error) {
			answer.Record, err = replaceReceipt(ctx, reader, batch, lookup, answer.Record)
			hasMiss.CompareAndSwap(false, answer.Record == nil)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return coordinator.LookupResult{}, err
	}
	if hasMiss.Load() {
		result.Cache = nil // Its window assumes that every hit is saved.
	}
	return result, nil
}

// replaceReceipt returns nil if the inputs differ. Any records of children follow the first in encoded.
func replaceReceipt(
	ctx context.Context, reader InputReader, batch *coordinator.LookupBatch, lookup *coordinator.Lookup, encoded []byte,
) ([]byte, error) {
	var record world.Record
	children, err := world.DecodeRecord(encoded, &record)
	if err != nil || lookup.InputCursor == nil {
		return nil, err
	}
	due, err := reader.ReadInputs(ctx, pb.NewDueInputsRequest(
		world.RunUID(batch.Fork.GetUid()), batch.Generation, batch.InputCount,
		&pb.DueInputSelection{Agent: record.GetID(batch.IDs), Step: int32(lookup.Step), Cursor: lookup.InputCursor}))
	_, receipt := due.SplitDueInputs(lookup.InputCursor)
	if err != nil || receipt.Digest != record.Inputs.Digest {
		return nil, err
	}
	record.Inputs = receipt
	return append(world.AppendRecord(nil, &record), children...), nil
}
