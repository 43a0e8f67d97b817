package bench

import (
	"outstep/internal/cli/scenario"
	"outstep/internal/rpc/api"
)

// ReplaceRun returns a benchmark of another run on the cluster of config, which must come from NewConfig.
func (config Config) ReplaceRun(runName string, loaded *scenario.Scenario) Config {
	config.Target = &clusterTarget{config.Target.(*clusterTarget).client, api.RunReference{ID: runName}, loaded}
	config.RunName, config.Scenario = runName, loaded
	return config
}
