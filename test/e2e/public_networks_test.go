package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/platform/process"
)

// startPreminedChain serves a private branch from the genesis block of a public network, with valid proof of work.
// Each line of testdata/NAME-work.txt has the timestamp and the nonce of one empty block.
func startPreminedChain(t *testing.T, params *chaincfg.Params) *mockChain {
	content, err := os.ReadFile(filepath.Join("testdata", params.Name+"-work.txt"))
	require.NoError(t, err)
	chain := bitcointest.NewChainWithParams(params, 0)
	tip := chain.Genesis
	for line := range strings.Lines(string(content)) {
		tip = chain.MineCustomBlock(tip, func(block *wire.MsgBlock) {
			var timestamp int64
			_, err := fmt.Sscan(line, &timestamp, &block.Header.Nonce)
			require.NoError(t, err)
			block.Header.Timestamp = time.Unix(timestamp, 0)
			block.Header.MerkleRoot = block.Transactions[0].TxHash()
			require.NoError(t, blockchain.CheckProofOfWork(btcutil.NewBlock(block), params.PowLimit), "the nonces were mined for other blocks")
		})
	}
	return startMockChain(t, chain, tip)
}

// listGenesisArguments describes a network whose only validator is o.
func (o *operator) listGenesisArguments(pinFlags ...string) []string {
	return append([]string{
		"genesis", filepath.Join(o.directory, "validator.json"), "--dir", o.directory, "--chain-id", "4711", "--fund", common.Address{1}.Hex() + "=1",
	}, pinFlags...)
}

func (o *operator) readStatus() string {
	return runProgram(o.t, "pinchain", "status", "--config", o.configPath)
}

func TestNetworkOnSignetBecomesSuperfinal(t *testing.T) {
	runInParallel(t)
	chain := startPreminedChain(t, &chaincfg.SigNetParams)
	for range 6 {
		chain.mineBlock()
	}
	o := initializeOperatorOn(t, bitcoin.Signet, "alice", chain.peer.Address())
	require.Regexp(t, "^tb1q", o.anchorAddress)
	runProgram(t, "pinchain", o.listGenesisArguments("--external-peer", chain.peer.Address())...)
	o.startNode()
	// Six recent blocks suffice only once the peer has announced another.
	waitForText(t, fmt.Sprintf("external block %d of %[1]d, 1 of 1", chain.tip.Ref.Height), func() string {
		return o.waitForPage(o.rpcAddress+"/readyz", http.StatusServiceUnavailable)
	})
	chain.mineBlock()
	chain.validators = []*client.Client{o.dialReadyNode()}

	chain.fundAddresses(100_000, o.anchorAddress)
	chain.mineUntilSuperfinal()
	require.NotContains(t, o.readStatus(), "External peer")
	require.Contains(t, runProgram(t, "pinchain", "verify", "--genesis", filepath.Join(o.directory, "genesis.json"),
		"--rpc", "http://"+o.rpcAddress, "--external-peer", chain.peer.Address()), "agrees with the external chain")

	// Over 18 blocks are recent now, so a node without a record of its scan needs no announcement.
	process.Stop(o.node)
	require.NoError(t, os.Remove(filepath.Join(o.directory, "data", "end-scan-recent")))
	o.startNode()
	o.dialReadyNode()
}

// A testnet4 block costs 2^32 hashes, so this chain has only four, and they are old.
func TestNetworkOnTestnet4AnswersAtItsPinAndNamesAStalePeer(t *testing.T) {
	const stalePeer = "it is still syncing: its headers end at height 4, on 2024-05-03"
	runInParallel(t)
	chain := startPreminedChain(t, &chaincfg.TestNet4Params)
	o := initializeOperatorOn(t, bitcoin.Testnet4, "alice", chain.peer.Address())
	require.Contains(t, runFailingProgram(t, "pinchain", o.listGenesisArguments("--external-peer", chain.peer.Address())...), stalePeer)
	runProgram(t, "pinchain", o.listGenesisArguments("--pin-height", "0", "--pin-hash", chain.Genesis.Ref.Hash.String(), "--pin-work", "100010001")...)
	o.startNode()
	waitForText(t, "pinchain recover skip-end-scan", func() string { return o.waitForPage(o.rpcAddress+"/readyz", http.StatusServiceUnavailable) })
	runProgram(t, "pinchain", "recover", "skip-end-scan", "--config", o.configPath)
	node := o.dialReadyNode()

	waitForStatus(t, node, func(status pinapi.NodeStatus) bool { return status.Pin.Height == 1 })
	var coinbases []pinapi.Outpoint
	for _, block := range chain.tip.ListBlocksAbove(0) {
		coinbases = append(coinbases, pinapi.Outpoint{Txid: bitcoin.ToDisplayOrder(block.Transactions[0].TxHash())})
	}
	answer, err := node.GetOutputs(t.Context(), coinbases, pinapi.AtLatest())
	require.NoError(t, err)
	require.EqualValues(t, 50*btcutil.SatoshiPerBitcoin, answer.Outputs[0].Value)
	require.Equal(t, pinapi.StatusAbsent, answer.Outputs[1].Status, "an output above the pin")
	health, err := node.GetExternalHealth(t.Context())
	require.NoError(t, err)
	require.Equal(t, (10 * time.Minute).Milliseconds(), health.BlockIntervalMs)
	waitForText(t, stalePeer, o.readStatus)
}
