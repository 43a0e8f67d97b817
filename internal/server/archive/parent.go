package archive

import (
	"context"
	"encoding/binary"
	"log/slog"
	"math"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

// An increment may only continue records that the cluster still has, or a restore would mix two histories. A step's
// history id changes whenever a record up to that step may have been replaced, by a rewind or after a rollback. So:
//
//   - If the id of the head's last_step is unchanged, all archived records are current.
//   - Otherwise the increment continues the newest manifest whose min_step has its id, and discards the records above
//     that step. A failover changes no id of a step that all agents have saved, so it repeats only those above.

// chain is what a writer knows about the archive of one run. It is immutable.
type chain struct {
	// head is nil if the run has no readable manifest, and run is its catalog entry.
	head *manifest
	run  *pb.Run
	// clocks is nil if another leader has written head.
	clocks *clockTable
	// sequence is the highest among the run's manifests.
	sequence int64
}

// loadChain passes over lost manifests, whose increments are then written again.
func (layout layout) loadChain(ctx context.Context, uid uint64) (*chain, error) {
	loaded := new(chain)
	for _, maxCount := range [...]int{1, math.MaxInt} {
		keys, err := layout.listManifests(ctx, uid, maxCount)
		if err != nil || len(keys) == 0 {
			return loaded, err
		}
		for _, key := range keys {
			loaded.sequence = max(loaded.sequence, parseSequence(key))
			head, err := layout.getManifest(ctx, key)
			if err == nil {
				loaded.run, err = layout.getRun(ctx, head)
			}
			if !isLost(err) {
				loaded.head = head
				return loaded, err
			}
			slog.Warn("continuing the archive from an earlier manifest", "error", err)
		}
	}
	return loaded, nil
}

func (increment *increment) getHistoryID(ctx context.Context, step world.Step) (string, error) {
	id, err := increment.cluster.GetHistoryID(ctx, increment.run, api.Selection{LastStep: step})
	if err != nil {
		return "", err
	}
	return id.Header, nil
}

// isHeadCurrent reports whether the cluster has every record of head.
func (increment *increment) isHeadCurrent(ctx context.Context, head *manifest) (bool, error) {
	if head == nil || head.getMinStep() > world.Step(increment.progress.GetMinStep()) ||
		head.GetCoveredSteps() > increment.progress.GetSavedSteps() {
		return false, nil
	}
	id, err := increment.getHistoryID(ctx, world.Step(head.GetLastStep()))
	return id == head.GetLastHistoryId(), err
}

// findParent returns the newest of candidate and its ancestors whose complete steps and inputs the cluster has, or nil.
func (increment *increment) findParent(ctx context.Context, candidate *manifest) (*manifest, error) {
	digests := []uint64{0}
	if err := increment.scanInputs(ctx, 0, func(inputs []*pb.ExternalInput) error {
		for _, input := range inputs {
			digests = append(digests, addInputDigest(digests[len(digests)-1], input))
		}
		return nil
	}); err != nil {
		return nil, err
	}
	for candidate != nil {
		count := int(candidate.GetProgress().GetInputs().GetCount())
		if count < len(digests) && digests[count] == candidate.GetInputsDigest() &&
			candidate.getMinStep() <= world.Step(increment.progress.GetMinStep()) {
			id, err := increment.getHistoryID(ctx, candidate.getMinStep())
			if err != nil || api.HasSameRecords(candidate.GetMinHistoryId(), id) {
				return candidate, err
			}
		}
		if candidate.GetParentKey() == "" {
			break
		}
		var err error
		if candidate, err = increment.layout.getManifest(ctx, candidate.GetParentKey()); err != nil && !isLost(err) {
			return nil, err
		}
	}
	return nil, nil
}

// findLongerHistory keeps the steps that a rollback has cost within a reader's reach, since the archive may now have
// their only copy. A rewind discards steps on purpose.
func (increment *increment) findLongerHistory(head, parent *manifest) *pb.LongerHistory {
	if head == nil {
		return nil
	}
	longer, generation := head.GetLongerHistory(), increment.run.GetRewindGeneration()
	if step := int32(head.getMinStep()); step > longer.GetMinStep() {
		longer = &pb.LongerHistory{ManifestKey: head.key, MinStep: step}
	}
	isRewound := generation != 0 && generation != head.GetRun().GetRewindGeneration() &&
		(parent == nil || generation != parent.GetRun().GetRewindGeneration())
	if isRewound || longer.GetMinStep() <= increment.next.GetProgress().GetMinStep() {
		return nil
	}
	return longer
}

func addInputDigest(digest uint64, input *pb.ExternalInput) uint64 {
	// Only invalid UTF-8 fails, which the store would have refused.
	encoded, _ := proto.MarshalOptions{Deterministic: true}.MarshalAppend(
		binary.LittleEndian.AppendUint64(nil, digest), input)
	return xxhash.Sum64(encoded)
}
