package anchoring

import (
	"bytes"
	"log/slog"
	"strings"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/node/external/observer"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	walletDirectory = "/anchor"
	walletPath      = walletDirectory + "/wallet"
)

type fault uint8

const (
	faultNone fault = iota
	// faultCrashed takes no step and is disconnected.
	faultCrashed
	// faultPaused takes no step and stays connected.
	faultPaused
	// faultLying announces anchors without broadcasting them, and claims none.
	faultLying
)

// validator is a production driver with the simulation's observer, links and disk.
type validator struct {
	simulation *simulation
	index      quorum.ValidatorIndex
	fault      fault
	disk       *vfs.MemFS
	driver     *driver
	tip        watch.Value[*headertree.Node]
	wakeTime   time.Time

	log bytes.Buffer
	// sent lists every broadcast transaction, and diskAtSend holds the synced data at the last one.
	sent       []mempoolEntry
	diskAtSend *vfs.MemFS
	readCounts map[chainhash.Hash]int
}

// restartFrom starts a new process on disk.
func (v *validator) restartFrom(disk *vfs.MemFS) {
	s := v.simulation
	v.fault, v.disk, v.readCounts = faultNone, disk, make(map[chainhash.Hash]int)
	config := Config{
		ImportedCoins: new(ImportedCoins),
		Network:       s.Network, Self: v.index, Key: s.Keys[v.index].Anchor, Settings: s.settings,
		FS: disk, Directory: walletDirectory, Observer: v, Checkpoints: &s.checkpoints,
		Logger: slog.New(slog.NewTextHandler(&v.log, nil)),
	}
	var err error
	v.driver, err = newDriver(config, s, v, newInbox(len(s.Keys)))
	require.NoError(s.t, err)
}

func (v *validator) restartAfterPowerLoss() { v.restartFrom(v.disk.CrashClone(vfs.CrashCloneCfg{})) }

func (v *validator) isRunning() bool { return v.fault != faultCrashed && v.fault != faultPaused }

func (v *validator) runStep() {
	if !v.isRunning() {
		return
	}
	s := v.simulation
	wakeTime, err := v.driver.runStep(s.now)
	require.NoError(s.t, err)
	if wakeTime.Equal(s.now) || !wakeTime.IsZero() && !wakeTime.Equal(v.wakeTime) {
		s.scheduleEvent(wakeTime.Sub(s.now), v.runStep)
	}
	v.wakeTime = wakeTime
}

func (v *validator) getStatus() pinapi.PublisherStatus { return v.driver.status.Load() }

func (v *validator) countLogLines(phrase string) int { return strings.Count(v.log.String(), phrase) }

func (v *validator) Headers() *headertree.Tree { return v.simulation.Headers }

func (v *validator) Tip() *watch.Value[*headertree.Node] { return &v.tip }

func (v *validator) Rejections() <-chan observer.Rejection { return nil }

func (v *validator) GetMinFeeRate() int64 { return v.simulation.mempool.feeFilter }

func (v *validator) GetView(hash chainhash.Hash) (bitcoin.View, error) {
	return v.simulation.getView(hash), nil
}

func (v *validator) FilterBlock(hash chainhash.Hash, matchScript func([]byte) bool) (*wire.MsgBlock, error) {
	block := v.simulation.External.GetBlock(hash)
	if block.Ref.Height <= v.simulation.prunedHeight {
		return nil, errkind.Unavailablef("body %s is pruned", hash)
	}
	v.readCounts[hash]++
	return bitcointest.ParseBlock(block.MsgBlock).FilterTransactions(matchScript), nil
}

func (v *validator) BroadcastTransaction(transaction *wire.MsgTx) error {
	s := v.simulation
	if v.fault == faultLying {
		return nil
	}
	entry := mempoolEntry{transaction, -transaction.TxOut[1].Value}
	for _, spend := range transaction.TxIn {
		input, err := s.getView(v.tip.Load().Hash()).GetOutput(spend.PreviousOutPoint)
		require.NoError(s.t, err)
		require.Equal(s.t, bitcoin.StatusUnspent, input.Status)
		entry.fee += int64(input.Value)
	}
	require.LessOrEqual(s.t, entry.fee, s.settings.MaxFee)
	v.sent, v.diskAtSend = append(v.sent, entry), v.disk.CrashClone(vfs.CrashCloneCfg{})
	s.scheduleEvent(transactionDelay, func() {
		if err := s.mempool.addEntry(entry); err != nil {
			v.driver.publisher.ObserveRejection(observer.Rejection{Txid: transaction.TxHash(), Peer: "miner", Reason: err.Error()})
		}
	})
	return nil
}

func (v *validator) Broadcast(message []byte) {
	s := v.simulation
	for _, peer := range s.validators {
		if peer != v && !s.dropsAnnouncements {
			s.scheduleEvent(s.drawDelay(minLinkDelay, maxLinkDelay), func() { require.NoError(s.t, peer.driver.inbox.addMessage(v.index, message)) })
		}
	}
}

func (v *validator) ListConnectedPeers() []quorum.ValidatorIndex {
	var peers []quorum.ValidatorIndex
	for _, peer := range v.simulation.validators {
		if peer != v && peer.fault != faultCrashed {
			peers = append(peers, peer.index)
		}
	}
	return peers
}
