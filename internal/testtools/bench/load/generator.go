// Package load generates a scenario's open-loop traffic, and measures each request.
//
// The traffic consists of independent streams, whose arrival times, operations and senders depend only
// on the seed. The generators of a run compute the same schedule, and each sends for its own share of the
// accounts, so nonces need no coordination. A transaction is signed once, and sent until it has a receipt,
// the run ends, or it gives its nonce back. So a refusal leaves no nonce gap, except in a stream with
// scenario.Clients.DropRefused, where the sender's next transaction fills it.
package load

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"math/rand/v2"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
)

const (
	// maxPendingRequests bounds the transactions, and the reads, of one stream that one generator waits for.
	maxPendingRequests = 65536
	// minConnectionCount spreads the decoding of replies, which is sequential on one connection.
	minConnectionCount = 16
	sampleChunkLength  = 256
)

// Recorder receives every attempt. It must be safe for concurrent use.
type Recorder interface {
	Write(record.Entry)
}

// Config describes one generator.
type Config struct {
	Plan  *Plan
	Clock Clock
	// Drain is the time after the last arrival at which pending requests become Unanswered.
	Drain time.Duration
	// Index selects the share of this generator among Count.
	Index, Count int
	// URLs has the RPC endpoint of each validator.
	URLs     []string
	Verifier *client.Verifier
	Feed     *Feed
	Recorder Recorder
}

// Result is what a generator measured.
type Result struct {
	Samples []Sample
	// ErrorCounts counts the failed attempts of valid requests by message, with numbers removed.
	ErrorCounts map[string]int
}

type generator struct {
	Config
	supply *supply
	nonces nonceTable
	// streamClients has an element for each stream.
	streamClients []streamClients
	stockClients  []*client.Client
	// lacksFill has an element for each of URLs.
	lacksFill []atomic.Bool
	regions   []regionHealth
	// certifiedHeight and suggestion are those of the last polled node.
	suggestion      atomic.Pointer[Suggestion]
	certifiedHeight atomic.Uint64

	mutex  sync.Mutex
	result Result
	// sampleChunks holds the samples before those in result. Growing one slice of millions of
	// samples would stall every request for the time of the copy.
	sampleChunks [][]Sample
}

// streamClients holds the queues and connections of one stream, so that its requests wait behind those of no other.
type streamClients struct {
	// readNodes has its own connections, so that reads delay no submission. It is nil if the stream has no reads.
	nodes, readNodes *client.MultiClient
	// buildSlots parks the requests that wait for a core. As runnable goroutines, thousands of them
	// would delay the rest of the process, such as its monitor, by seconds.
	buildSlots chan struct{}
}

// connectStreams must be followed by closeClients, also after an error.
func (g *generator) connectStreams() (err error) {
	connectionCount := (minConnectionCount-1)/len(g.URLs) + 1
	g.streamClients = make([]streamClients, len(g.Plan.streams))
	for index, stream := range g.Plan.streams {
		clients := &g.streamClients[index]
		clients.buildSlots = make(chan struct{}, process.CountCores())
		clients.nodes, err = client.NewMultiClient(g.URLs, g.Verifier, connectionCount)
		if err == nil && stream.hasReads() {
			clients.readNodes, err = client.NewMultiClient(g.URLs, g.Verifier, connectionCount)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (g *generator) closeClients() {
	for _, clients := range g.streamClients {
		for _, nodes := range []*client.MultiClient{clients.nodes, clients.readNodes} {
			if nodes != nil {
				nodes.Close()
			}
		}
	}
}

func (g *generator) getClients(a arrival) streamClients { return g.streamClients[a.stage.stream.index] }

// Run sends the requests of one generator. It returns once all are complete, config.Drain has
// passed, or ctx ends.
func Run(ctx context.Context, config Config) (Result, error) {
	transport := &http.Transport{MaxIdleConnsPerHost: maxPendingRequests}
	defer transport.CloseIdleConnections()
	stockClients, err := newStockClients(ctx, config.URLs, transport, config.Verifier)
	if err != nil {
		return Result{}, err
	}
	g := &generator{Config: config, stockClients: stockClients, result: Result{ErrorCounts: make(map[string]int)}}
	if err := g.connectStreams(); err != nil {
		g.closeClients()
		return Result{}, err
	}
	g.lacksFill = make([]atomic.Bool, len(g.URLs))
	g.supply = newSupply(g.Plan.dataset, g.Feed, g.isOwnAccount)
	g.nonces.next = map[int]uint64{g.Plan.dataset.OperatorIndex(): g.Plan.dataset.OperatorNonce}
	g.nonces.gaps = make(map[int][]uint64)
	runContext, cancel := context.WithDeadline(ctx, g.Clock.Start.Add(g.Plan.getEnd()+g.Drain))
	var background sync.WaitGroup
	g.suggestion.Store(&IdleSuggestion)
	g.regions = make([]regionHealth, len(g.Plan.regionWeights))
	for index := range g.regions {
		g.regions[index].markServing()
		background.Go(func() { g.pollRegion(runContext, index) })
	}

	var dispatchers errgroup.Group
	dispatchers.Go(func() error { return g.dispatchRequests(runContext, g.Plan.listTransactions) })
	dispatchers.Go(func() error { return g.dispatchRequests(runContext, g.Plan.listReads) })
	err = dispatchers.Wait()
	cancel()
	background.Wait()
	g.closeClients()
	g.result.Samples = slices.Concat(append(g.sampleChunks, g.result.Samples)...)
	return g.result, cmp.Or(ctx.Err(), err)
}

func (g *generator) isOwnAccount(index int) bool {
	return g.Plan.selectGenerator(index, g.Count) == g.Index
}

// dispatchRequests starts each of its own arrivals on time, however many are pending, and waits for them.
func (g *generator) dispatchRequests(ctx context.Context, arrivals iter.Seq[arrival]) error {
	pending := make([]errgroup.Group, len(g.Plan.streams))
	for index := range pending {
		pending[index].SetLimit(maxPendingRequests)
	}
	var bids auction
	for next := range arrivals {
		isOwn := g.isOwnAccount(next.sender)
		isRunning := isOwn && g.Clock.WaitUntil(ctx, next.offset)
		next.bid = bids.recordArrival(next, g.Plan.selectTip(next, g.suggestion.Load()))
		if !isOwn {
			continue
		}
		if errors.Is(ctx.Err(), context.Canceled) {
			break
		}
		if !isRunning || !g.startRequest(ctx, next, &pending[next.stage.stream.index]) {
			sample := g.newSample(next)
			sample.Outcome, sample.SentAt = Unsent, g.Clock.GetOffset()
			g.addSample(sample)
		}
	}
	var firstErr error
	for index := range pending {
		firstErr = cmp.Or(firstErr, pending[index].Wait())
	}
	return firstErr
}

// startRequest assigns nonces in the order of arrival. It returns false if pending is full.
func (g *generator) startRequest(ctx context.Context, next arrival, pending *errgroup.Group) bool {
	if !next.operation.IsTransaction() {
		return pending.TryGo(func() error { return g.runRequest(ctx, next, g.nonces.peekNonce(next.sender)) })
	}
	nonce := g.nonces.takeNonce(next.sender)
	isStarted := pending.TryGo(func() error { return g.runRequest(ctx, next, nonce) })
	if !isStarted {
		g.nonces.releaseNonce(next.sender, nonce, true)
	}
	return isStarted
}

func (g *generator) runRequest(ctx context.Context, next arrival, nonce uint64) error {
	r := &request{next, g.Plan, g.supply, rand.New(rand.NewPCG(next.seed, 0))}
	sample := g.newSample(next)
	if next.operation == Read {
		g.sendRead(ctx, r, &sample)
	} else if sample.Cohort == Wallet {
		if err := g.sendFromWallet(ctx, r, &sample); err != nil {
			return err
		}
	} else if transaction, err := g.buildTransaction(r, nonce); err != nil {
		return err
	} else if err := g.submitTransaction(ctx, r, transaction, &sample); err != nil {
		return err
	}
	g.addSample(sample)
	return nil
}

func (g *generator) buildTransaction(r *request, nonce uint64) (*types.Transaction, error) {
	slots := g.getClients(r.arrival).buildSlots
	slots <- struct{}{}
	defer func() { <-slots }()
	runtime.Gosched() // Every runnable goroutine precedes further load.
	return r.buildTransaction(nonce, g.selectFees(r.arrival))
}

func (g *generator) newSample(a arrival) Sample {
	regionIndex, _ := g.Plan.locateAccount(a.sender)
	return Sample{
		Operation: a.operation, Cohort: g.Plan.getCohort(a), ScheduledAt: a.offset,
		StreamIndex: uint8(a.stage.stream.index), GeneratorIndex: uint16(g.Index), RegionIndex: uint8(regionIndex),
	}
}

func (g *generator) addSample(sample Sample) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(g.result.Samples) == sampleChunkLength {
		g.sampleChunks, g.result.Samples = append(g.sampleChunks, g.result.Samples), make([]Sample, 0, sampleChunkLength)
	}
	g.result.Samples = append(g.result.Samples, sample)
}

// pollRegion polls the main stream's available entry nodes in a region. Polls overlap, so a paused node delays none.
func (g *generator) pollRegion(ctx context.Context, regionIndex int) {
	var polls sync.WaitGroup
	defer polls.Wait()
	for isRunning := true; isRunning; isRunning = concurrency.Sleep(ctx, FeedInterval) {
		polls.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, regionTimeout)
			defer cancel()
			route := client.Route{NodeIndexes: g.Plan.streams[0].findStage(g.Clock.GetOffset()).regionEntries[regionIndex]}
			// The next poll replaces one that fails.
			_ = g.streamClients[0].nodes.CallNode(ctx, route, func(_ int, node *client.Client) error { return g.pollNode(ctx, regionIndex, node) })
		})
	}
}

func (g *generator) pollNode(ctx context.Context, regionIndex int, node *client.Client) error {
	status, err := node.GetStatus(ctx)
	if err != nil || status.Syncing {
		return err
	}
	g.regions[regionIndex].markServing()
	g.supply.updatePin(bitcoin.Height(status.Pin.Height))
	g.certifiedHeight.Store(status.CertifiedHeight)
	suggestion, err := FetchSuggestion(ctx, node)
	if err == nil {
		g.suggestion.Store(&suggestion)
	}
	return err
}
