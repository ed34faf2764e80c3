package system

import (
	"encoding/binary"
	"fmt"
	"math"
	"sort"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/execution/abiword"
)

// CatchingUp is the result of GetPinCaughtUpAt until the pin has caught up.
const CatchingUp = math.MaxUint64

// pinDelaySeconds is the time in which validators download, attest and pin a new block. Without it, a pin would not
// have caught up with the very blocks that ended its stall.
const pinDelaySeconds = 10

// stall is the time between two moves of the pin. All fields are in seconds.
//
// The storage has a stack of the stalls that are longer than every later one, which answers for every maxAge.
// Their durations differ, so 2^32 seconds produce fewer than 2^17 of them.
type stall struct {
	duration, endedAt, caughtUpAt uint64
}

// GetPinCaughtUpAt finds the last stall of over maxAge seconds. It returns the timestamp of the first move to a pin
// whose time is at most pinDelaySeconds before the end of that stall, CatchingUp before that move, and 0 without such a stall.
func (r Records) GetPinCaughtUpAt(maxAge uint64) uint64 {
	count := r.countLongerStalls(maxAge)
	if count == 0 {
		return 0
	}
	return r.getStall(count - 1).caughtUpAt
}

// RecordStall records the time from GetPinMovedAt to a move at timestamp, whose new pin has pinTime.
func (r Records) RecordStall(timestamp, pinTime uint64) {
	duration := timestamp - r.GetPinMovedAt()
	count := r.countLongerStalls(duration) + 1
	r.Store(common.Hash{keyStallCount}, abiword.FromUint(count))
	r.setStall(count-1, stall{duration, timestamp, CatchingUp})
	for ; count > 0; count-- {
		entry := r.getStall(count - 1)
		if entry.caughtUpAt != CatchingUp {
			return
		}
		if entry.endedAt <= pinTime+pinDelaySeconds {
			entry.caughtUpAt = timestamp
			r.setStall(count-1, entry)
		}
	}
}

// findEarliestHeaderTime returns the earliest time in the last headerCount headers of view. A miner may set a time 2 hours
// ahead, but if any of those headers has a correct time, the pin was mined after the result.
func findEarliestHeaderTime(view bitcoin.View, headerCount uint32) (uint64, error) {
	pin, earliest := view.Pin(), uint64(math.MaxUint64)
	for depth := range min(bitcoin.Height(headerCount), pin.Height+1) {
		header, found := view.GetHeader(pin.Height - depth)
		if !found {
			return 0, fmt.Errorf("the view at pin %s lacks the header at height %d", pin, pin.Height-depth)
		}
		earliest = min(earliest, uint64(header.Timestamp.Unix()))
	}
	return earliest, nil
}

func (r Records) countLongerStalls(duration uint64) uint64 {
	count := int(abiword.ToUint64(r.Load(common.Hash{keyStallCount})))
	return uint64(sort.Search(count, func(index int) bool { return r.getStall(uint64(index)).duration <= duration }))
}

func (r Records) getStall(index uint64) stall {
	word := r.Load(deriveRecordKey(keyStall, index, 0))
	return stall{binary.BigEndian.Uint64(word[8:]), binary.BigEndian.Uint64(word[16:]), binary.BigEndian.Uint64(word[24:])}
}

func (r Records) setStall(index uint64, entry stall) {
	var word common.Hash
	binary.BigEndian.PutUint64(word[8:], entry.duration)
	binary.BigEndian.PutUint64(word[16:], entry.endedAt)
	binary.BigEndian.PutUint64(word[24:], entry.caughtUpAt)
	r.Store(deriveRecordKey(keyStall, index, 0), word)
}
