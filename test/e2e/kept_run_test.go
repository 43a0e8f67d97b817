package e2e

import "testing"

func TestDeleteAcceptsAKeptIDUnlessItsRunIsListed(t *testing.T) {
	t.Parallel()
	listed, _, _ := startEffectsRun(t)
	uid := parseJSON[map[string]any](t, listed.fetchBody(""))["uid"].(string)
	listed.cluster.startCommand(t, "delete", "kept-"+uid, "--yes").requireExit(1, "does not exist")
	listed.runCommand("delete", "--yes")
	listed.cluster.startCommand(t, "delete", "kept-"+uid, "--yes").requireExit(0, "")
}
