package scrub

import (
	"bytes"
	"maps"
	"slices"

	"outstep/internal/pb"
	"outstep/internal/storage/store"
)

type outcome int

const (
	// noQuorum means that fewer than a majority of the voters have answered.
	noQuorum outcome = iota
	// allEqual means that every answer has the same checksum.
	allEqual
	// changing means that checksums differ only between replicas that have read different states.
	changing
	// minorityDiffers means that every disagreement involves a replica that a majority contradicts.
	minorityDiffers
	// noMajority means that two replicas disagree, and no majority contradicts either.
	noMajority
)

// verdict is the result of one attempt to compare a range.
type verdict struct {
	outcome outcome
	// divergentIDs are the nodes that a majority contradicts. Ascending.
	divergentIDs []uint64
	// shortest is the answer of another node whose range ends first, so its next cursor skips no replica's keys.
	shortest *pb.ContentChecksum
}

func (result verdict) equals(other verdict) bool {
	return result.outcome == other.outcome && slices.Equal(result.divergentIDs, other.divergentIDs)
}

// judgeRange takes the checksum of each voter that has answered, by node id, and the size of a majority.
func judgeRange(checksums map[uint64]*pb.ContentChecksum, majority int) (result verdict) {
	if len(checksums) < majority {
		return verdict{outcome: noQuorum}
	}
	var trusted []*pb.ContentChecksum
	for _, nodeID := range slices.Sorted(maps.Keys(checksums)) {
		if countContradictions(checksums[nodeID], checksums) >= majority {
			result.divergentIDs = append(result.divergentIDs, nodeID)
		} else {
			trusted = append(trusted, checksums[nodeID])
		}
	}
	result.shortest = slices.MinFunc(trusted, compareEnds)
	switch {
	case containsPair(trusted, areContradictory):
		result.outcome = noMajority
	case len(result.divergentIDs) > 0:
		result.outcome = minorityDiffers
	case containsPair(trusted, areDifferent):
		result.outcome = changing
	default:
		result.outcome = allEqual
	}
	return result
}

// countContradictions returns the size of the largest group that contradicts subject with one and the same checksum.
func countContradictions(subject *pb.ContentChecksum, checksums map[uint64]*pb.ContentChecksum) (largestCount int) {
	counts := map[uint64]int{}
	for _, other := range checksums {
		if areContradictory(subject, other) {
			counts[other.GetChecksum()]++
			largestCount = max(largestCount, counts[other.GetChecksum()])
		}
	}
	return largestCount
}

func areDifferent(first, second *pb.ContentChecksum) bool {
	return first.GetChecksum() != second.GetChecksum()
}

func areContradictory(first, second *pb.ContentChecksum) bool {
	return areDifferent(first, second) && store.AreComparable(first, second)
}

func containsPair(checksums []*pb.ContentChecksum, matches func(first, second *pb.ContentChecksum) bool) bool {
	return slices.ContainsFunc(checksums, func(first *pb.ContentChecksum) bool {
		return slices.ContainsFunc(checksums, func(second *pb.ContentChecksum) bool { return matches(first, second) })
	})
}

// compareEnds orders the end of all content last.
func compareEnds(first, second *pb.ContentChecksum) int {
	order := bytes.Compare(first.GetNext().GetKey(), second.GetNext().GetKey())
	if first.GetNext() == nil || second.GetNext() == nil {
		return -order
	}
	return order
}
