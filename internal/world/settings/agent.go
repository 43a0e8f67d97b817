package settings

import (
	"cmp"
	"fmt"
	"unicode/utf8"

	"outstep/internal/world"
)

// ValidateAgent checks an initial state. It compacts Public and Private in
// place, and replaces an absent value with null.
func ValidateAgent(rules world.Rules, agent *world.Agent) error {
	if len(agent.ID) == 0 || len(agent.ID) > world.MaxIDBytes || !utf8.ValidString(agent.ID) {
		return fmt.Errorf("id %.140q must be 1 to %d bytes of UTF-8, got %d bytes",
			agent.ID, world.MaxIDBytes, len(agent.ID))
	}
	err := cmp.Or(
		CheckPosition(rules, int64(agent.Position.X), int64(agent.Position.Y)),
		normalizeValue("public", &agent.Public, world.MaxPublicBytes),
		normalizeValue("private", &agent.Private, world.MaxPrivateBytes),
	)
	if err != nil {
		return fmt.Errorf("agent %q: %w", agent.ID, err)
	}
	return nil
}

// CheckPosition returns an error unless (x, y) lies inside the world.
func CheckPosition(rules world.Rules, x, y int64) error {
	if !rules.Contains(x, y) {
		return fmt.Errorf("position (%d, %d) is outside the world: 0 <= x < %d, 0 <= y < %d",
			x, y, rules.Width, rules.Height)
	}
	return nil
}

func normalizeValue(name string, value *[]byte, maxBytes int) error {
	if len(*value) == 0 {
		*value = []byte("null")
		return nil
	}
	compact, err := world.CompactValue(*value)
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	if len(compact) > maxBytes {
		return fmt.Errorf("%s has %d bytes without whitespace, which exceeds the limit of %d",
			name, len(compact), maxBytes)
	}
	*value = compact
	return nil
}
