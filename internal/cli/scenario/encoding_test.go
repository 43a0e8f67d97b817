package scenario

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"outstep/test/fixtures/knownbug"
)

func scanCSVText(text string) error {
	visit := func(int, []member) error { return nil }
	return scanCSVAgents("agents.csv", strings.NewReader(text), fileLayout{}, ',', visit)
}

func TestRowsThatWereAppendedInAnotherEncodingAreRefused(t *testing.T) {
	for _, order := range []unicode.Endianness{unicode.LittleEndian, unicode.BigEndian} {
		encodeText := func(text string) string {
			encoded, _ := unicode.UTF16(order, unicode.IgnoreBOM).NewEncoder().String(text)
			return encoded
		}
		for _, text := range []string{
			encodeText("\ufeffid,job\nada,baker") + "\nbo,smith",
			encodeText("\ufeffid,job\nada,baker") + strings.Repeat("\r\nbo,pâtissier", 999),
			encodeText("\ufeffid\nada\n") + "bob\n",
			"id,job\nada,baker\n" + encodeText("bo,smith"),
		} {
			assert.ErrorIs(t, scanCSVText(text), errMixedEncodings, "%.64q", text)
		}
		for _, text := range []string{"id,city\nada,上海", "id,city\nada,线上本\n", "id,job\r\nada,baker\r\n"} {
			assert.NoError(t, scanCSVText(encodeText("\ufeff"+text)), text)
		}
	}
}

func TestUTF16TextThatAlsoSpellsAUTF8RowIsAccepted(t *testing.T) {
	text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("id,name\nada,井上三郎")
	require.NoError(t, err)
	require.NoError(knownbug.ExpectFailure(t), scanCSVText(text))
}
