package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// trackSteps makes srun append each step's process id to the file pids-server or pids-worker, and fail while the file
// fails-server or fails-worker exists. As under sbatch --export=NONE, a step has no environment unless it asks for it.
func (site *slurmSite) trackSteps() {
	writeFile(site.t, site.toolDirectory, "srun", `#!/bin/sh
[ "$1" = --export=ALL ] || exit 127
while [ "${1#--}" != "$1" ]; do shift; done
if [ "$1" = outstep ]; then
	[ ! -e "fails-$2" ] || exit 1
	echo $$ >>"pids-$2"
fi
exec "$@"`)
}

func (site *slurmSite) killSteps(command string) {
	site.startShell("-c", "kill -KILL $(cat pids-"+command+") && rm pids-"+command).requireExit(0)
}

func TestTheSlurmScriptRestartsServersAndWorkers(t *testing.T) {
	site := newSlurmSite(t)
	site.variables = []string{"BACKUP_SECONDS=3600"}
	site.trackSteps()
	model, release := startHoldingModel(t, 2)
	job := site.startJob(model.writeScenario(t, 3, buildAgentLines(1)...), "town")
	model.waitForCalls(t, 2)
	site.killSteps("worker")
	site.killSteps("server")
	close(release)
	job.requireExit(0)
	require.Len(t, model.getCalls(), 4, "only the call in flight is repeated")
}

func TestTheSlurmScriptEndsAfterAnOutageAndKeepsTheSavedSteps(t *testing.T) {
	t.Parallel()
	for command, message := range map[string]string{
		"server": "no server has answered", "worker": "no worker has stayed up",
	} {
		t.Run(command, func(t *testing.T) {
			site := newSlurmSite(t)
			site.variables = []string{"BACKUP_SECONDS=3600", "OUTAGE_SECONDS=1"}
			site.trackSteps()
			model, release := startHoldingModel(t, 2)
			scenarioPath := model.writeScenario(t, 2, buildAgentLines(1)...)
			job := site.startJob(scenarioPath, "town")
			model.waitForCalls(t, 2)
			failurePath := writeFile(t, site.submitDirectory, "fails-"+command, "")
			site.killSteps(command)
			close(release)
			job.requireExit(1, message)

			require.NoError(t, os.Remove(failurePath))
			site.variables = nil
			site.startJob(scenarioPath, "town").requireExit(0)
			require.Len(t, model.getCalls(), 3)
			require.FileExists(t, filepath.Join(site.submitDirectory, "town.backup"))
		})
	}
}
