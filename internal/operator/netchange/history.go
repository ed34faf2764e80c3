package netchange

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/inventory"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// These stand for Waiver.IsPrunedGivenUp and AreFollowersGivenUp in the text of ParseGivenUp.
const prunedKeyword, followersKeyword = "pruned", "followers"

// ErrHistoryAtRisk means that a change removes a validator that may hold one of the last copies of some history.
var ErrHistoryAtRisk = errors.New("the change may lose history")

// Waiver is what an operator accepts for one command. Its zero value accepts nothing.
type Waiver struct {
	// IsForced skips every check of the validators.
	IsForced bool
	// GivenUp is history that no new validator has to hold.
	GivenUp inventory.Ranges
	// IsPrunedGivenUp adds what any new validator prunes. No fixed range names that, because it grows with each block.
	IsPrunedGivenUp bool
	// AreFollowersGivenUp permits a change after which no validator serves some follower.
	AreFollowersGivenUp bool
}

// ParseGivenUp sets what is given up from a list of inventory.ParseRanges, which may also have the items "pruned" and "followers".
func (w *Waiver) ParseGivenUp(text string) (err error) {
	items := strings.Split(text, ",")
	removeKeyword := func(keyword string) (isFound bool) {
		itemCount := len(items)
		items = slices.DeleteFunc(items, func(item string) bool { return strings.EqualFold(strings.TrimSpace(item), keyword) })
		return len(items) < itemCount
	}
	w.IsPrunedGivenUp, w.AreFollowersGivenUp = removeKeyword(prunedKeyword), removeKeyword(followersKeyword)
	w.GivenUp, err = inventory.ParseRanges(strings.Join(items, ","))
	return err
}

// validatorState is the reply of one validator.
type validatorState struct {
	pinapi.ValidatorReadiness
	name string
	// isJoining is set if its identity key is not in the current set.
	isJoining bool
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

// listHolders returns the new validators whose reports count. One that is not current may lack blocks above its head.
func (r Readiness) listHolders() []validatorState {
	return slices.DeleteFunc(slices.Clone(r.validators), func(state validatorState) bool { return !state.Current })
}

// listPrunedByAny returns the meaning of Waiver.IsPrunedGivenUp.
func (r Readiness) listPrunedByAny() (pruned inventory.Ranges) {
	for _, holder := range r.listHolders() {
		pruned = pruned.AddRanges(holder.report.Pruned)
	}
	return pruned
}

// listPossibleHoldings returns what departing may hold and the waiver keeps. It may hold whatever it has neither pruned nor
// given up: an unreachable one anything, and another what is on an unmounted disk.
func (r Readiness) listPossibleHoldings(departing validatorState) inventory.Ranges {
	holdings := inventory.ListAll().RemoveRanges(departing.report.Pruned).RemoveRanges(departing.report.GivenUp).RemoveRanges(r.waiver.GivenUp)
	if r.waiver.IsPrunedGivenUp {
		return holdings.RemoveRanges(r.listPrunedByAny())
	}
	// Two validators that retain equally much prune a block at different times.
	for _, holder := range r.listHolders() {
		for kind, pruned := range departing.report.Pruned {
			if len(pruned) > 0 && departing.RetainedBlocks > 0 && holder.RetainedBlocks >= departing.RetainedBlocks {
				holdings[kind] = holdings[kind].RemoveSet(holder.report.Pruned[kind])
			}
		}
	}
	return holdings
}

// listHistoryAtRisk returns the items of which the change may reduce the copies, and that at most f new validators hold.
// A report is only a claim, so f+1 are needed for an honest holder. A network with fewer copies must still be able to replace a holder.
func (r Readiness) listHistoryAtRisk() inventory.Ranges {
	var copies, addedCopies inventory.Tally
	for _, holder := range r.listHolders() {
		holdings := inventory.ListAll().RemoveRanges(holder.report.ListAbsent())
		copies.AddRanges(holdings, 1)
		if holder.isJoining {
			addedCopies.AddRanges(holdings, 1)
		}
	}
	for _, departing := range r.departing {
		addedCopies.AddRanges(r.listPossibleHoldings(departing), -1)
	}
	return addedCopies.ListBelow(0).IntersectRanges(copies.ListBelow(r.countSafeCopies()))
}

func (r Readiness) countSafeCopies() int { return quorum.ComputeMaxFaulty(len(r.validators)) + 1 }

// projectPruning returns r as it will be once every node with sync.retained_blocks has begun to prune. Before that,
// their reports do not show that some keep less than others, or which of them keep the external blocks.
func (r Readiness) projectPruning() Readiness {
	var maxRetainedBlocks uint64
	for _, state := range slices.Concat(r.validators, r.departing) {
		maxRetainedBlocks = max(maxRetainedBlocks, state.RetainedBlocks)
	}
	r.validators, r.departing = slices.Clone(r.validators), slices.Clone(r.departing)
	for _, states := range [][]validatorState{r.validators, r.departing} {
		for index, state := range states {
			if state.RetainedBlocks > 0 {
				last := protocol.Height(min(maxRetainedBlocks-state.RetainedBlocks+1, math.MaxInt64))
				lastNumbers := [...]protocol.Height{inventory.Payloads: last, inventory.Receipts: last, inventory.Certificates: last, inventory.Branches: 0}
				if !state.ExternalArchive {
					lastNumbers[inventory.Bodies] = 1
				}
				states[index].report.Pruned = state.report.Pruned.AddRanges(inventory.ListUpTo(lastNumbers))
			}
		}
	}
	return r
}

// checkHistory returns an error that wraps ErrHistoryAtRisk, and names the value of --give-up, unless listHistoryAtRisk is empty.
func (r Readiness) checkHistory() error {
	r = r.projectPruning()
	atRisk := r.listHistoryAtRisk()
	if atRisk.IsEmpty() {
		return nil
	}
	var names []string
	for _, departing := range r.departing {
		if r.listPossibleHoldings(departing).IntersectRanges(atRisk).IsEmpty() {
			continue
		}
		name := departing.name
		if departing.Error != "" {
			name += " (unreachable)"
		}
		names = append(names, name)
	}
	unpruned := atRisk.RemoveRanges(r.listPrunedByAny())
	flagValue := unpruned.String()
	if !atRisk.RemoveRanges(unpruned).IsEmpty() {
		flagValue = strings.TrimSuffix(prunedKeyword+","+flagValue, ",")
	}
	return fmt.Errorf("%w: it removes the key of %s, which may hold %s, and the new set will keep fewer copies than %d; "+
		"let more new validators fetch and retain that history, or pass --give-up %s", ErrHistoryAtRisk, strings.Join(names, ", "), atRisk, r.countSafeCopies(), flagValue)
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
