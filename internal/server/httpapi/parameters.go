package httpapi

import (
	"cmp"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"outstep/internal/rpc/api"
)

// parametersByRoute has the query parameters of each route, except for "uid", which every route of a run accepts.
var parametersByRoute = map[string][]string{
	"GET /v1/runs/{run}/agents/{id}/steps/{t}": {"by", "wait"},
	"GET /v1/runs/{run}/agents/{id}/blockers":  {"by"},
	"GET /v1/runs/{run}/agents/{id}/outputs":   {"by", "first_step", "last_step"},
	"GET /v1/runs/{run}/agents/{id}/inbox/{t}": {"by"},
	"GET /v1/runs/{run}/agents":                {"step", "inherited"},
	"GET /v1/runs/{run}/inputs":                {"first_index"},
	"POST /v1/runs/{run}/inputs":               {"request_id"},
	"GET /v1/runs/{run}/totals":                {"first_step", "last_step"},
	"GET /v1/runs/{run}/snapshots/{t}":         {"wait", "fields", "box"},
	"GET /v1/runs/{run}/stream":                {"first_step", "fields", "box", "agent", "rewind_id", "checkpoint"},
	"PUT /v1/runs/{run}":                       {"allow_model_change", "new"},
	"GET /v1/runs/{run}/records":               {"first_step", "last_step", "wait"},
	"GET /v1/runs/{run}/map":                   {"step", "allow_unsaved"},
	"PUT /v1/runs/{run}/backup":                {"restore_id", "control_version", "request_id"},
	"POST /v1/runs/{run}/rewind":               {"dry_run", "control_version", "request_id"},
	"POST /v1/runs/{run}/pause":                {"at_step", "control_version", "request_id"},
	"POST /v1/runs/{run}/resume":               {"allow_model_change", "control_version", "request_id"},
	"POST /v1/runs/{run}/cancel":               {"control_version", "request_id"},
	"GET /v1/runs":                             {"group", "label"},
	"POST /v1/runs/{run}/delete":               {"purge", "control_version", "request_id"},
	"GET /v1/cluster/servers":                  {"known_version", "wait"},
	"GET /metrics":                             {"runs"},
}

func (route route) listParameters() []string {
	names := parametersByRoute[route.method+" "+route.pattern]
	if strings.HasPrefix(route.pattern, "/v1/runs/{run}") {
		return append(slices.Clip(names), "uid")
	}
	return names
}

func parseBoolParameter(request *http.Request, name string) (bool, error) {
	text := cmp.Or(request.URL.Query().Get(name), "false")
	value, err := strconv.ParseBool(text)
	if err != nil {
		return false, newError(api.CodeInvalidArgument, "%s must be true or false, got %.50q", name, text)
	}
	return value, nil
}

// checkParameters refuses a query of which the route would ignore a part, and so answer a different request.
// Probes and profiles accept any query.
func (route route) checkParameters(request *http.Request) error {
	names := route.listParameters()
	if len(names) == 0 && !strings.HasPrefix(route.pattern, "/v1/") {
		return nil
	}
	parameters, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return newError(api.CodeInvalidArgument, "the query is malformed: %v", err)
	}
	for _, name := range slices.Sorted(maps.Keys(parameters)) {
		if !slices.Contains(names, name) {
			return newError(api.CodeInvalidArgument, "unknown query parameter %.50q; this route takes %q", name, names)
		}
		if len(parameters[name]) > 1 && name != "label" {
			return newError(api.CodeInvalidArgument, "query parameter %q is given more than once", name)
		}
	}
	return nil
}
