package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/spf13/cobra"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/locate"
)

func (s *lendSession) newFindVerb() *cobra.Command {
	var blockCount uint32
	verb := s.newQueryVerb("find [TXID|OUTPUT|EXTERNAL_ADDRESS|ACCOUNT]", "Tell where a deposit is, from its external block to its credit",
		func(ctx context.Context, args []string) error { return s.findOutputs(ctx, args, blockCount) })
	s.addExternalPeerFlag(verb.Flags())
	verb.Flags().Uint32Var(&blockCount, "blocks", 144, "number of the last external blocks to scan; 0 asks only the node")
	return markLongRunning(s.addAccountsFlag(verb))
}

func (s *lendSession) findOutputs(ctx context.Context, args []string, blockCount uint32) error {
	query, accounts, err := s.parseDepositQuery(args)
	if err != nil {
		return err
	}
	knownAccounts, err := s.loadKnownAccounts()
	if err != nil {
		return err
	}
	if signingAccount, err := s.parseOptionalAccount(nil); err == nil {
		accounts = append(accounts, signingAccount)
	} else if s.keyPath != "" || s.accountName != "" {
		return err
	}
	config := locate.Config{Reader: s.reader, Accounts: append(accounts, knownAccounts...), BlockCount: blockCount}
	scope := "the node only; blocks above the pin and uncredited outputs of an address need --external-peer"
	if blockCount > 0 && s.hasExternalPeers() {
		if _, config.Chain, err = s.syncChainReader(ctx, "find"); err != nil {
			return err
		}
		defer config.Chain.Stop()
		scope = fmt.Sprintf("the node and the last %d external blocks (see --blocks)", blockCount)
	}
	outputs, err := locate.FindOutputs(ctx, config, query)
	if err != nil {
		return err
	}
	pin, err := s.reader.GetPin(ctx)
	if err != nil {
		return err
	}
	s.printField("pin", pin.Height)
	s.printField("searched", scope)
	if len(outputs) == 0 {
		s.printField("status", "unknown: no such output is credited or in the searched blocks; it may not be mined yet")
	}
	s.startList("", "outputs")
	for _, output := range outputs {
		s.printBlankLine()
		s.printItem("outputs", func() { s.printFoundOutput(output) })
	}
	return nil
}

func (s *lendSession) printFoundOutput(output *locate.Output) {
	value := lend.FormatValue(output.Value)
	s.printResult(formatField("output", fmt.Sprintf("%s  %s", output.Outpoint, value)), jsonObject{"output": output.Outpoint.String(), "value": value})
	if owner := output.Owner; owner == nil {
		s.printResult(formatField("account", "none: it pays no deposit address of a known account (see --accounts)"), jsonObject{"account": nil})
	} else {
		s.printResult(formatField("account", fmt.Sprintf("%s, key version %d", owner.Account, owner.KeyVersion)),
			jsonObject{"account": owner.Account.Hex(), "key_version": owner.KeyVersion})
	}
	s.printField("status", describeStage(output))
}

// parseDepositQuery also returns the account that args names, if any.
func (s *lendSession) parseDepositQuery(args []string) (query locate.Query, _ []common.Address, _ error) {
	text := strings.TrimSpace(strings.Join(args, ""))
	if strings.Contains(text, ":") {
		outpoint, err := lend.ParseOutpoint(text)
		return locate.Query{Txid: &outpoint.Hash, Vout: &outpoint.Index}, nil, err
	}
	if txid, err := lend.ParseHash(text); err == nil {
		return locate.Query{Txid: new(bitcoin.FromDisplayOrder(txid))}, nil, nil
	}
	params := s.node.Verifier().ExternalParams()
	if script, err := lend.ParseExternalAddress(text, params); err == nil {
		return locate.Query{Scripts: [][]byte{script}}, nil, nil
	}
	account, err := s.parseOptionalAccount(args)
	if err != nil {
		return query, nil, fmt.Errorf("%q is not a txid of %d hex digits, TXID:VOUT, a %s address or an account: %w", text, chainhash.MaxHashStringSize, params.Name, err)
	}
	schemes, err := s.reader.ListDepositSchemes()
	for _, scheme := range schemes {
		query.Scripts = append(query.Scripts, scheme.BuildOutputScript(account))
	}
	return query, []common.Address{account}, err
}

func describeStage(output *locate.Output) string {
	confirmations := fmt.Sprintf("%d of %d confirmations", output.Confirmations, output.CountRequiredConfirmations())
	switch output.Stage {
	case locate.Credited:
		return describeState(output.Deposit)
	case locate.Spent:
		return "spent or unspendable, and never credited"
	case locate.TooSmall:
		return "too small: the contract credits no output below its min-deposit (see `lend status`)"
	case locate.KeyRetired:
		return "retired key: its addresses are no longer credited; ask the operator"
	case locate.AbovePin:
		return fmt.Sprintf("above the pin: mined at external height %d, with %s at the pin", output.Height, confirmations)
	case locate.Confirming:
		return confirmations + " at the pin"
	}
	if output.Owner == nil {
		return fmt.Sprintf("unknown address, with %d confirmations at the pin", output.Confirmations)
	}
	return fmt.Sprintf("unclaimed: run `pinchain lend claim %s %s --key-version %d`", output.Outpoint, output.Owner.Account, output.Owner.KeyVersion)
}
