package openai

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"text/template"
)

// LatestRevision is the model.openai.revision of a new run. A run keeps its revision, because resuming,
// rerunning and reusing steps all assume that an input always gives the same prompt and the same next state.
//
//	0: A memory is dropped for each new one. Templates treat every string as text.
//	1: Memories are dropped in batches. Templates read strings as conditions.go describes.
//	2: The retry of a rejected reply has a seed. Templates use compareUnambiguously, isEqualByValue and
//	   printChecked. Silence leaves public unchanged. Excess initial memories are refused.
//	   Agents walk as moveAlongRay describes, and no prompt or edit revives a reached destination.
//	   No fault of a server and no URL changes a retry's request.
//	3: The same as 2. Runs of an earlier release have it.
const LatestRevision = 3

// DependsOnRevision reports whether an earlier revision may allow the scenario that err refuses.
func DependsOnRevision(err error) bool {
	return errors.Is(err, ErrAmbiguousText) || errors.Is(err, errUnsuitableFormat) || errors.Is(err, errExcessMemories)
}

// buildConditionFunctions returns the template functions that depend on the revision.
func buildConditionFunctions(revision int32) template.FuncMap {
	compare, equals, check, printf := compareUnambiguously, isEqualByValue, checkListCondition, printChecked
	keepValue := func(_ string, value any) (any, error) { return value, nil }
	var convert, checkSliced any = convertCheckedKey, checkCollection
	if revision < 2 {
		convert, checkSliced, check = convertKey, keepValue, checkCondition
		compare, equals, printf = compareValues, isEqual, printFormatted
	}
	if revision == 0 {
		compare, equals = compareByType, isEqualByType
		check = keepValue
	}
	bindOrder := func(isAccepted func(order int) bool) any {
		return func(first, second any) (bool, error) {
			order, err := compare(first, second)
			return isAccepted(order), err
		}
	}
	return template.FuncMap{
		"checkCondition": check,
		"checkSliced":    checkSliced,
		"printf":         printf,
		"convertKey":     convert,
		"eq": func(value, first any, others ...any) bool {
			return slices.ContainsFunc(append(others, first), func(other any) bool { return equals(value, other) })
		},
		"ne": func(first, second any) bool { return !equals(first, second) },
		"lt": bindOrder(func(order int) bool { return order < 0 }),
		"le": bindOrder(func(order int) bool { return order <= 0 }),
		"gt": bindOrder(func(order int) bool { return order > 0 }),
		"ge": bindOrder(func(order int) bool { return order >= 0 }),
	}
}

// compareByType orders two numbers by value, and any other two values as text.
func compareByType(first, second any) (int, error) {
	first, firstError := convertValue(first)
	second, secondError := convertValue(second)
	firstNumber, isFirstNumber := first.(number)
	secondNumber, isSecondNumber := second.(number)
	switch {
	case firstError != nil || secondError != nil:
		return 0, errors.New("cannot compare null")
	case isFirstNumber != isSecondNumber:
		return 0, errors.New("cannot compare a number with a value of another type")
	case isFirstNumber:
		return compareNumbers(firstNumber, secondNumber), nil
	default:
		return strings.Compare(fmt.Sprint(first), fmt.Sprint(second)), nil
	}
}

// isEqualByType treats null as equal only to null, and a number as equal to the string of its exact spelling.
func isEqualByType(first, second any) bool {
	if isNull(first) || isNull(second) {
		return isNull(first) == isNull(second)
	}
	if order, err := compareByType(first, second); err == nil {
		return order == 0
	}
	return fmt.Sprint(first) == fmt.Sprint(second)
}

// dropOldMemories enforces max_memories. A prefix cache loses all that follows the first memory when that changes,
// so the older half is dropped at once, and the list only grows in the steps between.
func (adapter *Adapter) dropOldMemories(memories []memory) []memory {
	keptCount := int(adapter.settings.GetMaxMemories())
	if len(memories) <= keptCount {
		return memories
	}
	if adapter.settings.GetRevision() > 0 {
		keptCount = min(keptCount, keptCount/2+1)
	}
	return memories[len(memories)-keptCount:]
}
