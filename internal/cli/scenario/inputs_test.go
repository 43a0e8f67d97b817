package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLoadLocatesInvalidInputs(t *testing.T) {
	for settings, expected := range map[string]string{
		"inputs: {}":                                        "one of inputs.file and inputs.list is required",
		"inputs: {list: 1}":                                 "expected a list",
		"inputs: {file: absent}":                            "inputs.file: open",
		"inputs: {list: [{body: 1}]}":                       "inputs.list:1: an input in a list needs a step",
		"inputs: {list: [{step: 0}]}":                       "inputs.list:1: step: must be from 1",
		"inputs: {list: [{step: 1}, {step: 1, agent: cy}]}": `inputs.list:2: no agent has or can get the id "cy"`,
		"inputs: {list: [{step: 1, text: 1}]}":              "text",
		"min_step_duration: -1s":                            "min_step_duration",
	} {
		_, err := loadFiles(t, minimalScenario+settings, minimalAgents)
		require.ErrorContains(t, err, expected)
	}
}
