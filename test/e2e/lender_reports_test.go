package e2e

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"math/big"
	"path/filepath"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/lend"
)

// readLendOutput returns only the standard output of `pinchain lend`.
func (n *lenderNetwork) readLendOutput(args ...string) ([]byte, error) {
	return newCommand("pinchain", append([]string{"lend", "--dir", string(n.directory)}, args...)...).Output()
}

func (n *lenderNetwork) runLendAsJSON(args ...string) (document map[string]any) {
	n.t.Helper()
	output, err := n.readLendOutput(append(args, "--json")...)
	require.NoError(n.t, err, "%v: %s", args, output)
	require.NoError(n.t, json.Unmarshal(output, &document), "%v: %s", args, output)
	return document
}

// exportLedger returns the rows below the header, and their types. It checks the total debt.
func (n *lenderNetwork) exportLedger(flags ...string) (rows [][]string, types string) {
	output, err := n.readLendOutput(append(flags, "export")...)
	require.NoError(n.t, err)
	rows, err = csv.NewReader(bytes.NewReader(output)).ReadAll()
	require.NoError(n.t, err)
	require.Equal(n.t, "block,transaction,type,account,counterparty,output,coins,tokens,status", strings.Join(rows[0], ","))
	debt, signByType := new(big.Int), map[string]int64{"borrow": 1, "interest": 1, "repayment": -1, "liquidation": -1}
	for _, row := range rows[1:] {
		amount, err := lend.ParseDecimal("0"+row[7], lend.TokenDecimals)
		require.NoError(n.t, err)
		debt.Add(debt, amount.Mul(amount, big.NewInt(signByType[row[2]])))
		types += row[2] + " "
	}
	require.Equal(n.t, n.runLendAsJSON(append(flags, "positions")...)["total_debt"], lend.FormatAmount(debt))
	return rows[1:], strings.TrimSpace(types)
}

func (n *lenderNetwork) exportPaidLedger() {
	rows, types := n.exportLedger()
	require.Equal(n.t, "credit borrow migration credit payout repayment release payout", types)
	require.Equal(n.t, "0.99999472", rows[6][6])
	require.Equal(n.t, []string{payeeAddress, "paid"}, []string{rows[7][4], rows[7][8]})
}

func (n *lenderNetwork) queryAsJSON(outpoint string) {
	t := n.t
	for commandLine, expectedKey := range map[string]string{
		"status": "max_pin_age", "address": "address", "balance": "balance", "position": "deposits", "operations": "operations", "keys": "keys",
		"accounts": "accounts", "gas-grants": "budget", "reconcile": "totals", "find " + outpoint: "outputs", "wait-payout " + outpoint: "messages",
	} {
		require.NotNil(t, n.runLendAsJSON(strings.Fields(commandLine)...)[expectedKey], commandLine)
	}
	require.Len(t, n.runLendAsJSON("create-key", filepath.Join(t.TempDir(), "key"))["public_key"], 66)
	require.Len(t, n.runLendAsJSON("export")["entries"], 8)
	payouts := n.runLendAsJSON("payouts")["payouts"].([]any)
	require.Len(t, payouts, 2)
	require.Subset(t, payouts[1], map[string]any{"index": 1.0, "status": "paid", "output": outpoint, "value": "0.99999472 coin"})
	output, err := n.readLendOutput("borrow", "x", "--json")
	require.Error(t, err)
	require.Contains(t, string(output), `"error": "invalid number`)
}

// lendExistingToken deploys a second contract for the token of the first, and follows a loan to its write-off.
func (n *lenderNetwork) lendExistingToken() {
	t, path := n.t, filepath.Join(n.t.TempDir(), "lend.json")
	runLend := func(args ...string) map[string]any { return n.runLendAsJSON(append(args, "--deployment", path)...) }
	requireRefusal := func(token any, expected string) {
		refusedPath := filepath.Join(t.TempDir(), "refused.json")
		require.Contains(t, n.runFailingLend("deploy", "--token", token.(string), "--deployment", refusedPath), expected)
		require.NoFileExists(t, refusedPath)
	}
	requireRefusal(n.runLendAsJSON("position")["account"], "no contract at address")
	status := n.runLendAsJSON("status")
	requireRefusal(status["contract"], "read decimals() of the ERC-20 token")
	require.Equal(t, status["token"], runLend("deploy", "--token", status["token"].(string), "--interest-rate", "0", "--max-pin-age", "1h")["token"])
	require.Equal(t, "0 DUSD", runLend("status")["pool"])
	n.runLend("mint", "100000")
	runLend("fund", "40000")
	runLend("open-vault", "operator")
	requireRefusal(runLend("vault")["vault"], "decimals, expected 6")

	outpoint := outpointPattern.FindString(n.runCommand("sim", "pay", runLend("address")["address"].(string), "1"))
	n.runSimulator("mine", "9")
	runLend("claim", outpoint)
	transaction := runLend("borrow", "30000")["transactions"].([]any)[0].(map[string]any)
	event := transaction["events"].([]any)[0].(map[string]any)
	require.Equal(t, "Borrowed", event["name"])
	require.Subset(t, event["arguments"], map[string]any{"amount": "30000 DUSD"})
	runLend("price", "21000", "--force")
	runLend("liquidate", outpoint, payeeAddress, "--account", "operator")
	rows, types := n.exportLedger("--deployment", path)
	require.Equal(t, "credit borrow liquidation payout write-off", types)
	require.Equal(t, transaction["hash"], rows[1][1])
	require.Equal(t, []string{"20000", "10000"}, []string{rows[2][7], rows[4][7]})
}
