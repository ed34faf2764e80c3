package scriptindex

import (
	"bufio"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/platform/durablefs"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/mappedfile"
	"github.com/pinchain/pinchain/internal/platform/statefile"
)

const (
	manifestName    = "MANIFEST"
	manifestVersion = 1
	layerSuffix     = ".layer"
	// writeBufferBytes is also the interval of early writeback, which keeps the fsyncs of other stores on the disk short.
	writeBufferBytes = 1 << 20
)

// manifest names the layers on disk, which are the oldest ones of the head.
type manifest struct {
	Secret [16]byte
	Layers []storedLayer
}

type storedLayer struct {
	FileNumber, ByteCount, Weight uint64
	Block                         chainhash.Hash
}

// directory holds the manifest, the layers and the spender tables. The lock of the output index covers it.
type directory struct {
	fileSystem     vfs.FS
	path           string
	secret         [16]byte
	secretCipher   cipher.Block
	lastFileNumber atomic.Uint64
}

// openDirectory also returns the stored version, which is nil if there is none or it is unusable.
func openDirectory(config Config) (*directory, *version, error) {
	d := &directory{fileSystem: config.FileSystem, path: config.Directory}
	if err := durablefs.CreateDirectory(d.fileSystem, d.path, 0o700); err != nil {
		return nil, nil, err
	}
	stored, err := d.getManifestFile().Read()
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, errkind.ErrCorrupt) {
		stored = manifest{}
		_, _ = rand.Read(stored.Secret[:]) // It never fails.
		if err = d.removeFiles(func(string) bool { return true }); err == nil {
			err = d.getManifestFile().Write(stored)
		}
	}
	if err != nil {
		return nil, nil, err
	}
	d.secret = stored.Secret
	if d.secretCipher, err = aes.NewCipher(d.secret[:]); err != nil {
		return nil, nil, err
	}
	loaded, err := d.loadVersion(stored.Layers, config.Headers)
	if errors.Is(err, errDamaged) {
		config.Logger.Warn("discarding the script index", "reason", err)
		return d, nil, d.saveLayers(nil)
	}
	return d, loaded, err
}

func (d *directory) getPath(name string) string { return d.fileSystem.PathJoin(d.path, name) }

func (d *directory) getManifestFile() statefile.File[manifest] {
	return statefile.File[manifest]{FS: d.fileSystem, Path: d.getPath(manifestName), Version: manifestVersion}
}

func (d *directory) newHasher() *tagHasher { return &tagHasher{secretCipher: d.secretCipher} }

func (d *directory) getChecksumSeed(name string) uint32 {
	return crc32.Checksum(append([]byte(name), d.secret[:]...), castagnoliTable)
}

func formatLayerName(fileNumber uint64) string { return fmt.Sprintf("%09d%s", fileNumber, layerSuffix) }

func (d *directory) loadVersion(stored []storedLayer, headers *headertree.Tree) (*version, error) {
	if len(stored) == 0 {
		return nil, nil
	}
	loaded := &version{isDamaged: new(atomic.Bool)}
	for _, member := range stored {
		d.lastFileNumber.Store(max(d.lastFileNumber.Load(), member.FileNumber))
		opened, err := d.openTable(formatLayerName(member.FileNumber))
		if err != nil {
			return nil, err
		}
		block := headers.Get(member.Block)
		if block == nil || uint64(len(opened.data)) != member.ByteCount {
			return nil, fmt.Errorf("%w: layer %d has the wrong length or an unknown block", errDamaged, member.FileNumber)
		}
		loaded.layers = append(loaded.layers, layer{opened, block, int(member.Weight), member.FileNumber})
	}
	return loaded, nil
}

// saveLayers makes layers, which have files, the durable content, and deletes the others. No layer may be in progress.
func (d *directory) saveLayers(layers []layer) error {
	stored := manifest{Secret: d.secret}
	var names []string
	for _, member := range layers {
		stored.Layers = append(stored.Layers, storedLayer{member.fileNumber, uint64(len(member.data)), uint64(member.weight), member.block.Hash()})
		names = append(names, formatLayerName(member.fileNumber))
	}
	if err := durablefs.SyncDirectory(d.fileSystem, d.path); err != nil {
		return err
	}
	if err := d.getManifestFile().Write(stored); err != nil {
		return err
	}
	return d.removeFiles(func(name string) bool { return strings.HasSuffix(name, layerSuffix) && !slices.Contains(names, name) })
}

// removeFiles leaves the tables that are open readable.
func (d *directory) removeFiles(shouldRemove func(name string) bool) error {
	names, err := d.fileSystem.List(d.path)
	if err != nil {
		return err
	}
	for _, name := range names {
		if shouldRemove(name) {
			if err := d.fileSystem.Remove(d.getPath(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	return nil
}

// createLayer returns a durable layer without its block and weight. It calls pace before each write to the file.
func (d *directory) createLayer(pace func() error, fill func(*tableWriter) error) (layer, error) {
	fileNumber := d.lastFileNumber.Add(1)
	name := formatLayerName(fileNumber)
	file, err := d.fileSystem.Create(d.getPath(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return layer{}, err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writeBufferBytes})
	buffer := bufio.NewWriterSize(pacedWriter{file, pace}, writeBufferBytes)
	if err = writeTable(buffer, d.getChecksumSeed(name), fill); err == nil {
		err = errors.Join(buffer.Flush(), file.Sync())
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return layer{}, fmt.Errorf("write %s: %w", d.getPath(name), err)
	}
	created, err := d.openTable(name)
	return layer{table: created, fileNumber: fileNumber}, err
}

type pacedWriter struct {
	output io.Writer
	pace   func() error
}

func (w pacedWriter) Write(data []byte) (int, error) {
	if err := w.pace(); err != nil {
		return 0, err
	}
	return w.output.Write(data)
}

func (d *directory) openTable(name string) (*table, error) {
	file, err := d.fileSystem.Open(d.getPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %s is missing", errDamaged, name)
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	opened := &table{checksumSeed: d.getChecksumSeed(name)}
	if opened.data, opened.isMapped, err = mappedfile.MapFile(file, int(info.Size())); err != nil {
		return nil, fmt.Errorf("map %s: %w", d.getPath(name), err)
	}
	if opened.isMapped {
		// Readahead for a search would push the output index out of the page cache.
		opened.adviseAccess(unix.MADV_RANDOM)
		opened.cleanup = runtime.AddCleanup(opened, func(data []byte) { _ = unix.Munmap(data) }, opened.data)
	}
	return opened, nil
}
