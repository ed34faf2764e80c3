package lanes

import (
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// messageKind is the first byte of a message, which the RLP encoding of a message follows. The values differ from
// those of mempool.MessageKind, which the simulator's liars intercept.
type messageKind byte

const (
	// kindBatches goes to the leader, and kindLateBatches to a witness.
	kindBatches messageKind = iota + 16
	kindLateBatches
	// kindOverflow has transactions for a home, and kindRefusal the IDs of those that it refuses.
	kindOverflow
	kindRefusal
	// kindReport has one ID, the term of a leader that skipped a batch.
	kindReport
)

type wireBatch struct {
	Lane         uint8
	Sequence     uint32
	Transactions [][]byte
}

// message has only the fields that its kind needs.
type message struct {
	Batches      []wireBatch
	IDs          []uint64 `rlp:"optional"`
	Transactions [][]byte `rlp:"optional"`
}

func newBatchMessage(batches []*batch) (m message) {
	for _, b := range batches {
		m.Batches = append(m.Batches, wireBatch{uint8(b.lane), uint32(b.sequence), b.transactions})
	}
	return m
}

// sendMessage delivers a message to this node at once.
func (p *path) sendMessage(kind messageKind, to quorum.ValidatorIndex, m message) {
	if to == p.config.Self {
		p.handleMessage(kind, to, m)
		return
	}
	channel := p2p.ChannelLateTransactions
	if kind == kindOverflow {
		channel = p2p.ChannelTransactions
	}
	p.environment.Send(channel, to, append([]byte{byte(kind)}, protocol.MustEncodeRLP(m)...))
}

// ReceiveMessage implements transactionpath.Path. Only the kinds of this package are valid, and it trusts their content.
func (p *path) ReceiveMessage(from quorum.ValidatorIndex, encoding []byte) error {
	var m message
	if len(encoding) == 0 || messageKind(encoding[0]) < kindBatches || rlp.DecodeBytes(encoding[1:], &m) != nil {
		return errkind.Invalidf("validator %d sent %d bytes that are no message of lanes", from, len(encoding))
	}
	p.handleMessage(messageKind(encoding[0]), from, m)
	return nil
}

func (p *path) handleMessage(kind messageKind, from quorum.ValidatorIndex, m message) {
	var batches []*batch
	for _, b := range m.Batches {
		batches = append(batches, p.newBatch(int(b.Lane), int(b.Sequence), b.Transactions))
	}
	switch kind {
	case kindBatches:
		for _, b := range batches {
			p.received.addBatch(b)
		}
	case kindLateBatches:
		p.witnessBatches(batches)
	case kindOverflow:
		p.admitOverflow(from, m)
	case kindRefusal:
		p.handleRefusal(from, m.IDs)
	case kindReport:
		p.reports[from] = report{term: m.IDs[0], receivedAt: p.config.Now()}
	}
}
