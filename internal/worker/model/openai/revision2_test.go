package openai

import (
	"math"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"outstep/internal/world"
)

func TestTemplate_OrdersTextsWithNumbersOnlyInOneAscendingNotation(t *testing.T) {
	for _, operands := range []string{
		`"950,000" "1,200,000"`, `"$900" "$1,000"`, `"-5%" "-3%"`, `"-$5" "-$3"`, `"(50)" "(30)"`, `"900 m" "1 km"`,
		`"12/31/2030" "01/01/2031"`, `"31.01.30" "01.02.30"`, `"12:30 PM" "01:00 PM"`, `"1/3" "1/2"`, `"5k" "2M"`,
		`"May 9, 2030" "May 1, 2031"`, `"Dec 31, 2030" "January 1, 2029"`,
	} {
		_, err := renderPrompt(t, "{{lt "+operands+"}}")
		assert.ErrorIs(t, err, ErrAmbiguousText, operands)
	}
	for _, operands := range []string{
		`"2030-12-31" "2031-01-01"`, `"09:30" "17:00"`, `"1,200" "3,400"`, `"$10" "$25"`, `"room-3" "room-4"`,
		`"ada 12" "bo 1.5"`, `"-5" "-3"`, `"baker" "smith"`, `"1.25 kg" "1.50 kg"`,
	} {
		prompt, err := renderPrompt(t, "{{lt "+operands+"}}")
		assert.NoError(t, err, operands)
		assert.Equal(t, "true", prompt, operands)
	}
}

func TestTemplate_ComparesABooleanWithANumber(t *testing.T) {
	prompt, err := renderPrompt(t, `{{eq 1 true}} {{eq false .zero}} {{eq "On" true}} {{ne 1.0 true}} {{eq 9 true}}`)
	require.NoError(t, err)
	require.Equal(t, "true true true false false", prompt)
}

func TestTemplate_RefusesTheBytesOfAListAndComparesAnIDByValue(t *testing.T) {
	for _, text := range []string{`{{len "[7,8]"}}`, `{{index "[7,8]" 0}}`, `{{"{}" | len}}`} {
		_, err := renderPrompt(t, text)
		assert.ErrorIs(t, err, ErrAmbiguousText, text)
	}
	prompt, err := renderPrompt(t, `{{len .name}} {{len .profile.likes}} {{len $.Neighbors}}`)
	require.NoError(t, err)
	require.Equal(t, "3 2 1", prompt)
	require.True(t, isEqualByValue(freeText("7"), decodeValue([]byte("7.0"))))
	require.False(t, isEqualByValue(freeText("7"), "7.0"))
}

func TestTemplate_RefusesAnUnsuitableFormatBesidePercentSigns(t *testing.T) {
	for _, text := range []string{`{{printf "%d%%" .price}}`, `{{printf "%d" "5%"}}`, `{{printf "%s %s" "5%"}}`} {
		_, err := renderPrompt(t, text)
		assert.ErrorIs(t, err, errUnsuitableFormat, text)
	}
	prompt, err := renderPrompt(t, `{{printf "%d%%! %s" .nine "5%!"}}`)
	require.NoError(t, err)
	require.Equal(t, "9%! 5%!", prompt)
}

func TestRevision1_KeepsItsTemplateRulesAndWalks(t *testing.T) {
	spec := newTestSpec(`{{lt "950,000" "1,200,000"}} {{eq 1 true}} {{printf "%d%%" "a"}}`)
	spec.Model.Openai.Revision = 1
	adapter, err := NewAdapter(spec)
	require.NoError(t, err)
	texts, err := adapter.renderTemplates(&world.Request{}, &agentState{})
	require.NoError(t, err)
	require.Equal(t, "false false %!d(string=a)%", texts.user)
	adapter.rules.MaxSpeed = 2
	require.Equal(t, world.Position{X: 1}, adapter.computeMove(world.Position{}, point{90, 1}))
}

func TestWalk_StaysNearItsLineAndUsesItsSpeed(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		format := replyFormat{revision: LatestRevision}
		scale := rapid.SampledFrom([]int32{1, 1 << 21}).Draw(t, "scale")
		format.rules.MaxSpeed = int64(scale * rapid.Int32Range(1, 5).Draw(t, "speed"))
		coordinate := rapid.Int32Range(0, 512*scale-1)
		start := world.Position{X: coordinate.Draw(t, "x"), Y: coordinate.Draw(t, "y")}
		end := point{coordinate.Draw(t, "x"), coordinate.Draw(t, "y")}
		dx, dy := float64(end.X-start.X), float64(end.Y-start.Y)
		unitMoveCount := math.Abs(dx) + math.Abs(dy)
		for position, stepCount := start, 0.0; point(position) != end; stepCount++ {
			require.Less(t, stepCount*float64(format.rules.MaxSpeed), unitMoveCount)
			next := format.computeMove(position, end)
			require.True(t, format.rules.Metric.IsWithin(position, next, format.rules.MaxSpeed))
			position = next
			offset := math.Abs(float64(next.X-start.X)*dy-float64(next.Y-start.Y)*dx) / math.Hypot(dx, dy)
			require.Less(t, offset, 1+math.Log2(unitMoveCount)*2/3)
		}
	})
}

func TestValidateAgent_RefusesMemoriesThatTheFirstStepWouldDrop(t *testing.T) {
	adapter := newTestAdapter(t, "Hello")
	agent := &world.Agent{Private: []byte(`{"memories":[{"text":"a"},{"text":"b"}]}`)}
	require.NoError(t, adapter.ValidateAgent(agent, 0))
	agent.Private = []byte(`{"memories":[{"text":"a"},{"text":"b"},{"text":"c"}]}`)
	require.ErrorIs(t, adapter.ValidateAgent(agent, 0), errExcessMemories)
}

func TestValidateAgent_ChecksWhatFollowsAnIndexBeyondTheSample(t *testing.T) {
	for _, text := range []string{`{{(index .Neighbors 5).ID}}`, `{{index .Memories 1}}`} {
		require.NoError(t, newTestAdapter(t, text).ValidateAgent(&world.Agent{}, 0))
		adapter := newTestAdapter(t, text+"{{.Agent.Private.job}}")
		require.ErrorContains(t, adapter.ValidateAgent(&world.Agent{}, 0), `no entry for key "job"`)
	}
}

func TestSilentAgentAtItsDestinationShowsNoneAndKeepsItsPublicValue(t *testing.T) {
	adapter := newTestAdapter(t, `<{{json .Agent.Private.destination}}{{.Agent.Public.says}}>`)
	adapter.maxIdleSteps = 5
	agent := world.Agent{Position: world.Position{X: 5}, Private: []byte(`{"destination":{"x":5,"y":0}}`)}
	body, pending, err := adapter.BuildRequest(&world.Request{Agent: agent}, "")
	require.NoError(t, err)
	assert.Contains(t, string(body), "<null>")
	response, _, err := pending.BuildResponse(
		[]byte(`{"choices":[{"finish_reason":"stop","message":{"content":"{\"say\":\"\"}"}}]}`))
	require.NoError(t, err)
	assert.NotContains(t, string(response), `"public"`)
}

func TestTemplate_RefusesListsAsPythonWritesThem(t *testing.T) {
	for _, text := range []string{
		`{{len "['bo', 'cy']"}}`, `{{index "{'a': 1}" 0}}`, `{{len "(1, 2)"}}`, `{{len "[True None]"}}`,
		`{{slice "[7,8]" 1}}`, `{{if "[]"}}a{{end}}`, `{{not "{ }"}}`,
	} {
		_, err := renderPrompt(t, text)
		assert.ErrorIs(t, err, ErrAmbiguousText, text)
	}
	prompt, err := renderPrompt(t, `{{len "[laughs]"}} {{slice .name 1}} {{len (slice .profile.likes 1)}}`)
	require.NoError(t, err)
	require.Equal(t, "8 da 1", prompt)
}

func TestTemplate_ComparesIntegersOfAnySize(t *testing.T) {
	lower, higher := decodeValue([]byte("12345678901234567890")), decodeValue([]byte("12345678901234567891"))
	assert.False(t, isEqualByValue(lower, higher))
	assert.True(t, isEqualByValue(lower, "12345678901234567890"))
	order, err := compareUnambiguously(lower, higher)
	require.NoError(t, err)
	require.Negative(t, order)
}

func TestBuildRequest_OmitsAReachedDestinationWithoutIdleSteps(t *testing.T) {
	agent := world.Agent{Position: world.Position{X: 4}, Private: []byte(`{"destination":{"x":4,"y":0}}`)}
	adapter := newTestAdapter(t, "{{if .Destination}}still walking{{else}}has arrived{{end}}")
	require.False(t, adapter.allowsIdleSteps())
	adapter.spec.FirstStep = 1
	body, _, err := adapter.BuildRequest(&world.Request{Step: 2, Agent: agent}, "")
	require.NoError(t, err)
	require.Contains(t, string(body), "has arrived")
}
