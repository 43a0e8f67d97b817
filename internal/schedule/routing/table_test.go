package routing

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTakeOpenRoute_FindsAnIdleEndpointBeyondTheNextTwo(t *testing.T) {
	_, table, _ := buildCluster([]string{"http://a.invalid", "http://b.invalid", "http://c.invalid"}, "a")
	for index, callCount := range []int{2, 3, 0} {
		table.routes[index].CallCount = callCount
	}
	require.Same(t, table.routes[2].Endpoint, table.TakeOpenRoute(0, false).Endpoint)
}
