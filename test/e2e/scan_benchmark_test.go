package e2e

import (
	"bytes"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/analysis/stub"
	"outstep/internal/cli/localcluster"
	"outstep/test/fixtures/loopback"
)

// BenchmarkReadCommands times whole commands on completed runs, every record of which it has checked.
func BenchmarkReadCommands(b *testing.B) {
	binary, err := os.Executable()
	require.NoError(b, err)
	for name, scenario := range map[string]string{
		"town":    "town.yaml --set steps=30",
		"large":   "town.yaml --set steps=3 --set model.stub.record_bytes=32768",
		"nearest": "town.yaml --set steps=3 --set radius=300000 --set max_neighbors=8",
		"long":    "town.yaml --set steps=5000 --set agents.generate.count=300",
		"daily":   "daily.yaml --set steps=288",
		"asleep":  "scale/asleep.yaml --set steps=5000 --set model.stub.sleep.steps=100",
	} {
		b.Run(name, func(b *testing.B) {
			cluster, err := localcluster.Start(b.Context(), localcluster.Config{
				Directory: b.TempDir(), WorkerCount: 2, SlotCount: 512,
			})
			require.NoError(b, err)
			defer cluster.Kill()
			model := loopback.NewServer(stub.NewHandlers(stub.Options{})[0])
			defer model.Close()
			runCommand := func(b *testing.B, output io.Writer, line string) {
				servers := strings.Join(cluster.GetServerAddresses(), ",")
				var messages bytes.Buffer
				command := exec.Command(binary, append(strings.Fields(line), "--servers", servers)...)
				command.Stdout, command.Stderr = output, &messages
				require.NoError(b, command.Run(), "%s", &messages)
			}
			runCommand(b, nil, "submit ../../examples/"+scenario+" --run-id r --set model.url="+model.URL)
			runCommand(b, nil, "wait r")
			runCommand(b, nil, "verify r --rerun")
			var ids strings.Builder
			runCommand(b, &ids, "export r --steps 0 --fields id")
			id := parseJSONLines[struct{ ID string }](b, ids.String())[77].ID
			for name, line := range map[string]string{
				"export": "export r", "verify": "verify r", "rerun": "verify r --rerun",
				"export-agent": "export r --agent " + id, "input": "input r " + id + " 3",
			} {
				b.Run(name, func(b *testing.B) {
					for b.Loop() {
						runCommand(b, nil, line)
					}
				})
			}
		})
	}
}
