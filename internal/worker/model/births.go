package model

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"outstep/internal/worker/model/openai"
	"outstep/internal/world"
)

var (
	responseKeysWithBirths = slices.Concat(responseKeys, []string{"spawn", "remove"})
	childKeys              = []string{"x", "y", "public", "private", "room", "follows", "counters"}
)

// parseBirths reads spawn and remove. The rest of result must be complete.
func (parser *responseParser) parseBirths(
	result *Result, rules world.Rules, request *world.Request, counterNames []string,
) error {
	switch {
	case isNullOrAbsent(parser.remove) || parser.remove.Kind() == 'f':
	case parser.remove.Kind() != 't':
		return fmt.Errorf("remove: expected true or false, got %.200s", []byte(parser.remove))
	case !isNullOrAbsent(parser.idle):
		return errors.New("remove: a removed agent cannot declare idle steps")
	default:
		result.IsRemoved = true
	}
	return visitElements("spawn", parser.spawn, func(object jsontext.Value) error {
		if len(result.Spawn) == world.MaxSpawnCount {
			return fmt.Errorf("exceeds the limit of %d children", world.MaxSpawnCount)
		}
		child := responseParser{x: int64(result.Position.X), y: int64(result.Position.Y),
			keys: keySet{allowed: childKeys}}
		err := visitMembers(object, child.parseMember)
		agent := world.Agent{
			ID:     world.DeriveChildID(request.Agent.ID, request.Step, len(result.Spawn)),
			Public: child.result.Public, Private: child.result.Private,
		}
		if result.Attributes != nil && result.Attributes.Room != "" {
			agent.Attributes = &world.NamedAttributes{Room: result.Attributes.Room}
		}
		if err == nil {
			// The readiness rule bounds the distance from the parent's saved position, not from its new one.
			agent.Position, err = validateMove(rules, request.Agent.Position, child.x, child.y)
		}
		if err == nil {
			agent.Attributes, err = child.attributes.ApplyTo(agent.Attributes, agent.ID, counterNames)
		}
		result.Spawn = append(result.Spawn, agent)
		return err
	})
}

// LifeFinder resolves the ids that a response names in a run with births.
type LifeFinder interface {
	// FindFirstSteps returns the first step of each of ids that a child has, 0 for an initial agent, and
	// UndecidedStep if a birth with that id may yet be saved.
	FindFirstSteps(ids []string) (map[string]world.Step, error)
}

// UndecidedStep is the value of pb.FindAgentsResponse for an id that may or may not get a birth.
const UndecidedStep world.Step = -2

// visitNames passes each id in follows and send to visit, with a description of its key, up to the first error.
func (result *Result) visitNames(previous *world.NamedAttributes, visit func(id, key string) error) (err error) {
	visitFollows := func(attributes *world.NamedAttributes, key string) {
		for index := 0; err == nil && attributes != nil && attributes != previous &&
			index < len(attributes.Follows); index++ {
			err = visit(attributes.Follows[index], key)
		}
	}
	visitFollows(result.Attributes, "follows lists")
	for index, child := range result.Spawn {
		visitFollows(child.Attributes, fmt.Sprintf("spawn[%d]: follows lists", index))
	}
	for index := 0; err == nil && index < len(result.Send); index++ {
		err = visit(result.Send[index].To, fmt.Sprintf("send[%d].to is", index))
	}
	return err
}

// resolveNames is resolveIDs for a run with births. It sets Result.NamedChildren.
func (caller *Caller) resolveNames(attempt *Attempt, result *Result) error {
	sender, step := &attempt.Request.Agent, attempt.Request.Step
	isKnown := func(id string) bool {
		if sender.Attributes != nil {
			if _, isFollowed := slices.BinarySearch(sender.Attributes.Follows, id); isFollowed {
				return true
			}
		}
		return id == sender.ID || slices.ContainsFunc(result.Spawn, func(child world.Agent) bool {
			return child.ID == id
		})
	}
	var ids []string
	_ = result.visitNames(sender.Attributes, func(id, _ string) error {
		if !isKnown(id) {
			ids = append(ids, id)
		}
		return nil
	})
	slices.Sort(ids)
	ids = slices.Compact(ids)
	for index := 0; caller.hasInitialChildIDs && index < len(result.Spawn); index++ {
		ids = append(ids, result.Spawn[index].ID)
	}
	var firstSteps map[string]world.Step
	if attempt.LifeFinder != nil && len(ids) > 0 {
		startTime, err := time.Now(), error(nil)
		firstSteps, err = attempt.LifeFinder.FindFirstSteps(ids)
		attempt.localTime += time.Since(startTime)
		if err != nil {
			return fmt.Errorf("%w: %.200s", errLookupFailed, err.Error())
		}
	}
	// An id of this step or a later one is invalid whether or not its birth is saved already.
	isValid := func(id string) bool {
		firstStep, isFound := firstSteps[id]
		idStep, _ := world.ParseChildID(id)
		return attempt.LifeFinder == nil || isKnown(id) || isFound && (firstStep == 0 || idStep < step)
	}
	for _, id := range ids {
		firstStep, isFound := firstSteps[id]
		if idStep, isChild := world.ParseChildID(id); isChild && idStep < step && attempt.LifeFinder != nil &&
			(!isFound || firstStep != 0) {
			result.NamedChildren = append(result.NamedChildren, world.NamedChild{ID: id, Exists: isFound})
		}
	}
	for index, child := range result.Spawn {
		if firstStep, isFound := firstSteps[child.ID]; isFound && firstStep == 0 {
			return fmt.Errorf("spawn[%d] would get the id %q, which an initial agent has", index, child.ID)
		}
	}
	for index, message := range result.Send {
		if caller.adapter != nil && !isValid(message.To) {
			result.Send[index] = openai.BuildBounceMessage(sender.ID, message.To)
		}
	}
	result.EncodedAttributes = result.Attributes.EncodeWithIDs()
	result.EncodedSend = world.EncodeEnvelopes(sender.ID, result.Send)
	return result.visitNames(sender.Attributes, func(id, key string) error {
		if !isValid(id) {
			return fmt.Errorf("%s %q, which is neither an agent of an earlier step nor a child of this response", key,
				id)
		}
		return nil
	})
}
