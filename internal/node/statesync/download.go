package statesync

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/peerfetch"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

const (
	// chunkTimeout is the time for which the fetch of one chunk is retried, at chunkRetryInterval.
	chunkTimeout       = 20 * time.Second
	chunkRetryInterval = 200 * time.Millisecond
)

// download supplies the chunks of one snapshot. It keeps each in a file that is named by its hash, so
// that a restarted node fetches only the rest. The files are not synced, because every read verifies them.
type download struct {
	directory string
	fetcher   *peerfetch.Fetcher
	reporter  *reporter

	mutex sync.Mutex
	bytes progress
	meter rateMeter
}

func (s *Syncer) getChunkDirectory(id snapshotID) string {
	return filepath.Join(s.config.Directory, id.ManifestHash.Hex())
}

func (s *Syncer) hasChunks(id snapshotID) bool {
	_, err := os.Stat(s.getChunkDirectory(id))
	return err == nil
}

// openDownload deletes the chunks of any other snapshot.
func (s *Syncer) openDownload(id snapshotID, byteCount uint64) (*download, error) {
	isResumed := s.hasChunks(id)
	if !isResumed {
		if err := os.RemoveAll(s.config.Directory); err != nil {
			return nil, err
		}
	}
	s.config.Logger.Info("downloading a snapshot", "height", id.Height, "executed_height", s.getExecutedHeight(), "bytes", byteCount, "resumed", isResumed)
	opened := &download{
		directory: s.getChunkDirectory(id), fetcher: peerfetch.New(s.config.Mesh, s.chunkService), reporter: &s.reporter, bytes: progress{total: byteCount},
	}
	opened.recordProgress(0)
	return opened, os.MkdirAll(opened.directory, 0o755)
}

// getChunk is safe for concurrent use.
func (d *download) getChunk(ctx context.Context, ref chunkRef) ([]byte, error) {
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
	d.recordProgress(ref.ByteCount)
	return chunk, nil
}

func (d *download) fetchChunk(ctx context.Context, hash common.Hash) ([]byte, error) {
	for startTime := time.Now(); ; {
		chunk, err := fetchByHash(ctx, d.fetcher, hash)
		if err == nil {
			return chunk, nil
		}
		if time.Since(startTime) > chunkTimeout || !concurrency.Sleep(ctx, chunkRetryInterval) {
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

func (d *download) recordProgress(byteCount uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.bytes.done += byteCount; d.bytes.countRemaining() > 0 {
		d.reporter.reportStatus(d.bytes.buildStatus(pinapi.StageSnapshotDownload), d.meter.estimateDuration(time.Now(), d.bytes), true)
	} else {
		d.reporter.reportStatus(progress{total: 1}.buildStatus(pinapi.StageSnapshotInstall), unknownDuration, true)
	}
}
