// Package locate tells how far a deposit is on its way from the external chain into the loan book.
// It combines a node's view at the pin with its own scan of the last external blocks.
package locate

import (
	"cmp"
	"context"
	"crypto/sha256"
	"maps"
	"slices"
	"strings"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/external"
	"github.com/pinchain/pinchain/internal/external/follower"
	"github.com/pinchain/pinchain/internal/lend"
)

// probedOutputCount is the number of outputs of a transaction that the node is asked for, beside those that the scan finds.
const probedOutputCount = 256

// Query selects outputs by Txid, or else by Scripts.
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
	// Accounts lists accounts whose deposit addresses are recognized beside those of the loan book.
	Accounts []common.Address
	// Chain is nil if there is no external peer. Its last BlockCount blocks are scanned.
	Chain      *follower.Follower
	BlockCount uint32
}

// search holds the outputs that match a Query.
type search struct {
	Config
	query             Query
	ownerByScriptHash map[[sha256.Size]byte]*Owner
	outputs           map[wire.OutPoint]*Output
}

// FindOutputs returns the outputs that match query. Of a transaction that pays a known deposit
// address, it omits the other outputs.
func FindOutputs(ctx context.Context, config Config, query Query) ([]*Output, error) {
	s := &search{config, query, make(map[[sha256.Size]byte]*Owner), make(map[wire.OutPoint]*Output)}
	if err := s.scanChain(ctx); err != nil {
		return nil, err
	}
	if err := s.readLoanBook(ctx); err != nil {
		return nil, err
	}
	if query.Vout != nil {
		s.addOutput(wire.OutPoint{Hash: *query.Txid, Index: *query.Vout})
	} else if query.Txid != nil {
		for vout := range uint32(probedOutputCount) {
			s.addOutput(wire.OutPoint{Hash: *query.Txid, Index: vout})
		}
	}
	outputs := slices.SortedFunc(maps.Values(s.outputs), func(a, b *Output) int {
		return cmp.Or(cmp.Compare(a.Height, b.Height), strings.Compare(a.Outpoint.Hash.String(), b.Outpoint.Hash.String()), cmp.Compare(a.Outpoint.Index, b.Outpoint.Index))
	})
	for _, output := range outputs {
		if err := s.classifyOutput(ctx, output); err != nil {
			return nil, err
		}
	}
	hasDeposit := query.Txid != nil && slices.ContainsFunc(outputs, func(o *Output) bool { return o.Owner != nil })
	return slices.DeleteFunc(outputs, func(o *Output) bool { return o.Stage == Unknown || (hasDeposit && o.Owner == nil) }), nil
}

func (s *search) addOutput(outpoint wire.OutPoint) *Output {
	if s.outputs[outpoint] == nil {
		s.outputs[outpoint] = &Output{Outpoint: outpoint}
	}
	return s.outputs[outpoint]
}

// readLoanBook adds the credited outputs of any age, and learns the deposit addresses.
func (s *search) readLoanBook(ctx context.Context) error {
	schemes, err := s.Reader.ListDepositSchemes()
	if err != nil {
		return err
	}
	addAccount := func(account common.Address, deposits ...contracts.DepositView) {
		for _, scheme := range schemes {
			script := scheme.BuildOutputScript(account)
			s.ownerByScriptHash[sha256.Sum256(script)] = &Owner{account, scheme.KeyVersion}
			for _, deposit := range deposits {
				if outpoint := lend.GetOutpoint(deposit); deposit.KeyVersion == scheme.KeyVersion && s.query.matchesOutput(outpoint, script) {
					s.addOutput(outpoint)
				}
			}
		}
	}
	for _, account := range s.Accounts {
		addAccount(account)
	}
	if err := lend.NewBook(s.Accounts).VisitPositions(ctx, s.Reader, func(p lend.Position) { addAccount(p.Account, p.Deposits...) }); err != nil {
		return err
	}
	return s.Reader.VisitPayouts(ctx, 0, func(_ uint64, p contracts.PayoutView) { addAccount(p.Deposit.Account, p.Deposit) })
}

func (s *search) scanChain(ctx context.Context) error {
	if s.Chain == nil {
		return nil
	}
	tip, err := s.Chain.WaitForHeaders(ctx)
	if err != nil {
		return err
	}
	start := tip.Ancestor(tip.Height() - external.Height(min(uint32(tip.Height()), s.BlockCount)))
	_, err = s.Chain.Scan(ctx, new(follower.NewCursor(start.Ref())), s)
	return err
}

// ConnectBlock implements follower.Scanner.
func (s *search) ConnectBlock(height external.Height, block *btcutil.Block) {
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

// DisconnectBlocks implements follower.Scanner.
func (s *search) DisconnectBlocks(forkHeight external.Height) {
	maps.DeleteFunc(s.outputs, func(_ wire.OutPoint, o *Output) bool { return o.Height > forkHeight })
}
