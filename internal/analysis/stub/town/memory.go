package town

import (
	"bytes"
	"strconv"

	"outstep/internal/world"
)

// A memory list is memoryPrefix, entries separated by commas, and memorySuffix. No entry contains a bracket.
const (
	memoryPrefix = `{"memory":[`
	memorySuffix = `]}`
	// Above maxMemoryBytes, which is below world.MaxPrivateBytes, the oldest entries are dropped.
	maxMemoryBytes = 1_000_000
	// The text of a reflection has minReflectionBytes to 3*minReflectionBytes.
	minReflectionBytes = 80
)

// extendMemory appends to input.memory an entry about this step, and then reflections on the idle
// steps before it until the list has the size that is due. speech is empty unless the agent speaks.
func (town *Town) extendMemory(input Input, speech []byte) []byte {
	key := randomKey(input.Digest).derive(labelMemory)
	kind, text := "saw", appendText(nil, key, speechBytes)
	if len(speech) > 0 {
		kind, text = "said", append(text[:0], speech...)
	} else if input.HasHeardSpeech {
		kind, text = "heard", append(text[:0], input.heardSpeech...)
	}
	memory := input.memory
	if memory == nil {
		memory = []byte(memoryPrefix)
	}
	memory = appendMemoryEntry(memory, input.Step, kind, text)
	dueBytes := int(min(town.settings.Routine.MemoryBytesPerStep*int64(input.Step), maxMemoryBytes))
	for len(memory) < dueBytes {
		key := key.derive(-int64(len(memory)))
		text = appendText(text[:0], key, minReflectionBytes+int(key.drawInteger(2*minReflectionBytes)))
		memory = appendMemoryEntry(memory, input.Step, "thought", text)
	}
	if excess := len(memory) - maxMemoryBytes; excess > 0 {
		if index := bytes.Index(memory[len(memoryPrefix)+excess:], []byte(`{"step":`)); index >= 0 {
			memory = append(memory[:len(memoryPrefix)], memory[len(memoryPrefix)+excess+index:]...)
		}
	}
	return append(memory, memorySuffix...)
}

func appendMemoryEntry(memory []byte, step world.Step, kind string, text []byte) []byte {
	if len(memory) > len(memoryPrefix) {
		memory = append(memory, ',')
	}
	memory = strconv.AppendInt(append(memory, `{"step":`...), int64(step), 10)
	memory = append(append(memory, `,"kind":"`...), kind...)
	return append(append(append(memory, `","text":"`...), text...), `"}`...)
}

// findMemory returns the memory list in the states of a worker's request, without memorySuffix, or nil if private is
// another value. It also returns the bytes from the end of the list on. Parsing the list instead would dominate
// the cost of a call.
func findMemory(states []byte) (memory, remaining []byte) {
	_, private, _ := bytes.Cut(states, []byte(`,"private":`))
	if !bytes.HasPrefix(private, []byte(memoryPrefix)) {
		return nil, states
	}
	end := bytes.IndexByte(private, ']')
	if end < 0 || !bytes.HasPrefix(private[end:], []byte(memorySuffix)) {
		return nil, states
	}
	for _, next := range [...]string{neighborsPrefix, `,"room":`, `,"follows":`, `,"counters":`} {
		if bytes.HasPrefix(private[end+len(memorySuffix):], []byte(next)) {
			return private[:end], private[end:]
		}
	}
	return nil, states
}
