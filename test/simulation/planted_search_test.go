package simulation

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// A planted bug is caught if a seed or a scenario reports its violation. hintsPath records what caught each bug last
// time. A change of the product shifts every execution, so a hint only saves time: if it fails, the search follows.

const (
	hintsPath = "testdata/planted_bug_hints.json"
	// Most bugs fail within initialSeedCount seeds, which cost less than the scenarios.
	initialSeedCount = 30
	maxSeedCount     = 3000
	// scenarioExclusions matches the tests that are no scenario, or are too slow for a search.
	scenarioExclusions = "WithinTimeout|AnyStage|Planted|TestSeeds|IsDeterministic|Digest"
)

var (
	plantBugs   = flag.Bool("plant-bugs", false, "compile and run the simulation once for each planted bug")
	updateHints = flag.Bool("update-hints", false, "with -plant-bugs, write what caught each bug to "+hintsPath)
	searchedBug = flag.String("searched-bug", "", "the planted bug that TestPlantedBugInSeeds looks for")
)

// longSearches limits the concurrent searches of maxSeedCount seeds. Each needs about 400 MB for each thread.
var longSearches = make(chan struct{}, 3)

var failedTestPattern = regexp.MustCompile(`(?m)^--- FAIL: (\w+)`)

// attempt runs the scenarios that match Test, or else seedCount seeds from SeedIndex on.
type attempt struct {
	Test      string `json:"test,omitempty"`
	SeedIndex uint64 `json:"seed_index,omitempty"`
	seedCount uint64
}

func (a attempt) listArguments(bugName string) []string {
	if a.Test != "" {
		return []string{"-test.run", a.Test, "-test.skip", scenarioExclusions, "-test.failfast"}
	}
	return []string{
		"-test.run", "TestPlantedBugInSeeds", "-searched-bug", bugName,
		"-first-seed", fmt.Sprint(a.SeedIndex), "-seed-count", fmt.Sprint(max(a.seedCount, 1)),
	}
}

// listAttempts leaves the scenarios for last if a seed has caught the bug before, since they take minutes.
func listAttempts(hint attempt) []attempt {
	firstSeeds, scenarios := attempt{SeedIndex: 1, seedCount: initialSeedCount}, attempt{Test: "."}
	otherSeeds := attempt{SeedIndex: 1 + initialSeedCount, seedCount: maxSeedCount}
	if hint.SeedIndex > 0 {
		return []attempt{hint, firstSeeds, otherSeeds, scenarios}
	}
	return []attempt{hint, firstSeeds, scenarios, otherSeeds}
}

func buildViolationPattern(violation string) *regexp.Regexp {
	return regexp.MustCompile(`(?:index (\d+): )?seed \d+ at \S+: ` + violation + ".*")
}

func TestPlantedBugsAreCaught(t *testing.T) {
	t.Parallel()
	var mutex sync.Mutex
	hints := map[string]attempt{}
	require.NoError(t, json.Unmarshal(must(os.ReadFile(hintsPath)), &hints))
	if *updateHints {
		t.Cleanup(func() {
			require.NoError(t, os.WriteFile(hintsPath, append(must(json.MarshalIndent(hints, "", "  ")), '\n'), 0o600))
		})
	}
	for _, bug := range plantedBugs {
		attempts := listAttempts(hints[bug.name])
		t.Run(bug.name, func(t *testing.T) {
			binaryPath := compileSimulation(t, plantBug(t, bug.file, bug.original, bug.replacement))
			hint := searchViolation(t, binaryPath, bug.name, buildViolationPattern(bug.violation), attempts)
			if hint != attempts[0] {
				fmt.Printf("NOTICE: the hint of %q was stale; -update-hints saves %+v\n", bug.name, hint)
			}
			mutex.Lock()
			defer mutex.Unlock()
			hints[bug.name] = hint
		})
	}
}

// scriptedBug is a planted bug that the test testName in testPackage must catch.
type scriptedBug struct{ name, file, original, replacement, testPackage, testName string }

// requireBugsFailTheirTests prepends filePrefix to each bug's file, and packagePrefix to its testPackage.
func requireBugsFailTheirTests(t *testing.T, filePrefix, packagePrefix string, bugs []scriptedBug) {
	for _, bug := range bugs {
		t.Run(bug.name, func(t *testing.T) {
			overlayPath := plantBug(t, filePrefix+bug.file, bug.original, bug.replacement)
			command := exec.Command("go", "test", "-vet=off", "-overlay", overlayPath, "-failfast",
				packagePrefix+bug.testPackage, "-run", bug.testName)
			command.Env = append(os.Environ(), "RAPID_SEED=1", "RAPID_NOFAILFILE=true", "RAPID_SHRINKTIME=1ms")
			output, _ := command.CombinedOutput()
			require.Contains(t, string(output), "--- FAIL: "+bug.testName)
		})
	}
}

func compileSimulation(t *testing.T, overlayPath string) (binaryPath string) {
	binaryPath = filepath.Join(t.TempDir(), "simulation.test")
	command := exec.Command("go", "test", "-c", "-vet=off", "-ldflags=-s -w", "-overlay", overlayPath, "-o", binaryPath)
	command.Env = append(os.Environ(), "GOGC=400")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return binaryPath
}

// searchViolation returns the seed or scenario of the first attempt whose output matches pattern.
func searchViolation(t *testing.T, binaryPath, bugName string, pattern *regexp.Regexp, attempts []attempt) attempt {
	var output []byte
	for _, current := range attempts {
		command := exec.Command(binaryPath, current.listArguments(bugName)...)
		if current.seedCount < maxSeedCount {
			command.Env = append(os.Environ(), "GOMAXPROCS=1") // Concurrent seeds would mostly be wasted.
			output, _ = command.CombinedOutput()
		} else {
			longSearches <- struct{}{}
			output, _ = command.CombinedOutput()
			<-longSearches
		}
		match := pattern.FindSubmatch(output)
		if match == nil {
			continue
		}
		t.Logf("%s", match[0])
		if current.Test != "" {
			return attempt{Test: string(failedTestPattern.FindSubmatch(output)[1])}
		}
		seedIndex := must(strconv.ParseUint(string(match[1]), 10, 64))
		_, err := runSeedForBug(bugName, seedIndex)
		require.NoError(t, err, "the seed also fails without the planted bug")
		return attempt{SeedIndex: seedIndex}
	}
	require.FailNow(t, "no seed or scenario caught the bug", "%s", output)
	return attempt{}
}

// TestPlantedBugInSeeds runs in a binary with a planted bug, and fails at the first seed with that bug's violation.
func TestPlantedBugInSeeds(t *testing.T) {
	var pattern *regexp.Regexp
	for _, bug := range plantedBugs {
		if bug.name == *searchedBug {
			pattern = buildViolationPattern(bug.violation)
		}
	}
	if pattern == nil {
		t.Skip("only TestPlantedBugsAreCaught runs it")
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := *firstSeed; index < *firstSeed+*seedCount; index++ {
		group.Go(func() error {
			if t.Failed() {
				return nil
			}
			if _, err := runSeedForBug(*searchedBug, index); err != nil && pattern.MatchString(err.Error()) {
				t.Errorf("index %d: %v", index, err)
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
}

// runSeedForBug selects the kind of seed by the prefix of the bug's name.
func runSeedForBug(bugName string, index uint64) (Result, error) {
	switch kind, _, _ := strings.Cut(bugName, ": "); kind {
	case "idle":
		return Run(firstIdleSeed+index, nil)
	case "last step":
		firstSeeds := []uint64{0, firstCachingSeed, firstIdleSeed}
		return runScript(firstSeeds[index%uint64(len(firstSeeds))]+index, nil, injectLastStepChanges)
	case "membership":
		return Run(firstMembershipSeed+index, nil)
	case "recovery":
		return runVolumeSeed(index)
	case "corruption":
		return Run(firstCorruptionSeed+index, nil)
	case "missing keys":
		return Run(firstMissingKeySeed+index, nil)
	case "missing messages":
		return runMissingMessageSeed(index)
	case "remote":
		return Run(firstRemoteSeed+index, nil)
	case "inputs":
		return Run(firstInputSeed+index, nil)
	case "births":
		return Run(firstBirthSeed+index, nil)
	case "guesses":
		return Run(firstGuessSeed+index, nil)
	case "regions":
		return Run(firstRegionSeed+index, nil)
	default:
		if focus, exists := remoteFocuses[kind]; exists {
			return focus.runSeed(index)
		}
		return Run(index, nil)
	}
}

// plantBug requires that the replacement still applies. Without -plant-bugs, it then skips the test.
func plantBug(t *testing.T, file, original, replacement string) (overlayPath string) {
	path := must(filepath.Abs(filepath.Join("../../internal", file)))
	source := string(must(os.ReadFile(path)))
	require.Equal(t, 1, strings.Count(source, original), "occurrences of %q in %s", original, file)
	if !*plantBugs {
		t.Skip("takes minutes; enable with -plant-bugs")
	}
	t.Parallel()
	source = strings.Replace(source, original, replacement, 1)
	mutantPath, overlayPath := filepath.Join(t.TempDir(), "mutant.go"), filepath.Join(t.TempDir(), "overlay.json")
	overlay := must(json.Marshal(map[string]map[string]string{"Replace": {path: mutantPath}}))
	require.NoError(t, os.WriteFile(mutantPath, []byte(source), 0o600))
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}
