package dashboard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/rpc/api"
)

func TestTheDashboardShowsGroupsOnceTheClusterHasAny(t *testing.T) {
	t.Parallel()
	page, town := openHeldRun(t)
	require.Empty(t, page.getText("#group"))
	change := api.GroupChange{Weight: new(2.0), Budget: map[string]*float64{"calls": new(5000.0)}}
	require.NoError(t, town.client.SetGroup(t.Context(), "team-a", change))
	town.submitRun("study", agents[:1], "group=team-a", "priority=7")
	town.openPage(page, "?run=study")
	page.waitForText("#group", "Priority 7 in group team-a · weight 2 · 0 running calls · 5 of 5,000 calls spent")
	page.waitForValue(`[...document.querySelectorAll("optgroup")].map((list) => list.label + ":" + list.textContent)`,
		"default:demo,team-a:study")
	require.Equal(t, "study", page.evaluateScript(t, formatQuery("#runs")+".value"))
}
