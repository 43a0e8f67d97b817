// Package e2e tests the documented behavior of outstep on real processes,
// through the command line, the HTTP API and the model protocol only.
package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"outstep/internal/cli"
)

// mainVariable makes the test binary act as outstep, so that every child
// process shares the test's build flags, such as -race.
const mainVariable = "OUTSTEP_TEST_MAIN"

// sharedDirectory holds files that outlive a single test.
var sharedDirectory string

func TestMain(m *testing.M) {
	if os.Getenv(mainVariable) != "" {
		os.Exit(cli.Main(os.Args[1:]))
	}
	var err error
	sharedDirectory, err = os.MkdirTemp("", "outstep-e2e-")
	if err != nil {
		panic(err)
	}
	raceLogPrefix := filepath.Join(sharedDirectory, "race")
	os.Setenv("GORACE", "atexit_sleep_ms=0 log_path="+raceLogPrefix)
	os.Setenv(mainVariable, "1")
	os.Unsetenv("OUTSTEP_TOKEN")
	os.Unsetenv("OUTSTEP_SERVERS")

	exitStatus := m.Run()
	stopSharedClusters()
	raceLogs, _ := filepath.Glob(raceLogPrefix + ".*")
	for _, path := range raceLogs {
		report, _ := os.ReadFile(path)
		fmt.Printf("FAIL: data race in a child process:\n%s", report)
		exitStatus = 1
	}
	for _, line := range listSurvivedPanics(filepath.Join(sharedDirectory, "cluster*")) {
		fmt.Println("panic: a server of a shared cluster", line)
		exitStatus = 1
	}
	os.RemoveAll(sharedDirectory)
	os.Exit(exitStatus)
}
