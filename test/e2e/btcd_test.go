package e2e

import (
	"context"
	"crypto/sha256"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/mining"
	"github.com/btcsuite/btcd/rpcclient"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/powsim"
)

const btcdBlockInterval = 300 * time.Millisecond

// minerWitnessScript spends the coinbases of a btcdNode.
var minerWitnessScript = []byte{txscript.OP_TRUE}

// buildBtcd builds the version in go.mod, unmodified.
var buildBtcd = sync.OnceValues(func() ([]byte, error) {
	return exec.Command("go", "build", "-o", binaryDirectory, "github.com/btcsuite/btcd").CombinedOutput()
})

// btcdNode is a btcd process in regtest, on loopback and without peer discovery.
type btcdNode struct {
	*rpcclient.Client
	t           *testing.T
	peerAddress string
}

func startBtcd(t *testing.T, args ...string) *btcdNode {
	t.Helper()
	output, err := buildBtcd()
	require.NoError(t, err, "%s", output)
	addresses, err := process.ReserveAddresses(2)
	require.NoError(t, err)
	program, directory := sha256.Sum256(minerWitnessScript), t.TempDir()
	minerAddress := lend.FormatScript(append([]byte{txscript.OP_0, txscript.OP_DATA_32}, program[:]...), &chaincfg.RegressionNetParams)
	command := newCommand("btcd", append(args, "--regtest", "--nodnsseed", "--txindex", "--configfile", os.DevNull, "--miningaddr", minerAddress,
		"--datadir", directory, "--logdir", directory, // btcd ignores $HOME, and deletes the regtest database that it finds.
		"--listen", addresses[0], "--rpclisten", addresses[1], "--notls", "--rpcuser", "test", "--rpcpass", "test")...)
	child, err := process.Start(process.Spec{Name: "btcd", Command: command.Args, LogPath: filepath.Join(directory, "btcd.log")})
	require.NoError(t, err)
	t.Cleanup(child.Kill)
	require.NoError(t, child.WaitReady(t.Context(), func(context.Context) error {
		connection, err := net.Dial("tcp", addresses[1])
		if err != nil {
			return err
		}
		return connection.Close()
	}))
	client, err := rpcclient.New(&rpcclient.ConnConfig{Host: addresses[1], User: "test", Pass: "test", HTTPPostMode: true, DisableTLS: true}, nil)
	require.NoError(t, err)
	t.Cleanup(client.Shutdown)
	return &btcdNode{Client: client, t: t, peerAddress: addresses[0]}
}

func (n *btcdNode) mineBlocks(count uint32) []*chainhash.Hash {
	hashes, err := n.Generate(count)
	require.NoError(n.t, err)
	return hashes
}

// submitBlock mines a block with only transactions. Its coinbase claims nothing.
func (n *btcdNode) submitBlock(transactions []*wire.MsgTx) {
	tipHash, tipHeight, err := n.GetBestBlock()
	require.NoError(n.t, err)
	tip, err := n.GetBlockHeader(tipHash)
	require.NoError(n.t, err)
	heightScript, err := txscript.NewScriptBuilder().AddInt64(int64(tipHeight) + 1).AddInt64(0).Script()
	require.NoError(n.t, err)
	coinbase := bitcointest.NewTransaction([]wire.OutPoint{{Index: wire.MaxPrevOutIndex}}, wire.NewTxOut(0, minerWitnessScript))
	coinbase.TxIn[0].SignatureScript = heightScript
	block := &wire.MsgBlock{Header: *tip, Transactions: append([]*wire.MsgTx{coinbase}, transactions...)}
	mining.AddWitnessCommitment(btcutil.NewTx(coinbase), btcutil.NewBlock(block).Transactions())
	block.Header.PrevBlock, block.Header.Timestamp = *tipHash, tip.Timestamp.Add(time.Second)
	block.Header.MerkleRoot = blockchain.CalcMerkleRoot(btcutil.NewBlock(block).Transactions(), false)
	for blockchain.CheckProofOfWork(btcutil.NewBlock(block), chaincfg.RegressionNetParams.PowLimit) != nil {
		block.Header.Nonce++
	}
	require.NoError(n.t, n.SubmitBlock(btcutil.NewBlock(block), nil))
}

// mineDuring mines a block every btcdBlockInterval while action runs.
func (n *btcdNode) mineDuring(action func()) {
	done := make(chan struct{})
	var miner sync.WaitGroup
	defer miner.Wait()
	defer close(done)
	miner.Go(func() {
		for {
			select {
			case <-done:
				return
			case <-time.After(btcdBlockInterval):
				_, err := n.Generate(1)
				assert.NoError(n.t, err)
			}
		}
	})
	action()
}

// payAddresses divides the coinbase of a block, less a fee, among addresses.
func (n *btcdNode) payAddresses(blockHash *chainhash.Hash, addresses ...string) *chainhash.Hash {
	const fee = 10_000
	block, err := n.GetBlock(blockHash)
	require.NoError(n.t, err)
	coinbase := block.Transactions[0]
	payment := bitcointest.NewTransaction([]wire.OutPoint{bitcointest.GetOutpoint(coinbase, 0)})
	payment.TxIn[0].Witness = wire.TxWitness{minerWitnessScript}
	for _, address := range addresses {
		script, err := lend.ParseExternalAddress(address, &chaincfg.RegressionNetParams)
		require.NoError(n.t, err)
		payment.AddTxOut(wire.NewTxOut((coinbase.TxOut[0].Value-fee)/int64(len(addresses)), script))
	}
	txid, err := n.SendRawTransaction(payment, false)
	require.NoError(n.t, err)
	return txid
}

// replaceBlocks replaces the block of txid and its descendants by a longer branch.
func (n *btcdNode) replaceBlocks(txid *chainhash.Hash) {
	transaction, err := n.GetRawTransactionVerbose(txid)
	require.NoError(n.t, err)
	blockHash, err := chainhash.NewHashFromStr(transaction.BlockHash)
	require.NoError(n.t, err)
	require.NoError(n.t, n.InvalidateBlock(blockHash))
	n.mineBlocks(uint32(transaction.Confirmations) + 1)
}

func TestLendingCycleOnBtcd(t *testing.T) {
	runInParallel(t)
	btcd := startBtcd(t, "--relaynonstd")
	blockHashes := btcd.mineBlocks(110)
	devnet := startDevnet(t, t.TempDir(), "--external-peer", btcd.peerAddress, "--custodian")
	validator, timeoutFlag := devnet.dialValidator(0), "--timeout="+waitTimeout.String()
	btcd.payAddresses(blockHashes[0], externalAddressPattern.FindAllString(devnet.startOutput, -1)...)
	btcd.mineBlocks(1)

	txid := btcd.payAddresses(blockHashes[1], devnet.runCommand("lend", "address"))
	outpoint := txid.String() + ":0"
	btcd.mineBlocks(8)
	waitForStatus(t, validator, func(status pinapi.NodeStatus) bool { return status.Pin.Height == 110+1+8-3 })
	waitForText(t, "Waiting: the output has 5 of 6 required confirmations", func() string {
		return runFailingProgram(t, "pinchain", "lend", "claim", outpoint, "--wait", "--timeout", "2s", "--dir", string(devnet.directory))
	})
	btcd.mineDuring(func() {
		devnet.runCommand("lend", "claim", outpoint, "--wait", timeoutFlag)
		waitForStatus(t, validator, func(status pinapi.NodeStatus) bool { return status.SuperfinalHeight > 0 })
	})

	// The reorg removes the credited deposit and the deep anchors. btcd mines the deposit again.
	btcd.replaceBlocks(txid)
	var release string
	btcd.mineDuring(func() {
		waitForStatus(t, validator, func(status pinapi.NodeStatus) bool { return status.Pin.ReorgCount == 1 })
		devnet.waitForDepositState(outpoint, "credited")
		release = devnet.runCommand("lend", "release", outpoint, payeeAddress, "--wait", timeoutFlag)
	})
	reorgs, err := validator.GetReorgs(t.Context(), 0, 1)
	require.NoError(t, err)
	require.True(t, reorgs[0].Deep)
	unspent, err := btcd.GetTxOut(txid, 0, false)
	require.NoError(t, err)
	require.Nil(t, unspent)
	require.Regexp(t, `paid: +1,`, devnet.runCommand("lend", "reconcile"))

	require.Contains(t, devnet.runCommand("verify"), "agrees with the external chain")
	proofPath, releaseHash := filepath.Join(t.TempDir(), "release.proof"), transactionHashPattern.FindString(release)
	verdict := devnet.runCommand("verify", "transaction", releaseHash, "--export", proofPath)
	anchor, err := btcd.GetRawTransactionVerbose(new(bitcoin.FromDisplayOrder(parseOutpoint(t, outpointPattern.FindString(verdict)).Txid)))
	require.NoError(t, err)
	require.GreaterOrEqual(t, anchor.Confirmations, uint64(9))
	require.NoError(t, devnet.stop(syscall.SIGTERM))
	require.Zero(t, devnet.countLiveChildren())
	require.Contains(t, runProgram(t, "pinchain", "verify", "proof", proofPath, "--genesis", devnet.directory.GenesisPath()), releaseHash+", which succeeded")
}

// Regtest has no checkpoints, so btcd runs every script of the history, the live traffic and the anchors.
func TestBtcdSyncsTheSimulatorsChainWithFullValidation(t *testing.T) {
	runInParallel(t)
	devnet := startDevnet(t, t.TempDir(), "--validators", "1")
	devnet.runCommand("sim", "set", "--block-interval", "300ms")
	devnet.creditDeposit()
	waitForStatus(t, devnet.dialValidator(0), func(status pinapi.NodeStatus) bool { return status.SuperfinalHeight > 0 })
	devnet.runCommand("sim", "set", "--paused", "--fork-rate", "0")
	controller, err := powsim.OpenController(devnet.directory.SimulatorDirectory())
	require.NoError(t, err)
	tip, err := controller.Mine(t.Context(), 1)
	require.NoError(t, err)
	endpoints, err := devnet.directory.ReadEndpoints()
	require.NoError(t, err)

	btcd := startBtcd(t, "--connect", endpoints.ExternalPeers[0])
	waitForText(t, tip.Hash.String(), func() string {
		hash, err := btcd.GetBestBlockHash()
		require.NoError(t, err)
		return hash.String()
	})
}
