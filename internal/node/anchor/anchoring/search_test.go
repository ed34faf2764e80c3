package anchoring

import (
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/anchor"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
)

func (v *validator) ScanOutputs(hash chainhash.Hash, firstByte byte, visit func(*recordstore.Record)) error {
	for _, block := range v.simulation.External.GetBlock(hash).ListBlocksAbove(0) {
		for _, transaction := range block.Transactions[1:] {
			txid := bitcoin.ToDisplayOrder(transaction.TxHash())
			for vout := 0; txid[0] == firstByte && vout < len(transaction.TxOut); vout++ {
				output, err := v.simulation.getView(hash).GetOutput(wire.OutPoint{Hash: transaction.TxHash(), Index: uint32(vout)})
				require.NoError(v.simulation.t, err)
				record := recordstore.Record{ID: output.ID, ScriptHash: output.ScriptHash, Value: output.Value, Height: output.Height, SpentHeight: output.SpentHeight}
				copy(record.TxidSuffix[:], txid[bitcoin.OutputIDPrefixBytes:])
				visit(&record)
			}
		}
	}
	return nil
}

func TestWalletFindsCoinsOfSkippedBlocks(t *testing.T) {
	s := startSimulation(t, 1)
	v := s.validators[0]
	s.mineBlocks(3)
	balance := v.getStatus().Balance
	s.prunedHeight = s.Tip.Ref.Height
	v.restartFrom(vfs.NewCrashableMem())
	s.advanceClock(time.Second)
	require.Equal(t, balance, v.getStatus().Balance)

	s.prunedHeight -= 2
	s.reorganizeChain(2, true)
	require.EqualValues(t, fundingValue, v.getStatus().Balance)
}

func TestWalletFileOfAnotherKeyIsRebuilt(t *testing.T) {
	s := startSimulation(t, 4)
	s.mineBlocks(40)
	v := s.validators[0]
	balance := v.getStatus().Balance
	require.Positive(t, balance)
	v.restartFrom(s.validators[1].disk.CrashClone(vfs.CrashCloneCfg{}))
	s.advanceClock(time.Second)
	require.Equal(t, 1, v.countLogLines("belongs to the key with script"))
	require.Equal(t, balance, v.getStatus().Balance)
}

func TestWalletSurvivesAReorgOfMoreAnchorsThanItRemembers(t *testing.T) {
	s := startSimulation(t, 1)
	const depth = 270
	for range 1 + depth {
		s.appendBlock()
		s.announceTip()
		s.advanceClock(pinDelay)
	}
	s.reorganizeChain(depth, true)
	require.EqualValues(t, fundingValue, s.validators[0].getStatus().Balance)
}

func TestConflictAtTheStartOfADeepReorgIsRecorded(t *testing.T) {
	s := startSimulation(t, 1)
	fork := s.Tip
	s.MineEmptyBlocks(80)
	s.mineBlocks(1)
	s.Tip, s.mempool.entries = fork, nil
	s.MineAnchors(s.CertifyConflict(2))
	s.MineEmptyBlocks(81)
	s.mineBlocks(1)
	require.Equal(t, 1, s.eventCounts[anchor.EventConflict])
}

// ScanOutputs finds nothing: the tests of Service fund their wallets in blocks that are held.
func (*channelObserver) ScanOutputs(chainhash.Hash, byte, func(*recordstore.Record)) error {
	return nil
}
