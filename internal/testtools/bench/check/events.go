package check

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
)

// The address and the events of IExternalChain.
var (
	systemAddress       = common.HexToAddress("0x0B7C")
	topicExternalReorg  = crypto.Keccak256Hash([]byte("ExternalReorg(uint64,(uint64,bytes32,uint32,bytes32,uint32,bytes32,uint32,uint32,bool))"))
	topicAnchorAccepted = crypto.Keccak256Hash([]byte("AnchorAccepted(uint64,bytes32,bytes32,uint32,uint32)"))
	topicAnchorOrphaned = crypto.Keccak256Hash([]byte("AnchorOrphaned(uint64,bytes32,bytes32,uint32,uint32)"))
	topicAnchorConflict = crypto.Keccak256Hash([]byte("AnchorConflict(uint64,bytes32,bytes32,uint32,uint32)"))
)

// systemEvents holds the events of a block's system transaction.
type systemEvents struct {
	reorgs                        []pinapi.Reorg
	accepted, orphaned, conflicts []anchorEvent
}

type anchorEvent struct {
	localHeight    uint64
	blockHash      common.Hash
	outpoint       pinapi.Outpoint
	externalHeight uint32
}

// isSystemTransaction requires index 0, because system events must precede the user transactions.
func isSystemTransaction(index int, transaction record.Transaction) bool {
	return index == 0 && len(transaction.Logs) > 0 && transaction.Logs[0].Address == systemAddress
}

func parseSystemEvents(logs []record.Log) (events systemEvents, err error) {
	anchorLists := map[common.Hash]*[]anchorEvent{
		topicAnchorAccepted: &events.accepted, topicAnchorOrphaned: &events.orphaned, topicAnchorConflict: &events.conflicts,
	}
	for _, log := range logs {
		switch words := joinWords(log); {
		case len(words) == 11 && words[0] == topicExternalReorg:
			events.reorgs = append(events.reorgs, pinapi.Reorg{
				Index: words.getUint(1), LocalHeight: words.getUint(2),
				OldPin: words.getExternalBlock(3), NewPin: words.getExternalBlock(5), ForkPoint: words.getExternalBlock(7),
				Depth: uint32(words.getUint(9)), Deep: words.getUint(10) != 0,
			})
		case len(words) == 6 && anchorLists[words[0]] != nil:
			list, outpoint := anchorLists[words[0]], pinapi.Outpoint{Txid: words[3], Vout: uint32(words.getUint(4))}
			*list = append(*list, anchorEvent{words.getUint(1), words[2], outpoint, uint32(words.getUint(5))})
		default:
			return events, fmt.Errorf("unknown system event with topics %v and %d bytes of data", log.Topics, len(log.Data))
		}
	}
	return events, nil
}

// eventWords has the topics of a log, and then the words of its data.
type eventWords []common.Hash

func joinWords(log record.Log) eventWords {
	words := slices.Clone(log.Topics)
	for word := range slices.Chunk(log.Data, common.HashLength) {
		words = append(words, common.BytesToHash(word))
	}
	return words
}

func (w eventWords) getUint(index int) uint64 { return binary.BigEndian.Uint64(w[index][24:]) }

func (w eventWords) getExternalBlock(index int) pinapi.ExternalBlock {
	return pinapi.ExternalBlock{Hash: w[index], Height: uint32(w.getUint(index + 1))}
}
