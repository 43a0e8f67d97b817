package simulation

import (
	"flag"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var relaySeedCount = flag.Uint64("relay-seed-count", 8, "the number of seeds of each test with a lagging center")

// runRelaySeeds runs script on clusters of five servers with five replicas, and requires that a vote is relayed.
func runRelaySeeds(t *testing.T, script func(*Simulation)) {
	t.Parallel()
	var voteCount, relayingSeedCount atomic.Int64
	t.Cleanup(func() {
		t.Logf("%d relayed votes in %d seeds", voteCount.Load(), relayingSeedCount.Load())
		if voteCount.Load() == 0 && *relaySeedCount >= 8 {
			t.Error("no vote was relayed") // FailNow in a cleanup would discard the output of the subtests.
		}
	})
	hasFiveReplicas := func(s *Simulation) bool { return len(s.servers) == 5 && s.plan.replicaCount == 5 }
	minSeed := firstMembershipSeed + *firstSeed
	for range *relaySeedCount {
		seed := findSeedFrom(minSeed, hasFiveReplicas)
		minSeed = seed + 1
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			result, err := runScript(seed, getLog(), func(s *Simulation) {
				s.backgroundWriteRate = 0.5
				s.runFor(3 * time.Second)
				script(s)
				s.backgroundWriteRate = 0
			})
			require.NoError(t, err)
			voteCount.Add(int64(result.Counts[relayedVoteEvent]))
			relayingSeedCount.Add(int64(min(1, result.Counts[relayedVoteEvent])))
		})
	}
}

// partitionAroundCenter makes a random server lag. If that is the leader, its log diverges as well. It then leaves no
// links among the servers but those from that center to two or more others.
func (s *Simulation) partitionAroundCenter() {
	center := drawElement(s, s.servers)
	setLinks := func(isCut func(a, b *server) bool) {
		for _, a := range s.servers {
			for _, b := range s.servers {
				s.isCut[a.id][b.id] = a != b && (isCut(a, b) || isCut(b, a))
			}
		}
	}
	setLinks(func(a, _ *server) bool { return a == center })
	s.runFor(s.drawLogDuration(100*time.Millisecond, 3*time.Second))
	neighbors := s.listOtherServers(center)
	s.random.Shuffle(len(neighbors), func(i, j int) { neighbors[i], neighbors[j] = neighbors[j], neighbors[i] })
	unlinked := neighbors[min(len(neighbors), 2+s.random.IntN(3)):]
	setLinks(func(a, b *server) bool { return a != center && b != center || slices.Contains(unlinked, a) })
}

func TestCommitsResumeAroundALaggingCenter(t *testing.T) {
	runRelaySeeds(t, func(s *Simulation) {
		s.hasOnlyMinorityFaults = true
		s.partitionAroundCenter()
		if delay := s.measureCommitDelay(); delay > 10*time.Second {
			fail("no progress: shard 0 committed nothing for %v, although a voter reaches a quorum", delay)
		}
	})
}

func TestSeedsWithFaultsDuringRelayedElections(t *testing.T) {
	runRelaySeeds(t, func(s *Simulation) {
		faults := membershipFaults
		s.hasOnlyMinorityFaults = s.drawBool(0.5)
		if s.hasOnlyMinorityFaults {
			faults = minorityFaults
		}
		s.injectFaults(membershipFaultDuration, faults, func() *server {
			s.partitionAroundCenter()
			voteCount := s.counts[relayedVoteEvent]
			s.runUntil(4*time.Second, func() bool { return s.counts[relayedVoteEvent] > voteCount })
			s.runFor(s.drawLogDuration(10*time.Microsecond, 2*time.Second))
			s.schedule(s.drawOutage(), func() { s.isCut = networkFaults{}.isCut })
			return nil
		})
	})
}
