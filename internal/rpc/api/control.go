package api

// CodeVersionConflict refuses a control request whose control_version is no longer current.
const CodeVersionConflict = "version_conflict"

// ControlVersion is the response to GET /v1/runs/{run}/control-version.
type ControlVersion struct {
	Version uint64 `json:"control_version,string"`
}
