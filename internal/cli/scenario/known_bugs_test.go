package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"outstep/test/fixtures/knownbug"
)

func TestUTF16TextThatSpellsACompleteUTF8RowIsAccepted(t *testing.T) {
	encoded, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("id,city\nada,上本町")
	require.NoError(t, err)
	require.NoError(knownbug.ExpectFailure(t), scanCSVText(encoded))
}

func TestUTF8RowThatSpellsUTF16TextIsRefusedInAFileOfOneColumn(t *testing.T) {
	encoded, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("id\nada")
	require.NoError(t, err)
	require.ErrorIs(t, scanCSVText(encoded+"\nbob"), errMixedEncodings)
}

// The file has the same bytes as one whose only id is 上阳上海.
func TestShortUTF8RowAfterAnUnterminatedChineseIDIsRefused(t *testing.T) {
	encoded, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("id\n上阳")
	require.NoError(t, err)
	require.ErrorIs(knownbug.ExpectFailure(t), scanCSVText(encoded+"\nNwm"), errMixedEncodings)
}

// The file has the same bytes as one with the appended id 0u-N.
func TestUTF16IDThatSpellsAUTF8IDIsAccepted(t *testing.T) {
	encoded, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("id\nada\n田中")
	require.NoError(t, err)
	require.NoError(knownbug.ExpectFailure(t), scanCSVText(encoded))
}
