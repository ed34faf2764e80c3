// Package anchortest builds certified checkpoints, and external chains that anchor them, for tests.
// The local history is fixed: ComputeBlockHash gives the hash at each height.
package anchortest

import (
	"encoding/binary"
	"math/big"
	"sync"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/anchorscript"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// ComputeBlockHash returns the hash of the local block at height.
func ComputeBlockHash(height protocol.Height) common.Hash {
	return common.BigToHash(big.NewInt(int64(height) + 1))
}

// Fixture is a network that caches the certificates it signs. It is safe for concurrent use.
type Fixture struct {
	*protocoltest.Fixture
	Codec anchorscript.Codec

	// epochs is indexed by epoch.
	epochs           []*protocoltest.Fixture
	signByCheckpoint sync.Map
}

// NewFixture returns a network of validatorCount validators with the default rules, after edits.
func NewFixture(t testing.TB, validatorCount int, edits ...func(*protocol.Genesis)) *Fixture {
	t.Helper()
	fixture := protocoltest.NewFixture(t, validatorCount, edits...)
	return &Fixture{Fixture: fixture, Codec: anchorscript.NewCodec(fixture.Network), epochs: []*protocoltest.Fixture{fixture}}
}

// CertifyHeight returns the local block at height with a quorum certificate.
func (f *Fixture) CertifyHeight(height protocol.Height) protocol.CertifiedCheckpoint {
	return f.certifyCheckpoint(protocol.Checkpoint{Height: height, BlockHash: ComputeBlockHash(height)})
}

// CertifyConflict returns a block of another history at height, with a quorum certificate.
func (f *Fixture) CertifyConflict(height protocol.Height) protocol.CertifiedCheckpoint {
	return f.certifyCheckpoint(protocol.Checkpoint{Height: height, BlockHash: common.MaxHash})
}

// SignCheckpoint returns checkpoint with the certificate of a quorum of epoch.
func (f *Fixture) SignCheckpoint(epoch quorum.Epoch, checkpoint protocol.Checkpoint) anchorscript.Anchor {
	certificate := f.epochs[epoch].SignCertificate(checkpoint.Statement(), f.epochs[epoch].Network.ValidatorSet.Quorum())
	return anchorscript.Anchor{Epoch: epoch, CertifiedCheckpoint: protocol.CertifiedCheckpoint{Checkpoint: checkpoint, Certificate: certificate}}
}

// AppendEpoch replaces all keys by validatorCount new ones after lastHeight, and returns the end anchor.
func (f *Fixture) AppendEpoch(t testing.TB, lastHeight protocol.Height, validatorCount int) anchorscript.Anchor {
	t.Helper()
	ending := f.epochs[len(f.epochs)-1]
	next := ending.EndEpoch(t, lastHeight, protocoltest.DeriveKeys(quorum.MaxValidators*len(f.epochs), validatorCount))
	require.NoError(t, f.Network.Epochs.Append(next.Network.PreviousEnd, nil))
	f.epochs = append(f.epochs, next)
	checkpoint := next.Network.ParentCheckpoint.Checkpoint
	checkpoint.BlockHash = ComputeBlockHash(lastHeight)
	return f.SignCheckpoint(ending.Network.Epoch(), checkpoint)
}

// ForgeCheckpoint returns the local block at height with an invalid signature that is unique to nonce.
func (f *Fixture) ForgeCheckpoint(height protocol.Height, nonce int) protocol.CertifiedCheckpoint {
	checkpoint := f.CertifyHeight(height)
	binary.BigEndian.PutUint64(checkpoint.Certificate.Signature[1:], uint64(nonce))
	return checkpoint
}

func (f *Fixture) certifyCheckpoint(checkpoint protocol.Checkpoint) protocol.CertifiedCheckpoint {
	sign, _ := f.signByCheckpoint.LoadOrStore(checkpoint, sync.OnceValue(func() quorum.Certificate {
		return f.SignCheckpoint(f.Network.Epochs.GetByHeight(checkpoint.Height).Epoch(), checkpoint).Certificate
	}))
	return protocol.CertifiedCheckpoint{Checkpoint: checkpoint, Certificate: sign.(func() quorum.Certificate)()}
}

// Chain is an external chain with a tip and a header tree.
type Chain struct {
	*Fixture
	External *bitcointest.Chain
	Headers  *headertree.Tree
	Tip      *bitcointest.Block

	transactionCount uint32
}

// NewChain returns a chain whose tip is the regtest genesis block.
func NewChain(fixture *Fixture) *Chain {
	chain := bitcointest.NewChain(fixture.Network.External.SpentWindow)
	return &Chain{Fixture: fixture, External: chain, Headers: headertree.New(chain.Params), Tip: chain.Genesis}
}

// GetTipNode returns the header of Tip.
func (c *Chain) GetTipNode() *headertree.Node { return c.Headers.Get(c.Tip.Ref.Hash) }

// MineBlock extends Tip by a block with transactions.
func (c *Chain) MineBlock(transactions ...*wire.MsgTx) {
	c.Tip = c.External.MineBlock(c.Tip, transactions...)
	if _, err := c.Headers.AddHeaders([]wire.BlockHeader{c.Tip.Header}); err != nil {
		panic(err)
	}
}

// MineEmptyBlocks extends Tip by blockCount blocks.
func (c *Chain) MineEmptyBlocks(blockCount int) {
	for range blockCount {
		c.MineBlock()
	}
}

// ReplaceBlocks replaces the last depth blocks with depth+1 empty ones.
func (c *Chain) ReplaceBlocks(depth int) {
	c.Tip = c.Tip.Ancestor(c.Tip.Ref.Height - bitcoin.Height(depth))
	c.MineEmptyBlocks(depth + 1)
}

// NewAnchor returns a transaction with a unique txid that anchors checkpoint. Its input does not exist.
func (c *Chain) NewAnchor(checkpoint protocol.CertifiedCheckpoint) *wire.MsgTx {
	return c.NewEpochAnchor(c.Network.Epochs.GetByHeight(checkpoint.Height), checkpoint)
}

// NewEpochAnchor is NewAnchor for a checkpoint that epoch signed.
func (c *Chain) NewEpochAnchor(epoch *protocol.Network, checkpoint protocol.CertifiedCheckpoint) *wire.MsgTx {
	c.transactionCount++
	return bitcointest.NewTransaction([]wire.OutPoint{{Index: c.transactionCount}}, wire.NewTxOut(0, anchorscript.NewCodec(epoch).EncodeScript(checkpoint)))
}

// MineAnchors extends Tip by a block with an anchor for each of checkpoints, and returns their claims.
func (c *Chain) MineAnchors(checkpoints ...protocol.CertifiedCheckpoint) []*protocol.AnchorClaim {
	var transactions []*wire.MsgTx
	var claims []*protocol.AnchorClaim
	for _, checkpoint := range checkpoints {
		transaction := c.NewAnchor(checkpoint)
		transactions = append(transactions, transaction)
		claims = append(claims, &protocol.AnchorClaim{Outpoint: bitcointest.GetOutpoint(transaction, 0), Script: transaction.TxOut[0].PkScript})
	}
	c.MineBlock(transactions...)
	return claims
}

// MineDeepAnchor extends Tip until anchor has the confirmation depth, and returns its claim.
func (c *Chain) MineDeepAnchor(anchor anchorscript.Anchor) *protocol.AnchorClaim {
	transaction := c.NewEpochAnchor(c.epochs[anchor.Epoch].Network, anchor.CertifiedCheckpoint)
	c.MineBlock(transaction)
	c.MineEmptyBlocks(int(c.Network.External.ConfirmationDepth) - 1)
	return &protocol.AnchorClaim{Outpoint: bitcointest.GetOutpoint(transaction, 0), Script: transaction.TxOut[0].PkScript}
}
