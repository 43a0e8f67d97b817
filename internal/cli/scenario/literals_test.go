package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALiteralOfAnotherLanguageDoesNotBecomeText(t *testing.T) {
	parse := func(name, value string, overrides ...string) (*Scenario, error) {
		return Parse(name, []byte(`{"seed": 1, "steps": 1, "world": {"width": 1, "height": 1}, "radius": 0,
		"max_speed": 0, "agents": {"generate": {"count": 1}}, "model": {"kind": "stub"},
		"params": {"rates": [`+value+`]}}`), overrides...)
	}
	for _, word := range []string{"NaN", "Infinity", "-Infinity", "nan", "inf", "None", "undefined"} {
		_, err := parse("town.JSON", word)
		require.ErrorContains(t, err, "town.JSON:3: params.rates: "+word+" is not valid JSON")
		_, yamlErr := parse("town.yaml", word)
		_, overrideErr := parse("town.json", "1", "params.tax="+word)
		isNumber := word != "None" && word != "undefined"
		require.Equal(t, isNumber, yamlErr != nil, word)
		require.Equal(t, isNumber, overrideErr != nil, word)

		loaded, err := parse("town.json", `"`+word+`"`)
		require.NoError(t, err)
		require.Contains(t, loaded.Spec.GetParams(), `["`+word+`"]`)
	}
}
