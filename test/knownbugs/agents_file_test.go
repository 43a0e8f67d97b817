//go:build linux

package knownbugs

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/test/faults/cluster"
)

// submitAgentsFile submits run "town" with a file whose columns are id and job.
func (c *testCluster) submitAgentsFile(name string, contents []byte) commandResult {
	require.NoError(c.t, os.WriteFile(filepath.Join(c.directory, name), contents, 0o600))
	return c.tryCommand("submit", c.writeScenario("town", object{
		"agents": object{"file": name, "positions": "random", "columns": object{"private": []string{"job"}}},
		"steps":  1, "model": object{"kind": "http", "url": cluster.ModelURL},
	}))
}

func TestAgentsFileIsReadCorrectlyOrRefused(t *testing.T) {
	for name, contents := range map[string]string{
		"carriage-returns.csv": "job,id\r\r\nbaker,ada\r\r\nsmith,bo\r\r\n",
		"repeated-header.csv":  "id,job\nada,baker\nid,job\nbo,smith\n",
		"unpaired-quotes.tsv":  "id\tjob\nada\t\"baker\nbo\tsmith\"\n",
	} {
		t.Run(name, func(t *testing.T) {
			c := startServers(t, cluster.Config{})
			result := c.submitAgentsFile(name, []byte(contents))
			var ids []string
			isRefused := result.exitCode == exitBadInput && strings.Contains(result.stderr, name)
			if !isRefused {
				for _, record := range c.exportRecords("town") {
					ids = append(ids, record.ID)
				}
			}
			require.True(t, isRefused || slices.Equal(ids, []string{"ada", "bo"}), "%q", ids)
		})
	}
}

func TestAgentsFileInTwoEncodingsIsRefused(t *testing.T) {
	c := startServers(t, cluster.Config{})
	contents := []byte{0xff, 0xfe}
	for _, character := range []byte("id,job\nada,baker") {
		contents = append(contents, character, 0) // UTF-16
	}
	result := c.submitAgentsFile("agents.csv", append(contents, "\nbo,smith"...))
	require.Equal(t, exitBadInput, result.exitCode, result.stdout+result.stderr)
}
