package statesync

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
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

// download supplies the chunks of one installation. It keeps each in a file that is named by its hash, so
// that a restarted node fetches only the rest. The files are not synced, because every read verifies them.
type download struct {
	*Syncer

	mutex sync.Mutex
	bytes progress
	meter rateMeter
}

// chunkReader is the download of one snapshot.
type chunkReader struct {
	*download
	directory string
	fetcher   *peerfetch.Fetcher
}

func (s *Syncer) getChunkDirectory(id snapshotID) string {
	return filepath.Join(s.config.Directory, fmt.Sprintf("%s-%d", id.Part.getKind(), id.Height))
}

func (s *Syncer) hasChunks(id snapshotID) bool {
	_, err := os.Stat(s.getChunkDirectory(id))
	return err == nil
}

// listChunkDirectories returns names in Config.Directory.
func (s *Syncer) listChunkDirectories(kind dataKind) []string {
	names, _ := fs.Glob(os.DirFS(s.config.Directory), kind.String()+"-*") // Glob fails only for a malformed pattern.
	return names
}

func (s *Syncer) removeChunks(kind dataKind) (err error) {
	for _, name := range s.listChunkDirectories(kind) {
		err = errors.Join(err, os.RemoveAll(filepath.Join(s.config.Directory, name)))
	}
	return err
}

// openSnapshot deletes the chunks of any other snapshot of the same kind.
func (d *download) openSnapshot(selected *selectedSnapshot) (*chunkReader, error) {
	directory, isResumed := d.getChunkDirectory(selected.id), d.hasChunks(selected.id)
	if !isResumed {
		if err := d.removeChunks(selected.Part.getKind()); err != nil {
			return nil, err
		}
	}
	d.config.Logger.Info("downloading a snapshot", "kind", selected.Part.getKind(), "height", selected.Height,
		"executed_height", d.getExecutedHeight(), "bytes", selected.estimateSnapshotBytes(), "resumed", isResumed)
	d.recordProgress(progress{total: selected.estimateSnapshotBytes()})
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	// From here on consensus fetches only the payloads that follow the snapshot.
	return &chunkReader{d, directory, peerfetch.New(d.config.Mesh, d.chunkService)}, d.config.Payloads.SkipTo(selected.payload)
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
	d.recordProgress(progress{done: ref.ByteCount})
	return chunk, nil
}

func (d *chunkReader) fetchChunk(ctx context.Context, hash common.Hash) ([]byte, error) {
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

func (d *download) recordProgress(added progress) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.bytes.done += added.done
	d.bytes.total = max(d.bytes.total+added.total, d.bytes.done+1) // It is an estimate.
	d.reporter.reportStatus(d.bytes.buildStatus(pinapi.StageSnapshotDownload), d.meter.estimateDuration(time.Now(), d.bytes), true)
}
