package monitor

import (
	"context"
	"sync"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
)

// maxProofsPerNode is the number of evenly spaced blocks in which each node must prove a receipt.
const maxProofsPerNode = 128

// collectProofs gives each of sources retryTimeout for a proof, which it may still have to backfill,
// and stops at its first failure. The samples of the sources are shifted against each other.
func (m *Monitor) collectProofs(ctx context.Context, sources []record.ValidatorStatus, transactions []finalTransaction) {
	var group sync.WaitGroup
	stride := len(transactions)/maxProofsPerNode + 1
	for position, source := range sources {
		group.Go(func() {
			var err error
			for index := position % stride; index < len(transactions) && err == nil; index += stride {
				proof := record.ReceiptProof{Validator: source.Validator, Height: transactions[index].height}
				if err = m.callWithFailover(ctx, sources[position:][:1], 0, func(ctx context.Context, node *client.Client) error {
					receipt, err := node.GetVerifiedReceipt(ctx, transactions[index].hash)
					proof.Receipt = record.NewReceipt(receipt)
					return err
				}); err != nil {
					proof.Error = err.Error()
				}
				m.config.Writer.Write(&proof)
			}
		})
	}
	group.Wait()
}
