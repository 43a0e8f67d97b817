package scenario

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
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
			encodeText("\ufeffid,job\nada,baker") + "\nbob,smith",
			encodeText("\ufeffid,job\nada,baker") + "bob,smith\n",
			encodeText("\ufeffid,job\nada,baker") + "bo,smith\n\n",
			encodeText("\ufeffid,job\nada,baker") + "\nbo;smith\n",
			encodeText("\ufeffid,job\nada,baker") + "bo,\"gold\nsmith\"\n",
			encodeText("\ufeffid,job,age\nada,baker,3") + "\r\nbo;smith",
			encodeText("\ufeffid,job\nada,baker") + "\nbob," + strings.Repeat("ab", 3000) + "\n",
			encodeText("\ufeffid\nada\n") + "bob\n",
			encodeText("\ufeffid\nada\n") + "bob",
			encodeText("\ufeffid,city\nada,上阳") + "\nbo,Rome1\n",
			encodeText("\ufeffid,city\nada,上阳") + "\nbo,Rome\n",
			encodeText("\ufeffid,city\nada,ગુજરાત") + "\r\nbo,Zürich",
			"id,job\nada,baker\n" + encodeText("bo,smith"),
		} {
			assert.ErrorContains(t, scanCSVText(text), "as UTF-8", "%.64q", text)
		}
		for _, text := range []string{"id,job\nada,baker", "id,city\nada,线上本\n", "id,job\r\nada,baker\r\n"} {
			assert.NoError(t, scanCSVText(encodeText("\ufeff"+text)), text)
		}
	}
}

// The last characters of each file are also bytes of UTF-8 text.
func TestUTF16TextIsAcceptedInAnyScriptOnceItEndsInALineBreak(t *testing.T) {
	for _, order := range []unicode.Endianness{unicode.LittleEndian, unicode.BigEndian} {
		for _, text := range []string{
			"id,name\nada,井上三郎", "id,name\nada,山上", "id,mood\nada,fine 😊", "id,x,city\nada,1,上本町", "id\n😊",
			"id,name\nada,ਗੁਰਪ੍ਰੀਤ", "id,city\nada,ગુજરાત", "id\n上阳上海", "id,x,city\nada,1,上阳上本町",
			"id,city\nada,上海", "id,city\nada,上本町", "id\nada\n田中", "id\r\nゆき\r\nあおい", "id\nさくら",
		} {
			encoded, err := unicode.UTF16(order, unicode.UseBOM).NewEncoder().String(text + "\n")
			require.NoError(t, err)
			assert.NoError(t, scanCSVText(encoded), text)
			assert.ErrorIs(t, scanCSVText(encoded[:len(encoded)-2]), errUnterminatedUTF16, text)
			assert.NoError(t, scanCSVText(text), text)
		}
	}
}

func TestFileOfOneColumnIsRefusedOnlyInTwoEncodings(t *testing.T) {
	for _, order := range []unicode.Endianness{unicode.LittleEndian, unicode.BigEndian} {
		encodeText := func(text string) string {
			encoded, _ := unicode.UTF16(order, unicode.IgnoreBOM).NewEncoder().String(text)
			return encoded
		}
		for _, text := range []string{
			encodeText("\ufeffid\nada") + "\nbob", encodeText("\ufeffid\r\nada") + "\r\nbo",
			encodeText("\ufeffid\nada\n") + "anna", encodeText("\ufeffid\nada\n") + "zoë",
			encodeText("\ufeffid\nあい\n") + "anna", encodeText("\ufeffid\nあい") + "\nclara",
			encodeText("\ufeffid\nada\n") + "r0c0", encodeText("\ufeffid\nada\n") + "0r0c",
			encodeText("\ufeffid\n上阳") + "\nclara", "id\nada\n" + encodeText("bob"),
			"id\nada\n" + encodeText("Иван"), "id\nada\n" + encodeText("田中\r\n"), encodeText("id\nada\n"),
			encodeText("\ufeffid\n上阳") + "\nNwm", encodeText("\ufeffid\nゆき\nあい") + "r0c0",
		} {
			assert.ErrorContains(t, scanCSVText(text), "as UTF-8", "%q", text)
		}
		for _, lastRow := range []string{"bob", "zoë", "Иван", "Ελένη", "محمد", "Miloš", "山上\n"} {
			assert.NoError(t, scanCSVText(encodeText("\ufeffid\nada\n"+lastRow)), lastRow)
			assert.NoError(t, scanCSVText("id\nada\n"+lastRow), lastRow)
		}
	}
}

func TestAScenarioWithAnAppendedUTF8LineIsRefused(t *testing.T) {
	encoded, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("params: {}\n# note")
	require.NoError(t, err)
	_, err = Parse("town.yaml", []byte(encoded+"\nmax_skew: 10\n"))
	require.ErrorIs(t, err, errUnterminatedUTF16)
}
