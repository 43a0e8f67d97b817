package httpapi

import (
	"cmp"
	"net/http"
	"os"
	"path"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v4"

	"outstep/internal/rpc/api"
)

func TestAQueryThatWouldBePartlyIgnoredIsRefused(t *testing.T) {
	handler, _ := newReadingHandler(4)
	for _, suffix := range []string{
		"/snapshots/5?wiat=1s", "/snapshots/5?step=3", "/snapshots/5?uid=0000000000000006;wait=1s",
		"/snapshots/5?uid=%zz", "/map?step=1&step=2", "/agents/000001/steps/1?by=idnex",
	} {
		assert.Equal(t, api.CodeInvalidArgument, getOutcome(t, handler, newGetRequest(runPath+suffix)), suffix)
	}
	require.Equal(t, http.StatusOK, sendRequest(handler, "GET", "/healthz?probe=1", nil))
}

func TestEveryDocumentedQueryParameterIsAccepted(t *testing.T) {
	type parameter struct {
		Name, In  string
		Reference string `yaml:"$ref"`
	}
	type operation struct{ Parameters []parameter }
	var document struct {
		Paths map[string]struct {
			Parameters     []parameter
			Get, Put, Post operation
		}
		Components struct{ Parameters map[string]parameter }
	}
	content, err := os.ReadFile("../../../docs/reference/openapi.yaml")
	require.NoError(t, err)
	require.NoError(t, yaml.Unmarshal(content, &document))
	var checkedNames []string
	for _, route := range newTestHandler(t, "").routes {
		item := document.Paths[route.pattern]
		operation := map[string]operation{"GET": item.Get, "PUT": item.Put, "POST": item.Post}[route.method]
		for _, documented := range slices.Concat(item.Parameters, operation.Parameters) {
			documented = cmp.Or(document.Components.Parameters[path.Base(documented.Reference)], documented)
			if documented.In == "query" {
				assert.Contains(t, route.listParameters(), documented.Name, "%s %s", route.method, route.pattern)
				checkedNames = append(checkedNames, documented.Name)
			}
		}
	}
	require.Subset(t, checkedNames, []string{"uid", "wait", "dry_run"})
}
