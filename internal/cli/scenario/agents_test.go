package scenario

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// writeAgentsFile returns the path of a scenario whose line 8 is layout, a key under agents.
func writeAgentsFile(t testing.TB, name, content, layout string) string {
	directory := t.TempDir()
	text := strings.Replace(minimalScenario, "agents.jsonl", name+"\n  "+layout, 1)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "scenario.yaml"), []byte(text), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	return filepath.Join(directory, "scenario.yaml")
}

func loadAgentLines(t *testing.T, name, content, layout string, overrides ...string) (lines []string) {
	loaded, err := Load(writeAgentsFile(t, name, content, layout), overrides...)
	require.NoError(t, err, content)
	for _, agent := range loaded.Agents {
		lines = append(lines,
			fmt.Sprintf("%s %d,%d %s %s", agent.ID, agent.Position.X, agent.Position.Y, agent.Public, agent.Private))
	}
	return lines
}

func TestEveryAgentsFormatGivesTheSameBytes(t *testing.T) {
	const value, largeID = `{"b": 1.50, "a": "\u00e9<\ud800", "b": 1E3}`, "90071992547409931234"
	const first, second = `"x":1,"y":2.0,"public":` + value, `"private":{},"x":3,"y":4`
	cell := `"` + strings.ReplaceAll(value, `"`, `""`) + `"`
	expected := []string{largeID + ` 1,2 {"b":1.50,"a":"\u00e9<\ud800","b":1E3} null`, "public 3,4 null {}"}
	for name, content := range map[string]string{
		"lines.json":    `{` + second + `,"id":"public"}` + "\n" + `{"id":` + largeID + `,` + first + `}`,
		"indented.json": "{\n" + second + ",\n\"id\":\"public\"\n}\n{\n\"id\":" + largeID + ",\n" + first + "\n}\n",
		"array.json":    "[\n" + `{"id":` + largeID + `,` + first + "},\n" + `{"id":"public",` + second + "}\n]\n",
		"keyed.json":    `{"public":{` + second + "},\n" + `"` + largeID + `":{"id":` + largeID + `,` + first + `}}`,
		"agents.CSV":    "id, x, y,public,private,\n" + largeID + ", 01,2.0," + cell + ",,\n,,\n\npublic,3,4,,{},\n",
		"agents.tsv":    "private\tpublic\tid\tx\ty\n\t" + cell + "\t" + largeID + "\t1\t2\n{}\t\tpublic\t3\t4",
	} {
		assert.Equal(t, expected, loadAgentLines(t, name, content, ""), name)
		assert.Equal(t, expected, loadAgentLines(t, name, "\ufeff"+strings.ReplaceAll(content, "\n", "\r\n"), ""), name)
	}
}

func TestColumnsAreMappedInTheScenariosOrder(t *testing.T) {
	const layout = "columns: {id: name, x: col, y: row, public: [name], private: [zip, age, public], ignore: [note]}"
	expected := []string{`007 1,2 {"name":"007"} {"zip":"1e5","age":41.0,"public":" a;\n\"b\" <é>"}`}
	require.Equal(t, expected, loadAgentLines(t, "a.csv",
		"age;note;name;col;row;public;zip\n41.0;-;007;1;2;\" a;\n\"\"b\"\" <é>\";1e5", layout,
		"agents.delimiter=;", "agents.columns.json=[age]"))
	require.Equal(t, append(expected, `8 0,0 {"name":8} {}`), loadAgentLines(t, "a.json",
		`{"0":{"age":41.0,"name":"007","col":1,"row":2,"public":" a;\n\"b\" <é>","zip":"1e5"},
		"1":{"name":8,"col":0,"row":0,"note":[]}}`, layout))
	require.Equal(t, []string{"0 1,2 null null"}, loadAgentLines(t, "a.csv", ",x,y\n0,1,2", `columns: {id: ""}`))
}

// The expected positions were computed with Python's hashlib.
func TestRandomPositionsDependOnlyOnTheSeedAndID(t *testing.T) {
	const layout = "positions: random"
	require.Equal(t, []string{"ada 67,85 null null", "bo 116,67 null null"},
		loadAgentLines(t, "a.csv", "id\nbo\nada", layout))
	require.Equal(t, []string{"bo 116,67 null null"}, loadAgentLines(t, "a.json", `{"bo":{}}`, layout))
	require.Equal(t, []string{"bo 6,39 null null"}, loadAgentLines(t, "a.csv", "id\nbo", layout, "seed=43"))
}

func TestAgentsFileErrorsNameTheLineAndTheFix(t *testing.T) {
	const agent, rows = `{"id":1,"x":1,"y":1}`, "id,x,y\n\"a\nb\",1,1\n"
	for _, testCase := range []struct{ content, layout, location, fix string }{
		{"[\n" + agent + ",\n\n" + `{"id":"1","x":1,"y":1}]`, "", "a.json:4", "first defined on line 2"},
		{"[" + agent + `,{"x":1,"y":1}]`, "", "a.json:1", `entry 2 of the file: required key "id"`},
		{"[\n" + agent + ",\n]", "", "a.json:2", "remove the comma"},
		{"[\n" + agent, "", "a.json:2", "ends before a closing"},
		{"[" + agent + "]\n[]", "", "a.json:2", "in one array"},
		{"[" + agent + "]\n]", "", "a.json:2", "invalid JSON"},
		{"[]", "", "a.json:1", "no agents"},
		{`{"id":1` + "\n" + agent, "", "a.json:2", "from line 1 on"},
		{"[{\n\"id\":1,\n\"x\":NaN}]", "", "a.json:3", "write null or a finite number"},
		{`{"id":1,"public":[-Infinity]}`, "", "a.json:1", "write null or a finite number"},
		{`{"public":{},'id':1}`, "", "a.json:1", "json.dumps"},
		{agent + "\n// bo", "", "a.json:2", "remove the comment"},
		{"{\"id\":\u00a01}", "", "a.json:1", "ordinary space"},
		{rows, "", "a.txt:1", "must end in .csv"},
		{`{"id":1,"x":12.5,"y":1}`, "", "a.json:1", "got 12.5; round it"},
		{`{"id":1,"x":"12","y":1}`, "", "a.json:1", `got the string "12"; remove the quotes`},
		{`{"meta":{},"id":1,"age":3}`, "", "a.json:1", `each of ["meta", "age"] to id, public, private or ignore`},
		{`{"id":1}`, "", "a.json:1", "agents.positions: random"},
		{`{"people":[` + agent + `]}`, "", "a.json:1", `if "people" holds the agents`},
		{"{\n\"a\":" + agent + "}", "", "a.json:2", "set agents.columns.id: id"},
		{"{\"a\":{},\n\"a\":{}}", "positions: random", "a.json:2", "duplicate id"},
		{`{"id":{"0":"a"},"x":{"0":1},"y":{"0":1}}`, "", "a.json:1", `to_json(orient="records")`},
		{`{"people":{"a":{"age":3}}}`, "positions: random", "a.json:1", `"people" was read as an agent's id`},
		{"\x1f\x8b\x08", "", "a.csv.gz:1", "uncompressed CSV or JSON"},
		{"PAR1\x15", "", "a.parquet:1", "uncompressed CSV or JSON"},
		{"PK\x03\x04", "", "a.xlsx:1", "uncompressed CSV or JSON"},
		{rows + "c,1", "", "a.csv:4", "the row has 2 cells and the header has 3"},
		{rows + "\"c,1,1\nd,1,1", "", "a.csv:4", "double each quote"},
		{rows + "c,NaN,1", "", "a.csv:4", `got the string "NaN"; write only digits`},
		{rows + "c,1ex,1", "", "a.csv:4", "write only digits"},
		{rows + "c,1.000,1", "", "a.csv:4", "thousands separator"},
		{rows + "\xe9,1,1", "", "a.csv:4", "save the file as UTF-8"},
		{rows + `"` + strings.Repeat("a", maxAgentBytes), "", "a.csv:4", "unclosed quote"},
		{"id;x;y\na;1;1", "", "a.csv:1", `agents.delimiter: ";"`},
		{"id,x,y\ra,1,1", "", "a.csv:1", "save the file with LF or CRLF"},
		{"who,x,y\na,1,1", "", "a.csv:1", "set agents.columns.id"},
		{"id,x,y,x\na,1,1,2", "", "a.csv:2", `duplicate key "x"`},
		{"id,x,y,public\na,1,1,baker", "", "a.csv:2", "to read the column as text"},
	} {
		name, _, _ := strings.Cut(testCase.location, ":")
		_, err := Load(writeAgentsFile(t, name, testCase.content, testCase.layout))
		assert.ErrorContains(t, err, testCase.location+": ", testCase.fix)
		assert.ErrorContains(t, err, testCase.fix)
	}
}

func TestSyntaxErrorsDoNotDependOnTheDecodersBuffer(t *testing.T) {
	for lineCount := range 300 {
		text := `{"id":1,` + strings.Repeat("\n", lineCount) + `"x":Infinity}`
		_, err := readAgents("a.json", strings.NewReader(text), fileLayout{}, minimalSpec)
		require.ErrorContains(t, err, fmt.Sprintf("a.json:%d: ", lineCount+1))
		require.ErrorContains(t, err, "write null or a finite number")
	}
}

func TestLoadRefusesContradictoryLayouts(t *testing.T) {
	for layout, expected := range map[string]string{
		"columns: {public: [job]}":   "agents.columns.public: no agent in",
		"columns: {private: [x, x]}": `agents.columns.private: lists "x" twice`,
		"columns: {ignore: [x]}":     `agents.columns.ignore: column "x" is in use`,
		"columns: {json: [age]}":     `agents.columns.json: also list "age"`,
		"positions: grid":            "agents.positions: must be file or random",
		"delimiter: ab":              "agents.delimiter: must be",
	} {
		_, err := Load(writeAgentsFile(t, "a.csv", "id,x,y\na,1,1", layout))
		assert.ErrorContains(t, err, "scenario.yaml:8: "+expected)
	}
}

func TestScenarioErrorsNameTabsAndSpecialSpaces(t *testing.T) {
	const special = " has a no-break or other special space "
	for _, testCase := range []struct{ original, replacement, expected string }{
		{"  file", "\tfile", "line 7 is indented with a tab"},
		{"  url", "\turl", "line 10 is indented with a tab"},
		{"  file", "\u00a0\u00a0file", "line 7" + special + "(U+00A0)"},
		{"  kind", "\u3000kind", "line 9" + special + "(U+3000)"},
		{"seed: 42", "seed:\u00a042\n", "line 1" + special},
		{"steps: 50", "steps:\u00a050\n# comment", "line 2" + special},
		{"steps: 50", "steps: 50\u200b", "line 2" + special + "(U+200B)"},
		{", height", ",\u00a0height", "line 3" + special},
	} {
		_, err := loadFiles(t, strings.Replace(minimalScenario, testCase.original, testCase.replacement, 1), "")
		assert.ErrorContains(t, err, testCase.expected)
	}
}

func BenchmarkLoadMillionAgents(b *testing.B) {
	const agentCount = 1_000_000
	const state = `"x":%d,"y":%d,"public":{"job":"baker"},"private":{"biography":"%s"}}`
	for _, format := range []struct{ name, prefix, agent, separator, suffix, layout string }{
		{"lines.jsonl", "", `{"id":"%d",` + state, "\n", "", ""},
		{"array.json", "[", `{"id":%d,` + state, ",", "]", ""},
		{"keyed.json", "{", `"%d":{` + state, ",\n", "}", ""},
		{
			"rows.csv", "id,x,y,job,biography\n", "%d,%d,%d,baker,%s", "\n", "",
			"columns: {public: [job], private: [biography]}",
		},
	} {
		b.Run(format.name, func(b *testing.B) {
			agents := make([]string, agentCount)
			for index := range agents {
				id := index * 618_033 % agentCount // a permutation, since the factor is coprime to agentCount
				agents[index] = fmt.Sprintf(format.agent, id, index%200, index%100, strings.Repeat("text ", 40))
			}
			content := format.prefix + strings.Join(agents, format.separator) + format.suffix
			path := writeAgentsFile(b, format.name, content, format.layout)
			b.SetBytes(int64(len(content)))
			b.ReportAllocs()
			for b.Loop() {
				loaded, err := Load(path)
				require.NoError(b, err)
				require.EqualValues(b, agentCount, loaded.Spec.AgentCount)
			}
		})
	}
}
