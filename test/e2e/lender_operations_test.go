package e2e

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node"
)

var feeWalletPattern = regexp.MustCompile(`fee_wallet=(\w+)`)

func TestLenderOperations(t *testing.T) {
	n := startLenderNetwork(t, func(*node.Config) {})
	n.runLend("configure", "--interest-rate", "0")
	outpoint := n.followDeposit()
	n.monitorLoan()
	outpoint, custodianFlags := n.rotateKey(outpoint)
	n.payStuckRelease(outpoint, custodianFlags)
	n.exportPaidLedger()
	n.queryAsJSON(outpoint)
	n.lendExistingToken()
}

// followDeposit asks where a deposit is at each stage, and returns it once it is credited.
func (n *lenderNetwork) followDeposit() string {
	t, address := n.t, n.runLend("address")
	outpoint := outpointPattern.FindString(n.runCommand("sim", "pay", address, "1"))
	dust := outpointPattern.FindString(n.runCommand("sim", "pay", address, "0.00001"))
	misdirected := outpointPattern.FindString(n.runCommand("sim", "pay", payeeAddress, "1"))
	txid, _, _ := strings.Cut(outpoint, ":")
	requireStatus := func(expected string) {
		t.Helper()
		for _, query := range []string{txid, outpoint, address, "0"} {
			require.Regexp(t, outpoint+` 1 coin account: 0x\w+, key version 0 status: `+expected, n.runLend("find", query))
		}
	}
	require.Contains(t, n.runLend("find", txid), "status: unknown")
	n.runSimulator("mine", "3")
	requireStatus("above the pin")
	n.runSimulator("mine", "5")
	requireStatus("5 of 6 confirmations")
	n.runSimulator("mine", "1")
	requireStatus("unclaimed")
	require.Contains(t, n.runLend("find", misdirected), "status: unknown address")
	n.runLend("claim", outpoint)
	requireStatus("credited")
	// With these flags only the loan book knows account 0.
	flags := []string{"find", "--blocks", "0", "--account", "1", "--deployment", n.directory.LendPath()}
	require.Contains(t, n.runLend(append(flags, dust)...), "key version 0 status: too small")
	require.Contains(t, n.runLend(append(flags, address)...), "key version 0 status: credited")
	require.Contains(t, n.runFailingLend("find", txid[1:]), "is not a txid")
	return outpoint
}

func (n *lenderNetwork) monitorLoan() {
	t := n.t
	custodian, readLog := n.startCustodian()
	defer custodian.Kill()
	readHealth, readMetrics := newPageReader(t, readLog, "/healthz"), newPageReader(t, readLog, "/metrics")
	n.runLend("borrow", "30000")
	require.Contains(t, n.runFailingLend("price", "5"), "PriceChangeTooLarge")
	require.Contains(t, n.runLend("positions"), "1 coin 30000 DUSD 35000 DUSD 0 DUSD false borrowers: 1 liquidatable: 0 total collateral: 1 coin total debt: 30000 DUSD")
	require.NotContains(t, n.runLend("positions", "--liquidatable"), "0x")
	waitForText(t, "disputed price", readHealth)
	n.runLend("price", "50000")
	n.mineUntilText("200 OK", readHealth)

	n.runLend("price", "20000", "--force")
	n.runLend("configure", "--max-price-age", "1s")
	require.Contains(t, n.runLend("positions", "--liquidatable"), "1 coin 30000 DUSD 14000 DUSD 10000 DUSD true")
	for _, expected := range []string{"bad debt: 10000 DUSD", "stale price", "503 Service Unavailable"} {
		waitForText(t, expected, readHealth)
	}
	for _, expected := range []string{"bad_debt_tokens 10000", "debt_tokens 30000", "liquidatable_positions 1", "max_price_age_seconds 1"} {
		require.Contains(t, readMetrics(), "\npinchain_custodian_"+expected+"\n")
	}
	n.runLend("configure", "--max-price-age", "1h", "--max-price-change", "60%")
	n.runLend("price", "50000")
}

// rotateKey migrates the collateral of the loan, with both keys behind external signers.
func (n *lenderNetwork) rotateKey(outpoint string) (successor string, custodianFlags []string) {
	t, oldAddress, keyPath := n.t, n.runLend("address"), filepath.Join(n.t.TempDir(), "new.key")
	_, publicKey, _ := strings.Cut(n.runLend("create-key", keyPath), "public key: ")
	n.runLend("add-custodian-key", publicKey)
	n.runLend("retire-custodian-key", "0")
	custodianFlags = []string{"--key-file", n.directory.AccountKeyPath("3")}
	for keyVersion, path := range []string{n.directory.CustodianKeyPath(), keyPath} {
		custodianFlags = append(custodianFlags, "--signer", fmt.Sprintf("%d=%q lend sign-psbt %q", keyVersion, newCommand("pinchain").Path, path))
	}
	requireOneCount := func() {
		t.Helper()
		require.Regexp(t, `verified\)\. CollateralChecked account=\w+ collateral=0\.99999472 coin`, n.runLend("check"))
	}
	late := outpointPattern.FindString(n.runCommand("sim", "pay", oldAddress, "2"))
	n.runSimulator("mine", "9")
	require.Contains(t, n.runFailingLend("claim", late, "--key-version", "0"), "KeyRetired")
	require.Contains(t, n.runLend("find", late), "status: retired key")

	require.Contains(t, n.runLend("migrate"), "migrations ordered: 1")
	successor = outpointPattern.FindString(n.runLend("position"))
	for _, isOrphaned := range []bool{true, false} {
		requireOneCount()
		require.Contains(t, n.runLend("keys"), "0 true 0 0 coin 1 ")
		n.exportLedger()
		custodian, _ := n.startCustodian(custodianFlags...)
		n.mineUntilText("payout 0: paid", n.listPayouts)
		custodian.Kill()
		requireOneCount()
		n.runSimulator("mine", "9")
		requireOneCount()
		require.Contains(t, n.runFailingLend("claim", successor), "AlreadyCredited")
		if isOrphaned {
			n.reorganizeOutput(successor, "--drop")
		}
	}
	require.Contains(t, n.runLend("output", outpoint), "migrated")
	require.Regexp(t, `0 true 0 0 coin 0 \w+ 1 false 1 0.99999472 coin 0 `, n.runLend("keys"))
	require.Contains(t, n.runLend("reconcile"), "held: 1, with 0.99999472 coin migrated: 1, with 1 coin")
	return successor, custodianFlags
}

// payStuckRelease kills a custodian whose peer ignores its payments, after it has replaced the child.
func (n *lenderNetwork) payStuckRelease(outpoint string, custodianFlags []string) {
	n.runLend("repay", "all")
	n.runLend("release", outpoint, payeeAddress)
	endpoints, err := n.directory.ReadEndpoints()
	require.NoError(n.t, err)
	custodian, readLog := n.startCustodian(append(custodianFlags, "--external-peer", startTransactionFilter(n.t, endpoints.ExternalPeers[0]))...)
	waitForText(n.t, "custodian started", readLog)
	walletCoin := outpointPattern.FindString(n.runCommand("sim", "pay", feeWalletPattern.FindStringSubmatch(readLog())[1], "0.01"))
	n.mineUntilText(" fee=5000\n", readLog) // The package then pays four times the contract's rate.
	custodian.Kill()
	n.startCustodian(custodianFlags...)
	n.mineUntilText("payout 1: paid", n.listPayouts)
	require.Contains(n.t, n.runLend("find", walletCoin), "status: spent", "the child outlasts the restart")
	require.Contains(n.t, n.runLend("reconcile"), "paid: 1,")
}

// startTransactionFilter returns the address of a proxy for peerAddress that drops its clients' transactions.
func startTransactionFilter(t *testing.T, peerAddress string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	forwardMessages := func(source net.Conn) {
		defer source.Close()
		peer, err := net.Dial("tcp", peerAddress)
		if err != nil {
			return
		}
		defer peer.Close()
		go func() { _, _ = io.Copy(source, peer) }()
		// | magic, 4 | command, 12 | payload length, 4 | checksum, 4 |
		for header := make([]byte, wire.MessageHeaderSize); err == nil; {
			if _, err = io.ReadFull(source, header); err == nil {
				var destination io.Writer = peer
				if bytes.HasPrefix(header[4:], []byte(wire.CmdTx+"\x00")) {
					destination = io.Discard
				}
				_, err = io.CopyN(destination, io.MultiReader(bytes.NewReader(header), source), wire.MessageHeaderSize+int64(binary.LittleEndian.Uint32(header[16:])))
			}
		}
	}
	go func() {
		for source, err := listener.Accept(); err == nil; source, err = listener.Accept() {
			go forwardMessages(source)
		}
	}()
	return listener.Addr().String()
}
