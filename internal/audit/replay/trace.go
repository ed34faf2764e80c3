package replay

import (
	"bufio"
	"encoding/json"
	"io"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/node/execution/precompile"
	"github.com/pinchain/pinchain/internal/protocol"
)

// traceLine is one line of Config.QueryTrace.
type traceLine struct {
	Height      protocol.Height `json:"height"`
	Pin         string          `json:"pin"`
	Transaction common.Hash     `json:"transaction"`
	// CallIndex counts the precompile calls of the block. The queries of one batch share it.
	CallIndex int    `json:"call_index"`
	Method    string `json:"method"`
	query
}

type tracedCall struct {
	precompile.Call
	transactionHash common.Hash
}

// tracer holds the precompile calls of one block. The block's gas limit bounds their size.
type tracer struct {
	calls []tracedCall
}

func (t *tracer) clearCalls() { t.calls = nil }

func (t *tracer) recordCall(transactionHash common.Hash, call precompile.Call) {
	call.Input, call.Output, call.StoredIDs = slices.Clone(call.Input), slices.Clone(call.Output), slices.Clone(call.StoredIDs)
	t.calls = append(t.calls, tracedCall{call, transactionHash})
}

func (t *tracer) writeQueries(writer io.Writer, block protocol.PayloadHeader) error {
	buffered := bufio.NewWriter(writer)
	encoder, pin := json.NewEncoder(buffered), block.Pin.String()
	for index, call := range t.calls {
		method, queries, err := decodeCall(call.Call)
		if err != nil {
			return err
		}
		for _, query := range queries {
			if err := encoder.Encode(traceLine{block.Height, pin, call.transactionHash, index, method, query}); err != nil {
				return err
			}
		}
	}
	return buffered.Flush()
}
