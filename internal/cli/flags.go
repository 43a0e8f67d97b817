package cli

import (
	"net"
	"strconv"

	"github.com/spf13/cobra"

	"outstep/internal/cli/scenario"
)

// scenarioFlags holds the flags of every command that reads a scenario file.
type scenarioFlags struct {
	overrides []string
	// latestRevisionError, unless nil, is why the loaded scenario suits only a run with an earlier revision.
	latestRevisionError error
}

func (flags *scenarioFlags) register(command *cobra.Command) {
	command.Flags().StringArrayVar(&flags.overrides, "set", nil,
		"override a scenario setting with `KEY=VALUE`, such as model.timeout=5s (repeatable)")
	command.ValidArgsFunction = cobra.FixedCompletions([]string{"yaml", "yml", "json"},
		cobra.ShellCompDirectiveFilterFileExt)
}

func (flags *scenarioFlags) loadScenario(path string) (*scenario.Scenario, error) {
	input, err := scenario.ReadInput(path)
	if err != nil {
		return nil, inputError{err}
	}
	return flags.parseScenario(input)
}

func (flags *scenarioFlags) parseScenario(input scenario.Input) (*scenario.Scenario, error) {
	loaded, err := input.Parse(flags.overrides...)
	if earlier := input.ParseWithEarlierRevision(err, flags.overrides...); earlier != nil {
		flags.latestRevisionError = inputError{err}
		return earlier, nil
	}
	if err != nil {
		return nil, inputError{err}
	}
	return loaded, nil
}

func addJSONFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("json", false, "print JSON instead of text")
}

func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

// checkRange returns an input error unless minimum <= value <= maximum.
func checkRange(flag string, value, minimum, maximum int) error {
	if value < minimum || value > maximum {
		return newInputError("--%s must be between %d and %d, got %d", flag, minimum, maximum, value)
	}
	return nil
}

// checkAddresses returns an input error unless every address has the form HOST:PORT.
func checkAddresses(flag string, addresses ...string) error {
	if len(addresses) == 0 {
		return newInputError("--%s: expected at least one HOST:PORT", flag)
	}
	for _, address := range addresses {
		_, port, _ := net.SplitHostPort(address) // port is empty after an error
		if _, err := strconv.ParseUint(port, 10, 16); err != nil {
			return newInputError("--%s: expected HOST:PORT, got %q", flag, address)
		}
	}
	return nil
}
