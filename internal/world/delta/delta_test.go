package delta

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"outstep/internal/world"
)

// memory is a list of JSON objects that share their keys and vocabulary.
type memory struct {
	*rand.Rand
	entries []string
}

func newMemory(entryCount int) *memory {
	memory := &memory{Rand: rand.New(rand.NewPCG(1, 2))}
	for range entryCount {
		memory.entries = append(memory.entries, memory.drawEntry())
	}
	return memory
}

func (memory *memory) drawEntry() string {
	words := strings.Fields("Ada Bo told asked met saw me about the a market plaza festival rain at near today again")
	entry := fmt.Sprintf(`{"step":"%08d","kind":"observation","text":"`, memory.IntN(1e8))
	for len(entry) < 195 {
		entry += words[memory.IntN(len(words))] + " "
	}
	return entry + `"}`
}

func (memory *memory) encode() []byte { return []byte("[" + strings.Join(memory.entries, ",") + "]") }

// replaceDigits overwrites removedCount digits of a random entry with 8 others.
func (memory *memory) replaceDigits(removedCount int) {
	entry := &memory.entries[memory.IntN(len(memory.entries))]
	*entry = fmt.Sprintf("%s%08d%s", (*entry)[:9], memory.IntN(1e8), (*entry)[9+removedCount:])
}

var editKinds = []struct {
	name string
	// maxMeanBytes is for a value of 200 KB.
	maxMeanBytes int
	apply        func(*memory)
}{
	{"append", 230, func(memory *memory) { memory.entries = append(memory.entries, memory.drawEntry()) }},
	{"one_edit", 40, func(memory *memory) { memory.replaceDigits(8) }},
	{"eight_edits", 160, func(memory *memory) {
		for index := range 8 {
			memory.replaceDigits(index + 1)
		}
	}},
	{"sliding_window", 240, func(memory *memory) { memory.entries = append(memory.entries[1:], memory.drawEntry()) }},
	{"move_ten", 2200, func(memory *memory) {
		for range 10 {
			index := memory.IntN(len(memory.entries))
			moved := memory.entries[index]
			memory.entries = append(slices.Delete(memory.entries, index, index+1), moved)
		}
	}},
	{"shuffle", 20_000, func(memory *memory) {
		entries := memory.entries
		memory.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
	}},
	{"unrelated", 205_000, func(memory *memory) {
		for index := range memory.entries {
			memory.entries[index] = memory.drawEntry()
		}
	}},
}

func buildHistory(entryCount, editCount int, edit func(*memory)) [][]byte {
	memory := newMemory(entryCount)
	values := [][]byte{memory.encode()}
	for range editCount {
		edit(memory)
		values = append(values, memory.encode())
	}
	return values
}

func encodeDelta(base, value []byte) []byte {
	delta, _ := Append(nil, base, value, world.ComputeDigest(value), math.MaxInt)
	return delta
}

func encodeChain(values [][]byte, encode func(base, value []byte) []byte) (deltas [][]byte) {
	for index, value := range values[1:] {
		deltas = append(deltas, encode(values[index], value))
	}
	return deltas
}

func TestAppend_CostsAboutTheChangedBytes(t *testing.T) {
	for _, kind := range editKinds {
		values := buildHistory(1000, 8, kind.apply)
		deltas := encodeChain(values, encodeDelta)
		require.LessOrEqual(t, len(slices.Concat(deltas...))/len(deltas), kind.maxMeanBytes, kind.name)
		resolved, err := Apply(nil, values[0], deltas...)
		require.NoError(t, err)
		require.Equal(t, values[len(deltas)], resolved, kind.name)
	}
}

func TestAppend_IsSmallForPeriodicText(t *testing.T) {
	for _, period := range []string{"x", "abc", `{"kind":"observation","text":"nothing happened"},`} {
		base := bytes.Repeat([]byte(period), 100_000/len(period))
		for _, value := range [][]byte{slices.Concat(base[:500], []byte("!"), base[500:]), slices.Concat(base, base)} {
			require.Less(t, len(encodeDelta(base, value)), 500, period)
		}
	}
}

func drawEditedValue(t *rapid.T, base []byte) (value []byte) {
	for range rapid.IntRange(0, 6).Draw(t, "part_count") {
		start := rapid.IntRange(0, len(base)).Draw(t, "start")
		value = append(value, base[start:len(base)-rapid.IntRange(0, len(base)-start).Draw(t, "end")]...)
		literal := rapid.SliceOfN(rapid.ByteRange('a', 'd'), 0, 50).Draw(t, "literal")
		value = append(value, bytes.Repeat(literal, rapid.IntRange(0, 60).Draw(t, "repeat_count"))...)
	}
	return value[:min(len(value), 20_000)]
}

func TestApply_ResolvesEveryPartOfAChain(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		values := [][]byte{newMemory(rapid.IntRange(0, 20).Draw(t, "entry_count")).encode()}
		for index := range rapid.IntRange(1, 9).Draw(t, "depth") {
			values = append(values, drawEditedValue(t, values[index]))
		}
		deltas := encodeChain(values, encodeDelta)
		for first := range values {
			for last := first; last < len(values); last++ {
				resolved, err := Apply([]byte("prefix"), values[first], deltas[first:last]...)
				require.NoError(t, err)
				require.Equal(t, "prefix"+string(values[last]), string(resolved))
			}
		}
	})
}

func TestApply_ReadsTheDocumentedFormat(t *testing.T) {
	delta := binary.LittleEndian.AppendUint64([]byte{7}, world.ComputeDigest([]byte("defXYab")))
	value, err := Apply(nil, []byte("abcdefg"), append(delta, 2*3+1, 2*3, 2*2, 'X', 'Y', 2*2+1, 2*6-1))
	require.NoError(t, err)
	require.Equal(t, "defXYab", string(value))
}

func TestApply_NeverReturnsAWrongValue(t *testing.T) {
	values := buildHistory(30, 2, editKinds[2].apply)
	deltas := encodeChain(values, encodeDelta)
	for _, base := range [][]byte{nil, values[1], bytes.ToUpper(values[0])} {
		_, err := Apply(nil, base, deltas...)
		require.ErrorIs(t, err, ErrMismatch)
	}
	for index, delta := range deltas {
		for offset := range delta {
			corrupt := slices.Clone(deltas)
			corrupt[index] = delta[:offset]
			_, err := Apply(nil, values[0], corrupt...)
			require.ErrorIs(t, err, ErrMalformed)
			for bit := range 8 {
				corrupt[index] = slices.Clone(delta)
				corrupt[index][offset] ^= 1 << bit
				value, err := Apply(nil, values[0], corrupt...)
				require.True(t, err != nil || bytes.Equal(value, values[2]))
			}
		}
	}
}

// storeHistory returns the decoded records that a worker makes of values, after checking that they resolve.
// agent is the last of its run.
func storeHistory(t *testing.T, agent world.AgentIndex, values [][]byte) (records []world.Record) {
	version := NewFullVersion(world.Value{Bytes: values[0]})
	for index, value := range values[1:] {
		record := world.Record{AgentStep: world.AgentStep{Agent: agent, Step: world.Step(index + 1)}}
		next := version.EncodeNext(&record, value, int(agent)+1)
		var decoded world.Record
		_, err := world.DecodeRecord(world.AppendRecord(nil, &record), &decoded)
		require.NoError(t, err)
		require.Equal(t, record, decoded)
		if decoded.HasDelta() {
			resolved, err := ApplyRecord(nil, version.Value, &decoded)
			require.NoError(t, err)
			require.Equal(t, value, resolved)
			require.LessOrEqual(t, int(decoded.PrivateDelta.ChainBytes), maxChainRatio*len(value))
			fetched, err := version.ApplyChain(decoded.Private, nil, [][]byte{decoded.PrivateDelta.Bytes})
			require.NoError(t, err)
			require.Equal(t, next, fetched)
		}
		version, records = next, append(records, decoded)
	}
	return records
}

func listFullSteps(records []world.Record) (steps []world.Step) {
	for _, record := range records {
		if record.Private.Bytes != nil {
			steps = append(steps, record.Step)
		}
	}
	return steps
}

func TestEncodeNext_StoresAFullValueOnlyToBoundAChain(t *testing.T) {
	appended := buildHistory(10, 200, editKinds[0].apply)
	require.Equal(t, []world.Step{maxDepth + 1, 2*maxDepth + 2}, listFullSteps(storeHistory(t, 1600, appended)))
	require.Equal(t, []world.Step{maxDepth - 4, 2*maxDepth - 8}, listFullSteps(storeHistory(t, 1605, appended)))
	require.Equal(t, []world.Step{maxDepth*maxDeltasPerBlock + 1},
		listFullSteps(storeHistory(t, 0, buildHistory(10, 1000, editKinds[0].apply))), "a small town")
	require.Len(t, listFullSteps(storeHistory(t, 0, buildHistory(10, 25, editKinds[3].apply))), 2,
		"the deltas of a sliding window outweigh the value")
	require.Len(t, listFullSteps(storeHistory(t, 0, buildHistory(10, 3, editKinds[6].apply))), 3, "unrelated values")
	require.Len(t, listFullSteps(storeHistory(t, 0, buildHistory(4, 3, editKinds[1].apply))), 3, "inline values")
	unchanged := storeHistory(t, 0, buildHistory(10, 1, func(*memory) {}))
	require.Equal(t, world.Record{AgentStep: world.AgentStep{Step: 1}}, unchanged[0])
}
