package history

import "testing"

func TestAnUpgradeExemptsOnlyCallsThatTheFirstReleaseLost(t *testing.T) {
	changeKey := func(upgrade Upgrade) func(*History) {
		return func(h *History) { h.Upgrade = upgrade; repeatCall(h, Rejected).KeyHash++ }
	}
	requireViolations(t, defaultLimits, mutations{"lost call": changeKey(Upgrade{Time: 11, HasLostCalls: true})})
	requireViolations(t, defaultLimits, mutations{
		"graceful stop": changeKey(Upgrade{Time: 11}),
		"saved step":    changeKey(Upgrade{Time: 11, HasLostCalls: true, MinStep: 1}),
		"later call":    changeKey(Upgrade{Time: 10, HasLostCalls: true}),
	}, Headers)
}

func TestAnUpgradeExemptsOnlyEarlierCallCounts(t *testing.T) {
	omitCalls := func(upgradeTime Time) func(*History) {
		return func(h *History) { h.Upgrade.Time, h.Statuses[0].Usage.Calls = upgradeTime, 2 }
	}
	requireViolations(t, defaultLimits, mutations{"before": omitCalls(18)})
	requireViolations(t, defaultLimits, mutations{"after": omitCalls(17)}, Accounting)
}
