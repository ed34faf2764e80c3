package reconcile

import (
	"context"
	"fmt"
	"maps"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/audit/verify"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/lend"
)

// output is an output of the scanned chain.
type output struct {
	value uint64
	// account owns the deposit address that the output pays, and is zero for any other script.
	account common.Address
	height  bitcoin.Height
	// spend is nil while the output is unspent.
	spend       *wire.MsgTx
	spentHeight bitcoin.Height
}

// scanner collects the credited outputs, all others that pay a known account, and the anchors.
type scanner struct {
	// credits holds each deposit as it was before the scan.
	credits map[wire.OutPoint]contracts.DepositView
	// payouts holds each payout from before the scan. Its terms never change.
	payouts map[bitcoin.OutputID]contracts.PayoutView
	// isSuccessor holds the outputs of migrations.
	isSuccessor     map[wire.OutPoint]bool
	accountByScript map[string]common.Address
	accountCount    int
	outputs         map[wire.OutPoint]*output
	anchors         *verify.Verifier
}

// newScanner reads the contract's latest state. It finds an evicted deposit by its script.
func newScanner(ctx context.Context, config Config, book *lend.Book) (*scanner, error) {
	schemes, err := config.Reader.ListDepositSchemes()
	if err != nil {
		return nil, err
	}
	s := &scanner{
		credits: make(map[wire.OutPoint]contracts.DepositView), isSuccessor: make(map[wire.OutPoint]bool), accountByScript: make(map[string]common.Address),
		outputs: make(map[wire.OutPoint]*output), anchors: verify.New(config.Network), payouts: make(map[bitcoin.OutputID]contracts.PayoutView),
	}
	addAccount := func(account common.Address, deposits ...contracts.DepositView) {
		for _, scheme := range schemes {
			s.accountByScript[string(scheme.BuildOutputScript(account))] = account
		}
		for _, deposit := range deposits {
			s.credits[lend.GetOutpoint(deposit)] = deposit
		}
	}
	for _, account := range config.Accounts {
		addAccount(account)
	}
	if err := book.VisitPositions(ctx, config.Reader, func(position lend.Position) { addAccount(position.Account, position.Deposits...) }); err != nil {
		return nil, fmt.Errorf("list the positions: %w", err)
	}
	if err := config.Reader.VisitPayouts(ctx, 0, func(_ uint64, payout contracts.PayoutView) {
		addAccount(payout.Deposit.Account, payout.Deposit)
		s.payouts[payout.Deposit.OutputId] = payout
	}); err != nil {
		return nil, fmt.Errorf("list the payouts: %w", err)
	}
	for _, payout := range s.payouts {
		if lend.DepositState(payout.Deposit.State) == lend.DepositMigrated {
			successor, err := config.Reader.GetSuccessor(ctx, payout)
			if err != nil {
				return nil, fmt.Errorf("read the migration of %s: %w", lend.GetOutpoint(payout.Deposit), err)
			}
			s.isSuccessor[successor] = true
		}
	}
	s.accountCount = len(s.accountByScript) / len(schemes)
	return s, nil
}

// ConnectBlock implements chainreader.Scanner.
func (s *scanner) ConnectBlock(height bitcoin.Height, block *btcutil.Block) {
	s.anchors.ConnectBlock(height, block)
	for _, transaction := range block.Transactions() {
		for _, input := range transaction.MsgTx().TxIn {
			if spent := s.outputs[input.PreviousOutPoint]; spent != nil {
				spent.spend, spent.spentHeight = transaction.MsgTx().Copy(), height
			}
		}
		for vout, created := range transaction.MsgTx().TxOut {
			outpoint := wire.OutPoint{Hash: *transaction.Hash(), Index: uint32(vout)}
			_, isCredited := s.credits[outpoint]
			if account, paysAccount := s.accountByScript[string(created.PkScript)]; isCredited || paysAccount {
				s.outputs[outpoint] = &output{value: uint64(created.Value), account: account, height: height}
			}
		}
	}
}

// DisconnectBlocks implements chainreader.Scanner.
func (s *scanner) DisconnectBlocks(forkHeight bitcoin.Height) {
	s.anchors.DisconnectBlocks(forkHeight)
	maps.DeleteFunc(s.outputs, func(_ wire.OutPoint, o *output) bool { return o.height > forkHeight })
	for _, o := range s.outputs {
		if o.spentHeight > forkHeight {
			o.spend, o.spentHeight = nil, 0
		}
	}
}
