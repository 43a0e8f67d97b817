package projection

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSelectFieldsRefusesUnknownAndRepeatedNames(t *testing.T) {
	_, err := SelectFields([]string{"id", "z"})
	require.ErrorContains(t, err, `unknown field "z"; the fields are id, step, x, y`)
	_, err = SelectFields([]string{"x", "x"})
	require.ErrorContains(t, err, `"x" is listed twice`)
}
