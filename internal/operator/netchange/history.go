package netchange

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/inventory"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

// prunedKeyword stands for Waiver.IsPrunedGivenUp in the text of ParseGivenUp.
const prunedKeyword = "pruned"

// ErrHistoryAtRisk means that a change removes a validator that may hold the last copy of some history.
var ErrHistoryAtRisk = errors.New("the change may lose history")

// Waiver is what an operator accepts for one command. Its zero value accepts nothing.
type Waiver struct {
	// IsForced skips every check of the validators.
	IsForced bool
	// GivenUp is history that no new validator has to hold.
	GivenUp inventory.Ranges
	// IsPrunedGivenUp adds what all current new validators prune. No fixed range names that, because it grows with each block.
	IsPrunedGivenUp bool
}

// ParseGivenUp sets the given-up history from a list of inventory.ParseRanges, which may also have the item "pruned".
func (w *Waiver) ParseGivenUp(text string) (err error) {
	items := strings.Split(text, ",")
	isKeyword := func(item string) bool { return strings.EqualFold(strings.TrimSpace(item), prunedKeyword) }
	w.IsPrunedGivenUp = slices.ContainsFunc(items, isKeyword)
	w.GivenUp, err = inventory.ParseRanges(strings.Join(slices.DeleteFunc(items, isKeyword), ","))
	return err
}

// validatorState is the reply of one validator.
type validatorState struct {
	pinapi.ValidatorReadiness
	name string
	// report is empty if the validator is unreachable.
	report inventory.Report
}

// parseState treats a validator with an invalid report as unreachable.
func parseState(validator protocol.NamedValidator, reply pinapi.ValidatorReadiness) validatorState {
	report, err := inventory.ParseReport(reply.History)
	if err != nil {
		return validatorState{ValidatorReadiness: pinapi.ValidatorReadiness{Error: "invalid report of its history: " + err.Error()}, name: validator.Name}
	}
	return validatorState{ValidatorReadiness: reply, name: validator.Name, report: report}
}

// listHistoryAtRisk returns the items that departing may hold, that no current new validator holds, and that the waiver does not give up.
// departing may hold whatever it has neither pruned nor given up: an unreachable one anything, and another what is on an unmounted disk.
func (r Readiness) listHistoryAtRisk(departing validatorState) inventory.Ranges {
	atRisk := inventory.ListAll().RemoveRanges(departing.report.Pruned).RemoveRanges(departing.report.GivenUp).RemoveRanges(r.waiver.GivenUp)
	for _, holder := range r.listHolders() {
		atRisk = atRisk.IntersectRanges(holder.report.ListAbsent())
		// Two validators that retain equally much prune a block at different times.
		for kind, pruned := range departing.report.Pruned {
			if len(pruned) > 0 && departing.RetainedBlocks > 0 && holder.RetainedBlocks >= departing.RetainedBlocks {
				atRisk[kind] = atRisk[kind].RemoveSet(holder.report.Pruned[kind])
			}
		}
	}
	if r.waiver.IsPrunedGivenUp {
		return atRisk.RemoveRanges(r.listPrunedByAll())
	}
	return atRisk
}

// listHolders returns the new validators whose reports count. One that is not current may lack blocks above its head.
func (r Readiness) listHolders() []validatorState {
	return slices.DeleteFunc(slices.Clone(r.validators), func(state validatorState) bool { return !state.Current })
}

func (r Readiness) listPrunedByAll() inventory.Ranges {
	pruned := inventory.ListAll()
	for _, holder := range r.listHolders() {
		pruned = pruned.IntersectRanges(holder.report.Pruned)
	}
	return pruned
}

// checkHistory returns an error that wraps ErrHistoryAtRisk unless the new validators hold all that the departing ones may hold.
func (r Readiness) checkHistory() error {
	var (
		atRisk inventory.Ranges
		names  []string
	)
	for _, departing := range r.departing {
		ranges := r.listHistoryAtRisk(departing)
		if ranges.IsEmpty() {
			continue
		}
		name := departing.name
		if departing.Error != "" {
			name += " (unreachable)"
		}
		atRisk, names = atRisk.AddRanges(ranges), append(names, name)
	}
	if atRisk.IsEmpty() {
		return nil
	}
	unpruned := atRisk.RemoveRanges(r.listPrunedByAll())
	flagValue := unpruned.String()
	if !atRisk.RemoveRanges(unpruned).IsEmpty() {
		flagValue = strings.TrimSuffix(prunedKeyword+","+flagValue, ",")
	}
	return fmt.Errorf("%w: no current validator of the new set holds %s, and the change removes the key of a possible holder: %s; "+
		"let a new validator fetch that history, or pass --give-up %s", ErrHistoryAtRisk, atRisk, strings.Join(names, ", "), flagValue)
}

// GiveUpHistory makes the node stop waiting for the items of ranges that it is missing, and returns those.
// With an error that wraps errkind.ErrInvalid, it lists what the node is missing.
func (o *Operator) GiveUpHistory(ctx context.Context, ranges inventory.Ranges) (inventory.Ranges, error) {
	status, err := o.client.GetStatus(ctx)
	if err != nil {
		return inventory.Ranges{}, err
	}
	report, err := inventory.ParseReport(status.Sync.History)
	if err != nil {
		return inventory.Ranges{}, fmt.Errorf("read the history in pin_getStatus: %w", err)
	}
	added := ranges.IntersectRanges(report.Missing.AddRanges(report.GivenUp))
	switch {
	case added.IsEmpty() && report.Missing.IsEmpty():
		return added, errkind.Invalidf("nothing is given up: the node is missing no history")
	case added.IsEmpty():
		return added, errkind.Invalidf("nothing is given up: name some of the ranges that the node is missing, which are %s", report.Missing)
	}
	file := inventory.NewGivenUpFile(o.config.DataDirectory)
	earlier, err := file.ReadRanges()
	if err != nil && !errors.Is(err, errkind.ErrCorrupt) { // The node counts nothing of a damaged file as given up.
		return inventory.Ranges{}, err
	}
	return added, file.WriteRanges(earlier.AddRanges(added))
}
