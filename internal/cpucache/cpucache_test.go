package cpucache

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRunAhead_PassesEachItemToEveryStageInOrderBeforeItsTurn(t *testing.T) {
	buildStage := func(name string) func(*string) { return func(item *string) { *item += name } }
	for itemCount := range 5 * BlockLength {
		items := make([]string, itemCount)
		for index := range items {
			RunAhead(items, index, buildStage("a"), buildStage("b"), buildStage("c"))
			require.Equal(t, "abc", items[index])
			if ahead := index + BlockLength; ahead < itemCount {
				require.Equal(t, "ab", items[ahead])
			}
		}
	}
}

func TestLoad_AcceptsEmptyArgumentsAndMovesNoneToTheHeap(t *testing.T) {
	require.Zero(t, testing.AllocsPerRun(10, func() {
		var values [maxLoadedBytes]int
		Load(&values)
		Load((*int)(nil))
		LoadSlice(values[1:])
		LoadSlice([]int(nil))
		LoadString("text")
		LoadString("")
	}))
}
