// Package backupfile encodes a sequence of pb.BackupBlock messages as a compressed, checksummed stream.
//
//	file      = signature, version (4 bytes), frame..., end frame
//	frame     = payload size (4 bytes), payload, checksum (8 bytes)
//	end frame = a frame with an empty payload
//
// Integers are little endian. A payload is one block, compressed by itself with Zstandard, so blocks can be compressed
// in parallel. A checksum is the XXH64 of every preceding byte of the file, so it also reveals a frame that was
// dropped, repeated, reordered or taken from another file. The end frame reveals truncation at a frame boundary.
package backupfile

import (
	"errors"
	"fmt"
)

const (
	signature = "outstep backup\r\n"
	// version covers the framing, the blocks and the encoding of world.Record.
	// Versions 2 to 4 only add fields that an older reader would silently ignore, such as Model.MaxUsagePerCall in 2,
	// and RunSpec.Origin and CostSample.ReportedCosts in 3.
	version, minVersion = 4, 1

	// TargetBlockBytes is the size at which a block should take no further id or record.
	TargetBlockBytes = 1 << 20
	// maxBlockBytes bounds a block both before and after compression, and so the memory of a reader.
	maxBlockBytes = 16 << 20
)

// ErrInvalid reports data that is not a complete and intact backup of a supported version.
var ErrInvalid = errors.New("invalid backup")

// NewInvalidError returns an error that wraps ErrInvalid.
func NewInvalidError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", ErrInvalid, fmt.Errorf(format, arguments...))
}
