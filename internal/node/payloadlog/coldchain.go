package payloadlog

import (
	"context"
	"errors"
	"sync"

	"github.com/pinchain/pinchain/internal/node/coldstore"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

// coldChain remembers the result of verifyColdChain.
type coldChain struct {
	mutex    sync.Mutex
	verified gaps.Range
}

// verifyColdChain checks that the payload at height is an ancestor of one that this log has stored itself. The log has no checksums of
// a cold file from an earlier database or release, which may be of a discarded history. One history wrote each file,
// so it is enough that each file's last payload is the parent of the next. Below a gap, only the links up to it are checked.
//
// It returns a coldstore.UnreadableError for the highest file of another history, whose payloads peers can replace.
func (l *Log) verifyColdChain(ctx context.Context, height protocol.Height) error {
	l.coldChain.mutex.Lock()
	defer l.coldChain.mutex.Unlock()
	if verified := l.coldChain.verified; verified.First <= height && height <= verified.Last {
		return nil
	}
	var foreign gaps.Range
	verified := gaps.Range{First: height, Last: height - 1}
	for ctx.Err() == nil {
		file, isUnchecked, err := l.cold.FindUncheckedFile(verified.Last + 1)
		if err != nil {
			return classifyLogError(err)
		}
		if !isUnchecked {
			break
		}
		verified.Last = file.Last
		isLinked, err := l.isParentOfNext(file.Last)
		if errors.Is(err, errkind.ErrUnavailable) {
			break
		}
		if err != nil {
			return err
		}
		if !isLinked {
			foreign = file
		}
	}
	if foreign.Last > 0 {
		l.logger.Error("a file in sync.cold_directory is of another history", "first_height", foreign.First, "last_height", foreign.Last)
		return errkind.Unavailablef("%w", &coldstore.UnreadableError{Name: coldName, Heights: foreign, NeededHeight: foreign.Last})
	}
	if ctx.Err() == nil {
		l.coldChain.verified = verified
	}
	return ctx.Err()
}

func (l *Log) isParentOfNext(height protocol.Height) (bool, error) {
	parent, err := l.GetPayload(height)
	if err != nil {
		return false, err
	}
	child, err := l.GetPayload(height + 1)
	if err != nil {
		return false, err
	}
	return child.ParentHash == parent.Hash, nil
}
