package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// executeCellProgram runs its argument in a Jupyter kernel, and prints the cell's output.
const executeCellProgram = `
import nbclient, nbformat, sys
notebook = nbformat.v4.new_notebook(cells=[nbformat.v4.new_code_cell(sys.argv[1])])
nbclient.execute(notebook, kernel_name="python3")
print(*(output.get("text", "") for output in notebook.cells[0].outputs), sep="")`

// pythonUser has a virtual environment outside the repository.
type pythonUser struct {
	t         *testing.T
	directory string
	path      string
}

func newPythonUser(t *testing.T) *pythonUser {
	t.Parallel()
	if os.Getenv("OUTSTEP_PIP") == "" {
		t.Skip("OUTSTEP_PIP is not set; this test needs a package index")
	}
	user := &pythonUser{t, t.TempDir(), os.Getenv("PATH")}
	user.runProgram("python3", "-m", "venv", ".venv")
	return user
}

func (user *pythonUser) runProgram(name string, arguments ...string) string {
	user.t.Helper()
	command := exec.CommandContext(user.t.Context(), name, arguments...)
	command.Dir, command.Env = user.directory, append(os.Environ(), "PATH="+user.path, "PYTHONPATH=")
	output, err := command.CombinedOutput()
	require.NoError(user.t, err, "%s", output)
	return string(output)
}

func (user *pythonUser) runQuickstartWithoutGo() {
	user.path = user.t.TempDir()
	user.runProgram(".venv/bin/outstep", "init")
	require.Contains(user.t, user.runProgram(".venv/bin/outstep", "run", "quickstart.yaml", "--set", "steps=10",
		"--data-dir", "quickstart-data"), "completed")
}

func TestThePythonWheelRunsTheQuickstartAndTheGuidesSweepInJupyter(t *testing.T) {
	user := newPythonUser(t)
	source, err := filepath.Abs("../../sdk/python")
	require.NoError(t, err)
	user.runProgram(".venv/bin/pip", "wheel", "--no-deps", source)
	wheels, _ := filepath.Glob(filepath.Join(user.directory, "*-py3-none-*_*.whl"))
	require.Len(t, wheels, 1)
	user.path = t.TempDir()
	user.runProgram(".venv/bin/pip", "install", "--no-compile", wheels[0]+"[pandas]", "ipykernel", "nbclient")
	user.runQuickstartWithoutGo()

	guide, err := os.ReadFile("../../docs/guides/sweeps.md")
	require.NoError(t, err)
	sweep := string(regexp.MustCompile("(?s)```python\n(.*?)```").FindSubmatch(guide)[1])
	require.LessOrEqual(t, strings.Count(sweep, "\n"), 20)
	output := user.runProgram(".venv/bin/python", "-c", executeCellProgram, sweep+"print(frame.shape)")
	require.Regexp(t, `0\.1 +0\.[12]\d*\n0\.3 +0\.[3-6]\d*\n0\.9 +(0\.9\d*|1\.0*)\n`, output)
	require.Contains(t, output, "(1800, 9)")
}

func TestThePythonPackageInstallsFromAGitURL(t *testing.T) {
	user := newPythonUser(t)
	repository, err := filepath.Abs("../..")
	require.NoError(t, err)
	if _, err := os.Stat(filepath.Join(repository, ".git")); err != nil {
		t.Skipf("the source tree is no Git repository: %v", err)
	}
	user.runProgram(".venv/bin/pip", "install", "git+file://"+repository+"#subdirectory=sdk/python")
	user.runQuickstartWithoutGo()
}
