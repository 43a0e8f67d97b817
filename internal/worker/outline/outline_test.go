package outline

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/world"
)

var (
	stringParts = []string{
		"a", "word ", `\"`, `\\`, `\u00e9`, `\ud83d`, "é", "日本", "😀", ",", ":", "[", "]", "{", "}", "1,", `\n`,
	}
	// editParts can change the meaning of everything that follows them.
	editParts = append([]string{
		`"`, `\`, `\u`, `","`, `":"`, `":`, `,"`, "\xc3", "\xa9", "\x01",
		" ", "0", "-", ".", "e", "],[", "},{", "null,",
	}, stringParts...)
)

func drawString(random *rand.Rand) string {
	parts, text := stringParts[random.IntN(len(stringParts)):], `"`
	for range []int{1, 5, 20, 900}[random.IntN(4)] {
		text += parts[random.IntN(min(3, len(parts)))]
	}
	return text + `"`
}

func drawValue(random *rand.Rand, depth int) string {
	kind := random.IntN(6)
	if kind == 0 {
		return "[" + strings.Repeat("12,", random.IntN(900)) + "true]"
	} else if kind == 1 || depth == 0 {
		return drawString(random)
	}
	elements := make([]string, random.IntN(6))
	for index := range elements {
		elements[index] = drawValue(random, depth-1)
		if kind%2 == 0 {
			elements[index] = drawString(random) + ":" + elements[index]
		}
	}
	return fmt.Sprintf([]string{"{%s}", "[%s]"}[kind%2], strings.Join(elements, ","))
}

// drawEdit prefers the offsets around checkpoints.
func drawEdit(random *rand.Rand, previous Outline) []byte {
	text := slices.Clone(previous.value)
	offsets := make([]int, 1+random.IntN(3))
	for index := range offsets {
		offsets[index] = random.IntN(len(text))
		if len(previous.checkpoints) > 0 && random.IntN(3) > 0 {
			offsets[index] = int(previous.checkpoints[random.IntN(len(previous.checkpoints))].offset) - random.IntN(2)
		}
	}
	slices.Sort(offsets)
	for _, offset := range slices.Backward(offsets) {
		end := min(len(text), offset+[]int{0, 0, 0, 1, 512, random.IntN(2000)}[random.IntN(6)])
		text = slices.Replace(text, offset, end, []byte(editParts[random.IntN(len(editParts))])...)
	}
	return text
}

func requireSameValidity(t *testing.T, previous Outline, text []byte) (next Outline, isAccepted bool) {
	compact, err := world.CompactValue(slices.Clone(text))
	isExpected := err == nil && bytes.Equal(compact, text) && strings.ContainsRune(`"[{`, rune(text[0]))
	next, isAccepted = previous.ScanNext(slices.Concat(text, []byte(`,"output":"]}"}`)))
	if isAccepted && !bytes.Equal(next.GetValue(), text) {
		_, err := world.CompactValue(slices.Clone(next.GetValue()))
		require.NoError(t, err, "a value that ends elsewhere must be valid too")
		isAccepted = false
	}
	if isAccepted != isExpected {
		t.Fatalf("accepted = %t for %q after %q", isAccepted, text, previous.value)
	}
	return next, isAccepted
}

func TestScanNext_AgreesWithFullValidation(t *testing.T) {
	random, counts := rand.New(rand.NewPCG(1, 2)), map[bool]int{}
	for range 300 {
		current, _ := requireSameValidity(t, Outline{}, []byte(drawValue(random, 2)))
		for range 60 {
			next, isAccepted := requireSameValidity(t, current, drawEdit(random, current))
			counts[isAccepted]++
			if isAccepted {
				current = next
			}
		}
	}
	require.Greater(t, min(counts[true], counts[false]), 2000)
}

func TestScanNext_RefusesErrorsThatASkippedRangeWouldHide(t *testing.T) {
	text := []byte(`"` + buildMemory(0, 40, "") + `"`)
	previous, _ := Outline{}.ScanNext(text)
	start, end := previous.checkpoints[1].offset, previous.checkpoints[5].offset
	for _, pair := range [][2]string{{"\xc3", "\xa9"}, {`\u00`, "e9"}, {`\u`, "0041"}} {
		edited := slices.Concat(text[:start], []byte(pair[0]), text[start:end], []byte(pair[1]), text[end:])
		_, isAccepted := requireSameValidity(t, previous, edited)
		require.False(t, isAccepted, "%q", pair)
	}
}

func TestScanNext_LeavesDeepAndOversizedValuesToFullValidation(t *testing.T) {
	for text, isExpected := range map[string]bool{
		strings.Repeat("[", maxDepth) + strings.Repeat("]", maxDepth):     true,
		strings.Repeat("[", maxDepth+1) + strings.Repeat("]", maxDepth+1): false,
		`"` + strings.Repeat("a", world.MaxPrivateBytes-2) + `"`:          true,
		`"` + strings.Repeat("a", world.MaxPrivateBytes-1) + `"`:          false,
	} {
		_, isAccepted := Outline{}.ScanNext([]byte(text))
		require.Equal(t, isExpected, isAccepted, "%d bytes", len(text))
	}
}

func TestScanNext_DoesNotReadUnchangedRangesAgain(t *testing.T) {
	var current Outline
	for first := range 300 {
		current, _ = current.ScanNext([]byte("[" + buildMemory(first, 100, `"`) + "0]"))
	}
	require.InDelta(t, len(current.value)/checkpointBytes, len(current.checkpoints), 10)
	// Only a scan that trusts the outline can miss this byte.
	current.value[len(current.value)/2] = 0
	_, isAccepted := current.ScanNext(slices.Concat([]byte("[1,"), current.value[1:]))
	require.True(t, isAccepted)
}

func buildMemory(first, count int, quote string) string {
	var text strings.Builder
	for step := first; step < first+count; step++ {
		fmt.Fprintf(&text, `{"step":%d,"text":"%s"},`, step, strings.Repeat(fmt.Sprint("I saw Bo at ", step, ". "), 10))
	}
	return strings.ReplaceAll(text.String(), `"`, quote)
}

// BenchmarkValidation validates and copies a list of 190 KB that has gained an entry.
func BenchmarkValidation(b *testing.B) {
	previous, _ := Outline{}.ScanNext([]byte("[" + buildMemory(0, 1000, `"`) + "0]"))
	text := []byte("[" + buildMemory(0, 1001, `"`) + "0]")
	for name, validate := range map[string]func(){
		"with_outline":    func() { previous.ScanNext(text) },
		"without_outline": func() { Outline{}.ScanNext(text) },
		"compaction":      func() { _, _ = world.CompactValue(slices.Clone(text)) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				validate()
			}
		})
	}
}
