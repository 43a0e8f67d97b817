package model

import (
	"errors"
	"fmt"
	"time"

	"outstep/internal/worker/model/openai"
	"outstep/internal/world"
)

// AgentFinder resolves the ids that a response names.
type AgentFinder interface {
	// FindAgents returns the index of each of ids that an agent has.
	FindAgents(ids []string) (map[string]world.AgentIndex, error)
}

// errLookupFailed is wrapped by the errors of an AgentFinder, which do not make the response invalid.
var errLookupFailed = errors.New("cannot resolve the ids in the response")

// resolveIDs sets the encoded fields of result. An unknown id is an error, except as the recipient of a completion's
// message: language models invent names, so that message returns to its sender.
func (caller *Caller) resolveIDs(attempt *Attempt, result *Result) error {
	if caller.rules.HasBirths {
		return caller.resolveNames(attempt, result)
	}
	sender := &attempt.Request.Agent
	hasNewAttributes := result.Attributes != nil && result.Attributes != sender.Attributes
	if attempt.AgentFinder == nil || !hasNewAttributes && len(result.Send) == 0 {
		return nil
	}
	var ids []string
	if hasNewAttributes {
		ids = append(ids, result.Attributes.Follows...)
	}
	for _, message := range result.Send {
		ids = append(ids, message.To)
	}
	if caller.adapter != nil {
		ids = append(ids, sender.ID)
	}
	startTime := time.Now()
	agents, err := attempt.AgentFinder.FindAgents(ids)
	attempt.localTime += time.Since(startTime)
	if err != nil {
		return fmt.Errorf("%w: %.200s", errLookupFailed, err.Error())
	}
	findIndex := func(id string) (world.AgentIndex, bool) {
		agent, exists := agents[id]
		return agent, exists
	}
	for index, message := range result.Send {
		if _, exists := agents[message.To]; !exists && caller.adapter != nil {
			result.Send[index] = openai.BuildBounceMessage(sender.ID, message.To)
		}
	}
	result.EncodedSend, err = world.EncodeMessages(result.Send, findIndex)
	if err == nil && hasNewAttributes {
		result.EncodedAttributes, err = result.Attributes.Encode(findIndex)
	}
	return err
}
