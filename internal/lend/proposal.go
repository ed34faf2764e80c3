package lend

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
)

// Proposal collects the unsigned calls of an account whose key a Client lacks, such as a Safe. The Client's own account
// pays only for verified reads and for new code. Only one goroutine may use a Client with a Proposal.
type Proposal struct {
	Sender common.Address
	Calls  []Call
}

// EncodeBatchFile returns the JSON that the Transaction Builder of a Safe imports.
func (p *Proposal) EncodeBatchFile(chainID uint64, name string) ([]byte, error) {
	type object = map[string]any
	transactions := []object{}
	for _, call := range p.Calls {
		transactions = append(transactions, object{"to": call.To.Hex(), "value": cmp.Or(call.Value, common.Big0).String(), "data": hexutil.Bytes(call.Data)})
	}
	return json.MarshalIndent(object{
		"version": "1.0", "chainId": fmt.Sprint(chainID), "createdAt": 0, "transactions": transactions,
		"meta": object{"name": name, "createdFromSafeAddress": p.Sender.Hex()},
	}, "", "  ")
}

// getCaller returns the account that the contract sees as the sender of the operations of c.
func (c *Client) getCaller() common.Address {
	if c.Proposal != nil {
		return c.Proposal.Sender
	}
	return c.Address()
}

// sendOrPropose appends call to c.Proposal, if there is one and the contract would accept the call by itself.
func (c *Client) sendOrPropose(ctx context.Context, call Call) (*types.Receipt, error) {
	if c.Proposal == nil {
		return c.sender.sendCall(ctx, call)
	}
	// A call that follows an approval depends on it, and was simulated up to the transfer before.
	if calls := c.Proposal.Calls; len(calls) == 0 || *calls[len(calls)-1].To != c.Deployment.Token {
		if err := c.simulateCall(ctx, call); err != nil {
			return nil, err
		}
	}
	c.Proposal.Calls = append(c.Proposal.Calls, call)
	return nil, nil
}

// simulateCall returns the error with which the contract would refuse call.
func (c *Client) simulateCall(ctx context.Context, call Call) error {
	message := ethereum.CallMsg{From: c.getCaller(), To: call.To, Data: call.Data, Value: call.Value}
	_, err := QueryAgreeingNodes(ctx, c.node, func(ctx context.Context, node Node) ([]byte, error) {
		output, err := node.CallContract(ctx, message, nil)
		return output, convertRevert(err)
	})
	return err
}
