// Package checker tests the promise checker on records of the real execution layer: it must accept
// them as they are, and reject them after a deliberate change. The tests are outside the checker's
// packages, which may not import the node.
package checker

import (
	"context"
	"math/big"
	"testing"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/contracts/queryprobe"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
)

const operatorIndex = 0

var (
	lendBinding  = contracts.NewDolmenLend()
	tokenBinding = contracts.NewLoanToken()
	probeBinding = queryprobe.NewQueryProbe()
)

// network is the real execution layer with the benchmark's contracts. It is also the checker's source
// of external blocks.
type network struct {
	*lendtest.Node
	t      testing.TB
	book   *record.LoanBook
	scheme lend.DepositScheme
	// deploymentHeight is the last block whose transactions book replaces.
	deploymentHeight uint64
}

func newNetwork(t testing.TB) *network {
	n := &network{Node: lendtest.NewNode(t), t: t}
	_, custodianKey := btcec.PrivKeyFromBytes([]byte{1})
	parameters, operator := lend.DefaultParameters(custodianKey), n.Accounts[operatorIndex].Address
	parameters.MaxPriceChangeBps = lend.UnboundedPriceChangeBps // as in a dataset
	calls, deployment := lend.PlanDeployment(operator, 0, parameters)
	for _, call := range append(calls, lend.Call{Data: common.FromHex(queryprobe.QueryProbeMetaData.Bin)}) {
		n.ExecuteCalls(operatorIndex, call.To, call.Data)
	}
	n.deploymentHeight = n.getHeight()
	n.scheme = lend.DepositScheme{ChainID: n.Network.ChainID, Contract: deployment.Lend, Keys: lend.NewSingleKeySet(custodianKey)}
	n.book = &record.LoanBook{
		Lend: deployment.Lend, Token: deployment.Token, Probe: crypto.CreateAddress(operator, uint64(len(calls))), Operator: operator,
		CustodianKey: custodianKey.SerializeCompressed(), Parameters: parameters.Risk, Price: parameters.Price, PoolBalance: parameters.PoolAmount,
	}
	n.setPrice(parameters.Price)
	return n
}

func (n *network) getHeight() uint64 { return uint64(n.Chain.Head().Load().Height()) }

// callLend executes one block, and returns its height.
func (n *network) callLend(senderIndex int, inputs ...[]byte) uint64 {
	n.ExecuteCalls(senderIndex, &n.book.Lend, inputs...)
	return n.getHeight()
}

// recordView executes a view of target in a transaction, as a verified read does.
func (n *network) recordView(target common.Address, input []byte) {
	n.ExecuteCalls(1, nil, append(common.FromHex(contracts.CallRecorderMetaData.Bin), contracts.NewCallRecorder().PackConstructor(target, input)...))
}

func (n *network) setPrice(price *big.Int) {
	n.callLend(operatorIndex, lendBinding.PackSetPrice(price))
}

func (n *network) newDeposit(accountIndex int, value int64) *wire.TxOut {
	return wire.NewTxOut(value, n.scheme.BuildOutputScript(n.Accounts[accountIndex].Address))
}

func (n *network) packClaim(accountIndex int, outpoint wire.OutPoint) []byte {
	return lendBinding.PackClaimDeposit(n.Accounts[accountIndex].Address, 0, bitcoin.ToDisplayOrder(outpoint.Hash), outpoint.Index)
}

// runQueries asks for each outpoint and its txid, half of them in single calls, and returns the height.
func (n *network) runQueries(accounts []common.Address, outpoints ...wire.OutPoint) uint64 {
	var txids [][32]byte
	for _, outpoint := range outpoints {
		txids = append(txids, bitcoin.ToDisplayOrder(outpoint.Hash))
	}
	singleCount := uint32(len(outpoints) / 2)
	n.ExecuteCalls(operatorIndex, &n.book.Probe, probeBinding.PackRunQueries(n.book.Lend, accounts, queryprobe.PackOutpoints(outpoints), singleCount, txids, singleCount))
	return n.getHeight()
}

func (n *network) convertBlock(height uint64) *record.Block {
	block, err := n.Chain.GetBlock(protocol.Height(height))
	require.NoError(n.t, err)
	pin := block.Payload.Pin
	converted := &record.Block{
		Header: block.Header(), Hash: block.Hash(), TimestampMs: uint64(block.Payload.Timestamp), QueryCount: block.QueryCount,
		Pin: record.Pin{ExternalBlock: convertReference(pin.BlockRef), Work: pin.Work, ReorgCount: pin.ReorgCount},
	}
	for index, transaction := range block.Transactions() {
		encoding, err := transaction.MarshalBinary()
		require.NoError(n.t, err)
		if height > n.deploymentHeight {
			converted.Transactions = append(converted.Transactions, record.NewTransaction(encoding, block.Senders[index], block.Receipts[index]))
		}
	}
	return converted
}

func convertReference(block bitcoin.BlockRef) pinapi.ExternalBlock {
	return pinapi.ExternalBlock{Height: uint32(block.Height), Hash: bitcoin.ToDisplayOrder(block.Hash)}
}

func (n *network) GetHeaders(_ context.Context, tipHash chainhash.Hash, fromHeight bitcoin.Height) ([]wire.BlockHeader, error) {
	tip := n.External.GetBlock(tipHash)
	if tip == nil {
		return nil, errkind.Unavailablef("block %s is unknown", tipHash)
	}
	headers := append([]wire.BlockHeader{n.External.Genesis.Header}, tip.ListHeadersAbove(0)...)
	return headers[min(int(fromHeight), len(headers)):], nil
}

func (n *network) GetBlock(_ context.Context, hash chainhash.Hash) (*wire.MsgBlock, error) {
	return n.External.GetBlock(hash).MsgBlock, nil
}
