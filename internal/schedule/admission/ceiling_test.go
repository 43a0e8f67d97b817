package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAServiceThatIsAlwaysFastGetsAllSlots(t *testing.T) {
	const slotCount = 300
	service := newService(slotCount)
	service.respond = respondAfter(10 * time.Millisecond)
	service.serveCalls(15 * time.Second)
	require.Equal(t, slotCount, service.maxOpenCount)
}
