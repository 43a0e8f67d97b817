package e2e

import "testing"

func TestSubmitCheckRefusesAKeyInTheModelURLOfANewRun(t *testing.T) {
	t.Parallel()
	path := startModel(t, respondWithChecksum).writeScenario(t, 1, buildAgentLines(1)...)
	const override = "--set=model.url=http://127.0.0.1:1/sk-0a1b2c3d4e5f60718293"
	startOutstep(t, "submit", path, "--check", override).requireExit(2, "has a key in its host or path")
	runOutstep(t, "submit", path, "--check", "--existing", override)
}
