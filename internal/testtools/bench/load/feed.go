package load

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/powsim"
	"github.com/pinchain/pinchain/internal/testtools/bench/dataset"
)

const (
	// FeedInterval is the time between two updates of a feed.
	FeedInterval = 200 * time.Millisecond
	// feedSampleCount bounds the created, and the spent, outpoints of a FeedBlock.
	feedSampleCount = 256
	// depositsPerPayment is the number of deposits in one faucet transaction.
	depositsPerPayment = 16
)

// FeedBlock is what generators need to know about an external block that was mined during the run.
type FeedBlock struct {
	Height bitcoin.Height
	// Created and Spent are samples.
	Created, Spent []wire.OutPoint
	// Deposits lists the faucet's deposits that no earlier FeedBlock holds.
	Deposits []dataset.Deposit
}

// Feed is an append-only list of blocks, on all branches. It is safe for concurrent use.
type Feed struct {
	mutex  sync.Mutex
	blocks []FeedBlock
}

// AppendBlocks adds blocks to the end of f.
func (f *Feed) AppendBlocks(blocks ...FeedBlock) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.blocks = append(f.blocks, blocks...)
}

// ListBlocks returns the blocks after the first skipCount. The caller must not modify them.
func (f *Feed) ListBlocks(skipCount int) []FeedBlock {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.blocks[min(skipCount, len(f.blocks)):]
}

// feedProducer runs beside the simulator.
type feedProducer struct {
	plan      *Plan
	simulator *powsim.Controller
	feed      *Feed
	random    *rand.Rand

	isPublished map[chainhash.Hash]bool
	// unminedDeposits are paid, but in no published block.
	unminedDeposits map[wire.OutPoint]dataset.Deposit
	paidCount       int
	// dueCount is the number of live claims that the plan expects up to now.
	dueCount float64
}

// ProduceFeed pays the plan's live deposits from the faucet, and appends the simulator's new blocks
// to feed, until ctx ends.
func (p *Plan) ProduceFeed(ctx context.Context, clock Clock, simulator *powsim.Controller, feed *Feed) error {
	producer := &feedProducer{
		plan: p, simulator: simulator, feed: feed, random: rand.New(rand.NewPCG(p.seed, feedSequence)),
		isPublished: make(map[chainhash.Hash]bool), unminedDeposits: make(map[wire.OutPoint]dataset.Deposit),
	}
	for offset := p.getStart(); clock.WaitUntil(ctx, offset); offset += FeedInterval {
		err := producer.payDeposits(ctx, offset)
		if err == nil {
			err = producer.publishBlocks(ctx)
		}
		if err != nil && ctx.Err() == nil {
			return err
		}
	}
	return nil
}

func (p *feedProducer) payDeposits(ctx context.Context, offset time.Duration) error {
	data := p.plan.dataset
	for _, stream := range p.plan.streams {
		stage := stream.findStage(offset)
		claimRate := stage.GetRate(offset) * stage.operations.getProbability(int(Claim))
		p.dueCount += claimRate * stage.Operations.LiveClaimShare * FeedInterval.Seconds()
	}
	var due []dataset.Deposit
	for ; p.paidCount < int(p.dueCount); p.paidCount++ {
		due = append(due, data.NewDeposit(len(data.Claimable)+p.paidCount, p.random))
	}
	for deposits := range slices.Chunk(due, depositsPerPayment) {
		outpoints, err := p.simulator.Pay(ctx, data.BuildPayments(deposits))
		if err != nil {
			return err
		}
		for index, outpoint := range outpoints {
			deposits[index].Outpoint = outpoint
			p.unminedDeposits[outpoint] = deposits[index]
		}
	}
	return nil
}

func (p *feedProducer) publishBlocks(ctx context.Context) error {
	status, err := p.simulator.GetStatus(ctx)
	if err != nil {
		return err
	}
	var blocks []FeedBlock
	for hash, height := status.Tip.Hash, status.Tip.Height; height > p.plan.dataset.HistoryTip.Height && !p.isPublished[hash]; height-- {
		block, err := p.simulator.GetBlock(ctx, hash)
		if err != nil {
			return err
		}
		blocks = append(blocks, p.summarizeBlock(block, height))
		p.isPublished[hash] = true
		hash = block.Header.PrevBlock
	}
	slices.Reverse(blocks)
	p.feed.AppendBlocks(blocks...)
	return nil
}

func (p *feedProducer) summarizeBlock(block *wire.MsgBlock, height bitcoin.Height) FeedBlock {
	created, spent := dataset.ListOutpoints(block)
	summary := FeedBlock{Height: height, Created: p.drawSample(created), Spent: p.drawSample(spent)}
	for _, outpoint := range created {
		if deposit, exists := p.unminedDeposits[outpoint]; exists {
			summary.Deposits = append(summary.Deposits, deposit)
			delete(p.unminedDeposits, outpoint)
		}
	}
	return summary
}

func (p *feedProducer) drawSample(outpoints []wire.OutPoint) []wire.OutPoint {
	sample := make([]wire.OutPoint, min(len(outpoints), feedSampleCount))
	for index := range sample {
		sample[index] = outpoints[p.random.IntN(len(outpoints))]
	}
	return sample
}
