package cli

import (
	"path/filepath"
	"slices"
	"strings"
)

var (
	parquetExtensions = []string{".parquet", ".parq", ".pq"}
	// unsupportedExtensions promise a table format or a compression that export does not write.
	unsupportedExtensions = strings.Fields(`.csv .tsv .tab .psv .xls .xlsx .ods .arrow .feather .ipc .orc .avro .h5 .hdf
		.hdf5 .nc .pkl .pickle .npy .npz .mat .rds .rdata .dta .sav .db .sqlite .sqlite3 .duckdb .sql .xml .html .yaml
		.yml .geojson .msgpack .gz .tgz .bz2 .xz .zst .zstd .lz4 .br .zip .7z .tar`)
)

// inferExportFormat returns the format for an output file without --format.
func inferExportFormat(path string) (string, error) {
	switch extension := strings.ToLower(filepath.Ext(path)); {
	case slices.Contains(parquetExtensions, extension):
		return "parquet", nil
	case slices.Contains(unsupportedExtensions, extension):
		return "", newInputError("--output: export writes no %s files; end the name in .jsonl or .parquet, "+
			"or pass --format to keep this name", extension)
	default:
		return "jsonl", nil
	}
}
