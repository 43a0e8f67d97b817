package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

var assignmentPattern = regexp.MustCompile(`(?m)^#?(\w+)=((?:.*\\\n)*.*)`)

// readAssignments returns the settings of a file in deploy/systemd, including those that are commented out.
func readAssignments(t *testing.T, name string) map[string]string {
	content, err := os.ReadFile(filepath.Join("../../deploy/systemd", filepath.Base(name)))
	require.NoError(t, err)
	values := map[string]string{}
	for _, match := range assignmentPattern.FindAllStringSubmatch(string(content), -1) {
		require.NotContains(t, values, match[1], name)
		values[match[1]] = match[2]
	}
	return values
}

func TestTheServerUnitCannotReadModelCredentials(t *testing.T) {
	server, worker := readAssignments(t, "outstep-server.service"), readAssignments(t, "outstep-worker.service")
	require.Equal(t, "yes", worker["DynamicUser"])
	require.NotEqual(t, server["User"], worker["User"])
	for _, name := range []string{"OPENAI_API_KEY", "OUTSTEP_MODEL_URL", "OUTSTEP_MODEL_HEADERS"} {
		require.Contains(t, readAssignments(t, worker["EnvironmentFile"]), name)
		require.NotContains(t, readAssignments(t, server["EnvironmentFile"]), name)
	}
}

func TestTheServerUnitCanWriteToTheDocumentedSpareDisk(t *testing.T) {
	path := findInFile(t, "docs/operations/resources.md", `mv "\$shard/log" "([^$]+)/`)
	require.Equal(t, "-"+path, readAssignments(t, "outstep-server.service")["ReadWritePaths"])
}

func TestEachUnitUsesOnlyDefinedVariablesAndFlags(t *testing.T) {
	for _, command := range []string{"server", "worker"} {
		unit := readAssignments(t, "outstep-"+command+".service")
		environment := readAssignments(t, unit["EnvironmentFile"])
		commandLine := os.Expand(unit["ExecStart"], func(name string) string {
			require.NotEmpty(t, environment[name], "%s of the %s", name, command)
			return environment[name]
		})
		flags := regexp.MustCompile(`--[a-z-]+ `).FindAllString(commandLine, -1)
		require.Contains(t, flags, "--token-file ")
		help := startOutstep(t, command, "--help").requireExit(0)
		for _, flag := range flags {
			require.Contains(t, help, flag)
		}
	}
}
