package world

// GetFirstCarriedTotalsStep returns the lowest step whose totals a run that begins at firstStep has. It is the lowest
// that a request can include, with any lookahead.
func GetFirstCarriedTotalsStep(firstStep Step) Step { return max(0, firstStep+1-MaxSkew) }
