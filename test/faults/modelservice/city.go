package modelservice

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"

	"outstep/test/faults/history"
)

// This file has the responses of a Town with a Lookahead.

// The limits of a response's send.
const (
	maxSendLength = 100
	maxBodyBytes  = 4 << 10
)

// CounterNames is the counter_names of a Town with a Lookahead.
var CounterNames = []string{"coins", "malade é"}

// ListParamChanges returns the initial param_changes of a Town with a Lookahead.
func ListParamChanges() (changes []history.ParamChange) {
	for step := 1; step < 500; step += 7 {
		changes = append(changes, history.ParamChange{Step: step, Params: fmt.Appendf(nil, `{"tax":%d}`, step)})
	}
	return changes
}

// drawRemoteFields returns some of room, follows, counters and send, often in a form that a record must normalize.
func (town *Town) drawRemoteFields(random *rand.Rand, id string) (fields []string) {
	if random.IntN(5) == 0 {
		fields = append(fields, `"room": `+[]string{`null`, `""`, `"café"`, `"caf\u00e9"`, `"hall"`}[random.IntN(5)])
	}
	if random.IntN(10) == 0 {
		var follows []string
		for range random.IntN(4) {
			followed := town.drawPopularID(random)
			if followed != id {
				follows = append(follows, followed)
			}
		}
		text, _ := json.Marshal(follows)
		fields = append(fields, `"follows": `+string(text))
	}
	if random.IntN(5) == 0 {
		var counters []string
		for _, index := range random.Perm(len(CounterNames))[random.IntN(len(CounterNames)+1):] {
			counters = append(counters,
				fmt.Sprintf(`%q: %d`, CounterNames[index], (random.Int64N(5)-2)<<random.IntN(39)))
		}
		fields = append(fields, `"counters": {`+strings.Join(counters, ", ")+`}`)
	}
	if town.HasMessageFlood || random.IntN(3) == 0 {
		fields = append(fields, `"send": [`+strings.Join(town.drawMessages(random), ", ")+`]`)
	}
	return fields
}

// drawPopularID returns the first agents far more often than the last.
func (town *Town) drawPopularID(random *rand.Rand) string {
	return town.formatID(random.IntN(1 + random.IntN(1+random.IntN(town.AgentCount))))
}

func (town *Town) drawMessages(random *rand.Rand) (messages []string) {
	messageCount := random.IntN(4)
	if town.HasMessageFlood {
		messageCount = maxSendLength
	}
	for range messageCount {
		recipient, body := town.drawPopularID(random), generateValue(random, 0)
		if town.HasMessageFlood && random.IntN(2) == 0 {
			recipient = town.formatID(0)
		}
		if town.HasMessageFlood || random.IntN(20) == 0 {
			body = generateValue(random, maxBodyBytes-64)
			body = fmt.Appendf(body[:len(body)-2], `%s"}`, strings.Repeat("x", maxBodyBytes-len(body)))
		}
		messages = append(messages, fmt.Sprintf(`{"to": %q, "body": %s}`, recipient, body))
	}
	return messages
}

// addTravel replaces the rest of a path with one move to anywhere in the agent's area, as early as that is legal.
func (town *Town) addTravel(random *rand.Rand, id string, period *history.IdlePeriod) {
	index, size := max(0, town.Lookahead-2), town.getAreaSize(id)
	if period.Wake == "never" && index < len(period.Path) {
		period.Path = append(period.Path[:index], [2]int64{random.Int64N(size), random.Int64N(size)})
	}
}
