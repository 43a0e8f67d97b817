package scenario

import (
	"cmp"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"outstep/internal/world/settings"
)

const (
	positionsFromFile, positionsRandom = "file", "random"
	idsFromFile, idsFromRows           = "file", "row"
	// maxColumnCount bounds each list of a columnMapping, and so the work for one agent.
	maxColumnCount = 1000
)

var delimitersByExtension = map[string]string{".csv": ",", ".tsv": "\t"}

// fileLayout holds the keys under agents that say how to read agents.file. Its zero value is the default.
type fileLayout struct {
	Columns   columnMapping `json:"columns"`
	IDs       string        `json:"ids"`
	Positions string        `json:"positions"`
	Delimiter string        `json:"delimiter"`
}

// columnMapping assigns the columns of a CSV file, or the keys of a JSON agent, to the parts of a state.
type columnMapping struct {
	// ID is a pointer because "" is a name: that of the index column that pandas writes.
	ID      *string  `json:"id"`
	X       string   `json:"x"`
	Y       string   `json:"y"`
	Public  []string `json:"public"`
	Private []string `json:"private"`
	Ignore  []string `json:"ignore"`
	// JSON lists the CSV columns whose cells are JSON values instead of text.
	JSON []string `json:"json"`
}

// scanAgents reads the format that the extension of path selects.
func (layout fileLayout) scanAgents(path string, reader io.Reader, visit agentVisitor) error {
	defaultDelimiter, isCSV := delimitersByExtension[strings.ToLower(filepath.Ext(path))]
	switch delimiter := cmp.Or(layout.Delimiter, defaultDelimiter); {
	case !isCSV && delimiter != "":
		return settings.NewKeyError("agents.delimiter", "needs a file whose name ends in .csv or .tsv")
	case !isCSV && len(layout.Columns.JSON) > 0:
		return settings.NewKeyError("agents.columns.json", "needs a file whose name ends in .csv or .tsv")
	case !isCSV:
		return scanJSONAgents(path, reader, visit)
	case !slices.Contains([]string{",", ";", "|", "\t"}, delimiter):
		return settings.NewKeyError("agents.delimiter", `must be ",", ";", "|" or "\t", got %.64q`, delimiter)
	default:
		return scanCSVAgents(path, reader, layout, rune(delimiter[0]), visit)
	}
}

func (layout fileLayout) validateKeys() error {
	columns := layout.Columns
	switch {
	case !slices.Contains([]string{"", idsFromFile, idsFromRows}, layout.IDs):
		return settings.NewKeyError("agents.ids", "must be file or row, got %.64q", layout.IDs)
	case layout.IDs == idsFromRows && columns.ID != nil:
		return settings.NewKeyError("agents.ids", "row cannot be combined with agents.columns.id")
	case !slices.Contains([]string{"", positionsFromFile, positionsRandom}, layout.Positions):
		return settings.NewKeyError("agents.positions", "must be file or random, got %.64q", layout.Positions)
	case layout.Positions == positionsRandom && columns.X+columns.Y != "":
		return settings.NewKeyError("agents.positions", "random cannot be combined with agents.columns.x or y")
	}
	err := cmp.Or(checkColumnList("public", columns.Public), checkColumnList("private", columns.Private),
		checkColumnList("ignore", columns.Ignore), checkColumnList("json", columns.JSON))
	if err != nil {
		return err
	}
	stateColumns := slices.Concat(columns.Public, columns.Private)
	for _, name := range columns.JSON {
		if !slices.Contains(stateColumns, name) && !columns.isWholeValue(name) && !layout.isAttribute(name) {
			return settings.NewKeyError("agents.columns.json", "also list %.64q in public or private", name)
		}
	}
	usedColumns := slices.Concat(stateColumns, layout.listPositionColumns())
	if layout.IDs != idsFromRows {
		usedColumns = append(usedColumns, columns.getIDColumn())
	}
	for _, name := range usedColumns {
		if slices.Contains(columns.Ignore, name) {
			return settings.NewKeyError("agents.columns.ignore", "column %.64q is in use; remove it here", name)
		}
	}
	return nil
}

func checkColumnList(key string, names []string) error {
	if len(names) > maxColumnCount {
		return settings.NewKeyError("agents.columns."+key, "has more than %d columns", maxColumnCount)
	}
	for index, name := range names {
		if slices.Contains(names[:index], name) {
			return settings.NewKeyError("agents.columns."+key, "lists %.64q twice", name)
		}
	}
	return nil
}

// listPositionColumns returns the columns of x and y, or nil if the positions are random.
func (layout fileLayout) listPositionColumns() []string {
	if layout.Positions == positionsRandom {
		return nil
	}
	return []string{cmp.Or(layout.Columns.X, "x"), cmp.Or(layout.Columns.Y, "y")}
}

func (columns columnMapping) getIDColumn() string {
	if columns.ID == nil {
		return "id"
	}
	return *columns.ID
}

// isWholeValue reports whether name is the column public or private, and the mapping gives it no other meaning.
func (columns columnMapping) isWholeValue(name string) bool {
	return (name == "public" && len(columns.Public) == 0 || name == "private" && len(columns.Private) == 0) &&
		!slices.Contains(slices.Concat(columns.Public, columns.Private, columns.Ignore), name)
}

// formatNames returns a YAML list of bounded length.
func formatNames(names []string) string {
	const maxNameCount = 50
	var quoted []string
	for _, name := range names[:min(len(names), maxNameCount)] {
		quoted = append(quoted, fmt.Sprintf("%.64q", name))
	}
	if len(names) > maxNameCount {
		quoted = append(quoted, "...")
	}
	return "[" + strings.Join(quoted, ", ") + "]"
}
