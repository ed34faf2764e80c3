package e2e

import (
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
	"github.com/pinchain/pinchain/internal/node"
)

// stealDeposit spends one coin of account 0 to another script, with the devnet's custodian key.
func (n *lenderNetwork) stealDeposit(output string) {
	const value = 100_000_000
	outpoint, err := lend.ParseOutpoint(output)
	require.NoError(n.t, err)
	scheme, err := n.lending.Deployment.GetDepositScheme(n.validator.Verifier().ChainID().Uint64())
	require.NoError(n.t, err)
	theft := lend.BuildPayment(outpoint, wire.NewTxOut(value-1000, lendtest.ListPayeeScripts()[0]))
	require.NoError(n.t, scheme.SignSpend(theft, crypto.PubkeyToAddress(n.lending.Keys["0"].PublicKey), value, loadKey(n.t, n.directory.CustodianKeyPath())))
	require.NoError(n.t, n.lending.Simulator.Controller().SubmitTransaction(n.t.Context(), theft))
}

func TestStolenDepositsFailTheWaitAndTheHealthCheck(t *testing.T) {
	n := startLenderNetwork(t, func(*node.Config) {})
	released, held := n.creditDeposit(), n.creditDeposit()
	_, readLog := n.startCustodian()
	n.runLend("release", released, payeeAddress)
	n.stealDeposit(released)
	n.stealDeposit(held)
	n.runSimulator("mine", "5")

	require.Contains(t, n.runFailingLend("wait-payout", released, "--timeout", waitTimeout.String()), "the deposit is stolen")
	require.Contains(t, n.listPayouts(), "payout 0: STOLEN")
	readHealth := newPageReader(t, readLog, "/healthz")
	waitForText(t, "stolen deposits: 2,", readHealth)
	require.Contains(t, readHealth(), "503 Service Unavailable")
	require.Contains(t, readLog(), `level=ERROR msg="a deposit is stolen"`)
	require.NotContains(t, readLog(), "payment is mined")
}
