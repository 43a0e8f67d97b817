package scenario

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"outstep/internal/pb"
	"outstep/internal/worker/model"
	"outstep/internal/world"
	"outstep/internal/world/settings"
)

// maxLineBytes leaves room for whitespace within values of the largest size.
const maxLineBytes = 16 << 20

// readAgents returns the agents of a JSON Lines file in id order.
func readAgents(path string, reader io.Reader, spec *pb.RunSpec) ([]world.Agent, error) {
	rules := spec.GetRules()
	scanner := bufio.NewScanner(transform.NewReader(reader, unicode.BOMOverride(transform.Nop)))
	scanner.Buffer(nil, maxLineBytes)
	var agents []world.Agent
	var decoder jsontext.Decoder
	linesByID := map[string]int{}
	lineNumber := 1
	for ; scanner.Scan(); lineNumber++ {
		line := bytes.TrimSpace(scanner.Bytes())
		if len(line) == 0 {
			continue
		}
		agent, err := parseAgent(&decoder, line, rules)
		switch {
		case err != nil:
			return nil, fmt.Errorf("%s:%d: %w", path, lineNumber, err)
		case linesByID[agent.ID] != 0:
			return nil, fmt.Errorf("%s:%d: duplicate id %q, first defined on line %d",
				path, lineNumber, agent.ID, linesByID[agent.ID])
		case len(agents) == world.MaxAgentCount:
			return nil, fmt.Errorf("%s:%d: more than %d agents", path, lineNumber, world.MaxAgentCount)
		}
		linesByID[agent.ID] = lineNumber
		agents = append(agents, agent)
	}
	switch err := scanner.Err(); {
	case errors.Is(err, bufio.ErrTooLong):
		return nil, fmt.Errorf("%s:%d: line exceeds %d bytes", path, lineNumber, maxLineBytes)
	case err != nil:
		return nil, fmt.Errorf("%s:%d: %w", path, lineNumber, err)
	case len(agents) == 0:
		return nil, fmt.Errorf("%s:1: file has no agents", path)
	}
	if index, err := FindUnusableAgent(spec, agents); err != nil {
		return nil, fmt.Errorf("%s:%d: %w", path, linesByID[agents[index].ID], err)
	}
	slices.SortFunc(agents, func(a, b world.Agent) int { return strings.Compare(a.ID, b.ID) })
	return agents, nil
}

func parseAgent(decoder *jsontext.Decoder, line []byte, rules world.Rules) (world.Agent, error) {
	var id, x, y, public, private jsontext.Value
	err := readMembers(decoder, line,
		map[string]*jsontext.Value{"id": &id, "x": &x, "y": &y, "public": &public, "private": &private})
	if err != nil {
		return world.Agent{}, err
	}
	if id == nil {
		return world.Agent{}, errors.New(`required key "id" is missing`)
	}
	unquotedID, err := jsontext.AppendUnquote(nil, id)
	if err != nil {
		return world.Agent{}, fmt.Errorf("id must be a JSON string of valid Unicode, got %.64q", id)
	}
	column, err := parseCoordinate("x", x)
	if err != nil {
		return world.Agent{}, err
	}
	row, err := parseCoordinate("y", y)
	if err != nil {
		return world.Agent{}, err
	}
	if err := settings.CheckPosition(rules, column, row); err != nil {
		return world.Agent{}, fmt.Errorf("agent %.140q: %w", unquotedID, err)
	}
	agent := world.Agent{
		ID: string(unquotedID), Position: world.Position{X: int32(column), Y: int32(row)}, Public: public,
		Private: private,
	}
	err = settings.ValidateAgent(rules, &agent)
	return agent, err
}

// readMembers copies the values of the object on line. Duplicate keys are
// refused at the top level only, since nested values are opaque.
func readMembers(decoder *jsontext.Decoder, line []byte, targets map[string]*jsontext.Value) error {
	if !utf8.Valid(line) {
		return errors.New("line is not valid UTF-8")
	}
	decoder.Reset(bytes.NewBuffer(line), jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	if token, err := decoder.ReadToken(); err != nil || token.Kind() != '{' {
		return fmt.Errorf("expected one JSON object per line, got %.32q", line)
	}
	for {
		token, err := decoder.ReadToken()
		if err != nil {
			return fmt.Errorf("expected one JSON object per line: %w", err)
		}
		if token.Kind() == '}' {
			break
		}
		target := targets[token.String()]
		if target == nil {
			return fmt.Errorf("unknown key %.64q; expected id, x, y, public or private", token.String())
		}
		if *target != nil {
			return fmt.Errorf("duplicate key %q", token.String())
		}
		value, err := decoder.ReadValue()
		if err != nil {
			return fmt.Errorf("expected one JSON object per line: %w", err)
		}
		*target = value.Clone()
	}
	if remainder := line[decoder.InputOffset():]; len(remainder) > 0 {
		return fmt.Errorf("expected one JSON object per line, got %.32q after it", remainder)
	}
	return nil
}

func parseCoordinate(name string, value jsontext.Value) (int64, error) {
	if value == nil {
		return 0, fmt.Errorf("required key %q is missing", name)
	}
	coordinate, err := model.ParseCoordinate(value)
	if err != nil {
		return 0, fmt.Errorf("%s must be an integer inside the world, got %.32q", name, value)
	}
	return coordinate, nil
}
