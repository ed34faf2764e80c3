package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/signer"
)

// The indexes in childPIDs of a devnet with one validator.
const custodianProcess, firstSignerProcess = 1, 2

var (
	sentPaymentPattern  = regexp.MustCompile(`msg="sent a payment" output=\S+ txid=(\w+)`)
	announcementPattern = regexp.MustCompile(`msg="announced payments.* transaction=(0x\w+)`)
)

func loadKey(t *testing.T, path string) *btcec.PrivateKey {
	loaded, err := lend.LoadKey(path)
	require.NoError(t, err)
	key, _ := btcec.PrivKeyFromBytes(crypto.FromECDSA(loaded))
	return key
}

// custodyNetwork is a devnet with 2 of 3 signers on btcd. Its anchor wallet and its fee wallet are funded.
type custodyNetwork struct {
	*runningDevnet
	btcd *btcdNode
	// deposits has credited outputs of account 0.
	deposits []string
}

func startCustodyNetwork(t *testing.T, depositCount int) *custodyNetwork {
	runInParallel(t)
	n := &custodyNetwork{btcd: startBtcd(t, "--relaynonstd")}
	blockHashes := n.btcd.mineBlocks(110)
	n.runningDevnet = startDevnet(t, t.TempDir(), "--external-peer", n.btcd.peerAddress, "--custodian", "--validators", "1")
	t.Cleanup(func() { t.Log(n.readCustodianLog()) })
	n.runCommand("lend", "configure", "--max-pin-age", "1h")
	n.btcd.payAddresses(blockHashes[0], externalAddressPattern.FindAllString(n.startOutput, -1)...)
	txid := n.btcd.payAddresses(blockHashes[1], slices.Repeat([]string{n.runCommand("lend", "address")}, depositCount)...)
	n.btcd.mineBlocks(9)
	for vout := range depositCount {
		n.deposits = append(n.deposits, fmt.Sprintf("%s:%d", txid, vout))
		n.waitForDepositState(n.deposits[vout], "credited")
	}
	return n
}

func (n *custodyNetwork) readCustodianLog() string {
	content, err := os.ReadFile(filepath.Join(n.directory.CustodianDirectory(), "custodian.log"))
	require.NoError(n.t, err)
	return string(content)
}

func (n *custodyNetwork) listPayouts() string {
	return strings.Join(strings.Fields(n.runCommand("lend", "payouts")), " ")
}

func (n *custodyNetwork) waitForPayout(outpoint string) {
	n.btcd.mineDuring(func() { n.runCommand("lend", "wait-payout", outpoint, "--timeout", waitTimeout.String()) })
}

// signTheft returns a spend of a deposit to payeeAddress. Its witness has the signatures of the signers at indexes, which may repeat.
func (n *custodyNetwork) signTheft(deposit string, indexes ...int) *wire.MsgTx {
	outpoint, outpointErr := lend.ParseOutpoint(deposit)
	deployment, deploymentErr := lend.LoadDeployment(n.directory.LendPath())
	script, scriptErr := lend.ParseExternalAddress(payeeAddress, &chaincfg.RegressionNetParams)
	scheme, schemeErr := deployment.GetDepositScheme(n.dialValidator(0).Verifier().ChainID().Uint64())
	funding, fundingErr := n.btcd.GetRawTransaction(&outpoint.Hash)
	require.NoError(n.t, errors.Join(outpointErr, deploymentErr, scriptErr, schemeErr, fundingErr))
	value, account := funding.MsgTx().TxOut[outpoint.Index].Value, crypto.PubkeyToAddress(loadKey(n.t, n.directory.AccountKeyPath("0")).ToECDSA().PublicKey)
	spend := lend.Spend{Scheme: scheme, Account: account, Value: uint64(value), Transaction: lend.BuildPayment(outpoint, wire.NewTxOut(value-10_000, script))}
	witness := wire.TxWitness{nil}
	for _, index := range indexes {
		witness = append(witness, spend.Sign(loadKey(n.t, n.directory.SignerKeyPath(index))))
	}
	spend.Transaction.TxIn[0].Witness = slices.Concat(witness, wire.TxWitness{scheme.ComputeCommitment(account), scheme.BuildWitnessScript(account)})
	return spend.Transaction
}

func TestPayoutIsPaidWithOneSignerDownAndThroughADeepReorgOnBtcd(t *testing.T) {
	n := startCustodyNetwork(t, 1)
	require.NoError(t, syscall.Kill(n.childPIDs[firstSignerProcess], syscall.SIGKILL))
	n.runCommand("lend", "release", n.deposits[0], payeeAddress)
	n.waitForPayout(n.deposits[0])
	waitForText(t, "recorded the outcome of a payout", n.readCustodianLog)
	txid, err := chainhash.NewHashFromStr(sentPaymentPattern.FindStringSubmatch(n.readCustodianLog())[1])
	require.NoError(t, err)
	n.btcd.mineBlocks(10)
	validator := n.dialValidator(0)
	tipHeight, err := n.btcd.GetBlockCount()
	require.NoError(t, err)
	waitForStatus(t, validator, func(status pinapi.NodeStatus) bool { return int64(status.Pin.Height) == tipHeight-3 })

	// The payment was signed once, so the reorg needs no signer.
	require.NoError(t, syscall.Kill(n.childPIDs[firstSignerProcess+1], syscall.SIGKILL))
	n.btcd.replaceBlocks(txid)
	waitForStatus(t, validator, func(status pinapi.NodeStatus) bool { return status.Pin.ReorgCount == 1 })
	reorgs, err := validator.GetReorgs(t.Context(), 0, 1)
	require.NoError(t, err)
	require.True(t, reorgs[0].Deep)
	n.waitForPayout(n.deposits[0])
	waitForText(t, "2", func() string {
		return fmt.Sprint(strings.Count(n.readCustodianLog(), "recorded the outcome of a payout"))
	})
	payment, err := n.btcd.GetRawTransactionVerbose(txid)
	require.NoError(t, err)
	require.Positive(t, payment.Confirmations)
	require.Regexp(t, `paid: +1,`, n.runCommand("lend", "reconcile"))
}

// btcd selects each transaction by its own rate, so this test is the miner: it leaves the payment in btcd's mempool
// until it and its child together pay marketRate.
func TestChildGetsAPaymentMinedThroughAFeeSpikeOnBtcd(t *testing.T) {
	const marketRate = 18 // The contract's rate is 5.
	n := startCustodyNetwork(t, 1)
	n.runCommand("lend", "release", n.deposits[0], payeeAddress)
	waitForText(t, "announced payments", n.readCustodianLog)
	var parent, child *chainhash.Hash
	waitForText(t, "the package pays the market rate", func() string {
		var packageFee, packageBytes float64
		entries, err := n.btcd.GetRawMempoolVerbose()
		require.NoError(t, err)
		var others []*wire.MsgTx
		for text, entry := range entries {
			txid, err := chainhash.NewHashFromStr(text)
			require.NoError(t, err)
			switch transaction, err := n.btcd.GetRawTransaction(txid); {
			case err != nil: // It has been replaced.
			case transaction.MsgTx().Version != 3 && len(entry.Depends) == 0:
				others = append(others, transaction.MsgTx())
			case transaction.MsgTx().Version == 3:
				if packageFee, packageBytes = packageFee+entry.Fee*1e8, packageBytes+float64(entry.Vsize); len(entry.Depends) == 0 {
					parent = txid
				} else {
					child = txid
				}
			}
		}
		if packageFee > 0 && packageFee >= marketRate*packageBytes {
			return "the package pays the market rate"
		}
		n.btcd.submitBlock(others)
		time.Sleep(btcdBlockInterval)
		return n.readCustodianLog()
	})
	waitForText(t, "true", func() string { return fmt.Sprint(strings.Count(n.readCustodianLog(), "sent a child") >= 2) })
	require.Contains(t, n.listPayouts(), "payout 0: payable")
	n.waitForPayout(n.deposits[0])
	require.Equal(t, parent.String(), sentPaymentPattern.FindStringSubmatch(n.readCustodianLog())[1])
	anchor, err := n.btcd.GetTxOut(parent, 1, false)
	require.NoError(t, err)
	require.Nil(t, anchor, "child %s or its replacement is mined", child)
}

func TestLyingCustodianWithOneSignerMovesNoCoinAndTheColdQuorumRecoversAllOnBtcd(t *testing.T) {
	n := startCustodyNetwork(t, 3)
	n.runCommand("lend", "release", n.deposits[0], payeeAddress)
	waitForText(t, "announced payments", n.readCustodianLog)
	require.NoError(t, syscall.Kill(n.childPIDs[custodianProcess], syscall.SIGKILL))

	// The test is now the custodian, and has the key of signer 0.
	urls, err := n.directory.ReadSignerURLs()
	require.NoError(t, err)
	key, err := crypto.GenerateKey()
	require.NoError(t, err)
	credentials := signer.Credentials{Key: key}
	request := signer.Request{Announcement: common.HexToHash(announcementPattern.FindStringSubmatch(n.readCustodianLog())[1])}
	_, _, err = signer.RequestSignature(t.Context(), urls[1], request, credentials)
	require.ErrorContains(t, err, "is above the superfinal height")
	var honestSignature []byte
	n.btcd.mineDuring(func() {
		waitForText(t, "<nil>", func() string {
			_, honestSignature, err = signer.RequestSignature(t.Context(), urls[1], request, credentials)
			return fmt.Sprint(err)
		})
	})
	request.Index = 1
	_, _, err = signer.RequestSignature(t.Context(), urls[1], request, credentials)
	require.ErrorContains(t, err, "announces no payment of payout 1")
	withHonestSignature := n.signTheft(n.deposits[0], 0, 0)
	withHonestSignature.TxIn[0].Witness[2] = honestSignature
	for _, theft := range []*wire.MsgTx{withHonestSignature, n.signTheft(n.deposits[1], 0, 0), n.signTheft(n.deposits[1], 0)} {
		_, err := n.btcd.SendRawTransaction(theft, false)
		require.ErrorContains(t, err, "failed to validate input")
	}

	// The cold keys need neither a validator nor a signer. One of them signs the files offline.
	require.NoError(t, n.stop(syscall.SIGTERM))
	directory := filepath.Join(t.TempDir(), "psbts")
	args := []string{"recover-deposits", payeeAddress, "--psbt-dir", directory, "--fee-rate", "10", "--dir", string(n.directory)}
	require.Contains(t, runFailingProgram(t, "pinchain", append(args, "--key-file", n.directory.ColdKeyPath(3))...), "3 deposits need more signatures")
	paths, err := filepath.Glob(filepath.Join(directory, "*.psbt"))
	require.NoError(t, err)
	for _, path := range paths {
		command := newCommand("pinchain", "lend", "sign-psbt", n.directory.ColdKeyPath(0))
		unsigned, readErr := os.ReadFile(path)
		command.Stdin = strings.NewReader(string(unsigned))
		signed, signErr := command.Output()
		require.NoError(t, errors.Join(readErr, signErr, os.WriteFile(path, signed, 0o600)))
	}
	require.Contains(t, runFailingProgram(t, "pinchain", args...), "3 deposits need more signatures")
	n.btcd.mineDuring(func() {
		require.Regexp(t, `recovered: +3, with 49\.9998`, runProgram(t, "pinchain", append(args, "--key-file", n.directory.ColdKeyPath(1))...))
	})
	require.Regexp(t, `recovered: +0,`, runProgram(t, "pinchain", args...))
}

func TestTheftByAQuorumShowsAsStolenAndFiresTheAlertOnBtcd(t *testing.T) {
	n := startCustodyNetwork(t, 1)
	n.runCommand("lend", "release", n.deposits[0], payeeAddress)
	_, err := n.btcd.SendRawTransaction(n.signTheft(n.deposits[0], 0, 2), false)
	require.NoError(t, err)
	n.btcd.mineBlocks(4)
	waitForText(t, "payout 0: STOLEN", n.listPayouts)
	waitForText(t, "status=STOLEN", n.readCustodianLog)
	// deploy/custodian-alerts_test.yml shows that this metric fires CustodianDepositStolen.
	waitForText(t, "\npinchain_custodian_stolen_deposits 1\n", newPageReader(t, n.readCustodianLog, "/metrics"))
	require.Contains(t, newPageReader(t, n.readCustodianLog, "/healthz")(), "stolen deposits: 1,")
}
