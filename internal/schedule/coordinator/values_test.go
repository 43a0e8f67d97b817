package coordinator

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
)

func TestValueTableHoldsValuesPastTheBudgetByReference(t *testing.T) {
	budgets := valueBudgets{public: 8, private: 4}
	table := newValueTable(&budgets, 1, 0, lastStep)
	addStep := func(step world.Step, private string) world.State {
		return table.addStep(&SavedStep{
			AgentStep: world.AgentStep{Step: step},
			Public:    world.Value{Step: step, Bytes: []byte("true")},
			Private:   world.Value{Step: step, Bytes: []byte(private)},
		})
	}
	addStep(0, "1234")
	require.NotNil(t, addStep(1, "4321").Public.Bytes)
	require.Equal(t, "4321", string(table.agents[0].private.Bytes))

	require.Equal(t, &world.Value{Step: 2}, addStep(2, "12345").Public)
	require.Equal(t, world.Value{Step: 2}, table.agents[0].private)

	table.releaseReplaced(1)
	changed := addStep(3, "1")
	require.NotNil(t, changed.Public.Bytes)
	unchanged := table.addStep(&SavedStep{
		AgentStep: world.AgentStep{Step: 4}, Public: world.Value{Step: 3}, Private: world.Value{Step: 3},
	})
	require.Same(t, changed.Public, unchanged.Public)
	require.Equal(t, "1", string(table.agents[0].private.Bytes))

	table.releaseAll()
	require.Equal(t, valueBudgets{public: 8, private: 4}, budgets)
}

func TestAgentValuesFitTheCacheLineThatIsPreloaded(t *testing.T) {
	require.LessOrEqual(t, int(reflect.TypeFor[agentValues]().Size()), 64)
}

func TestConcurrentLoadsShareTheValueBudgetsByTheirAgents(t *testing.T) {
	cluster, shares := newModelCluster(t, 1), map[world.RunUID]byteBudget{}
	cluster.onOutput = func(output *Output) {
		for _, operation := range output.Operations {
			if operation.Kind == Load {
				shares[operation.Run] = operation.Mirror.budgets.private
			}
		}
	}
	cluster.submitRun(1, func(*pb.Run) {})
	cluster.submitRun(15, func(*pb.Run) {})
	cluster.runTicks(20)
	require.Equal(t, map[world.RunUID]byteBudget{1: privateByteBudget / 16, 2: privateByteBudget / 16 * 15}, shares)
}
