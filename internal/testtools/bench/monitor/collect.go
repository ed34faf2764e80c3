package monitor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/crypto"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
)

const (
	// convergenceTimeout bounds the wait for validators that are behind at the end of a run.
	convergenceTimeout = 2 * time.Minute
	// fetchBatchLength bounds the blocks in memory.
	fetchBatchLength    = 512
	minFetchConcurrency = 16
	// requestTimeout bounds one attempt, and retryTimeout all attempts to fetch one block.
	requestTimeout = 30 * time.Second
	retryTimeout   = 2 * time.Minute
	retryInterval  = 250 * time.Millisecond
)

// CollectBlocks writes every finalized block and the reorg list, and returns the last height. It
// first waits for all validators but the excluded ones, whose hosts are lost, to certify a
// new block. Run must have returned.
func (m *Monitor) CollectBlocks(ctx context.Context, excluded []uint) (uint64, error) {
	sources, lastHeight := m.waitForConvergence(ctx, excluded)
	if len(sources) == 0 {
		return 0, cmp.Or(ctx.Err(), fmt.Errorf("no validator answered reads within %s of the end of the run", convergenceTimeout))
	}
	var lastTransactions []finalTransaction
	for firstHeight := uint64(0); firstHeight <= lastHeight; firstHeight += fetchBatchLength {
		blocks, err := m.fetchBatch(ctx, sources, firstHeight, min(fetchBatchLength, lastHeight-firstHeight+1))
		if err != nil {
			return 0, err
		}
		for _, block := range blocks {
			m.config.Writer.Write(block)
			if count := len(block.Transactions); count > 0 {
				hash := crypto.Keccak256Hash(block.Transactions[count-1].Encoding)
				lastTransactions = append(lastTransactions, finalTransaction{height: block.Header.Number.Uint64(), hash: hash})
			}
		}
	}
	if m.config.ChecksReceiptProofs {
		m.collectProofs(ctx, sources, lastTransactions)
	}
	return lastHeight, m.callWithFailover(ctx, sources, 0, func(ctx context.Context, node *client.Client) error {
		list, err := fetchReorgs(ctx, node, lastHeight)
		if err == nil {
			m.config.Writer.Write(list)
		}
		return err
	})
}

// waitForConvergence returns the validators that answer reads, and the highest certified height. A
// validator that is still behind after convergenceTimeout fails the checker's convergence check.
func (m *Monitor) waitForConvergence(ctx context.Context, excluded []uint) (sources []record.ValidatorStatus, lastHeight uint64) {
	var targetHeight uint64
	for deadline := time.Now().Add(convergenceTimeout); ; {
		statuses := m.pollValidators(ctx, excluded)
		for _, status := range statuses {
			lastHeight = max(lastHeight, status.CertifiedHeight)
		}
		targetHeight = cmp.Or(targetHeight, lastHeight+1)
		hasConverged := !slices.ContainsFunc(statuses, func(status record.ValidatorStatus) bool {
			return !status.IsServing() || status.CertifiedHeight < targetHeight
		})
		if hasConverged || time.Now().After(deadline) || !concurrency.Sleep(ctx, retryInterval) {
			return slices.DeleteFunc(statuses, func(status record.ValidatorStatus) bool { return !status.IsServing() }), lastHeight
		}
	}
}

func (m *Monitor) pollValidators(ctx context.Context, excluded []uint) (statuses []record.ValidatorStatus) {
	var group sync.WaitGroup
	for index := range m.clients {
		if !slices.Contains(excluded, uint(index)) {
			group.Go(func() { m.pollValidator(ctx, index) })
		}
	}
	group.Wait()
	for index, status := range m.GetStatuses() {
		if !slices.Contains(excluded, uint(index)) {
			statuses = append(statuses, status)
		}
	}
	return statuses
}

// fetchBatch takes each block from another validator, so the chain samples all their disks.
func (m *Monitor) fetchBatch(ctx context.Context, sources []record.ValidatorStatus, firstHeight, count uint64) ([]*record.Block, error) {
	blocks := make([]*record.Block, count)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(minFetchConcurrency, len(sources)/2)) // A large network spans regions, where round trips dominate.
	for offset := range count {
		height := firstHeight + offset
		holders := slices.DeleteFunc(slices.Clone(sources), func(source record.ValidatorStatus) bool { return source.CertifiedHeight < height })
		group.Go(func() error {
			if len(holders) == 0 {
				return fmt.Errorf("block %d was certified, but no validator that answers reads has reached it", height)
			}
			return m.callWithFailover(ctx, holders, int(height), func(ctx context.Context, node *client.Client) (err error) {
				if blocks[offset], err = fetchBlock(ctx, node, height); err != nil {
					return fmt.Errorf("fetch certified block %d: %w", height, err)
				}
				return nil
			})
		})
	}
	return blocks, group.Wait()
}

// callWithFailover tries request on sources in turn, from firstIndex on. It does not retry
// ethereum.NotFound, which means that a validator denies data that it has certified.
func (m *Monitor) callWithFailover(ctx context.Context, sources []record.ValidatorStatus, firstIndex int, request func(context.Context, *client.Client) error) error {
	deadline := time.Now().Add(retryTimeout)
	for attempt := 1; ; attempt++ {
		validator := sources[(firstIndex+attempt)%len(sources)].Validator
		requestContext, cancel := context.WithTimeout(ctx, requestTimeout)
		err := request(requestContext, m.clients[validator].Load())
		cancel()
		if err == nil {
			return nil
		}
		hasTriedAll := attempt%len(sources) == 0
		if errors.Is(err, ethereum.NotFound) || time.Now().After(deadline) || hasTriedAll && !concurrency.Sleep(ctx, retryInterval) {
			return fmt.Errorf("validator %d: %w", validator, err)
		}
	}
}
