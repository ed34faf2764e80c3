package snapshot

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/peerfetch"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	chunkRetryInterval = 200 * time.Millisecond
	// renewalInterval is the pause between the renewals of the leases, which also show whether a snapshot is still served.
	renewalInterval = 2 * time.Second
)

// download supplies the chunks of one installation. It keeps each in a file that is named by its hash, so
// that a restarted node fetches only the rest. The files are not synced, because every read verifies them.
type download struct {
	*Client
	reportProgress ProgressFunc
	// isWithdrawn is set for a kind if, at the last renewal, no honest validator was sure to serve it.
	isWithdrawn [kindCount]atomic.Bool

	mutex                 sync.Mutex
	doneBytes, totalBytes uint64
}

// chunkReader is the download of one snapshot.
type chunkReader struct {
	*download
	kind      Kind
	directory string
	fetcher   *peerfetch.Fetcher
}

func (c *Client) getChunkDirectory(kind Kind, height protocol.Height) string {
	return filepath.Join(c.config.Directory, fmt.Sprintf("%s-%d", kind, height))
}

// findInterruptedHeight returns the height of the snapshot of kind whose chunks are on disk, or 0.
func (c *Client) findInterruptedHeight(kind Kind) protocol.Height {
	for _, name := range c.listChunkDirectories(kind) {
		if height, err := strconv.ParseUint(strings.TrimPrefix(name, kind.String()+"-"), 10, 64); err == nil {
			return protocol.Height(height)
		}
	}
	return 0
}

// listChunkDirectories returns names in Config.Directory.
func (c *Client) listChunkDirectories(kind Kind) []string {
	names, _ := fs.Glob(os.DirFS(c.config.Directory), kind.String()+"-*") // Glob fails only for a malformed pattern.
	return names
}

func (c *Client) removeChunks(kind Kind) (err error) {
	for _, name := range c.listChunkDirectories(kind) {
		err = errors.Join(err, os.RemoveAll(filepath.Join(c.config.Directory, name)))
	}
	return err
}

// openSnapshot deletes the chunks of any other snapshot of the same kind.
func (d *download) openSnapshot(selected *Selected) (*chunkReader, error) {
	kind := selected.GetKind()
	directory, isResumed := d.getChunkDirectory(kind, selected.Height), d.findInterruptedHeight(kind) == selected.Height
	if !isResumed {
		if err := d.removeChunks(kind); err != nil {
			return nil, err
		}
	}
	d.config.Logger.Info("downloading a snapshot", "kind", kind, "height", selected.Height,
		"executed_height", d.getExecutedHeight(), "bytes", selected.EstimateBytes(), "resumed", isResumed)
	d.recordProgress(0, selected.EstimateBytes())
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	// From here on consensus fetches only the payloads that follow the snapshot.
	return &chunkReader{d, kind, directory, d.newChunkFetcher()}, d.config.Payloads.SkipTo(selected.payload)
}

// renewLeases keeps the snapshots of this download held until ctx ends.
func (d *download) renewLeases(ctx context.Context) {
	for {
		for kind := range kindCount {
			if height := protocol.Height(d.leasedHeights[kind].Load()); height > 0 {
				d.isWithdrawn[kind].Store(d.renewLease(ctx, kind, height) < d.config.Network.ValidatorSet.WeakQuorum())
			}
		}
		if !concurrency.Sleep(ctx, renewalInterval) {
			return
		}
	}
}

// renewLease returns the number of connected validators that may serve the snapshot.
func (d *download) renewLease(ctx context.Context, kind Kind, height protocol.Height) (sourceCount int) {
	request := offerRequest{Part: kind.getFirstPart(), Height: height}
	for _, offers := range d.pollValidators(ctx, func(quorum.ValidatorIndex) any { return request }) {
		if state := classifyReply(offers, height); state == peerSigned || state == peerSilent {
			sourceCount++
		}
	}
	return sourceCount
}

// getChunk is safe for concurrent use.
func (d *chunkReader) getChunk(ctx context.Context, ref chunkRef) ([]byte, error) {
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	path := filepath.Join(d.directory, ref.Hash.Hex())
	chunk, err := os.ReadFile(path)
	if err != nil || hashChunk(chunk) != ref.Hash {
		if chunk, err = d.fetchChunk(ctx, ref.Hash); err != nil {
			return nil, err
		}
		if err := os.WriteFile(path, chunk, 0o644); err != nil {
			return nil, err
		}
	}
	d.recordProgress(ref.ByteCount, 0)
	return chunk, nil
}

// fetchChunk retries for as long as an honest validator offers the snapshot, and at least for refusalTimeout.
func (d *chunkReader) fetchChunk(ctx context.Context, hash common.Hash) ([]byte, error) {
	for startTime := time.Now(); ; {
		chunk, err := fetchByHash(ctx, d.fetcher, hash)
		if err == nil {
			return chunk, nil
		}
		if d.isWithdrawn[d.kind].Load() && time.Since(startTime) > refusalTimeout || !concurrency.Sleep(ctx, chunkRetryInterval) {
			return nil, fmt.Errorf("fetch chunk %s: %w", hash, err)
		}
	}
}

func fetchByHash(ctx context.Context, fetcher *peerfetch.Fetcher, hash common.Hash) ([]byte, error) {
	return fetcher.FetchReply(ctx, hash[:], func(reply []byte) error {
		if actual := hashChunk(reply); actual != hash {
			return errkind.Invalidf("reply has hash %s, expected %s", actual, hash)
		}
		return nil
	})
}

func (d *download) recordProgress(doneBytes, totalBytes uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.doneBytes += doneBytes
	d.totalBytes = max(d.totalBytes+totalBytes, d.doneBytes+1) // It is an estimate.
	d.reportProgress(pinapi.StageSnapshotDownload, d.doneBytes, d.totalBytes)
}
