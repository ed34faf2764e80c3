package lend

import (
	"context"
	"fmt"
	"math/big"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/external"
)

// PayoutPageLength is the most payouts that one ListPayouts call returns. It keeps the call within
// the gas limit even if every payout belongs to a different full position.
const PayoutPageLength = 64

// Reader reads a deployment at the node's latest block. It is safe for concurrent use.
type Reader struct {
	Deployment Deployment
	node       Node
}

// NewReader returns a Reader, which needs no key.
func NewReader(node Node, deployment Deployment) *Reader {
	return &Reader{Deployment: deployment, node: node}
}

// GetDepositScheme returns the scheme for new deposits, without asking the node.
func (r *Reader) GetDepositScheme() (DepositScheme, error) {
	return r.Deployment.GetDepositScheme(r.node.Verifier().ChainID().Uint64())
}

// ListDepositSchemes returns the scheme of each key version, without asking the node.
func (r *Reader) ListDepositSchemes() ([]DepositScheme, error) {
	return r.Deployment.ListDepositSchemes(r.node.Verifier().ChainID().Uint64())
}

// GetPosition returns the position of account at the current pin.
func (r *Reader) GetPosition(ctx context.Context, account common.Address) (contracts.PositionView, error) {
	return readContract(ctx, r.node, r.Deployment.Lend, lendBinding.PackGetPosition(account), lendBinding.UnpackGetPosition)
}

// GetDeposit returns the credit of outpoint. Unlike an output ID, it compares the whole txid.
func (r *Reader) GetDeposit(ctx context.Context, outpoint wire.OutPoint) (contracts.DepositView, error) {
	input := lendBinding.PackGetDeposit(external.NewOutputID(outpoint))
	deposit, err := readContract(ctx, r.node, r.Deployment.Lend, input, lendBinding.UnpackGetDeposit)
	if err == nil && GetOutpoint(deposit) != outpoint {
		return contracts.DepositView{}, fmt.Errorf("output %s was never credited, but %s was", outpoint, GetOutpoint(deposit))
	}
	return deposit, err
}

// GetOutpoint returns the outpoint of deposit.
func GetOutpoint(deposit contracts.DepositView) wire.OutPoint {
	return wire.OutPoint{Hash: external.FromDisplayOrder(deposit.Txid), Index: deposit.Vout}
}

// GetPayout returns the payout of a released or seized deposit.
func (r *Reader) GetPayout(ctx context.Context, id external.OutputID) (contracts.PayoutView, error) {
	return readContract(ctx, r.node, r.Deployment.Lend, lendBinding.PackGetPayout(id), lendBinding.UnpackGetPayout)
}

// ListPayouts returns the payouts from startIndex on. The last page is shorter than PayoutPageLength.
func (r *Reader) ListPayouts(ctx context.Context, startIndex uint64) ([]contracts.PayoutView, error) {
	input := lendBinding.PackListPayouts(new(big.Int).SetUint64(startIndex), big.NewInt(PayoutPageLength))
	return readContract(ctx, r.node, r.Deployment.Lend, input, lendBinding.UnpackListPayouts)
}

// GetParameters returns the current risk parameters.
func (r *Reader) GetParameters(ctx context.Context) (contracts.RiskParameters, error) {
	return readContract(ctx, r.node, r.Deployment.Lend, lendBinding.PackGetParameters(), lendBinding.UnpackGetParameters)
}

// GetPrice returns the last price and its age in seconds.
func (r *Reader) GetPrice(ctx context.Context) (contracts.GetPriceOutput, error) {
	return readContract(ctx, r.node, r.Deployment.Lend, lendBinding.PackGetPrice(), lendBinding.UnpackGetPrice)
}

// IsPaused reports whether the contract is paused.
func (r *Reader) IsPaused(ctx context.Context) (bool, error) {
	return readContract(ctx, r.node, r.Deployment.Lend, lendBinding.PackPaused(), lendBinding.UnpackPaused)
}

// GetBalance returns the loan tokens of account. Those of Deployment.Lend are the pool.
func (r *Reader) GetBalance(ctx context.Context, account common.Address) (*big.Int, error) {
	return readContract(ctx, r.node, r.Deployment.Token, tokenBinding.PackBalanceOf(account), tokenBinding.UnpackBalanceOf)
}

func readContract[Result any](
	ctx context.Context, node Node, contract common.Address, input []byte, unpack func([]byte) (Result, error),
) (result Result, err error) {
	output, err := node.CallContract(ctx, ethereum.CallMsg{To: &contract, Data: input}, nil)
	if err != nil {
		return result, convertRevert(err)
	}
	if len(output) == 0 {
		return result, fmt.Errorf("no contract at address %s", contract)
	}
	return unpack(output)
}
