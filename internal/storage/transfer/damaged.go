package transfer

import (
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"outstep/internal/pb"
	"outstep/internal/storage/datadir"
)

// ListDamagedNames returns the set of files that the source has marked as damaged. Neither end verifies them.
func ListDamagedNames(manifest *pb.CheckpointManifest) map[string]bool {
	names := map[string]bool{}
	for _, file := range manifest.GetFiles() {
		if name, isMarker := strings.CutSuffix(file.Name, datadir.DamagedSuffix); isMarker {
			names[name] = true
		}
	}
	return names
}

// zeroFillingFS reads each unreadable sector as zeros, which the file's own checksums then reject.
type zeroFillingFS struct{ vfs.FS }

func (fs zeroFillingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	return zeroFillingFile{file}, err
}

type zeroFillingFile struct{ vfs.File }

func (file zeroFillingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	const sectorBytes = 4096
	for sector := range slices.Chunk(buffer, sectorBytes) {
		if _, err := file.File.ReadAt(sector, offset); datadir.IsDataLoss(err) {
			clear(sector)
		} else if err != nil {
			return 0, err
		}
		offset += sectorBytes
	}
	return len(buffer), nil
}
