package api

// CodeVersionConflict refuses a control request whose control_version is no longer current.
const CodeVersionConflict = "version_conflict"

// ControlVersion is the response to GET /v1/runs/{run}/control-version.
type ControlVersion struct {
	Version uint64 `json:"control_version,string"`
}

// Deletion is the response to GET /v1/runs/{run}/deletion.
type Deletion struct {
	// IsPending is set while the cluster keeps a deleted run with this id for the archive.
	IsPending bool `json:"is_pending"`
	// Problem, unless empty, is why that may last.
	Problem string `json:"problem"`
}
