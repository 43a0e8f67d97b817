// Package export writes saved records as JSON Lines or Parquet.
package export

import "outstep/internal/world"

// Writer encodes the resolved records of one run. It retains no record.
type Writer interface {
	WriteRecord(*world.Record) error
	// Finish completes the output. It is not called after a failure, so that a
	// truncated Parquet stream has no footer.
	Finish() error
}
