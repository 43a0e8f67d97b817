package projection

import (
	"fmt"
	"strconv"
	"strings"

	"outstep/internal/world"
)

// maxBound exceeds the magnitude of every coordinate.
const maxBound = 1 << 32

// Box is an area of the world. All bounds are inclusive.
type Box struct{ MinX, MinY, MaxX, MaxY int64 }

// ParseBox reads "x0,y0,x1,y1". Empty text selects the whole world, and a box may extend beyond it.
func ParseBox(text string) (Box, error) {
	if text == "" {
		return Box{0, 0, maxBound, maxBound}, nil
	}
	var box Box
	parts, bounds := strings.Split(text, ","), []*int64{&box.MinX, &box.MinY, &box.MaxX, &box.MaxY}
	isValid := len(parts) == len(bounds)
	for index := 0; isValid && index < len(bounds); index++ {
		var err error
		*bounds[index], err = strconv.ParseInt(parts[index], 10, 64)
		isValid = err == nil
	}
	if !isValid || box.MinX > box.MaxX || box.MinY > box.MaxY {
		return box, fmt.Errorf("expected the integers x0,y0,x1,y1 with x0 <= x1 and y0 <= y1, got %.100q", text)
	}
	for _, bound := range bounds {
		*bound = max(-maxBound, min(*bound, maxBound))
	}
	return box, nil
}

// Contains reports whether position is in the box.
func (box Box) Contains(position world.Position) bool {
	x, y := int64(position.X), int64(position.Y)
	// One branch is far easier to predict than four. ParseBox has clamped the bounds, so nothing overflows.
	return (x-box.MinX)|(box.MaxX-x)|(y-box.MinY)|(box.MaxY-y) >= 0
}
