package projection

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"outstep/internal/world"
)

// Box is an area of the world. All bounds are inclusive.
type Box struct{ MinX, MinY, MaxX, MaxY int64 }

// ParseBox reads "x0,y0,x1,y1". Empty text selects the whole world, and a box may extend beyond it.
func ParseBox(text string) (Box, error) {
	if text == "" {
		return Box{0, 0, math.MaxInt64, math.MaxInt64}, nil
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
	return box, nil
}

// Contains reports whether position is in the box.
func (box Box) Contains(position world.Position) bool {
	x, y := int64(position.X), int64(position.Y)
	return box.MinX <= x && x <= box.MaxX && box.MinY <= y && y <= box.MaxY
}
