package scenario

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestCSVWithDoubtfulRowBoundariesIsRefused(t *testing.T) {
	scanText := func(text string) error {
		visit := func(int, []member) error { return nil }
		return scanCSVAgents("agents.tsv", strings.NewReader(text), fileLayout{}, '\t', visit)
	}
	for text, expected := range map[string]string{
		"id\tjob\r\r\na\tbaker\r\r\n":                  ":1: lines end in CR CR LF",
		"id\tjob\na\tbaker\n\ufeffid\tjob\nb\tsmith\n": ":3: the row repeats the header",
		"id\tjob\na\t\"Big\nb\tsmith\nc\tis 6\"\n":     "seems to contain further rows",
	} {
		assert.ErrorContains(t, scanText(text), expected, text)
	}
	assert.NoError(t, scanText("id\tjob\r\nid\t\"two\nlines\"\r\n"))
}

func TestAFinalRowOfTotalsIsRefused(t *testing.T) {
	for _, label := range []string{"Total", "TOTALS:", "Grand Total", "Gesamtergebnis"} {
		assert.ErrorContains(t, scanCSVText("id,cash\nada,1\nbo,2\n"+label+",3\n,\n"), ":4: the last row seems to hold")
	}
	for _, text := range []string{"id,cash\nada,1\nTotal,3\nbo,2\n", "id,cash\nTotal,3\n", "id\nada\nsumi\n"} {
		assert.NoError(t, scanCSVText(text), text)
	}
}

func TestASpaceAfterEachDelimiterDoesNotBecomeText(t *testing.T) {
	assert.ErrorContains(t, scanCSVText("id, job\nada, baker\n"), `:2: column "job": the header and this cell`)
	for _, text := range []string{"id,job\nada, baker\n", "x, y, id\n1, 2, ada\n", "id, job\nada,baker\n"} {
		assert.NoError(t, scanCSVText(text), text)
	}
}
