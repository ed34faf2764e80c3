package liar

import (
	"context"
	"fmt"
	"math/big"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"github.com/pinchain/pinchain/internal/devnet/layout"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/testtools/bench/dataset"
	"github.com/pinchain/pinchain/internal/testtools/bench/hostile"
)

const (
	// costlyTransactionCount transactions declare 1.07 billion gas.
	costlyTransactionCount = 64
	// costlyFeeCap, in wei, is within the balance of a devnet's account.
	costlyFeeCap = params.Ether / 100
)

// installCostlyPayloads puts the liar's own valid, paid transactions of the costliest code before all others.
func installCostlyPayloads(l *liar, told *counter) {
	var next atomic.Pointer[[][]byte]
	l.services = append(l.services, func(ctx context.Context, parts node.Parts) error {
		wallet, err := l.loadWallet()
		if err != nil {
			return err
		}
		// signed has the transactions with the nonces below endNonce.
		var signed [][]byte
		var endNonce uint64
		return followValue(ctx, parts.Chain.Head(), func(*execution.Block) {
			nonce, err := readNonce(parts.Chain, wallet)
			if err != nil { // The next block replaces a state that is not available.
				return
			}
			for endNonce = max(endNonce, nonce); endNonce < nonce+costlyTransactionCount; endNonce++ {
				signed = append(signed, wallet.SignTransaction(hostile.CostlyCode, endNonce))
			}
			signed = signed[len(signed)-costlyTransactionCount:]
			next.Store(new(signed))
		})
	})
	l.proposer.addValidEdit(func(p *proposal) {
		if transactions := next.Load(); transactions != nil {
			p.Transactions = slices.Concat(*transactions, p.Transactions)
			told.countLie()
		}
	})
}

func (l *liar) loadWallet() (hostile.Wallet, error) {
	key, err := lend.LoadKey(layout.Directory(filepath.Dir(l.config.GenesisFile)).AccountKeyPath(dataset.LiarAccountName))
	if err != nil {
		return hostile.Wallet{}, fmt.Errorf("read the key that pays for the liar's transactions: %w", err)
	}
	signer := types.LatestSignerForChainID(new(big.Int).SetUint64(l.network.ChainID))
	return hostile.Wallet{Key: key, Signer: signer, Tip: new(big.Int), FeeCap: big.NewInt(costlyFeeCap)}, nil
}

func readNonce(chain *execution.Chain, wallet hostile.Wallet) (uint64, error) {
	state, err := chain.GetState(chain.Head().Load().Height())
	if err != nil {
		return 0, err
	}
	return state.GetNonce(wallet.GetAddress())
}
