package lend

import (
	"context"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/contracts"
)

// NewVerifiedReader returns a Reader that proves the result of each view with the receipt of a new
// transaction of c. Use it for every value that decides what is signed or reported as done.
func (c *Client) NewVerifiedReader() *Reader {
	return NewReader(recordingNode{c.node, c.sender}, c.Deployment)
}

// FetchDeployment is the function of that name for the node and the contract of r.
func (r *Reader) FetchDeployment(ctx context.Context) (Deployment, error) {
	return FetchDeployment(ctx, r.node, r.Deployment.Lend)
}

type recordingNode struct {
	Node
	sender *sender
}

func (n recordingNode) CallContract(ctx context.Context, message ethereum.CallMsg, _ *big.Int) ([]byte, error) {
	output, _, err := n.sender.recordCall(ctx, *message.To, message.Data)
	return output, err
}

// recordCall executes a view in a transaction, and returns its output or its *RevertError from the verified receipt.
func (s *sender) recordCall(ctx context.Context, contract common.Address, input []byte) ([]byte, *types.Receipt, error) {
	receipt, err := s.sendCall(ctx, Call{Data: append(common.FromHex(contracts.CallRecorderMetaData.Bin), recorderBinding.PackConstructor(contract, input)...)})
	if err != nil {
		return nil, nil, err
	}
	if len(receipt.Logs) != 1 {
		return nil, nil, fmt.Errorf("transaction %s has %d logs, expected 1", receipt.TxHash, len(receipt.Logs))
	}
	if reverted, err := recorderBinding.UnpackRevertRecordedEvent(receipt.Logs[0]); err == nil {
		return nil, nil, recordedRevert{DecodeRevert(reverted.Output)}
	}
	recorded, err := recorderBinding.UnpackCallRecordedEvent(receipt.Logs[0])
	if err == nil {
		err = checkCallOutput(input, recorded.Output)
	}
	if err != nil {
		return nil, nil, err
	}
	return recorded.Output, receipt, nil
}

// CollectCurrentAnswers is CollectAnswers among the nodes that have reached the block of a new transaction of c.
// So an honest answer reflects everything that was final before the call.
func CollectCurrentAnswers[Result any](ctx context.Context, c *Client, query func(context.Context, *Reader) (Result, error)) ([]Result, error) {
	_, receipt, err := c.sender.recordCall(ctx, c.Deployment.Lend, lendBinding.PackGetToken())
	if err != nil {
		return nil, err
	}
	return CollectAnswers(ctx, c.Reader, func(ctx context.Context, r *Reader) (result Result, _ error) {
		if _, err := waitForHeight(ctx, r.node, receipt.BlockNumber.Uint64()); err != nil {
			return result, err
		}
		return query(ctx, r)
	})
}
