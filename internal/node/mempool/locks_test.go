package mempool

import (
	"bytes"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/mempool/mempooltest"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
)

// emptyState can be read while the ledger changes.
type emptyState struct{}

func (emptyState) GetSender(common.Address) (SenderState, error) { return SenderState{}, nil }

func countGateWaiters() int {
	stacks := make([]byte, 1<<20)
	return bytes.Count(stacks[:runtime.Stack(stacks, true)], []byte("(*gatedMutex).Lock("))
}

// A closed gate stands for a queue of any length.
func TestRequestsQueueAtGatesThatConsensusDoesNotPass(t *testing.T) {
	network := protocoltest.NewFixture(t, 4).Network
	ledger := mempooltest.NewLedger(network)
	chain, raw := ledger.NewChain(), ledger.NewTransaction(mempooltest.Transaction{})
	p := New(Config{Network: network, Now: time.Now}, Environment{
		Chain: chain, GetState: func(protocol.Height) (State, error) { return emptyState{}, nil }, RequestTick: func() {},
		DecodeSubmitted: func(_ Client, raw []byte, _ int64) (*execution.Transaction, error) {
			return ledger.DecodeTransaction(raw)
		},
	})
	require.NoError(t, p.Tick())
	var group sync.WaitGroup
	defer group.Wait()
	for _, locker := range []sync.Locker{p.clientLocks.head, p.clientLocks.table, p.peerLocks.head, p.peerLocks.table, p.validationLocks.head, p.validationLocks.table} {
		locker.(*gatedMutex).gate.Lock()
		defer locker.(*gatedMutex).gate.Unlock()
	}
	requests := []func(){
		func() { _, _, _ = p.Admit(Client{}, raw) },
		func() { _, _ = p.GetPendingNonce(common.Address{}) },
		func() { p.GetPendingTransaction(common.Hash{}) },
		func() { p.GetCompetingTip() },
		func() { p.GetStatus() },
		func() { p.RenewPooled([][]byte{raw}, func(int) Source { return Source{} }) },
		func() { p.RenewQueued([][]byte{raw}, func(int) Source { return Source{} }) },
		func() { _ = p.AdmitReceived(nil) },
	}
	for _, request := range requests {
		group.Go(request)
	}
	require.Eventually(t, func() bool { return countGateWaiters() == len(requests) }, 20*time.Second, time.Millisecond)

	payload := network.GenesisPayload().NewChild(network.GenesisPayload().Timestamp + 100).Seal()
	p.ObservePayload(payload)
	p.FinalizePayload(payload)
	chain.Execute(payload, 0)
	require.NoError(t, p.Inspect(func(view *View) { require.Equal(t, payload.Height, view.Head.Height()) }))
	require.NoError(t, p.Tick())
}
