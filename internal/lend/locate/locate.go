// Package locate tells how far a deposit is on its way from the external chain into the loan book.
// It combines a node's view at the pin with its own scan of the last external blocks.
package locate

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"maps"
	"slices"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/chainreader"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/lend"
)

// probedOutputCount is the number of indexes that are searched for an evicted deposit whose transaction is absent. No list has those.
const probedOutputCount = 256

// Query selects outputs by Txid, or else by Scripts, which are those of one account.
type Query struct {
	Txid *chainhash.Hash
	// Vout restricts Txid to one output, unless it is nil.
	Vout    *uint32
	Scripts [][]byte
}

func (q Query) matchesOutput(outpoint wire.OutPoint, script []byte) bool {
	if q.Txid != nil {
		return outpoint.Hash == *q.Txid && (q.Vout == nil || outpoint.Index == *q.Vout)
	}
	return slices.ContainsFunc(q.Scripts, func(other []byte) bool { return slices.Equal(other, script) })
}

// Config configures a search.
type Config struct {
	Reader *lend.Reader
	// Accounts lists accounts whose deposit addresses are recognized beside the registered ones and those of the loan book.
	Accounts []common.Address
	// Chain is nil if there is no external peer. Its last BlockCount blocks are scanned.
	Chain      *chainreader.Reader
	BlockCount uint32
}

// search holds the outputs that match a Query.
type search struct {
	Config
	query             Query
	schemes           []lend.DepositScheme
	ownerByScriptHash map[[sha256.Size]byte]*Owner
	outputs           map[wire.OutPoint]*Output
	hasReadBook       bool
	// tip is nil without a Chain.
	tip *headertree.Node
}

// FindOutputs returns the outputs that match query. Of a transaction that pays a known deposit
// address, it omits the other outputs.
func FindOutputs(ctx context.Context, config Config, query Query) ([]*Output, error) {
	schemes, err := config.Reader.ListDepositSchemes()
	if err != nil {
		return nil, err
	}
	s := &search{config, query, schemes, make(map[[sha256.Size]byte]*Owner), make(map[wire.OutPoint]*Output), false, nil}
	for _, account := range s.Accounts {
		s.addAccount(account)
	}
	for _, runStep := range []func(context.Context) error{s.scanChain, s.addNodeOutputs, s.classifyOutputs} {
		if err := runStep(ctx); err != nil {
			return nil, err
		}
	}
	outputs := slices.SortedFunc(maps.Values(s.outputs), func(a, b *Output) int {
		return cmp.Or(cmp.Compare(a.Height, b.Height), bytes.Compare(a.Outpoint.Hash[:], b.Outpoint.Hash[:]), cmp.Compare(a.Outpoint.Index, b.Outpoint.Index))
	})
	hasDeposit := query.Txid != nil && slices.ContainsFunc(outputs, func(o *Output) bool { return o.Owner != nil })
	return slices.DeleteFunc(outputs, func(o *Output) bool { return o.Stage == Unknown || (hasDeposit && o.Owner == nil) }), nil
}

func (s *search) addOutput(outpoint wire.OutPoint) *Output {
	if s.outputs[outpoint] == nil {
		s.outputs[outpoint] = &Output{Outpoint: outpoint}
	}
	return s.outputs[outpoint]
}

func (s *search) addAccount(account common.Address) {
	for _, scheme := range s.schemes {
		s.ownerByScriptHash[sha256.Sum256(scheme.BuildOutputScript(account))] = &Owner{account, scheme.KeyVersion}
	}
}

// findOwner returns nil for a script of no known account. It reads the whole loan book only for a
// script that belongs to none of Accounts.
func (s *search) findOwner(ctx context.Context, scriptHash [sha256.Size]byte) (_ *Owner, err error) {
	if s.ownerByScriptHash[scriptHash] == nil && !s.hasReadBook {
		err = s.readBook(ctx, func(contracts.DepositView) {})
	}
	return s.ownerByScriptHash[scriptHash], err
}

// readBook adds the registered accounts and that of each position, and calls visit with its deposits.
func (s *search) readBook(ctx context.Context, visit func(contracts.DepositView)) error {
	s.hasReadBook = true
	registered, err := s.Reader.ListAllRegisteredAccounts(ctx)
	if err != nil {
		return err
	}
	for _, account := range registered {
		s.addAccount(account)
	}
	return lend.NewBook(nil).VisitPositions(ctx, s.Reader, func(p lend.Position) {
		s.addAccount(p.Account)
		for _, deposit := range p.Deposits {
			visit(deposit)
		}
	})
}

// addNodeOutputs adds the outputs that the node may know at any age: those of Txid, or the credits of Scripts.
func (s *search) addNodeOutputs(ctx context.Context) error {
	if s.query.Txid != nil {
		return s.addTransactionOutputs(ctx, *s.query.Txid)
	}
	owner, err := s.findOwner(ctx, sha256.Sum256(s.query.Scripts[0]))
	if err != nil || owner == nil {
		return err
	}
	addDeposit := func(d contracts.DepositView) {
		if d.Account == owner.Account && int(d.KeyVersion) < len(s.schemes) &&
			s.query.matchesOutput(lend.GetOutpoint(d), s.schemes[d.KeyVersion].BuildOutputScript(d.Account)) {
			s.addOutput(lend.GetOutpoint(d))
		}
	}
	position, err := s.Reader.GetPosition(ctx, owner.Account)
	if err != nil {
		return err
	}
	for _, deposit := range position.Deposits {
		addDeposit(deposit)
	}
	return s.Reader.VisitPayouts(ctx, 0, func(_ uint64, p contracts.PayoutView) { addDeposit(p.Deposit) })
}

// addTransactionOutputs takes the outputs of txid from its block. Without that, it takes those at the pin and in the loan book.
func (s *search) addTransactionOutputs(ctx context.Context, txid chainhash.Hash) error {
	if s.query.Vout != nil {
		s.addOutput(wire.OutPoint{Hash: txid, Index: *s.query.Vout})
	}
	if len(s.outputs) > 0 {
		return nil
	}
	confirmations, err := s.Reader.GetConfirmations(ctx, txid)
	if err == nil && confirmations > 0 {
		if s.scanPinnedBlock(ctx, confirmations); len(s.outputs) > 0 {
			return nil
		}
		var outpoints []wire.OutPoint
		outpoints, err = s.Reader.ListPinnedOutputs(ctx, txid)
		for _, outpoint := range outpoints {
			s.addOutput(outpoint)
		}
	}
	if err != nil {
		return err
	}
	for vout := range uint32(probedOutputCount) {
		s.addOutput(wire.OutPoint{Hash: txid, Index: vout})
	}
	addDeposit := func(d contracts.DepositView) {
		if outpoint := lend.GetOutpoint(d); outpoint.Hash == txid {
			s.addOutput(outpoint)
		}
	}
	if err := s.readBook(ctx, addDeposit); err != nil {
		return err
	}
	return s.Reader.VisitPayouts(ctx, 0, func(_ uint64, p contracts.PayoutView) { addDeposit(p.Deposit) })
}

// scanPinnedBlock scans the block that has confirmations at the pin, if an external peer serves it.
func (s *search) scanPinnedBlock(ctx context.Context, confirmations uint32) {
	if s.tip == nil {
		return
	}
	pin, err := s.Reader.GetPin(ctx)
	if height := pin.Height + 1 - confirmations; err == nil && height <= uint32(s.tip.Height()) {
		if block, err := s.Chain.FetchBlock(ctx, s.tip.Ancestor(bitcoin.Height(height))); err == nil {
			s.ConnectBlock(bitcoin.Height(height), block)
		}
	}
}

func (s *search) classifyOutputs(ctx context.Context) error {
	for _, output := range s.outputs {
		if err := s.classifyOutput(ctx, output); err != nil {
			return err
		}
	}
	return nil
}

func (s *search) scanChain(ctx context.Context) error {
	if s.Chain == nil {
		return nil
	}
	tip, err := s.Chain.WaitForHeaders(ctx)
	if err != nil {
		return err
	}
	start := tip.Ancestor(tip.Height() - bitcoin.Height(min(uint32(tip.Height()), s.BlockCount)))
	s.tip, err = s.Chain.Scan(ctx, new(chainreader.NewCursor(start.Ref())), s)
	return err
}

// ConnectBlock implements chainreader.Scanner.
func (s *search) ConnectBlock(height bitcoin.Height, block *btcutil.Block) {
	for _, transaction := range block.Transactions() {
		for vout, created := range transaction.MsgTx().TxOut {
			if outpoint := (wire.OutPoint{Hash: *transaction.Hash(), Index: uint32(vout)}); s.query.matchesOutput(outpoint, created.PkScript) {
				output := s.addOutput(outpoint)
				output.Height, output.Value, output.scriptHash = height, uint64(created.Value), sha256.Sum256(created.PkScript)
				output.isCoinbase = blockchain.IsCoinBase(transaction)
			}
		}
	}
}

// DisconnectBlocks implements chainreader.Scanner.
func (s *search) DisconnectBlocks(forkHeight bitcoin.Height) {
	maps.DeleteFunc(s.outputs, func(_ wire.OutPoint, o *Output) bool { return o.Height > forkHeight })
}
