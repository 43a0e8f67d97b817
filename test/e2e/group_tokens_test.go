package e2e

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v4"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/encoding/protojson"

	"outstep/internal/cli/localcluster"
	"outstep/internal/pb"
	"outstep/internal/rpc/api"
)

// groupCluster has the completed runs "secret-run" in the group "secret-team", and "shared" in the default group.
type groupCluster struct {
	*cluster
	t                  *testing.T
	scenario, modelURL string
}

func startGroupCluster(t *testing.T) *groupCluster {
	model := startModel(t, respondWithChecksum)
	started := &groupCluster{
		startCluster(t, localcluster.Config{GenerateToken: true, WorkerCount: 1, SlotCount: 8}), t,
		model.writeScenario(t, 2, buildAgentLines(2)...), model.url,
	}
	owner := started.GeneratedToken
	started.startAs(owner, "submit", started.scenario, "--run-id=secret-run", "--set=group=secret-team").requireExit(0)
	started.startAs(owner, "submit", started.scenario, "--run-id=shared", "--set=group=default").requireExit(0)
	started.startAs(owner, "wait", "secret-run", "shared").requireExit(0)
	return started
}

func (cluster *groupCluster) startAs(token string, arguments ...string) *process {
	path := writeFile(cluster.t, cluster.t.TempDir(), "token", token)
	return cluster.startCommand(cluster.t, append(arguments, "--token-file", path)...)
}

func (cluster *groupCluster) createToken(role, group string) string {
	creation := cluster.startAs(cluster.GeneratedToken, "token", "create", "--role", role, "--group", group)
	return strings.TrimSpace(creation.requireExit(0))
}

// sendAs claims another group in the header that only the cluster's own token may use.
func (cluster *groupCluster) sendAs(token, method, path, body string) (int, string) {
	address := "http://" + cluster.Servers[0].Address + path
	request, err := http.NewRequestWithContext(cluster.t.Context(), method, address, strings.NewReader(body))
	require.NoError(cluster.t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	request.Header.Set(api.GroupHeader, "secret-team")
	if strings.HasPrefix(body, "{") {
		request.Header.Set("Content-Type", "application/json")
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(cluster.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(cluster.t, err)
	return response.StatusCode, string(text)
}

func (cluster *groupCluster) formatScenario(members string) string {
	return fmt.Sprintf(`{%s"seed":1,"steps":1,"world":{"width":9,"height":9},"radius":1,"max_speed":1,
		"agents":{"list":[{"id":"a","x":0,"y":0}]},"model":{"kind":"http","url":%q}}`, members, cluster.modelURL)
}

// Another test keeps the OpenAPI file equal to the server's routes.
func TestNoRouteShowsOrChangesTheRunOfAnotherGroup(t *testing.T) {
	t.Parallel()
	cluster := startGroupCluster(t)
	content, err := os.ReadFile("../../docs/reference/openapi.yaml")
	require.NoError(t, err)
	var document struct{ Paths map[string]map[string]any }
	require.NoError(t, yaml.Unmarshal(content, &document))
	_, backup := cluster.sendAs(cluster.GeneratedToken, "GET", "/v1/runs/secret-run/backup", "")
	bodies := map[string]string{"/v1/runs/{run}": cluster.formatScenario(""), "/v1/runs/{run}/backup": backup}
	values := strings.NewReplacer("{run}", "secret-run", "{id}", "a00", "{t}", "1", "{group}", "secret-team",
		"{token_id}", "0000000000000001", "{name}", "heap")
	for _, role := range []string{"read", "input", "write"} {
		token := cluster.createToken(role, "team")
		for pattern, operations := range document.Paths {
			delete(operations, "parameters")
			for method := range operations {
				method, body := strings.ToUpper(method), ""
				expected, isRunRoute := http.StatusForbidden, strings.HasPrefix(pattern, "/v1/runs/{run}")
				isRead := method == "GET" || strings.HasSuffix(pattern, "/scan")
				isInput := strings.HasSuffix(pattern, "/inputs")
				switch {
				case isRunRoute && method == "PUT":
					body = bodies[pattern]
				case isRunRoute && (isRead || role == "write" || role == "input" && isInput):
					expected = http.StatusNotFound
				case isRead && !strings.HasPrefix(pattern, "/debug/") && !strings.HasPrefix(pattern, "/v1/tokens"):
					expected = http.StatusOK
				}
				status, text := cluster.sendAs(token, method, values.Replace(pattern), body)
				require.Equal(t, expected, status, "%s %s as %s: %s", method, pattern, role, text)
				if !isRunRoute {
					require.NotContains(t, text, "secret-", pattern)
				}
			}
		}
	}
	owner := cluster.createToken("read", "secret-team")
	for _, path := range []string{"/v1/runs", "/v1/runs/secret-run", "/v1/groups", "/metrics"} {
		_, text := cluster.sendAs(owner, "GET", path, "")
		require.Contains(t, text, "secret-", path)
		require.NotContains(t, text, `"shared"`, path)
	}
}

func TestATokenWithAGroupSubmitsAndRestoresOnlyInThatGroup(t *testing.T) {
	t.Parallel()
	cluster := startGroupCluster(t)
	owner, token := cluster.GeneratedToken, cluster.createToken("write", "team")
	cluster.startAs(owner, "token", "create", "--role", "read", "--group", "").requireExit(2, "group")
	require.Regexp(t, "write +team", cluster.startAs(owner, "token", "list").requireExit(0))
	submit := func(arguments ...string) *process {
		return cluster.startAs(token, append([]string{"submit", cluster.scenario}, arguments...)...)
	}
	submit("--run-id=own").requireExit(0)
	submit("--run-id=own", "--set=group=team", "--set=priority=1").requireExit(0)
	submit("--run-id=other", "--set=group=secret-team").requireExit(1, `only the group "team"`)
	submit("--run-id=other", "--set=group=default").requireExit(1, `only the group "team"`)
	submit("--run-id=secret-run", "--budget-only").requireExit(1, "another group")
	for members, expected := range map[string]int{"": http.StatusOK, `"group":"default",`: http.StatusForbidden} {
		status, text := cluster.sendAs(token, "PUT", "/v1/runs/json", cluster.formatScenario(members))
		require.Equal(t, expected, status, text)
	}
	cluster.startAs(token, "wait", "own").requireExit(0)
	fork := func(origin string) *process {
		return submit("--run-id=fork", "--set=agents=null", "--set=from={run: "+origin+", step: 1, reuse: true}")
	}
	fork("secret-run").requireExit(2, "has no run")
	fork("own").requireExit(0)

	// A client that builds the submission itself need not read the origin.
	var frames bytes.Buffer
	_, text := cluster.sendAs(token, "GET", "/v1/runs/fork/spec", "")
	spec := &pb.RunSpec{}
	require.NoError(t, protojson.Unmarshal([]byte(strings.ReplaceAll(text, `"own"`, `"secret-run"`)), spec))
	_, err := protodelim.MarshalTo(&frames, &pb.SubmitRequest{Spec: spec, CallerGroup: "secret-team"})
	require.NoError(t, err)
	status, text := cluster.sendAs(token, "PUT", "/v1/runs/crafted", frames.String())
	require.Equal(t, http.StatusNotFound, status, text)

	restore := func(id string) *process {
		path := filepath.Join(t.TempDir(), id+".backup")
		cluster.startAs(owner, "backup", id, "--output", path).requireExit(0)
		cluster.startAs(token, "restore", path).requireExit(1, "group")
		cluster.startAs(owner, "delete", id).requireExit(0)
		return cluster.startAs(token, "restore", path)
	}
	restore("secret-run").requireExit(1, `only the group "team"`)
	restore("shared").requireExit(0)
	var ids []string
	for _, run := range parseJSON[api.RunList](t, cluster.startAs(owner, "runs", "--json").requireExit(0)).Runs {
		ids = append(ids, run.Group+"/"+run.ID)
	}
	require.Equal(t, []string{"team/fork", "team/json", "team/own", "team/shared"}, ids)
}
