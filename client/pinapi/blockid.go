package pinapi

import (
	"encoding/json"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"
)

const superfinalJSON = `"superfinal"`

type selector uint8

const (
	selectLatest selector = iota
	selectPending
	selectSuperfinal
	selectHeight
	selectHash
)

// BlockID selects a local block. Its JSON is an Ethereum block parameter (a tag, a hex height, a
// hash or an EIP-1898 object) or the tag "superfinal". The zero value selects the latest block.
type BlockID struct {
	selector selector
	height   uint64
	hash     common.Hash
}

// AtLatest selects the highest certified block, as the tags "latest", "safe" and "finalized" do.
func AtLatest() BlockID { return BlockID{} }

// AtSuperfinal selects the highest superfinal block.
func AtSuperfinal() BlockID { return BlockID{selector: selectSuperfinal} }

// AtHeight selects the block at height.
func AtHeight(height uint64) BlockID { return BlockID{selector: selectHeight, height: height} }

// AtHash selects the block with hash.
func AtHash(hash common.Hash) BlockID { return BlockID{selector: selectHash, hash: hash} }

// Height returns the selected height, or false if id is a tag or a hash.
func (id BlockID) Height() (uint64, bool) { return id.height, id.selector == selectHeight }

// Hash returns the selected hash, or false if id is a tag or a height.
func (id BlockID) Hash() (common.Hash, bool) { return id.hash, id.selector == selectHash }

// IsSuperfinal reports whether id is the tag "superfinal".
func (id BlockID) IsSuperfinal() bool { return id.selector == selectSuperfinal }

// IsPending reports whether id is the tag "pending". It selects the latest block in every method
// but eth_getTransactionCount.
func (id BlockID) IsPending() bool { return id.selector == selectPending }

// String returns the block parameter: a tag, a hex height or a hash.
func (id BlockID) String() string {
	switch id.selector {
	case selectPending:
		return "pending"
	case selectSuperfinal:
		return "superfinal"
	case selectHeight:
		return hexutil.EncodeUint64(id.height)
	case selectHash:
		return id.hash.Hex()
	default:
		return "latest"
	}
}

// MarshalJSON implements json.Marshaler.
func (id BlockID) MarshalJSON() ([]byte, error) { return json.Marshal(id.String()) }

// UnmarshalJSON implements json.Unmarshaler.
func (id *BlockID) UnmarshalJSON(data []byte) error {
	if string(data) == superfinalJSON {
		*id = AtSuperfinal()
		return nil
	}
	var standard rpc.BlockNumberOrHash
	if err := standard.UnmarshalJSON(data); err != nil {
		return err
	}
	number, isNumber := standard.Number()
	switch {
	case !isNumber:
		*id = AtHash(*standard.BlockHash)
	case number >= 0:
		*id = AtHeight(uint64(number))
	case number == rpc.EarliestBlockNumber:
		*id = AtHeight(0)
	case number == rpc.PendingBlockNumber:
		*id = BlockID{selector: selectPending}
	default:
		*id = AtLatest()
	}
	return nil
}
