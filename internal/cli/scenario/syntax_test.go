package scenario

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

// promptScenario ends inside model.openai, before line 13.
var promptScenario = strings.Replace(minimalScenario, "kind: http", "kind: openai", 1) + "  openai:\n    model: small\n"

func TestLoadRefusesValuesThatYAMLWouldTruncate(t *testing.T) {
	for text, expected := range map[string]string{
		"budget: {tokens: 500,000}":          `:11: model.budget: key "000" has no value`,
		"budget: {tokens: 1,500}":            `:11: model.budget: key "500" has no value`,
		"budget: {tokens: 500, 000}":         `:11: model.budget: key "000" has no value`,
		"budget: {tokens: 500,000 calls: 9}": `:11: model.budget: key "000 calls" has a space`,
		"budget: {tokens:5000}":              `:11: model.budget: key "tokens:5000" has no value; put a space`,
		"budget: {tokens=5000}":              `:11: model.budget: key "tokens=5000" has no value`,
		"budget:\n    tokens:":               `:12: model.budget: key "tokens" has no value`,
		"budget: {[tokens]: 5}":              `:11: model.budget: a key must be a name, got a list`,
		"version: build #7":                  `:11: model.version: YAML reads "#7" as a comment`,
		"version: !v2 final":                 `:11: model.version: YAML reads "!v2" as a tag`,
		"version: ! final":                   `:11: model.version: YAML reads "!" as a tag`,
		"version: !!binary djI=":             `:11: model.version: YAML reads "!!binary" as a tag`,
	} {
		_, err := loadFiles(t, minimalScenario+"  "+text, minimalAgents)
		assert.ErrorContains(t, err, "scenario.yaml"+expected)
	}
	for text, expected := range map[string]string{
		"You are villager #7.":           `"#7." as a comment`,
		"Villager # 7":                   `"# 7" as a comment`,
		"You are\n      villager #7.":    `"#7." as a comment`,
		"You are villager\n      #7.":    `"#7." as a comment`,
		"\n      # Role\n      A baker.": `"# Role" as a comment`,
		"&name is your name":             `"&name" as an anchor`,
	} {
		_, err := loadFiles(t, promptScenario+"    prompt: "+text, minimalAgents)
		assert.ErrorContains(t, err, "model.openai.prompt: YAML reads "+expected)
	}
}

func TestLoadAcceptsUnambiguousCommentsAndAliases(t *testing.T) {
	text := strings.NewReplacer("small", "small # the name", "kind: openai", "kind: openai #kind", "42", "42 #seed").
		Replace(promptScenario)
	loaded, err := loadFiles(t, text+`    prompt: &text You are villager#7.
    # The same text.
    system_prompt: *text # again
  version: !!str "build #7" #label
  timeout:
`, openAIAgent)
	require.NoError(t, err)
	require.Equal(t, "You are villager#7.", loaded.Spec.Model.Openai.SystemPrompt)
	require.Equal(t, "build #7", loaded.Spec.Model.Version)

	const budget = `  budget: {"gpt-4.1 tokens": 500_000,calls: 7, images: null} # limits`
	loaded, err = loadFiles(t, minimalScenario+budget, minimalAgents)
	require.NoError(t, err)
	require.Equal(t, map[string]float64{"gpt-4.1 tokens": 500_000, "calls": 7}, loaded.Spec.Model.Budget)
}

func TestLoadAcceptsCommentsAndKeysThatCannotBePartOfAValue(t *testing.T) {
	for _, text := range []string{
		"timeout: 30s #seconds", "retry_timeout: &limit 5m", "dispatch_order: auto #default",
		"budget: {4o_tokens: 5, openai:tokens: 6}", "budget:\n    input tokens: 5",
	} {
		_, err := loadFiles(t, minimalScenario+"  "+text, minimalAgents)
		assert.NoError(t, err, text)
	}
	loaded, err := loadFiles(t, promptScenario+"    prompt: Hi\n    extra_body: {logit_bias: {502: -9}}", openAIAgent)
	require.NoError(t, err)
	require.Equal(t, `{"logit_bias":{"502":-9}}`, loaded.Spec.Model.Openai.ExtraBody)
	_, err = loadFiles(t, promptScenario+"    extra_body:\n      stop:\n        - Step #2", openAIAgent)
	require.ErrorContains(t, err, `"#2" as a comment`)
}

// BenchmarkRefuseRepeatedPrompts took a minute when each prompt's check scanned the lines after it.
func BenchmarkRefuseRepeatedPrompts(b *testing.B) {
	text := "model:\n  openai: [" + strings.Repeat("{prompt: a},", 40_000) + "]" + strings.Repeat("\n", 500_000)
	for b.Loop() {
		_, err := Parse("scenario.yaml", []byte(text))
		require.ErrorContains(b, err, "expected a mapping")
	}
}

func TestLoadScansTheLinesAfterAPromptOnce(t *testing.T) {
	_, err := Parse("scenario.yaml", []byte("model:\n  openai:\n  - prompt: a\n  - prompt: b\n      # c"))
	require.ErrorContains(t, err, "model.openai: expected a mapping")
}

func TestLoadBoundsExpansionAndDepth(t *testing.T) {
	longURL := "http://127.0.0.1/" + strings.Repeat("a", 500_000)
	nestedAliases := "[&a0 []"
	for level := range 40 {
		nestedAliases += fmt.Sprintf(", &a%d [*a%d, *a%d]", level+1, level, level)
	}
	tagPrefixes := "%TAG !a! " + longURL + "\n---\n[" + strings.Repeat("!a!b ,", 1000) + "]"
	tagPrefixesUTF16, err := unicode.UTF16(unicode.BigEndian, unicode.UseBOM).NewEncoder().String(tagPrefixes)
	require.NoError(t, err)

	const prefix, tooLarge, tooDeep = "model:\n  urls: ", "aliases expand to more than", "depth of 64"
	for name, testCase := range map[string]struct{ text, expected string }{
		"repeated alias":       {prefix + "[&a " + longURL + strings.Repeat(",*a", 100_000) + "]", tooLarge},
		"nested aliases":       {prefix + nestedAliases + "]", tooLarge},
		"cyclic alias":         {prefix + "&a [*a]", tooDeep},
		"merge key":            {"model: &a {}\nworld: {<<: [*a, *a]}", "merge keys are not supported"},
		"flow depth":           {prefix + strings.Repeat("[", 5000) + strings.Repeat("]", 5000), tooDeep},
		"block depth":          {strings.Repeat("- ", 5000), tooDeep},
		"tag prefix":           {tagPrefixes, "%TAG"},
		"tag prefix after CR":  {"#\r" + tagPrefixes, "%TAG"},
		"tag prefix in UTF-16": {tagPrefixesUTF16, "%TAG"},
		"second document":      {minimalScenario + "---\nseed: 1", "expected single document"},
	} {
		_, err := Parse("scenario.yaml", []byte(testCase.text))
		assert.ErrorContains(t, err, testCase.expected, name)
		assert.Regexp(t, `^scenario\.yaml:\d+: `, err, name)
	}
	_, err = loadFiles(t, minimalScenario, minimalAgents, "model.urls="+nestedAliases+"]")
	require.ErrorContains(t, err, tooLarge)
}

func TestValueThatYAMLWouldDropWholeIsRefused(t *testing.T) {
	for text, expected := range map[string]string{
		"params:\n  color: #ff0000\n  size: 1":             `"#ff0000" as a comment`,
		"params:\r\n  'é #1': #ff0000\r\n":                 `"#ff0000" as a comment`,
		"params:\n  - #election\n  - news":                 `"#election" as a comment`,
		"params:\n  - #election\n    results":              `"#election" as a comment`,
		"params:\n  - hash tag: #election\n      day":      `"#election" as a comment`,
		"params:\n  address: 12 #4 Main":                   `"#4 Main" as a comment`,
		"  version: #482":                                  `"#482" as a comment`,
		"  version: 2 #482":                                `"#482" as a comment`,
		"    system_prompt: # Role\n      A baker.":        `"# Role" as a comment`,
		"params:\n  rule: >5\n  size: 1":                   `">5" as the start of a block`,
		"params:\n  separator: |":                          `"|" as the start of a block`,
		"params:\n  color:\n    #ff0000\n  size: 1":        `"#ff0000" as a comment`,
		"params:\n  motto: Vote for\n    #7 today":         `"#7 today" as a comment`,
		"params:\n  - Vote for\n    #7 today":              `"#7 today" as a comment`,
		"params:\n  tags: [\n    #election,\n    news]":    `"#election," as a comment`,
		"params:\n  tags: [news, #election,\n    sport]":   `"#election," as a comment`,
		"params:\n  tags: [\n    1,\n    #election\n    ]": `"#election" as a comment`,
		"params:\n  firm: &co":                             `"&co" as an anchor`,
		"params: \"a \u2028 b\"":                           "U+2028 as a line break",
	} {
		_, err := loadFiles(t, promptScenario+"    prompt: Hello\n"+text, openAIAgent)
		assert.ErrorContains(t, err, expected, text)
	}
}

func TestOrdinaryCommentsBesideParamsAreAccepted(t *testing.T) {
	loaded, err := loadFiles(t, minimalScenario+`params: #economy
  tax: 0.3 #percent
  mayor: # none yet
  motto: hi # see: #7
    #name: ada
  hours: [ # open
    #"early",
    #8,
    9, 'ten', #late
    11]
  shops: #sorted
    - bakery
    - #first
      name: inn
`, minimalAgents, "params.text=\"a \u2028 b\u0085\"")
	require.NoError(t, err)
	require.JSONEq(t, `{"tax":0.3,"mayor":null,"motto":"hi","hours":[9,"ten",11],"shops":["bakery",{"name":"inn"}],
		"text":"a \u2028 b\u0085"}`, loaded.Spec.GetParams())
}

func TestAnIntegerWithAPossibleThousandsSeparatorIsRefused(t *testing.T) {
	for _, override := range []string{"steps=5.000", "world.width=100.000"} {
		_, err := loadFiles(t, minimalScenario, minimalAgents, override)
		assert.ErrorContains(t, err, "thousands separator", override)
	}
	_, err := loadFiles(t, minimalScenario, minimalAgents, "steps=5.0", "model.budget.dollars=1.000")
	assert.NoError(t, err)
}
