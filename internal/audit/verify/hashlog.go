package verify

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	hashLogKeyBytes    = 32
	hashLogHeaderBytes = hashLogKeyBytes + 8
	digestBytes        = 8
	// initialHashLogDepth is the number of blocks below the last anchor at which a new HashLog starts.
	initialHashLogDepth = 1 << 18
	// maxPagesPerExtension bounds the requests of one call of ExtendHashLog.
	maxPagesPerExtension = 16
)

// HashLog is the path of a file that identifies consecutive, hash-linked blocks of one node. It proves that two
// anchors are on one chain after every node has pruned the headers between them. The file is:
//
//	| random key, 32 bytes | first height, 8 bytes | one digest of 8 bytes for each block |
//
// A digest is a truncated HMAC of the height and the hash. The key is secret, so another block, or a damaged
// digest, matches with probability 2^-64. A mismatch proves nothing.
type HashLog string

// hashLogRange describes the blocks from firstHeight to nextHeight-1 in the file at path.
type hashLogRange struct {
	path                    string
	key                     [hashLogKeyBytes]byte
	firstHeight, nextHeight protocol.Height
}

// readRange returns an empty range if the file is missing or unreadable.
func (l HashLog) readRange() hashLogRange {
	r := hashLogRange{path: string(l)}
	var header [hashLogHeaderBytes]byte
	if info, err := os.Stat(r.path); err == nil && r.readBytes(header[:], 0) {
		r.key, r.firstHeight = [hashLogKeyBytes]byte(header[:]), protocol.Height(binary.BigEndian.Uint64(header[hashLogKeyBytes:]))
		r.nextHeight = r.firstHeight + protocol.Height((info.Size()-hashLogHeaderBytes)/digestBytes)
	}
	return r
}

func (l HashLog) linksBlocks(lower, higher protocol.Checkpoint) bool {
	r := l.readRange()
	return r.containsBlock(lower) && r.containsBlock(higher)
}

func (r *hashLogRange) readBytes(buffer []byte, offset int64) (isComplete bool) {
	file, err := os.Open(r.path)
	if err != nil {
		return false
	}
	defer file.Close()
	_, err = file.ReadAt(buffer, offset)
	return err == nil
}

func (r *hashLogRange) isEmpty() bool { return r.firstHeight == r.nextHeight }

func (r *hashLogRange) getOffset(height protocol.Height) int64 {
	return hashLogHeaderBytes + int64(height-r.firstHeight)*digestBytes
}

func (r *hashLogRange) computeDigest(block protocol.Checkpoint) []byte {
	mac := hmac.New(sha256.New, r.key[:])
	mac.Write(binary.BigEndian.AppendUint64(block.BlockHash[:], uint64(block.Height)))
	return mac.Sum(nil)[:digestBytes]
}

// compareBlock reports whether the file has a digest at the height of block, and whether it is that of block.
func (r *hashLogRange) compareBlock(block protocol.Checkpoint) (hasHeight, isEqual bool) {
	var digest [digestBytes]byte
	hasHeight = block.Height >= r.firstHeight && block.Height < r.nextHeight && r.readBytes(digest[:], r.getOffset(block.Height))
	return hasHeight, hasHeight && bytes.Equal(digest[:], r.computeDigest(block))
}

func (r *hashLogRange) containsBlock(block protocol.Checkpoint) bool {
	_, isEqual := r.compareBlock(block)
	return isEqual
}

// removeIfContradicted deletes the file and fails if it has another block at the height of block.
func (r *hashLogRange) removeIfContradicted(block protocol.Checkpoint) error {
	if hasHeight, isEqual := r.compareBlock(block); !hasHeight || isEqual {
		return nil
	}
	return errors.Join(fmt.Errorf("deleting %s, whose block %d does not have hash %s", r.path, block.Height, block.BlockHash), os.Remove(r.path))
}

// appendPage appends the next page of source, and reports whether that was full. An empty range replaces the file.
func (r *hashLogRange) appendPage(ctx context.Context, source HeaderSource) (isFull bool, err error) {
	headers, err := source.GetHeaders(ctx, uint64(r.nextHeight), pinapi.MaxPageLength)
	if err != nil || len(headers) == 0 {
		return false, err
	}
	block := protocol.Checkpoint{Height: r.nextHeight - 1, BlockHash: headers[0].ParentHash}
	if r.isEmpty() {
		_, _ = rand.Read(r.key[:]) // It never fails.
	} else if !r.containsBlock(block) {
		return false, errors.Join(fmt.Errorf("block %d does not follow the recorded blocks", r.nextHeight), r.removeIfContradicted(block))
	}
	var digests []byte
	for _, header := range headers[:min(len(headers), pinapi.MaxPageLength)] {
		if header.ParentHash != block.BlockHash {
			return false, fmt.Errorf("block %d has parent hash %s, expected %s", block.Height+1, header.ParentHash, block.BlockHash)
		}
		block = protocol.Checkpoint{Height: block.Height + 1, BlockHash: header.Hash()}
		digests = append(digests, r.computeDigest(block)...)
	}
	err = r.writeDigests(digests)
	r.nextHeight = block.Height + 1
	return len(headers) == pinapi.MaxPageLength, err
}

func (r *hashLogRange) writeDigests(digests []byte) error {
	if r.isEmpty() {
		return configfile.Write(r.path, append(binary.BigEndian.AppendUint64(r.key[:], uint64(r.firstHeight)), digests...), 0o600)
	}
	file, err := os.OpenFile(r.path, os.O_WRONLY|os.O_SYNC, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(digests, r.getOffset(r.nextHeight))
	return errors.Join(err, file.Close())
}

// ExtendHashLog appends the new blocks of source to log, which must have no other source. If source has pruned the
// next block, log starts again at the first retained one, once that is not above the last anchor.
func (v *Verifier) ExtendHashLog(ctx context.Context, log HashLog, source HeaderSource) error {
	r, anchorHeight := log.readRange(), v.TrustedBlock.Height
	if count := len(v.Accepted); count > 0 {
		// This bounds the disk space of a lying node's blocks.
		if err := r.removeIfContradicted(v.Accepted[count-1].Checkpoint); err != nil {
			return err
		}
		anchorHeight = max(anchorHeight, v.Accepted[count-1].Height)
	}
	isStartAllowed := func(height protocol.Height) bool { return height <= anchorHeight || anchorHeight == 0 }
	startAt := func(height protocol.Height) { r.firstHeight, r.nextHeight = height, height }
	// A log from before the first anchor can start at any height, where no anchor would ever contradict it.
	if r.isEmpty() || !isStartAllowed(r.firstHeight) {
		startAt(max(anchorHeight, initialHashLogDepth+1) - initialHashLogDepth)
	}
	for range maxPagesPerExtension {
		isFull, err := r.appendPage(ctx, source)
		if retainedHeight := protocol.Height(client.GetFirstRetainedHeight(err)); retainedHeight > r.nextHeight && isStartAllowed(retainedHeight) {
			startAt(retainedHeight)
		} else if err != nil || !isFull {
			return err
		}
	}
	return nil
}

// IsHashLogObsolete reports whether log has neither the last accepted anchor that is depthBlocks external blocks deep,
// nor a later one. It can then link no anchors unless a reorg is deeper. It is false until an anchor has that depth.
func (v *Verifier) IsHashLogObsolete(log HashLog, depthBlocks bitcoin.Height) bool {
	r := log.readRange()
	for _, accepted := range slices.Backward(v.Accepted) {
		if r.containsBlock(accepted.Checkpoint) {
			return false
		} else if accepted.ExternalHeight+depthBlocks <= v.TipHeight {
			return true
		}
	}
	return false
}
