// Package recovery sweeps deposits to one address with a quorum of keys, normally the cold keys. It needs no node, custodian or
// signer. Its only state is a directory of PSBT files, in which the signatures of several runs and of offline key stores collect.
package recovery

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/bitcoin/chainreader"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/bitcoin/wallet"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/keystore"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	// MaxFeeRate is the highest valid Config.FeeRate.
	MaxFeeRate = 10_000
	// maxPendingCount bounds the unmined transactions, which must fit a peer's queue.
	maxPendingCount = 256
	pollInterval    = 200 * time.Millisecond
	// maxSignatureBytes includes the hash type.
	maxSignatureBytes = 72
)

// Config describes a recovery.
type Config struct {
	// Network has the genesis pin, after which the search for deposits begins.
	Network    *protocol.Network
	Deployment lend.Deployment
	Accounts   []common.Address
	Chain      *chainreader.Reader
	// Destination is the output script that receives each deposit, less its fee at FeeRate satoshis per virtual byte.
	Destination []byte
	FeeRate     int64
	// Directory has a file TXID.psbt for each transaction.
	Directory string
	Keys      []keystore.Store
	Logger    *slog.Logger
}

// Result counts the deposits that were unspent at the start.
type Result struct {
	// RecoveredCount deposits paid RecoveredValue to the destination. Other transactions spent LostCount first.
	RecoveredCount, LostCount int
	RecoveredValue            uint64
	// UnsignedCount deposits lack signatures. SkippedCount are worth less than their fee, or are immature coinbase outputs.
	UnsignedCount, SkippedCount int
}

// Run adds the signatures of config.Keys to the PSBT of each unspent deposit. It sends the transactions that have a quorum,
// and waits until their deposits are spent.
func Run(ctx context.Context, config Config) (result Result, _ error) {
	if config.FeeRate < 1 || config.FeeRate > MaxFeeRate {
		return result, fmt.Errorf("the fee rate is %d, expected 1..%d", config.FeeRate, MaxFeeRate)
	}
	templates, err := config.listTemplates()
	if err != nil {
		return result, err
	}
	deposits, cursor := wallet.New(config.Network.ExternalParams), chainreader.NewCursor(config.Network.External.Pin())
	for script := range templates {
		deposits.HasScript[script] = true
	}
	tip, err := config.Chain.Scan(ctx, &cursor, deposits)
	if err != nil {
		return result, err
	}
	var transactions []*wire.MsgTx
	for _, coin := range deposits.ListUnspentCoins() {
		spend := config.buildSweep(templates[string(coin.Script)], coin)
		if spend.Transaction.TxOut[0].Value < lend.MinOutputValue || coin.SpendableHeight > tip.Height() {
			result.SkippedCount++
		} else if signed, err := config.signSweep(ctx, spend); errors.Is(err, lend.ErrNoQuorum) {
			result.UnsignedCount++
		} else if err != nil {
			return result, fmt.Errorf("deposit %s: %w", coin.Outpoint, err)
		} else {
			transactions = append(transactions, signed)
		}
	}
	err = config.sendSweeps(ctx, &cursor, deposits, transactions)
	for _, transaction := range transactions {
		if deposits.ContainsTransaction(transaction) {
			result.RecoveredCount, result.RecoveredValue = result.RecoveredCount+1, result.RecoveredValue+uint64(transaction.TxOut[0].Value)
		} else {
			result.LostCount++
		}
	}
	return result, err
}

// listTemplates returns the scheme and the account of each deposit script.
func (c Config) listTemplates() (map[string]lend.Spend, error) {
	schemes, err := c.Deployment.ListDepositSchemes(c.Network.ChainID)
	if err != nil {
		return nil, err
	}
	for _, key := range c.Keys {
		if !slices.ContainsFunc(schemes, func(scheme lend.DepositScheme) bool { return scheme.Keys.HasKey(key.PublicKey) }) {
			return nil, fmt.Errorf("public key %x is not among the deployment's custodian_keys", key.PublicKey.SerializeCompressed())
		}
	}
	templates := make(map[string]lend.Spend)
	for _, account := range c.Accounts {
		for _, scheme := range schemes {
			templates[string(scheme.BuildOutputScript(account))] = lend.Spend{Scheme: scheme, Account: account}
		}
	}
	if _, isDeposit := templates[string(c.Destination)]; isDeposit {
		return nil, errors.New("the destination is a deposit address")
	}
	return templates, nil
}

// buildSweep is deterministic, so that every run signs the same transaction. Its fee covers the witness of either quorum.
func (c Config) buildSweep(spend lend.Spend, coin *wallet.Coin) lend.Spend {
	spend.Value, spend.Transaction = uint64(coin.Value), lend.BuildPayment(coin.Outpoint, wire.NewTxOut(coin.Value, c.Destination))
	keys := spend.Scheme.Keys
	witness := slices.Repeat(wire.TxWitness{make([]byte, maxSignatureBytes)}, max(keys.Signers.Threshold, keys.Cold.Threshold))
	witness = append(witness, make(wire.TxWitness, keys.Signers.Threshold+2)...)
	witness = append(witness, spend.Scheme.ComputeCommitment(spend.Account), spend.Scheme.BuildWitnessScript(spend.Account))
	spend.Transaction.TxOut[0].Value -= c.FeeRate * int64(spend.Transaction.SerializeSizeStripped()+(2+witness.SerializeSize()+3)/4)
	return spend
}

// signSweep takes only signatures from the file of spend, so a file cannot change the transaction.
func (c Config) signSweep(ctx context.Context, spend lend.Spend) (*wire.MsgTx, error) {
	path := filepath.Join(c.Directory, spend.Transaction.TxHash().String()+".psbt")
	signatures, err := readSignatures(path, spend)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for _, key := range c.Keys {
		if spend.Scheme.Keys.HasKey(key.PublicKey) {
			if signatures[btcec.ToSerialized(key.PublicKey)], err = key.Sign(ctx, spend); err != nil {
				return nil, err
			}
		}
	}
	packet, err := keystore.NewPSBT(spend, signatures)
	if err != nil {
		return nil, err
	}
	text, err := packet.B64Encode()
	if err != nil {
		return nil, err
	}
	if err := configfile.Write(path, []byte(text+"\n"), 0o600); err != nil {
		return nil, err
	}
	return spend.Finalize(signatures)
}

func readSignatures(path string, spend lend.Spend) (lend.Signatures, error) {
	signatures := make(lend.Signatures)
	file, err := os.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return signatures, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	packet, err := keystore.ReadPSBT(file)
	if err != nil {
		return nil, err
	}
	for _, key := range slices.Concat(spend.Scheme.Keys.Signers.Keys, spend.Scheme.Keys.Cold.Keys) {
		if signature, err := keystore.ExtractSignature(packet, spend, key); err == nil {
			signatures[btcec.ToSerialized(key)] = signature
		}
	}
	return signatures, nil
}

// sendSweeps sends the first of the unmined transactions at each new tip. It outlasts an outage of the peers.
func (c Config) sendSweeps(ctx context.Context, cursor *chainreader.Cursor, deposits *wallet.Wallet, transactions []*wire.MsgTx) error {
	for sentTip := (*headertree.Node)(nil); ; {
		tip, _ := c.Chain.Scan(ctx, cursor, deposits)
		pending := slices.DeleteFunc(slices.Clone(transactions), func(transaction *wire.MsgTx) bool { return !deposits.HasUnspentInputs(transaction) })
		if len(pending) == 0 {
			return nil
		}
		if tip != nil && tip != sentTip {
			sentTip = tip
			c.Logger.Info("waiting until the transactions are mined", "unmined_count", len(pending))
			for _, transaction := range pending[:min(len(pending), maxPendingCount)] {
				if err := c.Chain.BroadcastTransaction(transaction); err != nil {
					c.Logger.Warn("a transaction reached no external peer; retrying after each block", "error", err)
					break
				}
			}
		}
		select {
		case rejection := <-c.Chain.Rejections():
			c.Logger.Warn("external peer refused a transaction", "txid", rejection.Txid, "peer", rejection.Peer, "reason", rejection.Reason)
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return fmt.Errorf("the recovery is not complete, and a sent transaction can still be mined: %w", ctx.Err())
		}
	}
}
