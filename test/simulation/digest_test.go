package simulation

import (
	"flag"
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"outstep/internal/pb"
	"outstep/internal/schedule/coordinator"
)

var (
	digestPath      = flag.String("digests", "", "the file to which TestWriteDigests writes a line for each seed")
	digestSeedCount = flag.Int("digest-seed-count", 1000, "the number of seeds of TestWriteDigests")
)

// TestWriteDigests shows that a change alters no decision. Run this before and after it, and compare the files:
//
//	go test ./test/simulation -run TestWriteDigests -digests "$PWD/before.txt"
//
// The seeds are divided equally among the kinds.
func TestWriteDigests(t *testing.T) {
	if *digestPath == "" {
		t.Skip("needs -digests")
	}
	kinds := []uint64{0, firstCachingSeed, firstIdleSeed, firstMembershipSeed, firstRegionSeed, firstRemoteSeed}
	lines := make([]string, *digestSeedCount)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range lines {
		group.Go(func() error {
			seed := kinds[index%len(kinds)] + *firstSeed + uint64(index/len(kinds))
			result, err := Run(seed, nil)
			lines[index] = fmt.Sprintf("%d %016x\n", seed, result.DecisionDigest)
			return err
		})
	}
	err := group.Wait()
	require.NoError(t, os.WriteFile(*digestPath, []byte(strings.Join(lines, "")), 0o644))
	require.NoError(t, err)
}

func TestDecisionDigest_DependsOnEachDecision(t *testing.T) {
	computeDigest := func(now time.Duration, modify func(*coordinator.Output)) (digest decisionDigest) {
		output := &coordinator.Output{Tasks: make([]coordinator.Task, 1)}
		modify(output)
		digest.addOutput(now, output)
		digest.addOutput(time.Hour, &coordinator.Output{})
		return digest
	}
	keep := func(*coordinator.Output) {}
	original := computeDigest(0, keep)
	require.Equal(t, original, computeDigest(0, keep))
	require.NotEqual(t, original, computeDigest(1, keep))
	for name, modify := range map[string]func(*coordinator.Output){
		"agent":     func(output *coordinator.Output) { output.Tasks[0].Agent++ },
		"worker":    func(output *coordinator.Output) { output.Tasks[0].Worker++ },
		"URL":       func(output *coordinator.Output) { output.Tasks[0].URLIndex++ },
		"cancel":    func(output *coordinator.Output) { output.Cancels = make([]coordinator.SessionCall, 1) },
		"operation": func(output *coordinator.Output) { output.Operations = make([]coordinator.Operation, 1) },
		"command": func(output *coordinator.Output) {
			output.Commands = []*pb.Command{{Kind: &pb.Command_PutRun{PutRun: &pb.Run{}}}}
		},
	} {
		require.NotEqual(t, original, computeDigest(0, modify), name)
	}
}
