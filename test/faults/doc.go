// Package faults runs real outstep processes under injected faults and checks
// the five promises from the outside. See docs/testing.md.
package faults
