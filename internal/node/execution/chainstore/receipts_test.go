package chainstore

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol"
)

func FuzzReceiptScannerEqualsTheDecoder(f *testing.F) {
	logs := []*types.Log{{Address: lendAddress, Topics: []common.Hash{{1}, {2}}, Data: []byte{3}}, {Address: tokenAddress}}
	encoding := protocol.MustEncodeRLP([]*types.ReceiptForStorage{{}, {Status: 1, CumulativeGasUsed: 21_000, Logs: logs}})
	f.Add(encoding)
	f.Add(encoding[:len(encoding)-1])
	f.Fuzz(func(t *testing.T, encoding []byte) {
		scanner := newReceiptScanner(encoding)
		var records []*types.ReceiptForStorage
		if rlp.DecodeBytes(encoding, &records) != nil {
			for scanner.scanLog() {
				require.Less(t, int(scanner.logCount), len(encoding))
			}
			return
		}
		for index, record := range records {
			for _, log := range record.Logs {
				require.True(t, scanner.scanLog())
				require.Equal(t, []any{uint(index + 1), log.Address}, []any{scanner.recordCount, scanner.logKeys.Address})
				require.Equal(t, log.Topics, append([]common.Hash{}, scanner.logKeys.Topics...))
				require.Equal(t, protocol.MustEncodeRLP(log), scanner.log)
			}
		}
		require.False(t, scanner.scanLog())
		require.NoError(t, scanner.err)
	})
}
