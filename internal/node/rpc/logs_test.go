package rpc

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
)

func TestLogQueryEndsAtTheReadTimeout(t *testing.T) {
	t.Parallel()
	const blockCount = 60
	node := startNode(t)
	register := node.deployRegister()
	var expectedHashes, hashes []common.Hash
	for value := range int64(blockCount) {
		transaction := node.signCall(1, register, encodeSet(value+1))
		node.commitBlock(transaction)
		expectedHashes = append(expectedHashes, transaction.Hash())
	}
	query := ethereum.FilterQuery{FromBlock: new(big.Int), Addresses: []common.Address{*register}}
	node.payloadReadDelay.Store(2 * readTimeout / blockCount)
	requireCode(t, codeRefused, "timeout = 5s", getError(node.client.FilterLogs(t.Context(), query)))

	node.payloadReadDelay.Store(0)
	for _, log := range mustSucceed(node.client.FilterLogs(t.Context(), query))(t) {
		hashes = append(hashes, log.TxHash)
	}
	require.Equal(t, expectedHashes, hashes)
}
