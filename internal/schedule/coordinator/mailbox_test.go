package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/world"
)

func TestMailboxOfAnIdleAgentStaysBoundedAndOmitsItsInbox(t *testing.T) {
	const lookahead, stepCount = 4, 2000
	for _, sendCount := range []int32{1, 300} {
		box, budget := mailbox{}, byteBudget(messageByteBudget)
		for step := world.Step(1); step <= stepCount; step++ {
			for index := range sendCount {
				key := world.MessageKey{AgentStep: world.AgentStep{Step: step}, SendIndex: index}
				box.addMessage(world.Message{MessageKey: key, Body: []byte("1")}, step-lookahead, &budget)
			}
			limit := min(maxHeldMessageCount, lookahead*int(sendCount)+maxOverdueMessageCount)
			require.LessOrEqual(t, len(box.messages), limit)
		}
		var input world.RemoteInput
		box.fillInbox(&input, stepCount)
		require.Equal(t, world.RemoteInput{IsInboxOmitted: true}, input)
		box.dropMessagesBelow(stepCount+1, &budget)
		require.EqualValues(t, messageByteBudget, budget)
	}
}
