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

func TestAgentsFileIsReadCorrectlyOrRefused(t *testing.T) {
	for name, contents := range map[string]string{
		"carriage-returns.csv": "job,id\r\r\nbaker,ada\r\r\nsmith,bo\r\r\n",
		"repeated-header.csv":  "id,job\nada,baker\nid,job\nbo,smith\n",
		"unpaired-quotes.tsv":  "id\tjob\nada\t\"baker\nbo\tsmith\"\n",
	} {
		t.Run(name, func(t *testing.T) {
			c := startServers(t, cluster.Config{})
			require.NoError(t, os.WriteFile(filepath.Join(c.directory, name), []byte(contents), 0o600))
			result := c.tryCommand("submit", c.writeScenario("town", object{
				"agents": object{"file": name, "positions": "random", "columns": object{"private": []string{"job"}}},
				"steps":  1, "model": object{"kind": "http", "url": cluster.ModelURL},
			}))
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
