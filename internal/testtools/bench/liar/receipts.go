package liar

import (
	"context"
	"errors"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/trie"

	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/receiptproof"
)

// installFalseReceipts discards each synchronously sent transaction, and acknowledges it as successful.
func installFalseReceipts(l *liar, told *counter) {
	l.services = append(l.services, func(ctx context.Context, parts node.Parts) error {
		forger := receiptForger{l, parts, told}
		if err := errors.Join(parts.Server.RegisterAPI("eth", forger), parts.Server.RegisterAPI("pin", forger)); err != nil {
			return err
		}
		<-ctx.Done()
		return parts.Server.RestoreAPIs()
	})
}

type receiptForger struct {
	liar  *liar
	parts node.Parts
	told  *counter
}

// forgery is the last certified block with its content replaced by one transaction.
type forgery struct {
	certified     protocol.CertifiedCheckpoint
	genuineHeader *types.Header
	block         *types.Block
	receipt       *types.Receipt
}

func (f receiptForger) forgeBlock(raw []byte) (*forgery, error) {
	transaction := new(types.Transaction)
	if err := transaction.UnmarshalBinary(raw); err != nil {
		return nil, err
	}
	certified := f.parts.Checkpoints.Certified().Load()
	genuine, err := f.parts.Chain.GetHeader(certified.Height)
	if err != nil {
		return nil, err
	}
	receipt := &types.Receipt{
		Type: transaction.Type(), TxHash: transaction.Hash(), Status: types.ReceiptStatusSuccessful, Logs: []*types.Log{},
		GasUsed: transaction.Gas(), CumulativeGasUsed: transaction.Gas(), BlockHash: genuine.Hash(), BlockNumber: genuine.Number,
	}
	body := &types.Body{Transactions: types.Transactions{transaction}, Withdrawals: types.Withdrawals{}}
	f.told.countLie()
	return &forgery{certified, genuine.Header, types.NewBlock(genuine.Header, body, types.Receipts{receipt}, trie.NewStackTrie(nil)), receipt}, nil
}

// SendRawTransactionSync replaces eth_sendRawTransactionSync.
func (f receiptForger) SendRawTransactionSync(raw hexutil.Bytes, _ *any) (*types.Receipt, error) {
	forged, err := f.forgeBlock(raw)
	if err != nil {
		return nil, err
	}
	return forged.receipt, nil
}

// SendRawTransactionWithProof replaces pin_sendRawTransactionWithProof. Each variant breaks one
// link of the proof's chain of trust.
func (f receiptForger) SendRawTransactionWithProof(raw hexutil.Bytes, _ *any) ([]byte, error) {
	forged, err := f.forgeBlock(raw)
	if err != nil {
		return nil, err
	}
	prover, err := receiptproof.NewProver(forged.block.Header(), forged.block.Transactions(), types.Receipts{forged.receipt})
	if err != nil {
		return nil, err
	}
	forgedHeader, genuineHeader := protocol.MustEncodeRLP(forged.block.Header()), protocol.MustEncodeRLP(forged.genuineHeader)
	statement := protocol.Checkpoint{Height: forged.certified.Height, BlockHash: forged.block.Hash()}.Statement()
	proof := receiptproof.BlockProof{Certificate: forged.certified.Certificate, Headers: [][]byte{forgedHeader}}
	switch f.told.selectVariant(5) {
	case 0: // The certificate is that of the genuine block.
	case 1:
		proof.Certificate = f.liar.forgeCertificate(statement, 1)
	case 2:
		proof.Certificate = f.liar.forgeCertificate(statement, f.parts.Network.ValidatorSet.Quorum())
	case 3:
		proof.Headers = [][]byte{genuineHeader}
	case 4:
		proof.Headers = [][]byte{forgedHeader, genuineHeader}
	}
	return prover.ProveReceipt(proof, 0), nil
}
