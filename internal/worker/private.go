package worker

import (
	"context"
	"fmt"
	"slices"

	"outstep/internal/worker/model"
	"outstep/internal/world"
	"outstep/internal/world/delta"
)

// findPrivate sets task.private from the input or the cache, and reports whether that is the saved value.
// Otherwise it is zero, or another version of the agent's value.
func (task *task) findPrivate() bool {
	reference := task.input.Private
	if reference.Bytes != nil {
		// The value outlives the request, and would otherwise retain the whole encoded input.
		reference.Bytes = slices.Clone(reference.Bytes)
		task.private.Version = delta.NewFullVersion(reference)
		return true
	}
	task.private = task.session.worker.privateValues.getValue(runAgent{task.Run, task.Agent})
	return task.private.isSaved(task.Generation, reference)
}

// fetchValues resolves references and, in the same requests, makes task.private the saved value.
//
// A cached version need not have been saved to serve as a base: the last delta has the digest of the saved value.
func (task *task) fetchValues(ctx context.Context, references []valueReference) error {
	fetcher := task.session.fetcher
	if task.hasPrivate {
		return fetcher.resolveReferences(ctx, references)
	}
	key := valueKey{history: task.getHistory(), agent: task.Agent, step: task.PrivateStep, private: true}
	if known := &task.private; known.Bytes != nil && known.Step < task.PrivateStep {
		key.knownStep, key.hasKnownStep = known.Step, true
	} else if known.isOwnDelta && known.Step == task.PrivateStep && task.input.Private.Digest == 0 {
		// A new coordinator lacks the digests of older records. So the saved delta is fetched, and its digest shows
		// whether the cached version is the saved one.
		key.knownStep, key.hasKnownStep = known.baseStep, true
	}
	var full []byte
	var deltas [][]byte
	if err := fetcher.resolveReferences(ctx, append(references, valueReference{key, &full, &deltas})); err != nil {
		return err
	}
	version, err := task.private.resolveChain(task.input.Private, full, deltas)
	if err != nil && key.hasKnownStep {
		// The base was not saved, or the chain is empty, which means either null or the value of the known step.
		task.private = privateValue{}
		return task.fetchValues(ctx, nil)
	} else if err != nil {
		return fmt.Errorf("private value of step %d from shard %d: %w", task.PrivateStep, task.Shard, err)
	}
	task.private.Version, task.private.generation = version, task.Generation
	task.cachePrivate(privateValue{Version: version, generation: task.Generation})
	return nil
}

func (value *privateValue) resolveChain(reference world.Value, full []byte, deltas [][]byte) (delta.Version, error) {
	if len(deltas) > 0 {
		reference.Digest = delta.GetDigest(deltas[len(deltas)-1])
		if value.isSaved(0, reference) {
			return value.Version, nil
		}
	}
	return value.ApplyChain(reference, full, deltas)
}

// encodePrivate sets the record's private value, and caches the result for the agent's next call.
func (task *task) encodePrivate(record *world.Record, result *model.Result) {
	next, agentCount := task.private, int(task.settings.GetSpec().GetAgentCount())
	next.Version = next.EncodeNext(record, result.Private, agentCount)
	if next.Step == task.Step {
		next.generation, next.isOwnDelta, next.baseStep = 0, record.HasDelta(), record.PrivateDelta.BaseStep
	} else if result.PrivateOutline.GetValue() == nil {
		return
	}
	// A speculative result is too often discarded to replace the saved version.
	if len(result.Private) > world.MaxInlineBytes && !task.Predicted {
		next.Bytes, next.outline = result.Private, result.PrivateOutline
		task.cachePrivate(next)
	}
}

func (task *task) cachePrivate(value privateValue) {
	task.session.worker.privateValues.setValue(runAgent{task.Run, task.Agent}, value)
}
