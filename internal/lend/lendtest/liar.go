package lendtest

import (
	"context"
	"math/big"
	"sync"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/lend"
)

// Lies is what a member of NewGroupWithLiar falsifies.
type Lies struct {
	// ResultsByView replaces the results of the contract's views.
	ResultsByView map[string][]any
	// HidesGasBalance makes the read of lend.Client.CheckGasBalance return 0.
	HidesGasBalance bool
	// TimeOffset is added to the timestamp of each header, in seconds.
	TimeOffset uint64
}

// groupMember serializes the requests of a group to one Node.
type groupMember struct {
	lend.Node
	mutex *sync.Mutex
	lies  Lies
}

// NewGroupWithLiar returns a group of one lying member, which reads prefer, and honestCount honest ones.
func (n *Node) NewGroupWithLiar(lies Lies, honestCount int) *lend.NodeGroup {
	mutex := new(sync.Mutex)
	members := []lend.Node{groupMember{n, mutex, lies}}
	for range honestCount {
		members = append(members, groupMember{Node: n, mutex: mutex})
	}
	n.t.Cleanup(mutex.Lock) // waits for a running request
	return lend.NewNodeGroup(members...)
}

func serveRequest[Result any](m groupMember, answer func() (Result, error)) (Result, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return answer()
}

func (m groupMember) CallContract(ctx context.Context, message ethereum.CallMsg, height *big.Int) ([]byte, error) {
	contractABI := contracts.NewDolmenLend().GetABI()
	if method, err := contractABI.MethodById(message.Data); err == nil && m.lies.ResultsByView[method.Name] != nil {
		return method.Outputs.Pack(m.lies.ResultsByView[method.Name]...)
	} else if message.To == nil && m.lies.HidesGasBalance {
		return common.Hash{}.Bytes(), nil
	}
	return serveRequest(m, func() ([]byte, error) { return m.Node.CallContract(ctx, message, height) })
}

func (m groupMember) HeaderByNumber(ctx context.Context, height *big.Int) (*types.Header, error) {
	header, err := m.Node.HeaderByNumber(ctx, height)
	header = types.CopyHeader(header)
	header.Time += m.lies.TimeOffset
	return header, err
}

func (m groupMember) EstimateGas(ctx context.Context, message ethereum.CallMsg) (uint64, error) {
	return serveRequest(m, func() (uint64, error) { return m.Node.EstimateGas(ctx, message) })
}

func (m groupMember) PendingNonceAt(ctx context.Context, account common.Address) (uint64, error) {
	return serveRequest(m, func() (uint64, error) { return m.Node.PendingNonceAt(ctx, account) })
}

func (m groupMember) SendTransactionVerified(ctx context.Context, transaction *types.Transaction) (*types.Receipt, error) {
	return serveRequest(m, func() (*types.Receipt, error) { return m.Node.SendTransactionVerified(ctx, transaction) })
}
