package bodyexchange_test

import (
	"encoding/binary"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/node/bodyexchange"
	"github.com/pinchain/pinchain/internal/node/p2p/p2ptest"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/testtools/costtest"
)

// replyCostLimit allows for the index and the txid of a transaction of 10 bytes.
var replyCostLimit = costtest.Limit{BaseBytes: 256 << 10, BytesPerInputByte: 16}

// FuzzFetchBlock lets the only peer reply with arbitrary bytes.
func FuzzFetchBlock(f *testing.F) {
	const emptyTransactionCount, emptyTransactionBytes = 60_000, 10
	chain := bitcointest.NewChain(8)
	block := chain.MineEmptyBlocks(chain.Genesis, 1)
	valid := bitcointest.EncodeBlock(block.MsgBlock)
	f.Add(valid)
	f.Add(slices.Concat(valid[:wire.MaxBlockHeaderPayload], binary.LittleEndian.AppendUint16([]byte{0xfd}, emptyTransactionCount),
		make([]byte, emptyTransactionCount*emptyTransactionBytes)))

	var nextReply atomic.Pointer[[]byte]
	cluster := p2ptest.NewCluster(f, protocoltest.NewFixture(f, 2))
	exchange := bodyexchange.New(cluster.Meshes[0], nil)
	bodyexchange.New(cluster.Meshes[1], func(chainhash.Hash) ([]byte, error) { return *nextReply.Load(), nil })
	cluster.Start()
	f.Fuzz(func(t *testing.T, reply []byte) {
		nextReply.Store(&reply)
		var fetched []byte
		err := replyCostLimit.Check(t, len(reply), func() (err error) {
			fetched, err = exchange.FetchBlock(t.Context(), block.Ref.Hash)
			return err
		})
		if slices.Equal(reply, valid) {
			require.Equal(t, valid, fetched, err)
		} else {
			require.ErrorIs(t, err, errkind.ErrUnavailable)
		}
	})
}
