package bitcointest

import (
	"bytes"

	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin/rawblock"
)

// EncodeBlock serializes block without witnesses.
func EncodeBlock(block *wire.MsgBlock) []byte {
	var encoded bytes.Buffer
	_ = block.SerializeNoWitness(&encoded) // A bytes.Buffer cannot fail.
	return encoded.Bytes()
}

// ParseBlock returns block in the form that the observer indexes.
func ParseBlock(block *wire.MsgBlock) *rawblock.Block {
	parsed, err := rawblock.Parse(EncodeBlock(block))
	if err != nil {
		panic(err)
	}
	return parsed
}
