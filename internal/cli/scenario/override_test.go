package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOverrideOfStringKeyIsVerbatim(t *testing.T) {
	for _, text := range []string{
		"You are villager #7.", "Name: {{.Agent.ID}}", `{"say": "hi"}`, `"Hi"`, "'Hi'", "null", "~", "1.10", "a=b",
		" padded ", "two\nlines\n", "!important", "&a b", "*bold*", "- item", "| a", "--- a", `C:\new`,
	} {
		loaded, err := loadFiles(t, promptScenario, openAIAgent, "model.openai.prompt="+text, "model.version="+text)
		if assert.NoError(t, err, text) {
			assert.Equal(t, text, loaded.Spec.Model.Openai.Prompt)
			assert.Equal(t, text, loaded.Spec.Model.Version)
		}
	}
}

func TestOverrideMergesMappingsAndNullRestoresDefault(t *testing.T) {
	text := minimalScenario + "  timeout: 5s\n  budget: {calls: 5, tokens: 9}\n"
	for override, expected := range map[string]map[string]float64{
		"model.budget={calls: 6}":  {"calls": 6, "tokens": 9},
		"model.budget.gpt-4.1=2.5": {"calls": 5, "tokens": 9, "gpt-4.1": 2.5},
		"model.budget.calls=null":  {"tokens": 9},
		"model.budget={}":          {},
		"model.budget=null":        nil,
	} {
		loaded, err := loadFiles(t, text, minimalAgents, override, "model.timeout=null")
		if assert.NoError(t, err, override) {
			assert.Equal(t, expected, loaded.Spec.Model.Budget, override)
			assert.Equal(t, time.Minute, loaded.Spec.Model.Timeout.AsDuration())
		}
	}
}

func TestOverrideLeavesOtherAliasesOfItsSectionUnchanged(t *testing.T) {
	text := minimalScenario + "  hedging: &extra {budget: 0.1}\n  prediction: *extra\n"
	loaded, err := loadFiles(t, text, minimalAgents, "model.prediction={budget: 0.2, no_side_effects: true}")
	require.NoError(t, err)
	require.Equal(t, []float64{0.1, 0.2}, []float64{loaded.Spec.Model.HedgeBudget, loaded.Spec.Model.PredictionBudget})
}

func TestOverrideRefusesValuesThatYAMLWouldTruncate(t *testing.T) {
	for override, expected := range map[string]string{
		"model.budget={tokens: 500,000}": `key "000" has no value`,
		"model.budget={tokens:5000}":     `key "tokens:5000" has no value`,
		"model.budget.tokens=500,000":    "expected a number",
		"model.budget.tokens=":           "the value is empty",
		"model=version: build # 7":       `YAML reads "# 7" as a comment`,
		"steps=5 #0":                     `YAML reads "#0" as a comment`,
		"steps=---":                      "the value is empty",
		"model.version":                  "expected KEY=VALUE",
		"model.version=\xff":             "not valid UTF-8",
		"model.release=1":                `unknown key "release"`,
	} {
		_, err := loadFiles(t, minimalScenario, minimalAgents, override)
		assert.ErrorContains(t, err, expected)
		assert.Regexp(t, `^--set `, err)
	}
}

func TestOverrideCanReplaceAKeyWithItsAlternative(t *testing.T) {
	loaded, err := loadFiles(t, minimalScenario, minimalAgents, "agents.file=null", "agents.generate.count=3",
		"model.url=null", "model.urls=[http://127.0.0.1:1, http://127.0.0.1:2]")
	require.NoError(t, err)
	require.Len(t, loaded.Spec.Model.Urls, 2)
	require.Len(t, loaded.Agents, 3)
}

const paramsScenario = minimalScenario + "params: {tax: 1, mayor: null, shops: [{price: 2}], bank: {rate: 3}}\n"

func TestOverrideWithNullRemovesAParam(t *testing.T) {
	for override, expected := range map[string]string{
		"params.tax=null":                    `{"mayor":null,"shops":[{"price":2}],"bank":{"rate":3}}`,
		"params.bank.rate=null":              `{"tax":1,"mayor":null,"shops":[{"price":2}],"bank":{}}`,
		"params.absent.key=null":             `{"tax":1,"mayor":null,"shops":[{"price":2}],"bank":{"rate":3}}`,
		"params={bank: null, shops: [null]}": `{"tax":1,"mayor":null,"shops":[null]}`,
		"params.shops={inn: 1}":              `{"tax":1,"mayor":null,"shops":{"inn":1},"bank":{"rate":3}}`,
	} {
		loaded, err := loadFiles(t, paramsScenario, minimalAgents, override)
		if assert.NoError(t, err, override) {
			assert.Equal(t, expected, loaded.Spec.GetParams(), override)
		}
	}
}

func TestOverrideRefusesAPathThroughAListOrScalar(t *testing.T) {
	for _, override := range []string{"params.shops.0.price=9", "params.shops.0=null", "params.tax.rate=2"} {
		_, err := loadFiles(t, paramsScenario, minimalAgents, override)
		assert.ErrorContains(t, err, "which has no keys; set the whole value of params.", override)
	}
}

func TestAnOverrideWithAnIndexInBracketsIsRefused(t *testing.T) {
	scenario := minimalScenario + `params: {shops: [{price: 1}, {price: 2}], "size[0]": 3}`
	_, err := loadFiles(t, scenario, minimalAgents, "params.shops[1].price=9")
	require.ErrorContains(t, err, "is a list")
	_, err = loadFiles(t, scenario, minimalAgents, "params.size[0]=9")
	require.NoError(t, err)
}
