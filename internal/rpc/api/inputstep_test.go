package api

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnInputsStepMayHaveAZeroFraction(t *testing.T) {
	for text, isValid := range map[string]bool{
		"50": true, "50.0": true, "50.00": true, "50.5": false, "50.01": false, "50.0e1": false, `"50.0"`: false,
	} {
		input, err := ParseInput([]byte(`{"step":` + text + `}`))
		require.Equal(t, isValid, err == nil && input.Step == 50, text)
		require.Equal(t, isValid, err == nil, text)
	}
}
