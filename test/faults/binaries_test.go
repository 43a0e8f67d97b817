//go:build linux

package faults

import (
	"archive/zip"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	// fullCheckVariable turns on the long tests. Its value is "full" or "exhaustive"; see listSettings.
	fullCheckVariable = "OUTSTEP_FAULTS"
	// binariesVariable names a directory that keeps the built executables. Those already in it are not rebuilt.
	binariesVariable = "OUTSTEP_FAULTS_BINARIES"

	productPackage      = "outstep/cmd/outstep"
	faultyServerPackage = "outstep/test/faults/cmd/faultyserver"
)

var binaryDirectory string

func TestMain(m *testing.M) {
	binaryDirectory = os.Getenv(binariesVariable)
	if binaryDirectory == "" {
		var err error
		binaryDirectory, err = os.MkdirTemp("", "outstep-binaries")
		if err != nil {
			panic(err)
		}
		defer os.RemoveAll(binaryDirectory)
	}
	m.Run()
}

func skipUnlessFullCheck(t *testing.T) {
	if os.Getenv(fullCheckVariable) == "" {
		t.Skipf("set %s=full to run this test", fullCheckVariable)
	}
}

// substitution replaces text in one source file through go build -overlay. The file on disk is unchanged.
type substitution struct{ packagePath, file, original, replacement string }

// binary is an executable that is built on first use.
type binary struct {
	name, mainPackage string
	substitutions     []substitution
	// commit, unless empty, is built instead of the working tree.
	commit string

	buildOnce  sync.Once
	buildError error
}

var (
	productBinary      = &binary{name: "outstep", mainPackage: productPackage}
	faultyServerBinary = &binary{name: "faultyserver", mainPackage: faultyServerPackage}
	sweepBinary        = &binary{name: "sweep", mainPackage: "outstep/test/sweep"}
	firstReleaseBinary = &binary{name: "outstep-first-release", mainPackage: productPackage, commit: "de8214a"}
	// In clockJumpBinary, the wall clock of each process jumps about twice a second
	// to a pseudorandom offset of up to 13 days in either direction.
	clockJumpBinary = &binary{name: "outstep-clock-jumps", mainPackage: productPackage, substitutions: []substitution{{
		"time", "time.go", "sec, nsec, mono := runtimeNow()\n",
		"sec, nsec, mono := runtimeNow()\n" +
			"sec += (int64(uint64(mono>>29+startNano)*0x9e3779b97f4a7c15>>59) - 16) * 70001\n",
	}}}
)

func (binary *binary) getPath(t testing.TB) string {
	path, err := filepath.Abs(filepath.Join(binaryDirectory, binary.name))
	require.NoError(t, err)
	binary.buildOnce.Do(func() {
		if _, err := os.Stat(path); err != nil {
			binary.buildError = binary.buildExecutable(path, t.TempDir())
		}
	})
	if errors.Is(binary.buildError, errMissingCommit) {
		t.Skip(binary.buildError)
	}
	require.NoError(t, binary.buildError)
	return path
}

var errMissingCommit = errors.New("this test needs git and a clone with the complete history")

func extractCommit(commit, directory string) error {
	if err := exec.Command("git", "cat-file", "-e", commit).Run(); err != nil {
		return fmt.Errorf("%w: commit %s: %w", errMissingCommit, commit, err)
	}
	// In a subdirectory, git archives only that subdirectory.
	archive, err := exec.Command("git", "-C", "../..", "archive", "--format=zip", commit).Output()
	if err != nil {
		return fmt.Errorf("git archive %s: %w", commit, err)
	}
	files, err := zip.NewReader(bytes.NewReader(archive), int64(len(archive)))
	if err != nil {
		return err
	}
	return os.CopyFS(directory, files)
}

// writeOverlay puts the changed sources beside overlayPath.
func (binary *binary) writeOverlay(overlayPath string) error {
	replacements := map[string]string{}
	for index, change := range binary.substitutions {
		directory, err := exec.Command("go", "list", "-f", "{{.Dir}}", change.packagePath).Output()
		if err != nil {
			return fmt.Errorf("go list %s: %w", change.packagePath, err)
		}
		sourcePath := filepath.Join(strings.TrimSpace(string(directory)), change.file)
		source, err := os.ReadFile(cmp.Or(replacements[sourcePath], sourcePath))
		if err != nil {
			return err
		}
		if count := strings.Count(string(source), change.original); count != 1 {
			return fmt.Errorf("%s contains %q %d times, expected once", sourcePath, change.original, count)
		}
		replacements[sourcePath] = filepath.Join(filepath.Dir(overlayPath), fmt.Sprintf("%d.go", index))
		changed := strings.Replace(string(source), change.original, change.replacement, 1)
		if err := os.WriteFile(replacements[sourcePath], []byte(changed), 0o600); err != nil {
			return err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	return errors.Join(err, os.WriteFile(overlayPath, overlay, 0o600))
}

func (binary *binary) buildExecutable(path, overlayDirectory string) error {
	overlayPath := filepath.Join(overlayDirectory, "overlay.json")
	if err := binary.writeOverlay(overlayPath); err != nil {
		return err
	}
	command := exec.Command("go", "build", "-buildvcs=false", "-ldflags=-s",
		"-overlay", overlayPath, "-o", path, binary.mainPackage)
	if binary.commit != "" {
		command.Dir = filepath.Join(overlayDirectory, "source")
		if err := extractCommit(binary.commit, command.Dir); err != nil {
			return err
		}
	}
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("build %s: %w: %s", binary.name, err, output)
	}
	return nil
}
