package history

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// messageRun has lookahead 2 and no neighbors. At step 1, b sends one message to a.
type messageRun struct {
	// period is declared by a at step 1.
	period *IdlePeriod
	// inboxes has an entry for each later step at which a is called.
	inboxes map[int][]ReceivedMessage
}

var sentMessage = ReceivedMessage{From: "b", Step: 1, Body: []byte(`"hello"`)}

func (run messageRun) buildMutation(t *testing.T) func(*History) {
	var lines strings.Builder
	for step := range lastStep + 1 {
		send := map[int]string{1: `,"send":[{"to":"a","body":"hello"}]`}[step]
		fmt.Fprintf(&lines, `{"id":"a","step":%d,"x":0}`+"\n"+`{"id":"b","step":%d,"x":9%s}`+"\n", step, step, send)
	}
	export, err := ReadExport(strings.NewReader(lines.String()), lastStep)
	require.NoError(t, err)
	// Speculation permits calls with other inputs, so only the saved ones count.
	built := History{Rules: Rules{Radius: 5, MaxSkew: 2, Lookahead: 2}, Export: export, Speculative: true}
	addCall := func(agent, step int, inbox Inbox) {
		hash := ExtendInputHash(export.hashInput(0, step, agent, nil), nil, inbox, nil)
		built.Calls = append(built.Calls, Call{
			AgentStep: AgentStep{export.ids[agent], step}, Outcome: Answered, Inbox: inbox,
			KeyHash: hash, InputHash: hash, ResultHash: export.records[step][agent].resultHash,
		})
	}
	for step := 1; step <= lastStep; step++ {
		messages, isCalled := run.inboxes[step]
		if isCalled || step == 1 {
			addCall(0, step, HashInbox(messages))
		}
		addCall(1, step, Inbox{})
	}
	built.Calls[0].Idle = run.period
	return func(h *History) { *h = built }
}

func TestCheckFollowsMessages(t *testing.T) {
	type inboxes = map[int][]ReceivedMessage
	waiting, sleeping := &IdlePeriod{StepCount: 9, Wake: "message"}, &IdlePeriod{StepCount: 9, Wake: "never"}
	requireViolations(t, defaultLimits, mutations{
		"delivered": messageRun{nil, inboxes{2: nil, 3: {sentMessage}}}.buildMutation(t),
		"woken":     messageRun{waiting, inboxes{3: {sentMessage}}}.buildMutation(t),
		"deferred":  messageRun{sleeping, nil}.buildMutation(t),
	})
	requireViolations(t, defaultLimits, mutations{
		"lost":     messageRun{nil, inboxes{2: nil, 3: nil}}.buildMutation(t),
		"early":    messageRun{nil, inboxes{2: {sentMessage}, 3: nil}}.buildMutation(t),
		"repeated": messageRun{nil, inboxes{2: nil, 3: {sentMessage, sentMessage}}}.buildMutation(t),
	}, Delivery, Lockstep)
	requireViolations(t, defaultLimits, mutations{"not woken": messageRun{waiting, nil}.buildMutation(t)}, Lockstep)
	requireViolations(t, defaultLimits, mutations{
		"called while waiting": messageRun{waiting, inboxes{2: nil, 3: {sentMessage}}}.buildMutation(t),
	}, IdleCalls)
}
