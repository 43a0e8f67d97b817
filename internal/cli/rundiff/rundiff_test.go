package rundiff

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/world"
)

// buildRun returns a run in which nothing changes, apart from what edit does to a record.
func buildRun(ids []string, edit func(id string, record *world.Record) error) Run {
	scanSteps := func(_ context.Context, first, last world.Step, visit func(*world.Record) error) error {
		for step := first; step <= last; step++ {
			for agent, id := range ids {
				record := &world.Record{AgentStep: world.AgentStep{Agent: world.AgentIndex(agent), Step: step}}
				if err := errors.Join(edit(id, record), visit(record)); err != nil {
					return err
				}
			}
		}
		return nil
	}
	return Run{IDs: ids, ScanSteps: scanSteps}
}

func keepRecord(string, *world.Record) error { return nil }

func TestAgentsArePairedByIDAndReportedOnce(t *testing.T) {
	a := buildRun([]string{"a", "c", "d", "e"}, keepRecord)
	b := buildRun([]string{"c", "d", "e", "f"}, func(id string, record *world.Record) error {
		if id == "c" && record.Step >= 4 {
			record.Position.Y, record.Public.Bytes = 1, []byte("1")
		} else if id == "e" && record.Step == 2 {
			record.Output = []byte("1")
		}
		return nil
	})
	result, err := CompareRuns(t.Context(), a, b, 0, 9)
	require.NoError(t, err)
	require.Equal(t, &Result{
		LastStep: 9, CommonAgentCount: 3, OnlyInA: []string{"a"}, OnlyInB: []string{"f"},
		Divergences: []Divergence{{"e", 2, []string{"output"}}, {"c", 4, []string{"y", "public"}}},
	}, result)
}

func TestADeltaEqualsTheFullValueThatItStandsFor(t *testing.T) {
	full := buildRun([]string{"a"}, func(_ string, record *world.Record) error {
		record.Private.Bytes = []byte("1")
		return nil
	})
	deltas := buildRun([]string{"a"}, func(_ string, record *world.Record) error {
		if value, isChanged := map[world.Step]string{1: "1", 3: "2"}[record.Step]; isChanged {
			record.Private.Digest, record.PrivateDelta.Bytes = world.ComputeDigest([]byte(value)), []byte{0}
		}
		return nil
	})
	result, err := CompareRuns(t.Context(), full, deltas, 1, world.MaxStep)
	require.NoError(t, err, "the scans end at the last divergence")
	require.Equal(t, []Divergence{{"a", 3, []string{"private"}}}, result.Divergences)
}

func TestAFailedScanIsNotReportedAsEquality(t *testing.T) {
	expected := errors.New("the scan failed")
	failing := buildRun([]string{"a"}, func(string, *world.Record) error { return expected })
	_, err := CompareRuns(t.Context(), buildRun([]string{"a"}, keepRecord), failing, 0, 9)
	require.ErrorIs(t, err, expected)
}

func TestFollowsAndRecipientsAreComparedByID(t *testing.T) {
	buildSocialRun := func(ids world.AgentIDs, lastFriend string) Run {
		return buildRun(ids, func(id string, record *world.Record) error {
			if id == "b" {
				friend, _ := ids.FindIndex([]string{"c", "c", lastFriend}[record.Step])
				record.Attributes = world.EncodeAttributes(nil, world.EncodeFollows([]world.AgentIndex{friend}), nil)
				record.Send = record.Send.AppendMessage(friend, nil)
			}
			return nil
		})
	}
	a, b := buildSocialRun([]string{"a", "b", "c", "d"}, "c"), buildSocialRun([]string{"b", "c", "d"}, "d")
	result, err := CompareRuns(t.Context(), a, b, 0, 2)
	require.NoError(t, err)
	require.Equal(t, []Divergence{{"b", 2, []string{"follows", "send"}}}, result.Divergences)
}

func TestAnIdleStepKeepsItsRoom(t *testing.T) {
	buildIndoorRun := func(idleStepCount world.Step) Run {
		return buildRun([]string{"a"}, func(_ string, record *world.Record) error {
			record.IdleStepCount = min(idleStepCount, record.Step)
			if !record.IsSpan() {
				record.Attributes = world.EncodeAttributes([]byte("hall"), nil, nil)
			}
			return nil
		})
	}
	result, err := CompareRuns(t.Context(), buildIndoorRun(0), buildIndoorRun(1), 0, 2)
	require.NoError(t, err)
	require.Empty(t, result.Divergences)
}
