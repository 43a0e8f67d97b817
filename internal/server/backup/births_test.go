package backup

import (
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// buildFamilyHistory returns three steps in which "ada" has a child and is removed.
func buildFamilyHistory() []world.Record {
	buildRecord := func(agent world.AgentIndex, step world.Step, id string) world.Record {
		value := world.Value{Step: step, Bytes: []byte("0")}
		return world.Record{
			AgentStep: world.AgentStep{Agent: agent, Step: step}, ID: []byte(id), Public: value, Private: value,
		}
	}
	childID := world.DeriveChildID("ada", 1, 0)
	records := []world.Record{
		buildRecord(0, 0, "ada"), buildRecord(0, 1, "ada"), buildRecord(1, 1, childID), buildRecord(1, 2, childID),
	}
	records[1].IsRemoved, records[2].Parent = true, []byte("ada")
	return records
}

func TestPopulationCheckerRefusesImpossibleHistories(t *testing.T) {
	check := func(records []world.Record) error {
		spec := &pb.RunSpec{Width: 9, Height: 9, MaxSpeed: 1, Steps: 2, AgentCount: 1, MaxAgents: 9}
		checker := newPopulationChecker(&pb.BackupHeader{Run: &pb.Run{Spec: spec}, MinStep: 2})
		checker.initialIDs = []string{"ada"}
		for index := range records {
			if err := checker.addRecord(&records[index]); err != nil {
				return err
			}
		}
		return checker.finish()
	}
	require.NoError(t, check(buildFamilyHistory()))
	for index := range buildFamilyHistory() {
		require.Error(t, check(slices.Delete(buildFamilyHistory(), index, index+1)), "without record %d", index)
	}
	for expected, edit := range map[string]func(records []world.Record){
		"is missing":             func(records []world.Record) { records[1].IsRemoved = false },
		"cannot have spawned":    func(records []world.Record) { records[2].Position.X, records[3].Position.X = 2, 2 },
		"next step of a living":  func(records []world.Record) { records[3].ID = []byte("ada") },
		"no initial agent":       func(records []world.Record) { records[0].ID = []byte("bo") },
		`agent "bo" cannot have`: func(records []world.Record) { records[2].Parent = []byte("bo") },
	} {
		records := buildFamilyHistory()
		edit(records)
		require.ErrorContains(t, check(records), expected)
	}
}

// Step 2 of "ada" names the child of step 1 of "far". The two are too distant to block each other.
func TestPopulationCutHasACallOnlyWithTheBirthsThatItNames(t *testing.T) {
	childID := world.DeriveChildID("far", 1, 0)
	buildRecord := func(id string, step world.Step, x int32) world.Record {
		record := newRecord(0, step, world.Position{X: x})
		record.ID, record.Public.Step, record.Private.Step = []byte(id), step, step
		return record
	}
	records := []world.Record{
		buildRecord("ada", 0, 0), buildRecord("far", 0, 90), buildRecord(childID, 1, 90), buildRecord("ada", 1, 0),
		buildRecord("far", 1, 90), buildRecord("ada", 2, 0),
	}
	records[1].Agent, records[2].Parent = 1, []byte("far")
	records[5].Send = world.EncodeEnvelopes("ada", []world.NamedMessage{{To: childID, Body: []byte("1")}})
	for _, isParentListed := range []bool{true, false} {
		spec := &pb.RunSpec{Width: 99, Height: 1, Steps: 5, MaxSkew: 8, Lookahead: 4, AgentCount: 2, MaxAgents: 9}
		header := &pb.BackupHeader{Run: &pb.Run{Spec: spec}}
		checker := newPopulationChecker(header)
		checker.initialIDs = []string{"ada", "far"}
		cut, emittedCount := newPopulationCut(checker, 2), 0
		cut.wakes, cut.listedCalls = newInputWakes(header), map[callKey][]string{{"ada", 1}: nil, {"ada", 2}: {childID}}
		if isParentListed {
			cut.listedCalls[callKey{"far", 1}] = nil
		}
		cut.emit = func(record *world.Record) error {
			emittedCount++
			return checker.addRecord(record)
		}
		for index := range records {
			require.NoError(t, cut.offerRecord(&records[index]))
		}
		require.NoError(t, cmp.Or(cut.finish(), checker.finish()))
		require.Equal(t, map[bool]int{true: 6, false: 3}[isParentListed], emittedCount)
	}
}
