package openai

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"outstep/internal/world"
)

// renderPrompt executes text with the dot set to a private value of every JSON type.
func renderPrompt(t *testing.T, text string) (string, error) {
	const private = `{"profile":{"age":30,"likes":["a<b",null]},"none":null,"empty":{},"open":true,"name":"Ada",
		"zero":0,"nine":9,"ten":10,"price":1.50,"id":9007199254740993,"text":"No",
		"cells":{"no":"FALSE","yes":"TRUE","zero":" 0.0","nine":"9","blank":"","time":"9:30","Ada":"baker"}}`
	adapter := newTestAdapter(t, `{{define "part"}}{{.}}{{end}}{{with .Agent.Private}}`+text+"{{end}}")
	state := &agentState{private: privateState{Destination: &point{1, 2}, Memories: []memory{{3, "met bo"}}}}
	request := &world.Request{Step: 10, Agent: world.Agent{ID: "Ada", Private: []byte(private)}}
	request.Neighbors = []world.Agent{{ID: "9", Public: []byte(`{"says":"no"}`)}}
	texts, err := adapter.renderTemplates(request, state)
	return texts.user, err
}

func TestTemplate_TreatsValuesAsJSON(t *testing.T) {
	const profile = `{"age":30,"likes":["a<b",null]}`
	for _, test := range [][2]string{
		{`{{.profile}}`, profile},
		{`{{template "part" .profile}}`, profile},
		{`{{$p := .profile}}{{if .none}}{{else}}{{range 1}}{{$p}}{{end}}{{end}}`, profile},
		{`{{printf "%v" .profile}}`, profile},
		{`{{print .name .profile}}`, "Ada" + profile},
		{`{{$.Destination}} {{$.Memories}}`, `{"x":1,"y":2} [{"step":3,"text":"met bo"}]`},
		{`{{.name}} {{.open}} {{.price}} {{.id}} {{.empty}} {{json .none}}`, "Ada true 1.50 9007199254740993 {} null"},
		{`{{printf "%03d %.1f %.1f %s %d%%" .nine .price .zero .ten $.Step}}`, "009 1.5 0.0 10 10%"},
		{`{{print .nine .ten}}`, "9 10"},
		{`{{if .zero}}some{{else}}none{{end}}`, "none"},
		{`{{lt .nine .ten}} {{gt .price 1}} {{ge .ten $.Step}} {{le .id 9007199254740992}}`, "true true true false"},
		{`{{eq .ten 9 10.0}} {{eq .ten "10"}} {{eq .name "Bo"}}`, "true true false"},
		{`{{ne .none "a"}} {{eq .open true}}`, "true true"},
	} {
		prompt, err := renderPrompt(t, test[0])
		assert.NoError(t, err, test[0])
		assert.Equal(t, test[1], prompt, test[0])
	}
}

func TestTemplate_ComparesCSVCellsByValue(t *testing.T) {
	for _, test := range [][2]string{
		{`{{ge .nine "65"}} {{ge .nine 65}} {{lt .zero .nine}} {{gt "1e1" .nine}}`, "false false true true"},
		{`{{eq .no false}} {{eq .yes true}} {{ne .no true}} {{eq .zero false}}`, "true true true true"},
		{`{{eq .zero 0}} {{eq .nine 9.0}} {{eq .nine "09"}} {{lt .time "9:45"}}`, "true true false true"},
		{`{{if and .yes .nine (not .blank)}}a{{end}}{{with .no}}b{{.}}{{end}} {{or .no "c"}}`, "abFALSE FALSE"},
		{`{{if and .blank .absent}}{{else}}short circuit{{end}}`, "short circuit"},
		{`{{if .no}}Married: {{json .no}}{{end}}`, `Married: "FALSE"`},
	} {
		prompt, err := renderPrompt(t, "{{with .cells}}"+test[0]+"{{end}}")
		assert.NoError(t, err, test[0])
		assert.Equal(t, test[1], prompt, test[0])
	}
}

func TestTemplate_RefusesToGuessWhatACSVCellMeans(t *testing.T) {
	for _, text := range []string{
		`{{if .no}}{{end}}`, `{{if .zero}}{{end}}`, `{{with .no}}married{{end}}`, `{{if .blank}}{{else if .no}}{{end}}`,
		`{{not .no}}`, `{{.no | not}}`, `{{if and .no .yes}}{{end}}`, `{{if or .blank .no}}{{end}}`,
		`{{print (and .no "a")}}`, `{{if $value := .no}}{{end}}`, `{{template "part" not .zero}}`,
	} {
		_, err := renderPrompt(t, "{{with .cells}}"+text+"{{end}}")
		assert.ErrorContains(t, err, "agents.columns.json", text)
	}
	for _, text := range []string{`{{ge .blank "65"}}`, `{{lt .time "17:00"}}`, `{{lt "9,500" "12,000"}}`} {
		_, err := renderPrompt(t, "{{with .cells}}"+text+"{{end}}")
		assert.ErrorContains(t, err, "cannot compare", text)
	}
}

func TestTemplate_TreatsIDsAndTheModelsWordsAsText(t *testing.T) {
	prompt, err := renderPrompt(t, `{{if .text}}a{{end}}{{range $.Neighbors}}{{if and .Says .Public.says}}b{{end}}
		{{- lt .ID "10"}} {{lt .ID $.Agent.ID}} {{index $.Agent.Private.cells .Says}}{{end}}
		{{- index .cells $.Agent.ID}} {{$.Agent.ID | index .cells}}`)
	assert.NoError(t, err)
	assert.Equal(t, "abfalse true FALSEbaker baker", prompt)
}

func TestTemplate_RefusesToPrintAPlaceholder(t *testing.T) {
	for _, test := range [][2]string{
		{`{{.none}}`, "the value is null"},
		{`{{index . "absent"}}`, "the value is null"},
		{`{{range .profile.likes}}{{.}}{{end}}`, "the value is null"},
		{`{{printf "%s" .none}}`, "the value is null"},
		{`{{html .none}}`, "the value is null"},
		{`{{printf "%d" .name}}`, "does not suit"},
		{`{{printf "%s %s" .name}}`, "does not suit"},
		{`{{lt .name 3}}`, "cannot compare"},
	} {
		_, err := renderPrompt(t, test[0])
		assert.ErrorContains(t, err, test[1], test[0])
	}
}

func TestTemplate_BoundsTimeAndMemory(t *testing.T) {
	for _, test := range [][2]string{
		{`{{range 1000000000000}}{{end}}`, "executes more than"},
		{`{{range 100}}{{printf "%999999s" ""}}{{end}}`, "message exceeds"},
		{`{{$text := "a"}}{{range 100}}{{$text = print $text $text}}{{end}}`, "message exceeds"},
	} {
		_, err := renderPrompt(t, test[0])
		assert.ErrorContains(t, err, test[1], test[0])
	}
}
