package load

import (
	"context"
	"math/big"
	"math/rand/v2"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/contracts/queryprobe"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
)

const readTimeout = 15 * time.Second

// The kinds of read, in the order of scenario.ReadMix.
const (
	positionRead = iota
	lookupRead
	batchedCallRead
	singleCallsRead
	logsRead
	estimateGasRead
	subscriptionRead
)

// sendRead makes one attempt at a read, which the client may hedge.
func (g *generator) sendRead(ctx context.Context, r *request, sample *Sample) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	sample.SentAt, sample.AttemptCount = g.Clock.GetOffset(), 1
	kind, contentSeed := r.stage.readKinds.selectIndex(r.random.Float64()), r.random.Uint64()
	readFromNode := func(ctx context.Context, nodeIndex int, connection *client.Client) (struct{}, error) {
		attempt := *r
		attempt.random = rand.New(rand.NewPCG(contentSeed, 0))
		return struct{}{}, g.runRead(ctx, &attempt, kind, nodeIndex, connection)
	}
	var err error
	route, _ := g.getRoute(r.arrival)
	switch nodes := g.getClients(r.arrival).readNodes; {
	case sample.Cohort.hasOneEndpoint() && kind != subscriptionRead:
		_, err = readFromNode(ctx, route.NodeIndexes[0], g.stockClients[route.NodeIndexes[0]])
	case r.stage.Clients.Hedging:
		_, err = client.ReadHedged(ctx, nodes, route, readFromNode)
	default:
		err = nodes.CallNode(ctx, route, func(nodeIndex int, connection *client.Client) error {
			_, err := readFromNode(ctx, nodeIndex, connection)
			return err
		})
	}
	if g.countError(r, err); err == nil {
		sample.AnsweredAt, sample.Outcome = g.Clock.GetOffset(), Succeeded
	}
}

func (g *generator) runRead(ctx context.Context, r *request, kind, nodeIndex int, connection *client.Client) error {
	switch kind {
	case positionRead:
		return readPosition(ctx, r, connection)
	case estimateGasRead:
		_, err := connection.EstimateGas(ctx, ethereum.CallMsg{To: &r.plan.dataset.Deployment.Lend, Data: lendBinding.PackCheckCollateral(r.drawCheckedAccount())})
		return err
	case subscriptionRead:
		subscription, err := connection.SubscribeNewHead(ctx, make(chan *types.Header))
		if err == nil {
			subscription.Unsubscribe()
		}
		return err
	case lookupRead:
		read := &record.Read{Validator: uint(nodeIndex), ScheduledAt: record.NewTime(g.Clock.Start.Add(r.offset))}
		err := readKeys(ctx, r, connection, read)
		read.AnsweredAt, read.Error = record.Now(), formatError(err)
		g.Recorder.Write(read)
		return err
	case logsRead:
		return readLogs(ctx, r, connection, g.certifiedHeight.Load())
	default:
		return callProbe(ctx, r, connection, kind == singleCallsRead)
	}
}

func readPosition(ctx context.Context, r *request, connection *client.Client) error {
	message := ethereum.CallMsg{To: &r.plan.dataset.Deployment.Lend, Data: lendBinding.PackGetPosition(r.drawCheckedAccount())}
	_, err := connection.CallContract(ctx, message, nil)
	return err
}

// callProbe queries outputs through eth_call, with one precompile call for each if areSingle is set.
func callProbe(ctx context.Context, r *request, connection *client.Client, areSingle bool) error {
	var singleCount uint32
	if areSingle {
		singleCount = uint32(r.stage.Reads.KeyCount)
	}
	input := probeBinding.PackRunQueries(common.Address{}, nil, queryprobe.PackOutpoints(r.drawKeys(r.stage.Reads.KeyCount)), singleCount, nil, 0)
	_, err := connection.CallContract(ctx, ethereum.CallMsg{To: &r.plan.dataset.Probe, Data: input}, nil)
	return err
}

// readLogs requests one borrower's Dolmen Lend events in the blocks that precede certifiedHeight, and all later ones.
func readLogs(ctx context.Context, r *request, connection *client.Client, certifiedHeight uint64) error {
	data := r.plan.dataset
	account := data.Addresses[r.stage.auditedPositions.selectIndex(r.random.Float64())]
	_, err := connection.FilterLogs(ctx, ethereum.FilterQuery{
		FromBlock: new(big.Int).SetUint64(certifiedHeight - min(certifiedHeight, r.stage.Reads.LogBlockCount)),
		Addresses: []common.Address{data.Deployment.Lend}, Topics: [][]common.Hash{nil, {common.BytesToHash(account[:])}},
	})
	return err
}

// readKeys stores the keys and their answers in read.
func readKeys(ctx context.Context, r *request, connection *client.Client, read *record.Read) error {
	keys := r.drawKeys(r.stage.Reads.KeyCount)
	if r.random.Float64() < r.stage.Queries.ConfirmationShare {
		for _, key := range keys {
			read.Txids = append(read.Txids, bitcoin.ToDisplayOrder(key.Hash))
		}
		answer, err := connection.GetConfirmations(ctx, read.Txids, pinapi.AtLatest())
		read.LocalHeight, read.PinHash, read.Confirmations = answer.LocalHeight, answer.Pin.Hash, answer.Confirmations
		return err
	}
	for _, key := range keys {
		read.Outpoints = append(read.Outpoints, pinapi.Outpoint{Txid: bitcoin.ToDisplayOrder(key.Hash), Vout: key.Index})
	}
	answer, err := connection.GetOutputs(ctx, read.Outpoints, pinapi.AtLatest())
	read.LocalHeight, read.PinHash, read.Outputs = answer.LocalHeight, answer.Pin.Hash, answer.Outputs
	return err
}
