package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/client"
)

// headerNodeTimeout bounds each request to a node of --header-rpc.
const headerNodeTimeout = 30 * time.Second

// headerNode is a verify.HeaderSource that others can replace. It gets no request after one has timed out.
type headerNode struct {
	*client.Client
	timeout    time.Duration
	timeoutErr error
}

// dialHeaderNode reports a node that does not answer to warnings, because the check may not need it.
func dialHeaderNode(ctx context.Context, url string, verifier *client.Verifier, timeout time.Duration, warnings io.Writer) (_ *headerNode, isConnected bool, err error) {
	node := &headerNode{timeout: timeout}
	node.Client, err = callHeaderNode(ctx, node, func(ctx context.Context) (*client.Client, error) { return client.DialWithVerifier(ctx, url, verifier) })
	if err != nil && !errors.Is(err, client.ErrWrongNetwork) {
		fmt.Fprintf(warnings, "Continuing without one --header-rpc node: %v\n", err)
		return nil, false, nil
	}
	return node, err == nil, err
}

func (n *headerNode) GetHeaders(ctx context.Context, firstHeight, count uint64) ([]*types.Header, error) {
	return callHeaderNode(ctx, n, func(ctx context.Context) ([]*types.Header, error) {
		return n.Client.GetHeaders(ctx, firstHeight, count)
	})
}

func (n *headerNode) GetEpochProofs(ctx context.Context, firstEpoch, count uint64) ([]hexutil.Bytes, error) {
	return callHeaderNode(ctx, n, func(ctx context.Context) ([]hexutil.Bytes, error) {
		return n.Client.GetEpochProofs(ctx, firstEpoch, count)
	})
}

func callHeaderNode[Result any](ctx context.Context, node *headerNode, call func(context.Context) (Result, error)) (result Result, err error) {
	if node.timeoutErr != nil {
		return result, node.timeoutErr
	}
	ctx, cancel := context.WithTimeout(ctx, node.timeout)
	defer cancel()
	if result, err = call(ctx); ctx.Err() != nil {
		node.timeoutErr = err
	}
	return result, err
}
