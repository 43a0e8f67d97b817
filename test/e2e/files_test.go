package e2e

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCSVAgentsReachTheModelAndEqualTheirJSONForm(t *testing.T) {
	t.Parallel()
	const agent = `{"id":"7","x":1,"y":2,"public":{"name":"Zoë <\"Z\">"},"private":{"zip":"01067","cash":1.50}}`
	model := startModel(t, respondIdle)
	jsonPath := model.writeScenario(t, 1, agent)
	writeFile(t, filepath.Dir(jsonPath), "people.csv", "who,x,y,cash,zip,name\r\n"+`7,1,2,1.50,01067,"Zoë <""Z"">"`)
	run := getSharedCluster(t, 1).submitRun(t, editScenario(t, jsonPath, "agents.jsonl",
		"people.csv, columns: {id: who, public: [name], private: [zip, cash], json: [cash]}"))
	run.waitAndExport()
	require.Contains(t, model.getCalls()[0].body, agent)
	run.startSubmit(jsonPath).requireExit(0, "already exists")
}

func TestAnExportedFileFollowsTheUmaskOrKeepsItsMode(t *testing.T) {
	t.Parallel()
	cluster, path := getSharedCluster(t, 1), filepath.Join(t.TempDir(), "town.jsonl")
	run := cluster.submitRun(t, startModel(t, respondIdle).writeScenario(t, 1, buildAgentLines(1)...))
	exportWithUmask := func(umask string) fs.FileMode {
		export := newOutstepCommand(t, "export", run.id, "--output", path, "--servers", cluster.Servers[0].Address)
		arguments := append([]string{"-c", `umask "$0" && exec "$@"`, umask}, export.Args...)
		startProcess(t, exec.Command("sh", arguments...)).requireExit(0)
		info, err := os.Stat(path)
		require.NoError(t, err)
		return info.Mode()
	}
	require.Equal(t, fs.FileMode(0o640), exportWithUmask("027"))
	require.Equal(t, fs.FileMode(0o640), exportWithUmask("000"))
	require.Equal(t, fs.FileMode(0o640), exportWithUmask("077"))
}
