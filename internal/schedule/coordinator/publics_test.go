package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/world"
)

func TestPublicTableHasTwoVersionsAndRefersToOthers(t *testing.T) {
	table := make(publicTable, 2)
	listBytes := func() (values []string) {
		for step := range world.Step(4) {
			value := table.findValue(world.AgentStep{Agent: 1, Step: step})
			require.Equal(t, step, value.Step)
			values = append(values, string(value.Bytes))
		}
		return values
	}
	for step, text := range []string{"0", "1", "2"} {
		table.addVersion(1, &world.Value{Step: world.Step(step), Bytes: []byte(text)}, 1)
	}
	require.Equal(t, []string{"", "1", "2", ""}, listBytes())
	table.addVersion(1, &world.Value{Step: 3, Bytes: []byte("3")}, publicByteBudget/2+1)
	require.Equal(t, []string{"", "", "", "3"}, listBytes())
}
