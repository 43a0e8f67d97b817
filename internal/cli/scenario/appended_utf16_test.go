package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

func TestUTF16RowThatSpellsUTF8TextIsRefusedInAFileOfOneColumn(t *testing.T) {
	row, err := unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM).NewEncoder().String("bob")
	require.NoError(t, err)
	require.Error(t, scanCSVText("id\nada\n"+row))
}
