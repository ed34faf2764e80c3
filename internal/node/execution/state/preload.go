package state

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/common"
)

const (
	// preloadWorkerCount goroutines insert words as fast as one reads them.
	preloadWorkerCount = 3
	preloadBatchWords  = 1024
	// preloadQueueLength batches of each worker cover the growth of a shard's table.
	preloadQueueLength = 8
)

type preloadedWord struct {
	key   wordKey
	value common.Hash
}

// startPreload loads as much of version as the cache holds, in the background, so that a node votes
// without waiting for it. Until then, reads use the disk.
func (d *Database) startPreload(version *diskVersion) {
	d.acquireVersion(version)
	d.preloader.Go(func() {
		err := version.useSnapshot(d.preloadWords)
		if err = errors.Join(err, d.releaseVersion(version)); err != nil {
			d.preloadFailure.Store(fmt.Errorf("preload the state of block %d: %w", version.height, err))
		}
	})
}

// preloadWords gives each shard to one worker, so that the words of a shard stay in key order.
func (d *Database) preloadWords(source pebble.Reader) error {
	var (
		workers sync.WaitGroup
		isEnded atomic.Bool
		queues  [preloadWorkerCount]chan []preloadedWord
		batches [preloadWorkerCount][]preloadedWord
	)
	for index := range queues {
		queues[index] = make(chan []preloadedWord, preloadQueueLength)
		workers.Go(func() {
			for batch := range queues[index] {
				for position := range batch {
					if word := &batch[position]; d.isClosing.Load() || !d.words.preloadWord(&word.key, &word.value) {
						isEnded.Store(true)
					}
				}
			}
		})
	}
	err := scanWords(source, nil, nil, func(_ Record, word *decodedRecord) bool {
		index := getShardIndex(&word.key) % preloadWorkerCount
		if batches[index] = append(batches[index], preloadedWord{word.key, word.value}); len(batches[index]) == preloadBatchWords {
			queues[index] <- batches[index]
			batches[index] = make([]preloadedWord, 0, preloadBatchWords)
		}
		return !isEnded.Load()
	})
	for index, queue := range queues {
		queue <- batches[index]
		close(queue)
	}
	if workers.Wait(); err == nil && !isEnded.Load() {
		d.words.completePreload()
	}
	return err
}

// WaitForPreload returns once the preload of the cache has ended.
func (d *Database) WaitForPreload() { d.preloader.Wait() }
