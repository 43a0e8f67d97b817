package budget

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"

	"outstep/internal/pb"
)

// Group enforces budgets that several runs share.
//
// Invariant: the calls that the latest prepared versions of its ledgers count or reserve, with those of the ended runs,
// are within the budget of calls. All versions go through one log in the order of their preparation, so the saved ones
// obey that too, whichever prefix a successor finds. Each ledger bounds the calls of its own run.
//
// Other totals follow the rule of a run: a call of unknown cost is charged its maximum, or else the mean. In the second
// case, MaxExcessCalls may be in flight at that price, and more only while the budget covers a ceiling for each.
type Group struct {
	name   string
	limits map[string]float64
	// names lists the keys of limits in order, and totals has the sum of the members' parts for each.
	names  []string
	totals []groupTotal
	// endedUsage is what the runs that are no members have spent.
	endedUsage map[string]float64
	// These are sums over the members.
	committedCount int64
	inFlightCount  int
}

type groupTotal struct{ spent, margin float64 }

// groupPart is what one ledger has added to the sums of its Group.
type groupPart struct {
	group          *Group
	totals         []groupTotal
	maxCosts       []float64
	committedCount int64
	inFlightCount  int
	// unreportedName, unless empty, has a budget that the run's responses never mention.
	unreportedName string
}

// maxSilentCallCount responses of a run may lack a name with a group budget before the first has it.
const maxSilentCallCount = 256

// NewGroup returns a group without budgets or members.
func NewGroup(name string) *Group { return &Group{name: name, endedUsage: map[string]float64{}} }

// SetLimits replaces the budgets. Ledger.SetModel and Ledger.UpdateGroup must follow for each member.
func (group *Group) SetLimits(limits map[string]float64, members []*Ledger) {
	group.limits, group.names = limits, slices.Sorted(maps.Keys(limits))
	group.totals, group.inFlightCount = make([]groupTotal, len(limits)), 0
	for _, ledger := range members {
		ledger.groupPart = groupPart{group: group, committedCount: ledger.groupPart.committedCount}
	}
}

// HasLimits reports whether the group has a budget.
func (group *Group) HasLimits() bool { return len(group.names) > 0 }

// AddEndedUsage adds factor times usage to what the runs that are no members have spent.
func (group *Group) AddEndedUsage(usage map[string]float64, factor float64) {
	for name, amount := range usage {
		group.endedUsage[name] += factor * amount
	}
}

// GetEndedUsage returns a read-only map.
func (group *Group) GetEndedUsage() map[string]float64 { return group.endedUsage }

// ListRemainders returns the part of each budget that is neither spent nor reserved, nor at risk from calls in flight.
func (group *Group) ListRemainders() map[string]float64 {
	remainders := map[string]float64{}
	for index, name := range group.names {
		used := group.totals[index].spent + group.totals[index].margin
		if name == pb.CallsUsage {
			used = max(used, float64(group.committedCount))
		}
		remainders[name] = max(0, group.limits[name]-group.endedUsage[name]-used)
	}
	return remainders
}

// JoinGroup directly follows the creation of the ledger.
func (ledger *Ledger) JoinGroup(group *Group) {
	ledger.groupPart.group = group
	ledger.commitCalls(ledger.totals)
}

// LeaveGroup removes the ledger's part. The caller adds what the run has spent with Group.AddEndedUsage.
func (ledger *Ledger) LeaveGroup() {
	part := &ledger.groupPart
	part.addTotals(-1)
	part.group.committedCount -= part.committedCount
	*part = groupPart{}
}

// commitCalls takes each prepared version.
func (ledger *Ledger) commitCalls(version *pb.Ledger) {
	if part := &ledger.groupPart; part.group != nil {
		rerunCount := int64(ledger.entry.GetReruns().ComputeTotal(pb.CallsUsage))
		count := version.GetCalls() + version.GetReservedCalls() + rerunCount
		part.group.committedCount += count - part.committedCount
		part.committedCount = count
	}
}

// limitByGroup returns the part of size that the next version may reserve.
func (ledger *Ledger) limitByGroup(size int64) int64 {
	part := &ledger.groupPart
	if !part.hasLimits() || part.group.limits[pb.CallsUsage] == 0 {
		return size
	}
	othersCount := part.group.endedUsage[pb.CallsUsage] + float64(part.group.committedCount-part.committedCount)
	remainder := part.group.limits[pb.CallsUsage] - othersCount - ledger.computeSpending(pb.CallsUsage).EstimateTotal()
	return int64(min(float64(size), max(0, math.Floor(remainder))))
}

func (part *groupPart) hasLimits() bool { return part.group != nil && len(part.group.names) > 0 }

func (part *groupPart) listNames() []string {
	if part.group == nil {
		return nil
	}
	return part.group.names
}

func (part *groupPart) addTotals(sign int) {
	part.group.inFlightCount += sign * part.inFlightCount
	for index, total := range part.totals {
		part.group.totals[index].spent += float64(sign) * total.spent
		part.group.totals[index].margin += float64(sign) * total.margin
	}
}

// UpdateGroup follows each change of the run's spending, before any member's next AdmitsCall.
func (ledger *Ledger) UpdateGroup(inFlightCount int) {
	part := &ledger.groupPart
	if !part.hasLimits() {
		return
	}
	part.addTotals(-1)
	part.totals, part.maxCosts = part.totals[:0], part.maxCosts[:0]
	part.inFlightCount, part.unreportedName = inFlightCount, ""
	for _, name := range part.group.names {
		spending := ledger.computeSpending(name)
		total := groupTotal{spent: spending.EstimateTotal()}
		if name != pb.CallsUsage && spending.MaxCost == 0 {
			ceiling := ledger.entry.GetSpec().GetModel().ComputeCostCeiling(spending)
			total.margin = float64(inFlightCount) * (ceiling - spending.GetUnknownCost())
		}
		responseCount := ledger.progress.CountRecordedCalls() - ledger.baseline.responseCount
		if !spending.IsReported && responseCount >= maxSilentCallCount {
			part.unreportedName = name
		}
		part.totals, part.maxCosts = append(part.totals, total), append(part.maxCosts, spending.MaxCost)
	}
	part.addTotals(1)
}

// findBlockingLimit returns the index of a budget that admits no call of the run, or -1.
func (part *groupPart) findBlockingLimit() int {
	for index, maxCost := range part.maxCosts {
		group := part.group
		name, total := group.names[index], group.totals[index]
		spent := total.spent + group.endedUsage[name]
		if group.inFlightCount >= pb.MaxExcessCalls {
			spent += total.margin
		}
		if (pb.Spending{Name: name, Limit: group.limits[name], MaxCost: maxCost}).IsExhaustedAt(spent) {
			return index
		}
	}
	return -1
}

// IsAdmittedByGroup reports whether the budgets of the run's group allow a call.
func (ledger *Ledger) IsAdmittedByGroup() bool {
	part := &ledger.groupPart
	return len(part.maxCosts) == 0 || part.unreportedName == "" && part.findBlockingLimit() < 0
}

// DescribeGroupExhaustion returns "" unless a budget of the group blocks the run, with no call in flight.
func (ledger *Ledger) DescribeGroupExhaustion() string {
	part := &ledger.groupPart
	index := part.findBlockingLimit()
	if index < 0 || part.group.inFlightCount > 0 {
		return ""
	}
	formatAmount := func(amount float64) string { return strconv.FormatFloat(amount, 'f', -1, 64) }
	group, name := part.group, part.group.names[index]
	return fmt.Sprintf("the budget of group %q for %s is reached: %s of %s; raise it with `outstep group set`",
		group.name, name, formatAmount(group.totals[index].spent+group.endedUsage[name]),
		formatAmount(group.limits[name]))
}

// DescribeUnreportedGroupName returns "" unless the run's responses lack a name that has a group budget.
func (ledger *Ledger) DescribeUnreportedGroupName() string {
	part := &ledger.groupPart
	if part.unreportedName == "" {
		return ""
	}
	return fmt.Sprintf("the budget of group %q for %s cannot be enforced: no response has reported %[2]q in its "+
		"usage; make the model report it, even when it is 0", part.group.name, part.unreportedName)
}
