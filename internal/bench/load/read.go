package load

import (
	"context"
	"time"

	"github.com/ethereum/go-ethereum"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bench/record"
	"github.com/pinchain/pinchain/internal/external"
)

const (
	readKeyCount = 16
	readTimeout  = 15 * time.Second
)

// sendRead makes one attempt at a read. Half of the reads are a position through eth_call, and the
// others are keys through the pin_ methods.
func (g *generator) sendRead(ctx context.Context, r *request, sample *Sample) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	sample.SentAt, sample.AttemptCount = g.Clock.GetOffset(), 1
	err := g.nodes.CallNode(ctx, g.getRoute(r.arrival), func(nodeIndex int, connection *client.Client) error {
		if r.random.IntN(2) == 0 {
			return readPosition(ctx, r, connection)
		}
		read := &record.Read{Validator: uint(nodeIndex), ScheduledAt: record.NewTime(g.Clock.Start.Add(r.offset))}
		err := readKeys(ctx, r, connection, read)
		read.AnsweredAt, read.Error = record.Now(), formatError(err)
		g.Recorder.Write(read)
		return err
	})
	if g.countError(r, err); err == nil {
		sample.AnsweredAt, sample.Outcome = g.Clock.GetOffset(), Succeeded
	}
}

func readPosition(ctx context.Context, r *request, connection *client.Client) error {
	message := ethereum.CallMsg{To: &r.plan.dataset.Deployment.Lend, Data: lendBinding.PackGetPosition(r.drawCheckedAccount())}
	_, err := connection.CallContract(ctx, message, nil)
	return err
}

// readKeys stores the keys and their answers in read.
func readKeys(ctx context.Context, r *request, connection *client.Client, read *record.Read) error {
	keys := r.drawKeys(readKeyCount)
	if r.random.Float64() < r.stage.Queries.ConfirmationShare {
		for _, key := range keys {
			read.Txids = append(read.Txids, external.ToDisplayOrder(key.Hash))
		}
		answer, err := connection.GetConfirmations(ctx, read.Txids, pinapi.AtLatest())
		read.LocalHeight, read.PinHash, read.Confirmations = answer.LocalHeight, answer.Pin.Hash, answer.Confirmations
		return err
	}
	for _, key := range keys {
		read.Outpoints = append(read.Outpoints, pinapi.Outpoint{Txid: external.ToDisplayOrder(key.Hash), Vout: key.Index})
	}
	answer, err := connection.GetOutputs(ctx, read.Outpoints, pinapi.AtLatest())
	read.LocalHeight, read.PinHash, read.Outputs = answer.LocalHeight, answer.Pin.Hash, answer.Outputs
	return err
}
