package main

import (
	"context"
	"fmt"
	"math/big"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/spf13/cobra"

	"github.com/pinchain/pinchain/internal/lend"
)

func (s *lendSession) printOperations(ctx context.Context, _ []string) error {
	operations, err := s.reader.ListOperations(ctx)
	if err != nil {
		return err
	}
	var rows [][]any
	for _, operation := range operations {
		description := lend.DescribeCall(operation.Input)
		if vault, isFound := operation.FindAddressArgument("openVault"); isFound {
			// The sender chose that address, so a failed read must not hide the list.
			if holder, err := s.reader.GetInitialHolder(ctx, vault); err == nil {
				description += " initialHolder=" + holder.Hex()
			}
		}
		rows = append(rows, []any{
			fmt.Sprintf("%x", operation.GetID()), operation.Sender, formatUnixTime(operation.ReadyAt), formatUnixTime(operation.ExpiresAt), description,
		})
	}
	return s.printTable("operations", []string{"OPERATION ID", "SENDER", "READY", "EXPIRES", "CALL"}, rows)
}

func formatUnixTime(seconds *big.Int) string {
	return time.Unix(seconds.Int64(), 0).UTC().Format(time.RFC3339)
}

func (s *lendSession) cancelOperation(ctx context.Context, args []string) (*types.Receipt, error) {
	var id common.Hash
	if err := id.UnmarshalText([]byte("0x" + strings.TrimPrefix(strings.ToLower(strings.TrimSpace(args[0])), "0x"))); err != nil {
		return nil, fmt.Errorf("invalid operation id %q: expected 64 hex digits from `pinchain lend operations`", args[0])
	}
	return s.client.CancelOperation(ctx, id)
}

// addSafeFlag lets each of verbs print its transactions instead of sending them.
func (s *lendSession) addSafeFlag(verbs []*cobra.Command) []*cobra.Command {
	for _, verb := range verbs {
		verb.Flags().StringVar(&s.safe, "safe", "", "ACCOUNT that has the role: print its unsigned transactions as a batch file for a Safe. The signing account pays only for verified reads and new code")
		runVerb := verb.RunE
		verb.RunE = func(command *cobra.Command, args []string) error {
			if err := runVerb(command, args); err != nil || s.safe == "" || len(s.client.Proposal.Calls) == 0 {
				return err
			}
			return s.printProposal()
		}
	}
	return verbs
}

// createProposal returns nil without --safe.
func (s *lendSession) createProposal() (*lend.Proposal, error) {
	if s.safe == "" {
		return nil, nil
	}
	sender, err := s.parseAccount(s.safe)
	if err != nil {
		return nil, fmt.Errorf("--safe: %w", err)
	}
	return &lend.Proposal{Sender: sender}, nil
}

func (s *lendSession) printProposal() error {
	proposal := s.client.Proposal
	s.printLine("Nothing was sent. %s must send these calls:", proposal.Sender)
	for _, call := range proposal.Calls {
		s.printLine("  %s", lend.DescribeCall(call.Data))
	}
	file, err := proposal.EncodeBatchFile(s.node.Verifier().Signer().ChainID().Uint64(), s.command.CommandPath())
	if err == nil {
		_, err = fmt.Fprintf(s.command.OutOrStdout(), "%s\n", file)
	}
	return err
}
