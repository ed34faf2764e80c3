package headertree

import (
	"time"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
)

// chainRules applies btcd's header rules. It implements blockchain.ChainCtx without checkpoints.
type chainRules struct {
	params *chaincfg.Params
}

func (r chainRules) checkHeader(parent *Node, header *wire.BlockHeader) error {
	if err := blockchain.CheckProofOfWork(btcutil.NewBlock(&wire.MsgBlock{Header: *header}), r.params.PowLimit); err != nil {
		return err
	}
	const skipCheckpoints = true
	return blockchain.CheckBlockHeaderContext(header, headerContext{parent}, blockchain.BFNone, r, skipCheckpoints)
}

func (r chainRules) ChainParams() *chaincfg.Params { return r.params }

func (r chainRules) BlocksPerRetarget() int32 {
	return int32(r.params.TargetTimespan / r.params.TargetTimePerBlock)
}

func (r chainRules) MinRetargetTimespan() int64 {
	return int64(r.params.TargetTimespan/time.Second) / r.params.RetargetAdjustmentFactor
}

func (r chainRules) MaxRetargetTimespan() int64 {
	return int64(r.params.TargetTimespan/time.Second) * r.params.RetargetAdjustmentFactor
}

func (chainRules) VerifyCheckpoint(int32, *chainhash.Hash) bool { return true }

func (chainRules) FindPreviousCheckpoint() (blockchain.HeaderCtx, error) { return nil, nil }

// headerContext implements blockchain.HeaderCtx.
type headerContext struct {
	node *Node
}

func (c headerContext) Height() int32 { return int32(c.node.Height()) }

func (c headerContext) Bits() uint32 { return c.node.header.Bits }

func (c headerContext) Timestamp() int64 { return c.node.header.Timestamp.Unix() }

func (c headerContext) Parent() blockchain.HeaderCtx { return c.RelativeAncestorCtx(1) }

func (c headerContext) RelativeAncestorCtx(distance int32) blockchain.HeaderCtx {
	if distance > c.Height() {
		return nil
	}
	return headerContext{c.node.Ancestor(c.node.Height() - bitcoin.Height(distance))}
}
