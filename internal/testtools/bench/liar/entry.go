package liar

import (
	"context"
	"math/big"
	"time"

	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/testtools/bench/hostile"
)

const withheldBatchInterval = 500 * time.Millisecond

// installDroppedTransactions accepts the transactions of its clients, and sends them to no peer.
func installDroppedTransactions(l *liar, told *counter) {
	for _, channel := range batchChannels {
		l.withholdMessages(channel, told)
	}
}

// installWithheldBatches tries to make the voters complain about an honest leader. It declares its own
// transactions late to every validator but the leader.
func installWithheldBatches(l *liar, told *counter) {
	l.services = append(l.services, func(ctx context.Context, parts node.Parts) error {
		wallet, err := l.loadWallet()
		if err != nil {
			return err
		}
		for concurrency.Sleep(ctx, withheldBatchInterval) {
			nonce, err := readNonce(parts.Chain, wallet)
			if err != nil { // The next block replaces a state that is not available.
				continue
			}
			buildBatch := prepareWithheldBatch(wallet, nonce)
			for _, peer := range l.listPeers() {
				if !l.isLeader(peer) && !l.isLeader(l.signer.Index()) {
					told.countIfSent(l.sendUnfiltered(p2p.ChannelLateTransactions, peer, buildBatch(peer)))
				}
			}
		}
		return ctx.Err()
	})
}

// prepareWithheldBatch returns a function that encodes a late batch for one voter. The transaction with nonce differs
// for each voter. A valid one follows it, then one below the base fee, and one behind a nonce gap.
func prepareWithheldBatch(wallet hostile.Wallet, nonce uint64) func(quorum.ValidatorIndex) []byte {
	signTransaction := func(offset uint64, feeCap int64) []byte {
		wallet.FeeCap = big.NewInt(feeCap)
		return wallet.SignTransaction(hostile.UnusedGas, nonce+offset)
	}
	shared := [][]byte{signTransaction(1, costlyFeeCap), signTransaction(2, 0), signTransaction(4, costlyFeeCap)}
	return func(voter quorum.ValidatorIndex) []byte {
		return mempool.EncodeMessages(mempool.KindLate, append([][]byte{signTransaction(0, costlyFeeCap-1-int64(voter))}, shared...))[0]
	}
}
