package netchange

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// DescribeEpoch returns the current epoch as text for a terminal.
func (o *Operator) DescribeEpoch() string {
	network := o.Network
	rows := []string{o.describeNetwork(), fmt.Sprintf("Epoch\t%d, from block %d", network.Epoch(), network.GetFirstHeight())}
	if network.Epoch() > 0 {
		rows = append(rows, "Change hash\t"+network.ParentCheckpoint.ChangeHash.Hex())
	}
	rows = append(rows, o.describeSettings(network.GetRulesVersion(), network.Limits, len(o.Validators))...)
	rows = append(rows, "", "Index\tName\tAddress\tIdentity key")
	for index, validator := range o.Validators {
		rows = append(rows, fmt.Sprintf("%d\t%s\t%s\t%s", index, validator.Name, validator.Address, validator.IdentityKey))
	}
	return alignColumns(rows)
}

// DescribeChange returns every signed value of a valid change that differs from the current epoch, in full, and
// names all others.
func (o *Operator) DescribeChange(change *protocol.NetworkChange) string {
	rows := []string{o.describeNetwork(), describeValue("Epoch", o.Network.Epoch(), change.Epoch)}
	rows = append(append(rows, o.describeSettings(change.RulesVersion, change.Limits, len(change.Validators))...), "")
	for index, validator := range change.Validators {
		rows = append(rows, o.describeValidator(index, validator)...)
	}
	for _, validator := range o.Validators {
		if findByName(change.Validators, validator.Name) == nil {
			rows = append(rows, fmt.Sprintf("-\t%s\tREMOVED", validator.Name))
		}
	}
	return alignColumns(append(rows, "", "Expires\t"+change.FormatExpiry(), "Change hash\t"+change.Hash().Hex()))
}

// DescribeValidators returns the state of each validator that is not ready, and the count of the others.
func (r Readiness) DescribeValidators() string {
	count := len(r.validators)
	rows := []string{fmt.Sprintf("Ready\t%d of %d validators; the quorum is %d", r.CountReady(), count, quorum.ComputeQuorum(count))}
	for index, validator := range r.change.Validators {
		if problem := r.describeProblem(index); problem != "" {
			rows = append(rows, fmt.Sprintf("Not ready\t%s: %s", validator.Name, problem))
		}
	}
	return alignColumns(rows)
}

func (o *Operator) describeNetwork() string {
	return fmt.Sprintf("Network\tchain ID %d, genesis hash %s", o.Network.ChainID, o.Network.GenesisHash)
}

func (o *Operator) describeSettings(rulesVersion uint32, limits protocol.BlockLimits, validatorCount int) []string {
	describeSize := func(count int) string {
		return fmt.Sprintf("%d, of which %d may be faulty", count, quorum.ComputeMaxFaulty(count))
	}
	current, next := o.Network.Limits.FillDefaults(o.Network.GetRulesVersion()), limits.FillDefaults(rulesVersion)
	rows := []string{
		describeValue("Rules version", o.Network.GetRulesVersion(), rulesVersion),
		describeValue("Gas limit", current.Gas, next.Gas),
		describeValue("Transaction count", current.TransactionCount, next.TransactionCount),
		describeValue("Transaction bytes", current.TransactionBytes, next.TransactionBytes),
	}
	addRow := func(label string, currentValue, nextValue uint64, unit string) {
		formatValue := func(value uint64) string {
			if value == 0 {
				return "no limit of the epoch"
			}
			return fmt.Sprintf("%d %s", value, unit)
		}
		if nextValue != 0 {
			rows = append(rows, describeValue(label, formatValue(currentValue), formatValue(nextValue)))
		}
	}
	addRow("Block interval", current.BlockIntervalMilliseconds, next.BlockIntervalMilliseconds, "ms")
	addRow("Window", current.WindowMilliseconds, next.WindowMilliseconds, "ms")
	addRow("Total work rate", current.TotalWorkRate, next.TotalWorkRate, "per ms")
	addRow("Serial work rate", current.SerialWorkRate, next.SerialWorkRate, "per ms")
	addRow("Stored byte rate", current.ByteRate, next.ByteRate, "per ms")
	return append(rows, describeValue("Validators", describeSize(len(o.Validators)), describeSize(validatorCount)))
}

func (o *Operator) describeValidator(index int, validator protocol.NamedValidator) []string {
	current, label := findByName(o.Validators, validator.Name), "CHANGED"
	if current == nil {
		current, label = &protocol.NamedValidator{}, "ADDED"
	}
	var details []string
	if validator.Address != current.Address {
		details = append(details, "\t\t  address "+validator.Address)
	}
	if validator.Member != current.Member || !slices.Equal(validator.IdentityKey, current.IdentityKey) {
		details = append(details, fmt.Sprintf("\t\t  identity_key %s", validator.IdentityKey), fmt.Sprintf("\t\t  bls_public_key %#x", validator.PublicKey[:]))
		if epoch := o.findLastUse(validator.Validator); epoch != nil {
			details = append(details, fmt.Sprintf("\t\t  REUSED: a validator of epoch %d had this key", epoch.Epoch()))
		}
	}
	if len(details) == 0 {
		label = "unchanged, at " + validator.Address
	}
	return append([]string{fmt.Sprintf("%d\t%s\t%s", index, validator.Name, label)}, details...)
}

// findLastUse returns the last epoch that has one of the keys of validator, or nil. A retired key may have leaked.
func (o *Operator) findLastUse(validator protocol.Validator) *protocol.Network {
	sharesKey := func(other protocol.Validator) bool {
		return other.PublicKey == validator.PublicKey || slices.Equal(other.IdentityKey, validator.IdentityKey)
	}
	for _, epoch := range slices.Backward(o.Network.Epochs.List()[:o.Network.Epoch()+1]) {
		if slices.ContainsFunc(epoch.Validators, sharesKey) {
			return epoch
		}
	}
	return nil
}

func findByName(validators []protocol.NamedValidator, name string) *protocol.NamedValidator {
	if index := slices.IndexFunc(validators, func(validator protocol.NamedValidator) bool { return validator.Name == name }); index >= 0 {
		return &validators[index]
	}
	return nil
}

func describeValue[Value cmp.Ordered](label string, current, next Value) string {
	if next == current {
		return fmt.Sprintf("%s\t%v", label, next)
	}
	return fmt.Sprintf("%s\t%v (CHANGED from %v)", label, next, current)
}

// alignColumns joins rows of tab-separated cells.
func alignColumns(rows []string) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, strings.Join(rows, "\n"))
	_ = table.Flush() // A strings.Builder does not fail.
	return text.String()
}
