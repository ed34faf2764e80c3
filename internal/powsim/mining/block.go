// Package mining assembles and solves the simulator's blocks, and parses them again.
//
// A block holds its coinbase, then the submitted transactions, then the background transactions.
// The coinbase script ends with Metadata, so a node derives all of its state from its blocks.
package mining

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/merkle"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/powsim/blockfile"
	"github.com/pinchain/pinchain/internal/powsim/ledger"
	"github.com/pinchain/pinchain/internal/powsim/traffic"
)

const (
	// MaxTransactionWeight is the weight that a block has left after its header and coinbase.
	MaxTransactionWeight = blockchain.MaxBlockWeight - 4000

	blockVersion    = 0x20000000
	metadataVersion = 1
)

// Metadata is the simulator's state in a block.
type Metadata struct {
	// Nonce makes sibling blocks differ.
	Nonce uint64
	// DropOrphaned is set in the first block of a branch. A node that switches to that branch does
	// not return these transactions of its old branch to the mempool.
	DropOrphaned ledger.Class
	Cursors      traffic.Cursors
}

// coinbaseData is the last push of the coinbase script, in little-endian encoding/binary format.
type coinbaseData struct {
	Version        uint8
	SubmittedCount uint32
	Metadata
}

// Template is the content of a block.
type Template struct {
	Metadata
	Height       bitcoin.Height
	RewardScript []byte
	Fees         int64
	Submitted    []*btcutil.Tx
	Background   traffic.Batch
}

// Block is an assembled block, which is not yet bound to a parent or a timestamp.
type Block struct {
	Coinbase   *btcutil.Tx
	merkleRoot chainhash.Hash
	record     blockfile.Record
}

// Assemble builds the coinbase, witness commitment and Merkle root of template.
func Assemble(params *chaincfg.Params, template Template) *Block {
	data, err := binary.Append(nil, binary.LittleEndian, coinbaseData{metadataVersion, uint32(len(template.Submitted)), template.Metadata})
	assertEncoded(err)
	script, err := txscript.NewScriptBuilder().AddInt64(int64(template.Height)).AddData(data).Script()
	assertEncoded(err)
	reward := blockchain.CalcBlockSubsidy(int32(template.Height), params) + template.Fees
	coinbase := &wire.MsgTx{
		Version: 2,
		TxIn:    []*wire.TxIn{wire.NewTxIn(&wire.OutPoint{Index: wire.MaxPrevOutIndex}, script, nil)},
		TxOut:   []*wire.TxOut{wire.NewTxOut(reward, template.RewardScript)},
	}
	addWitnessCommitment(coinbase, template)

	block := &Block{Coinbase: btcutil.NewTx(coinbase)}
	buffer := bytes.NewBuffer(make([]byte, wire.MaxBlockHeaderPayload)) // Solve writes the header.
	assertEncoded(wire.WriteVarInt(buffer, 0, uint64(1+len(template.Submitted)+len(template.Background.Txids))))
	var txids []chainhash.Hash
	for _, transaction := range slices.Concat([]*btcutil.Tx{block.Coinbase}, template.Submitted) {
		assertEncoded(transaction.MsgTx().Serialize(buffer))
		txids = append(txids, *transaction.Hash())
	}
	block.merkleRoot, _ = merkle.ComputeRoot(append(txids, template.Background.Txids...))
	block.record = blockfile.Record{Raw: append(buffer.Bytes(), template.Background.Encoding...), PrefixLength: buffer.Len()}
	return block
}

// addWitnessCommitment implements BIP 141, with a reserved value of zero. The coinbase's wtxid counts as zero too.
func addWitnessCommitment(coinbase *wire.MsgTx, template Template) {
	var zero chainhash.Hash
	hashes := []chainhash.Hash{zero}
	for _, transaction := range template.Submitted {
		hashes = append(hashes, transaction.MsgTx().WitnessHash())
	}
	root, _ := merkle.ComputeRoot(template.Background.Encoding.AppendWitnessHashes(hashes))
	coinbase.TxIn[0].Witness = wire.TxWitness{zero[:]}
	coinbase.AddTxOut(wire.NewTxOut(0, slices.Concat(blockchain.WitnessMagicBytes, chainhash.DoubleHashB(slices.Concat(root[:], zero[:])))))
}

// Solve finds the proof of work of b as a child of parent, and returns the serialized block.
func (b *Block) Solve(parent chainhash.Hash, slot Slot) (wire.BlockHeader, blockfile.Record) {
	header := wire.BlockHeader{Version: blockVersion, PrevBlock: parent, MerkleRoot: b.merkleRoot, Timestamp: slot.Timestamp, Bits: slot.Bits}
	SolveHeader(&header)
	assertEncoded(header.Serialize(bytes.NewBuffer(b.record.Raw[:0])))
	return header, b.record
}

// SolveHeader increments header.Nonce until the hash meets the target of header.Bits.
func SolveHeader(header *wire.BlockHeader) {
	target := blockchain.CompactToBig(header.Bits)
	for hash := header.BlockHash(); blockchain.HashToBig(&hash).Cmp(target) > 0; hash = header.BlockHash() {
		header.Nonce++
	}
}

// assertEncoded panics on the error of an encoder that writes well-formed values to memory.
func assertEncoded(err error) {
	if err != nil {
		panic(err)
	}
}

// Prefix is the part of a block before its background transactions.
type Prefix struct {
	Metadata
	// Transactions holds the coinbase and the submitted transactions.
	Transactions []*btcutil.Tx
	// Length is the size of the serialized prefix.
	Length int
}

// ParsePrefix decodes the start of a serialized block. A failure wraps errkind.ErrInvalid.
func ParsePrefix(raw []byte) (Prefix, error) {
	reader := bytes.NewReader(raw[min(len(raw), wire.MaxBlockHeaderPayload):])
	if _, err := wire.ReadVarInt(reader, 0); err != nil {
		return Prefix{}, errkind.Invalidf("transaction count: %w", err)
	}
	coinbase, err := readTransaction(reader)
	if err != nil {
		return Prefix{}, err
	}
	var data coinbaseData
	script := coinbase.MsgTx().TxIn[0].SignatureScript
	_, err = binary.Decode(script[max(0, len(script)-binary.Size(data)):], binary.LittleEndian, &data)
	if err != nil || data.Version != metadataVersion {
		return Prefix{}, errkind.Invalidf("the coinbase has no simulator metadata of version %d", metadataVersion)
	}
	transactions := []*btcutil.Tx{coinbase}
	for range data.SubmittedCount {
		transaction, err := readTransaction(reader)
		if err != nil {
			return Prefix{}, err
		}
		transactions = append(transactions, transaction)
	}
	return Prefix{data.Metadata, transactions, len(raw) - reader.Len()}, nil
}

// RemoveWitnesses returns a serialized block of the simulator without its witnesses.
func RemoveWitnesses(raw []byte) ([]byte, error) {
	prefix, err := ParsePrefix(raw)
	if err != nil {
		return nil, err
	}
	var transactions bytes.Buffer
	coinbaseOffset := prefix.Length
	for _, transaction := range prefix.Transactions {
		assertEncoded(transaction.MsgTx().SerializeNoWitness(&transactions))
		coinbaseOffset -= transaction.MsgTx().SerializeSize()
	}
	return traffic.Encoding(raw[prefix.Length:]).AppendWithoutWitnesses(slices.Concat(raw[:coinbaseOffset], transactions.Bytes())), nil
}

func readTransaction(reader *bytes.Reader) (*btcutil.Tx, error) {
	var message wire.MsgTx
	if err := message.Deserialize(reader); err != nil {
		return nil, errkind.Invalidf("transaction encoding: %w", err)
	}
	if len(message.TxIn) == 0 {
		return nil, errkind.Invalidf("transaction has no inputs")
	}
	return btcutil.NewTx(&message), nil
}
