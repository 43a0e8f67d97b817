package locality

import (
	"os"
	"strconv"
)

// Variant returns a parameter of the comparison of orders in journal/temporal-blocking.md.
func Variant(name string, fallback float64) float64 {
	if value, err := strconv.ParseFloat(os.Getenv("ORDER_"+name), 64); err == nil {
		return value
	}
	return fallback
}

var (
	variantCurve   = Variant("curve", 0)
	variantWarm    = Variant("warm", 1)
	variantReverse = Variant("reverse", 0)
	variantDepth   = Variant("depth", 0)
	variantLeak    = Variant("leak", 0)
)
