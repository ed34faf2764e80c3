package replay

import (
	"bytes"
	"context"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/node/checkpoint"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/executiontest"
	"github.com/pinchain/pinchain/internal/node/execution/system"
	"github.com/pinchain/pinchain/internal/node/external/blockstore"
	"github.com/pinchain/pinchain/internal/node/payloadlog"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/protocol"
)

const paymentValue = 5000

var (
	binding       = contracts.NewIExternalChain()
	discardLogger = slog.New(slog.DiscardHandler)
)

// fixture builds the directories of a stopped node, whose blocks were executed on naive views.
// A test may edit payloads, certificates and bodies before it calls writeNode.
//
//	base ── orphaned (holds payment)
//	     └─ ── replacement
type fixture struct {
	*executiontest.Harness
	t                     *testing.T
	config                Config
	payment               *wire.MsgTx
	orphaned, replacement *bitcointest.Block

	payloads     []*protocol.SealedPayload
	blocks       []*execution.Block
	certificates []protocol.CertifiedCheckpoint
	bodies       map[*bitcointest.Block]*wire.MsgBlock
}

func newFixture(t *testing.T) *fixture {
	directory := t.TempDir()
	f := &fixture{Harness: executiontest.NewHarness(t), t: t, bodies: make(map[*bitcointest.Block]*wire.MsgBlock)}
	f.config = Config{ScratchDirectory: t.TempDir(), FetchTimeout: 100 * time.Millisecond, Logger: discardLogger, Node: node.Config{
		GenesisFile: filepath.Join(directory, "genesis.json"), Consensus: node.DefaultConfig().Consensus,
		DataDirectory: filepath.Join(directory, "data"), DerivedDirectory: filepath.Join(directory, "derived"),
	}}
	require.NoError(t, configfile.WriteJSON(f.config.Node.GenesisFile, &f.Network.Genesis, 0o600))
	f.Config = f.config.Node.BuildExecutionConfig(f.Network, f.External, discardLogger)
	f.Reopen()

	base := f.External.MineEmptyBlocks(f.External.Genesis, 101)
	f.payment = f.External.NewPayment(base, bitcointest.NewOutput(paymentValue))
	f.orphaned, f.replacement = f.External.MineBlock(base, f.payment), f.External.MineEmptyBlocks(base, 2)
	return f
}

func (f *fixture) getPaymentTxid() [32]byte { return bitcoin.ToDisplayOrder(f.payment.TxHash()) }

// appendBlock executes and certifies a block with one transaction for each precompile input.
func (f *fixture) appendBlock(pin *bitcointest.Block, inputs ...[]byte) {
	parent := f.GetHeadPayload()
	payload := f.NewPayload(parent, pin)
	for _, input := range inputs {
		payload.Transactions = append(payload.Transactions, f.SignCall(f.Accounts[0], &system.Address, input))
	}
	if proof := payload.PinProof; proof != nil {
		attestation := protocol.PinAttestation{HeaderHash: pin.Ref.Hash, ReorgCount: parent.Pin.ReorgCount, Slot: parent.Timestamp.Slot()}
		proof.Slot, proof.Certificate = attestation.Slot, f.SignCertificate(attestation.Statement(), f.Network.ValidatorSet.Quorum())
		for _, block := range pin.ListBlocksAbove(0) {
			f.bodies[block] = block.MsgBlock
		}
	}
	f.payloads = append(f.payloads, payload.Seal())
	block := f.ExecutePayload(payload.Seal())
	result := protocol.Checkpoint{Height: block.Height(), BlockHash: block.Hash()}
	certificate := f.SignCertificate(result.Statement(), f.Network.ValidatorSet.WeakQuorum())
	f.blocks, f.certificates = append(f.blocks, block), append(f.certificates, protocol.CertifiedCheckpoint{Checkpoint: result, Certificate: certificate})
}

// appendReorgHistory appends three blocks. Block 2 queries the payment before the reorg, and block 3 after it.
func (f *fixture) appendReorgHistory() {
	f.appendBlock(f.orphaned)
	f.appendBlock(nil, binding.PackGetOutput(f.getPaymentTxid(), 0))
	f.appendBlock(f.replacement, binding.PackGetOutput(f.getPaymentTxid(), 0))
}

func (f *fixture) writeNode() {
	t, config := f.t, f.config.Node
	f.CloseChain()
	payloads, err := payloadlog.Open(vfs.Default, config.GetPayloadDirectory(), "", f.Network, discardLogger)
	require.NoError(t, err)
	for _, payload := range f.payloads {
		require.NoError(t, payloads.Append(payload))
	}
	require.NoError(t, payloads.Close())

	certificates, err := checkpoint.OpenStore(config.GetCheckpointDirectory(), f.Network, &pebble.Options{}, discardLogger)
	require.NoError(t, err)
	for _, certified := range f.certificates {
		require.NoError(t, certificates.Put(certified))
	}
	require.NoError(t, certificates.Close())

	bodies, err := blockstore.Open(vfs.Default, config.GetExternalDirectory(), f.External.Genesis.Ref.Hash)
	require.NoError(t, err)
	require.NoError(t, bodies.AppendHeaders(f.replacement.ListHeadersAbove(0)))
	for block, body := range f.bodies {
		var encoding bytes.Buffer
		require.NoError(t, body.SerializeNoWitness(&encoding))
		require.NoError(t, bodies.PutBody(block.Ref.Hash, encoding.Bytes()))
	}
	require.NoError(t, bodies.Close())
}

// inflatingViews models a faulty index: GetOutput reports one satoshi too many.
type inflatingViews struct{ execution.Views }

type inflatingView struct{ bitcoin.View }

func (v inflatingViews) WaitView(ctx context.Context, pinHash chainhash.Hash) (bitcoin.View, error) {
	view, err := v.Views.WaitView(ctx, pinHash)
	return inflatingView{view}, err
}

func (v inflatingView) GetOutput(outpoint wire.OutPoint) (bitcoin.Output, error) {
	output, err := v.View.GetOutput(outpoint)
	output.Value++
	return output, err
}
