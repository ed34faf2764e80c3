package precompile

import (
	"bytes"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/anchor"
	"github.com/pinchain/pinchain/internal/node/execution/abiword"
)

func (c *Contract) getPin([]byte) ([]byte, error) {
	pin := c.view.Pin()
	return abiword.Join(
		abiword.FromUint(pin.Height),
		bitcoin.ToDisplayOrder(pin.Hash),
		common.BigToHash(pin.Work),
		abiword.FromUint(c.records.GetPinMovedAt()),
		abiword.FromUint(c.records.CountReorgs()),
	), nil
}

func (c *Contract) getPinCaughtUpAt(argument []byte) ([]byte, error) {
	maxAge, isValid := parseUint[uint64](argument)
	if !isValid {
		return nil, errMalformedInput
	}
	return c.encodeTuple(abiword.FromUint(c.records.GetPinCaughtUpAt(maxAge))), nil
}

func (c *Contract) getSpentWindow([]byte) ([]byte, error) {
	return c.encodeTuple(abiword.FromUint(c.spentWindow)), nil
}

// getHeader returns
//
//	| block hash | offset = 64 | length = 80 | header, 80 | zero, 16 |
func (c *Contract) getHeader(argument []byte) ([]byte, error) {
	const encodingBytes = 6 * abiword.Size
	height, isValid := parseUint[bitcoin.Height](argument)
	if !isValid {
		return nil, errMalformedInput
	}
	header, found := c.view.GetHeader(height)
	if !found {
		return nil, errHeightAbovePin
	}
	encoding := bytes.NewBuffer(abiword.Join(
		bitcoin.ToDisplayOrder(header.BlockHash()),
		abiword.FromUint[uint8](2*abiword.Size),
		abiword.FromUint[uint8](wire.MaxBlockHeaderPayload),
	))
	if err := header.Serialize(encoding); err != nil {
		return nil, err
	}
	return common.RightPadBytes(encoding.Bytes(), encodingBytes), nil
}

func (c *Contract) isOnPinnedChain(blockHash []byte) ([]byte, error) {
	return abiword.Join(abiword.FromBool(c.view.ContainsBlock(bitcoin.FromDisplayOrder([32]byte(blockHash))))), nil
}

func (c *Contract) getReorg(argument []byte) ([]byte, error) {
	index, isValid := parseUint[uint64](argument)
	if !isValid {
		return nil, errMalformedInput
	}
	if index >= c.records.CountReorgs() {
		return nil, errReorgIndex
	}
	return c.records.GetReorg(index).EncodeABI(), nil
}

func (c *Contract) getSuperfinalHeight([]byte) ([]byte, error) {
	return abiword.Join(abiword.FromUint(anchor.GetSuperfinalHeight(c.records))), nil
}
