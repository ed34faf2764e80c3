// Package recovery sweeps deposits to one address with a quorum of keys, normally the cold keys. It needs no node, custodian or
// signer. Its state is a directory of PSBT files, in which the signatures of several runs and of offline key stores collect,
// and a cache of its search.
package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/bitcoin/chainreader"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/bitcoin/peers"
	"github.com/pinchain/pinchain/internal/bitcoin/wallet"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/keystore"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	// MaxFeeRate is the highest valid Config.FeeRate.
	MaxFeeRate = 10_000
	// signingBatchLength sweeps are signed before they are sent. signerCount exceeds the cores, because each waits for the disk.
	signingBatchLength = 1024
	signerCount        = 64
	// warningInterval is the least time between two warnings about the peers.
	warningInterval = 10 * time.Second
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

// Result counts the deposits that were unspent at the start, or were mined during the run.
type Result struct {
	// RecoveredCount deposits paid RecoveredValue to the destination. Other transactions spent LostCount first.
	RecoveredCount, LostCount int
	RecoveredValue            uint64
	// UnsignedCount deposits lack signatures. SkippedCount are worth less than their fee, or are immature coinbase outputs.
	UnsignedCount, SkippedCount int
	// FileError names one file of those deposits that could not be read or written, unless it is nil.
	FileError error
}

// sweep is the transaction of one deposit.
type sweep struct {
	lend.Spend
	// signed is nil without a quorum. fileErr is the failure to read or write the PSBT.
	signed  *wire.MsgTx
	fileErr error
}

// recovery is the state of one call of Run.
type recovery struct {
	*search
	templates map[string]lend.Spend
	// sweeps is in the order in which they are sent. hasSweep holds their inputs.
	sweeps       []*sweep
	hasSweep     map[wire.OutPoint]bool
	skippedCount int
	backlog      watch.Value[backlog]
	warningTime  time.Time
}

// Run adds the signatures of config.Keys to the PSBT of each unspent deposit. It sends the transactions that have a quorum,
// and waits until their deposits are spent. It also sweeps the deposits that are mined meanwhile, such as those of migrations.
func Run(ctx context.Context, config Config) (Result, error) {
	if config.FeeRate < 1 || config.FeeRate > MaxFeeRate {
		return Result{}, fmt.Errorf("the fee rate is %d, expected 1..%d", config.FeeRate, MaxFeeRate)
	}
	templates, err := config.listTemplates()
	if err != nil {
		return Result{}, err
	}
	r := &recovery{templates: templates, hasSweep: make(map[wire.OutPoint]bool)}
	if r.search, err = config.openSearch(templates); err != nil {
		return Result{}, err
	}
	tip, err := r.scanToTip(ctx)
	if err != nil {
		return Result{}, err
	} else if len(r.deposits.Coins) == 0 {
		return Result{}, fmt.Errorf("no external block from height %d to %d pays one of the %d accounts: check the accounts, the deployment record and the peers",
			config.Network.External.Pin().Height+1, tip.Height(), len(config.Accounts))
	}
	var relays sync.WaitGroup
	defer relays.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for peer := range peers.ID(config.Chain.CountPeers()) {
		relays.Go(func() { relayBacklog(ctx, config.Chain.Set, peer, &r.backlog) })
	}
	if err := r.sweepDeposits(ctx, tip); err != nil {
		return Result{}, fmt.Errorf("the recovery is not complete, and a sent transaction can still be mined: %w", err)
	}
	return r.countOutcomes(), nil
}

// sweepDeposits returns once no signed sweep is unmined at a tip. It outlasts an outage of the peers.
func (r *recovery) sweepDeposits(ctx context.Context, tip *headertree.Node) (err error) {
	for tipCount := 1; ; tipCount++ {
		var unmined []*wire.MsgTx
		publishSweeps := func(sweeps []*sweep) {
			for _, s := range sweeps {
				if s.signed != nil && r.deposits.HasUnspentInputs(s.signed) {
					unmined = append(unmined, s.signed)
				}
			}
			r.backlog.Store(backlog{unmined, tipCount})
		}
		publishSweeps(r.sweeps)
		for batch := range slices.Chunk(r.addSweeps(tip), signingBatchLength) {
			signSweep := func(ctx context.Context, index int) error { return r.signSweep(ctx, batch[index]) }
			if err := concurrency.RunParallel(ctx, len(batch), signerCount, signSweep); err != nil {
				return err
			}
			publishSweeps(batch)
		}
		if len(unmined) == 0 {
			return nil
		}
		r.Logger.Info("waiting until the transactions are mined", "unmined_count", len(unmined))
		if tip, err = r.waitForNextTip(ctx, tip); err != nil {
			return err
		}
	}
}

// addSweeps returns the sweeps of the new deposits, largest first.
func (r *recovery) addSweeps(tip *headertree.Node) []*sweep {
	knownCount := len(r.sweeps)
	r.skippedCount = 0
	for _, coin := range r.deposits.ListUnspentCoins() {
		if r.hasSweep[coin.Outpoint] {
			continue
		}
		if spend := r.buildSweep(r.templates[string(coin.Script)], coin); spend.Transaction.TxOut[0].Value < lend.MinOutputValue || coin.SpendableHeight > tip.Height() {
			r.skippedCount++
		} else {
			r.sweeps, r.hasSweep[coin.Outpoint] = append(r.sweeps, &sweep{Spend: spend}), true
		}
	}
	return r.sweeps[knownCount:]
}

func (r *recovery) waitForNextTip(ctx context.Context, last *headertree.Node) (*headertree.Node, error) {
	for polls := time.Tick(pollInterval); ; {
		select {
		case rejection := <-r.Chain.Rejections():
			r.logWarning("external peer refused a transaction", "txid", rejection.Txid, "peer", rejection.Peer, "reason", rejection.Reason)
		case <-polls:
			if tip, err := r.scanChain(ctx); err != nil {
				r.logWarning("cannot follow the external chain; retrying", "error", err)
			} else if tip != last {
				return tip, nil
			} else if !r.hasRelayingPeer() {
				r.logWarning("no external peer accepts transactions (see -blocksonly); retrying")
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (r *recovery) hasRelayingPeer() bool {
	for peer := range peers.ID(r.Chain.CountPeers()) {
		if r.Chain.GetStatus(peer).RelaysTransactions {
			return true
		}
	}
	return false
}

func (r *recovery) logWarning(message string, attributes ...any) {
	if time.Since(r.warningTime) >= warningInterval {
		r.warningTime = time.Now()
		r.Logger.Warn(message, attributes...)
	}
}

func (r *recovery) countOutcomes() Result {
	result := Result{SkippedCount: r.skippedCount}
	for _, s := range r.sweeps {
		switch {
		case r.deposits.ContainsTransaction(s.Transaction):
			result.RecoveredCount, result.RecoveredValue = result.RecoveredCount+1, result.RecoveredValue+uint64(s.Transaction.TxOut[0].Value)
		case r.deposits.HasUnspentInputs(s.Transaction):
			result.UnsignedCount, result.FileError = result.UnsignedCount+1, cmp.Or(result.FileError, s.fileErr)
		default:
			result.LostCount++
		}
	}
	return result
}

// listTemplates returns the scheme and the account of each deposit script.
func (c Config) listTemplates() (map[string]lend.Spend, error) {
	if len(c.Accounts) == 0 {
		return nil, errors.New("the list of accounts is empty")
	}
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

// signSweep takes only signatures from the file of s, so a file cannot change the transaction. A file that it cannot read stays as it is.
func (c Config) signSweep(ctx context.Context, s *sweep) (err error) {
	path := filepath.Join(c.Directory, s.Transaction.TxHash().String()+".psbt")
	signatures := make(lend.Signatures)
	fileErr := readSignatures(path, s.Spend, signatures)
	isMissing, storedCount := errors.Is(fileErr, os.ErrNotExist), len(signatures)
	for _, key := range c.Keys {
		if id := btcec.ToSerialized(key.PublicKey); signatures[id] == nil && s.Scheme.Keys.HasKey(key.PublicKey) {
			if signatures[id], err = key.Sign(ctx, s.Spend); err != nil {
				return fmt.Errorf("deposit %s: %w", s.Transaction.TxIn[0].PreviousOutPoint, err)
			}
		}
	}
	if isMissing || (fileErr == nil && len(signatures) > storedCount) {
		fileErr = writeSignatures(path, s.Spend, signatures)
	}
	if fileErr != nil {
		s.fileErr = fmt.Errorf("%s: %w", path, fileErr)
		c.Logger.Warn("cannot use a PSBT file", "error", s.fileErr)
	}
	s.signed, _ = s.Finalize(signatures) // It fails only without a quorum.
	return nil
}

func readSignatures(path string, spend lend.Spend, signatures lend.Signatures) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	packet, err := keystore.ReadPSBT(file)
	if err != nil {
		return err
	}
	for _, key := range slices.Concat(spend.Scheme.Keys.Signers.Keys, spend.Scheme.Keys.Cold.Keys) {
		if signature, err := keystore.ExtractSignature(packet, spend, key); err == nil {
			signatures[btcec.ToSerialized(key)] = signature
		}
	}
	return nil
}

func writeSignatures(path string, spend lend.Spend, signatures lend.Signatures) error {
	packet, err := keystore.NewPSBT(spend, signatures)
	if err != nil {
		return err
	}
	text, err := packet.B64Encode()
	if err != nil {
		return err
	}
	return configfile.Write(path, []byte(text+"\n"), 0o600)
}
