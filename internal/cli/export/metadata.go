package export

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
)

// MetadataWriter is a Writer whose format can describe the run.
type MetadataWriter interface {
	SetMetadata(map[string]string)
}

// BuildMetadata describes an export of the selected steps.
func BuildMetadata(status *api.RunStatus, spec *pb.RunSpec, selection api.Selection) map[string]string {
	labels, _ := json.Marshal(spec.GetLabels(), json.Deterministic(true)) // Protocol Buffers strings are valid UTF-8.
	var changes []string
	for _, change := range spec.GetParamChanges() {
		changes = append(changes,
			fmt.Sprintf(`{"step":%d,"params":%s}`, change.GetStep(), cmp.Or(change.GetParams(), "null")))
	}
	return map[string]string{
		"outstep.run_id":        status.ID,
		"outstep.seed":          fmt.Sprint(spec.GetSeed()),
		"outstep.params":        cmp.Or(spec.GetParams(), "null"),
		"outstep.param_changes": "[" + strings.Join(changes, ",") + "]",
		"outstep.labels":        string(labels),
		"outstep.state":         status.State,
		"outstep.first_step":    fmt.Sprint(selection.FirstStep),
		"outstep.last_step":     fmt.Sprint(selection.LastStep),
	}
}

// SetMetadata adds the keys in order, so equal exports are equal files.
func (writer *parquetWriter) SetMetadata(metadata map[string]string) {
	for _, key := range slices.Sorted(maps.Keys(metadata)) {
		writer.file.SetKeyValueMetadata(key, metadata[key])
	}
}
