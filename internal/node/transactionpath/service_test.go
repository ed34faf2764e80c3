package transactionpath

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/node/p2p/p2ptest"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// startServices runs one connected service for each validator. They share the chain of node.
func startServices(t *testing.T, node *testNode, leaders *watch.Value[[]quorum.ValidatorIndex]) (services []*Service) {
	var group errgroup.Group
	cluster := p2ptest.NewCluster(t, node.Fixture)
	for index, mesh := range cluster.Meshes {
		service := NewService(mempool.Config{
			Network: node.Network, Self: quorum.ValidatorIndex(index), BlockInterval: blockInterval, Now: time.Now, Logger: slog.New(slog.DiscardHandler),
			NextLeaders:      func(int) []quorum.ValidatorIndex { return leaders.Load()[:1] },
			GetNetworkHeight: func() protocol.Height { return node.Chain.Head().Load().Height() },
		}, mesh, node.Chain, node.Config.Transactions)
		mesh.OnConnect(service.ObserveConnection)
		group.Go(func() error { return service.Run(t.Context()) })
		services = append(services, service)
	}
	t.Cleanup(func() { require.NoError(t, group.Wait()) })
	cluster.Start()
	return services
}

func TestHotKeyEnteringAtAllValidatorsIsExecutedInOrder(t *testing.T) {
	const transactionCount = 400
	node := newTestNode(t)
	var leaders watch.Value[[]quorum.ValidatorIndex]
	leaders.Store([]quorum.ValidatorIndex{0, 1, 2, 3})
	services := startServices(t, node, &leaders)
	var clients errgroup.Group
	submissions := make([]*mempool.Submission, transactionCount)
	for nonce := range slices.Backward(submissions) {
		raw := node.signTransfer(0, uint64(nonce))
		clients.Go(func() (err error) {
			submissions[nonce], err = services[nonce%len(services)].Submit(mempool.Client{}, raw)
			return err
		})
	}
	require.NoError(t, clients.Wait())

	deadline := time.Now().Add(testTimeout)
	for slices.ContainsFunc(submissions, func(submission *mempool.Submission) bool { return !isDone(submission) }) {
		require.True(t, time.Now().Before(deadline), "submissions are still open")
		order, parent := leaders.Load(), node.GetHeadPayload()
		child := node.NewPayload(parent, nil)
		child.SetLists(services[order[0]].SelectTransactions(parent, child.Timestamp, parent.Height))
		payload := child.Seal()
		leaders.Store(slices.Concat(order[1:], order[:1]))
		for _, service := range services {
			service.FinalizePayload(payload)
		}
		require.Empty(t, node.ExecutePayload(payload).Skipped)
	}
	for _, submission := range submissions {
		requireOutcome(t, submission, nil)
	}
}

func TestSubmissionSurvivesAChangeOfEpoch(t *testing.T) {
	node := newTestNode(t)
	var leaders watch.Value[[]quorum.ValidatorIndex]
	leaders.Store([]quorum.ValidatorIndex{0})
	services, raw := startServices(t, node, &leaders), node.signTransfer(0, 0)
	submission, err := services[1].Submit(mempool.Client{}, raw)
	require.NoError(t, err)
	services[1].ObservePayload(node.NewPayload(node.GetHeadPayload(), nil, raw).Seal())

	next := p2ptest.NewCluster(t, node.Fixture)
	slices.Reverse(services)
	for index, service := range services {
		service.EnterEpoch(node.Network, quorum.ValidatorIndex(index), next.Meshes[index])
	}
	next.Start()
	require.Eventually(t, func() bool { return services[0].GetPendingTransaction(submission.Hash()) != nil }, testTimeout, time.Millisecond)
	node.ExecuteBlock(nil, raw)
	<-submission.Done()
	require.NoError(t, submission.Err())
}
