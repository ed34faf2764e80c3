package lend

import (
	"context"
	"errors"
	"fmt"
	"math/big"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/execution/system"
)

// PayoutPageLength is the most payouts that one ListPayouts call returns. It keeps the call within
// the gas limit even if every payout belongs to a different full position.
const PayoutPageLength = 64

// payoutsSlot is the storage slot of the contract's _payouts. The second word of an entry is its block hash.
const payoutsSlot = 6

var errNoContract = errors.New("no contract")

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
// OutputId, Txid and Vout of the result do not depend on the node.
func (r *Reader) GetDeposit(ctx context.Context, outpoint wire.OutPoint) (contracts.DepositView, error) {
	id, contract := bitcoin.NewOutputID(outpoint), r.Deployment.Lend
	return QueryAnyNode(ctx, r.node, func(ctx context.Context, node Node) (contracts.DepositView, error) {
		deposit, err := readContract(ctx, node, contract, lendBinding.PackGetDeposit(id), lendBinding.UnpackGetDeposit)
		if err == nil && GetOutpoint(deposit) != outpoint {
			return contracts.DepositView{}, &RevertError{"UnknownDeposit", fmt.Sprintf("output %s was never credited, but %s was", outpoint, GetOutpoint(deposit))}
		}
		deposit.OutputId = id
		return deposit, err
	})
}

// GetOutpoint returns the outpoint of deposit.
func GetOutpoint(deposit contracts.DepositView) wire.OutPoint {
	return wire.OutPoint{Hash: bitcoin.FromDisplayOrder(deposit.Txid), Index: deposit.Vout}
}

// GetPayout returns the payout of a released or seized deposit.
func (r *Reader) GetPayout(ctx context.Context, id bitcoin.OutputID) (contracts.PayoutView, error) {
	return readContract(ctx, r.node, r.Deployment.Lend, lendBinding.PackGetPayout(id), lendBinding.UnpackGetPayout)
}

// GetPayoutCount returns the length of the list of payouts.
func (r *Reader) GetPayoutCount(ctx context.Context) (uint64, error) {
	count, err := readContract(ctx, r.node, r.Deployment.Lend, lendBinding.PackGetPayoutCount(), lendBinding.UnpackGetPayoutCount)
	if err != nil {
		return 0, err
	}
	return count.Uint64(), nil
}

// ListPayouts returns the payouts from startIndex on. The last page is shorter than PayoutPageLength.
func (r *Reader) ListPayouts(ctx context.Context, startIndex uint64) ([]contracts.PayoutView, error) {
	return readContract(ctx, r.node, r.Deployment.Lend, packListPayouts(startIndex), unpackListPayouts)
}

func unpackListPayouts(output []byte) ([]contracts.PayoutView, error) {
	views, err := lendBinding.UnpackListPayouts(output)
	if len(views) > PayoutPageLength {
		return nil, errOversizedPage
	}
	return views, err
}

func packListPayouts(startIndex uint64) []byte {
	return lendBinding.PackListPayouts(new(big.Int).SetUint64(startIndex), big.NewInt(PayoutPageLength))
}

// VisitPayouts calls visit with each payout from startIndex on.
func (r *Reader) VisitPayouts(ctx context.Context, startIndex uint64, visit func(index uint64, payout contracts.PayoutView)) error {
	for index := startIndex; ; {
		payouts, err := r.ListPayouts(ctx, index)
		for _, payout := range payouts {
			visit(index, payout)
			index++
		}
		if err != nil || len(payouts) < PayoutPageLength {
			return err
		}
	}
}

// GetPayoutBlockHash returns the block that the contract recorded for the output of a payout. No view of
// version 1 returns it, so it is read from storage, whose layout no upgrade changes.
func (r *Reader) GetPayoutBlockHash(ctx context.Context, id bitcoin.OutputID) (common.Hash, error) {
	slot := crypto.Keccak256Hash(id[:], common.Hash{31: payoutsSlot}.Bytes()).Big()
	word, err := r.node.StorageAt(ctx, r.Deployment.Lend, common.BigToHash(slot.Add(slot, common.Big1)), nil)
	return common.BytesToHash(word), err
}

// IsPayoutBlockPinned reports whether the pinned chain has the block of GetPayoutBlockHash. If not, the payout needs RefreshPayout.
func (r *Reader) IsPayoutBlockPinned(ctx context.Context, id bitcoin.OutputID) (bool, error) {
	hash, err := r.GetPayoutBlockHash(ctx, id)
	if err != nil {
		return false, err
	}
	return readContract(ctx, r.node, system.Address, externalBinding.PackIsOnPinnedChain(hash), externalBinding.UnpackIsOnPinnedChain)
}

// GetPin returns the pin as the contract sees it.
func (r *Reader) GetPin(ctx context.Context) (contracts.IExternalChainPin, error) {
	return readContract(ctx, r.node, system.Address, externalBinding.PackGetPin(), externalBinding.UnpackGetPin)
}

// GetOutput returns an external output as the contract sees it.
func (r *Reader) GetOutput(ctx context.Context, outpoint wire.OutPoint) (contracts.IExternalChainOutput, error) {
	input := externalBinding.PackGetOutput(bitcoin.ToDisplayOrder(outpoint.Hash), outpoint.Index)
	return readContract(ctx, r.node, system.Address, input, externalBinding.UnpackGetOutput)
}

// GetMaxPriceChange returns the bound on a price change, in basis points.
func (r *Reader) GetMaxPriceChange(ctx context.Context) (uint16, error) {
	return readAddedView(ctx, r, lendBinding.PackGetMaxPriceChange(), lendBinding.UnpackGetMaxPriceChange, UnboundedPriceChangeBps)
}

// IsKeyRetired reports whether the contract refuses to credit the addresses of keyVersion.
func (r *Reader) IsKeyRetired(ctx context.Context, keyVersion uint8) (bool, error) {
	return readAddedView(ctx, r, lendBinding.PackIsKeyRetired(keyVersion), lendBinding.UnpackIsKeyRetired, false)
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
) (Result, error) {
	return QueryAnyNode(ctx, node, func(ctx context.Context, node Node) (result Result, _ error) {
		output, err := node.CallContract(ctx, ethereum.CallMsg{To: &contract, Data: input}, nil)
		if err != nil {
			return result, convertRevert(err)
		}
		if len(output) == 0 {
			return result, fmt.Errorf("%w at address %s", errNoContract, contract)
		}
		if err := checkCallOutput(input, output); err != nil {
			return result, err
		}
		return unpack(output)
	})
}
