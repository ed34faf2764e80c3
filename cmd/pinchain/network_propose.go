package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pinchain/pinchain/internal/operator/netchange"
	"github.com/pinchain/pinchain/internal/protocol"
)

type proposeFlags struct {
	edits                    netchange.Edits
	addedPaths, replacements []string
	validFor                 time.Duration
}

func newProposeCommand() *cobra.Command {
	var p proposeFlags
	command := newNetworkCommand("propose CHANGE_FILE", "Write a change of validators, limits or rules version, and serve its new validators", p.proposeChange)
	command.Example = "  pinchain network propose change.json --replace alice=alice-new.json --add erin.json --remove dave"
	flags := command.Flags()
	flags.StringArrayVar(&p.addedPaths, "add", nil, "validator file of a new validator; repeatable")
	flags.StringSliceVar(&p.edits.Removed, "remove", nil, "name of a validator to remove; repeatable")
	flags.StringArrayVar(&p.replacements, "replace", nil, "NAME=VALIDATOR_FILE: the new key, name and address of a validator; repeatable")
	addLimitFlags(flags, &p.edits.Limits, "unchanged")
	flags.Uint32Var(&p.edits.RulesVersion, "rules-version", 0, "rules version to activate (default: unchanged)")
	flags.DurationVar(&p.validFor, "valid-for", 0, "time after which the change and its signatures expire, or 0 for never (default: 720h from rules version 3 on)")
	return command
}

func (p *proposeFlags) proposeChange(command *cobra.Command, operator *netchange.Operator, args []string) (err error) {
	if err = rejectZeroFlags(command.Flags(), "valid-for"); err == nil {
		err = p.readValidatorFiles(operator)
	}
	if err != nil {
		return err
	}
	if !command.Flags().Changed("valid-for") {
		p.validFor = operator.GetDefaultValidity()
	}
	if p.edits.ExpiresAt, err = operator.ComputeExpiry(command.Context(), p.validFor); err != nil {
		return err
	}
	change, err := operator.ProposeChange(p.edits)
	if err == nil {
		err = operator.WriteChangeFile(args[0], change)
	}
	if err != nil {
		return err
	}
	fmt.Fprint(command.OutOrStdout(), operator.DescribeChange(change))
	_, err = printReadiness(command, operator, change, netchange.Waiver{})
	return err
}

func (p *proposeFlags) readValidatorFiles(operator *netchange.Operator) (err error) {
	p.edits.Added, p.edits.Replaced = make([]protocol.NamedValidator, len(p.addedPaths)), make(map[string]protocol.NamedValidator)
	for index, path := range p.addedPaths {
		if p.edits.Added[index], err = operator.ReadValidatorFile(path); err != nil {
			return fmt.Errorf("--add: %w", err)
		}
	}
	for _, replacement := range p.replacements {
		name, path, hasPath := strings.Cut(replacement, "=")
		if _, isRepeated := p.edits.Replaced[name]; isRepeated || !hasPath {
			return fmt.Errorf("--replace is %q, expected NAME=VALIDATOR_FILE once for each name", replacement)
		}
		if p.edits.Replaced[name], err = operator.ReadValidatorFile(path); err != nil {
			return fmt.Errorf("--replace: %w", err)
		}
	}
	return nil
}
