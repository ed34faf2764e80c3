package coldstore

import (
	"archive/zip"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"regexp"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"

	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/durablefs"
	"github.com/pinchain/pinchain/internal/protocol"
)

// A file is a ZIP archive with one entry for each height, in order and named by it. An entry is the
// Zstandard frame of the record. The comment is that of getComment.
const (
	formatVersion = 1
	// directoryBlocks keeps about 1,000 files in one subdirectory.
	directoryBlocks = 1_000_000
	// A writer works for workPeriod and then pauses pauseFactor times as long, so it takes a quarter of a core.
	workPeriod  = 5 * time.Millisecond
	pauseFactor = 3
)

// errInaccessible accompanies a failure to open a file that may exist, such as a denied permission.
var errInaccessible = errors.New("the file is inaccessible")

// Neither constructor fails with these options.
var (
	encoder, _ = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1))
	decoder, _ = zstd.NewReader(nil)
)

// getFileHeights returns the heights of the file that has a positive height.
func getFileHeights(height protocol.Height) gaps.Range { return gaps.AlignRange(height, FileBlocks) }

func (s *Store) getPath(heights gaps.Range) string {
	return s.config.FS.PathJoin(s.config.Directory, fmt.Sprintf("%x", s.config.GenesisHash[:8]), s.config.Name,
		fmt.Sprintf("%06d", heights.First/directoryBlocks), fmt.Sprintf("%012d-%012d.zip", heights.First, heights.Last))
}

func (s *Store) getComment() string {
	return fmt.Sprintf("pinchain %s, format %d, genesis %s", s.config.Name, formatVersion, s.config.GenesisHash)
}

// commentPattern matches getComment of any Store.
var commentPattern = regexp.MustCompile(`^pinchain [a-z]+, format \d+, genesis 0x[0-9a-f]{64}$`)

func getEntryName(height protocol.Height) string { return fmt.Sprintf("%d.zst", height) }

// writeFile durably replaces the file of heights by one that it has verified, and returns the checksums of its records.
func (s *Store) writeFile(ctx context.Context, heights gaps.Range) (checksums recordChecksums, _ error) {
	filesystem, path := s.config.FS, s.getPath(heights)
	if _, err := filesystem.Stat(s.config.Directory); err != nil {
		return nil, err
	}
	if err := durablefs.CreateDirectory(filesystem, filesystem.PathDir(path), 0o755); err != nil {
		return nil, err
	}
	temporaryPath := path + ".tmp"
	file, err := filesystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	checksums, err = s.writeEntries(ctx, file, heights)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		_, err = s.readEntries(temporaryPath, gaps.Set{heights}, checksums)
	}
	if err != nil {
		return nil, errors.Join(err, filesystem.Remove(temporaryPath))
	}
	if err := filesystem.Rename(temporaryPath, path); err != nil {
		return nil, err
	}
	return checksums, durablefs.SyncDirectory(filesystem, filesystem.PathDir(path))
}

func (s *Store) writeEntries(ctx context.Context, file io.Writer, heights gaps.Range) (checksums recordChecksums, _ error) {
	archive, resumedAt := zip.NewWriter(file), time.Now()
	for height := heights.First; height <= heights.Last; height++ {
		record, found, err := s.config.FindRecord(height)
		if !found && err == nil {
			// Backfill replaces only the damaged records of a file.
			moved, readErr := s.readRecord(height)
			record, found = moved, readErr == nil
		}
		if !found || ctx.Err() != nil {
			return nil, cmp.Or(err, ctx.Err(), errNotInDatabase)
		}
		checksums = checksums.appendRecord(record)
		entry, err := archive.CreateHeader(&zip.FileHeader{Name: getEntryName(height), Method: zip.Store})
		if err != nil {
			return nil, err
		}
		if _, err := entry.Write(encoder.EncodeAll(record, nil)); err != nil {
			return nil, err
		}
		if elapsed := time.Since(resumedAt); elapsed > workPeriod {
			concurrency.Sleep(ctx, pauseFactor*elapsed)
			resumedAt = time.Now()
		}
	}
	return checksums, errors.Join(archive.SetComment(s.getComment()), archive.Close())
}

// readEntries verifies the records of heights, which are in the file at path. It returns those that fail, and the first error.
func (s *Store) readEntries(path string, heights gaps.Set, checksums recordChecksums) (unreadable gaps.Set, err error) {
	file, err := s.config.FS.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return heights, err
	} else if err != nil {
		return heights, fmt.Errorf("%w: %w", errInaccessible, err)
	}
	defer file.Close()
	directory, err := s.parseDirectory(file)
	if err != nil {
		return heights, err
	}
	for _, member := range heights {
		for height := member.First; height <= member.Last; height++ {
			if _, entryErr := checksums.readVerifiedRecord(directory, height); entryErr != nil {
				unreadable, err = unreadable.AddRange(gaps.Range{First: height, Last: height}), cmp.Or(err, entryErr)
			}
		}
	}
	return unreadable, err
}

func (s *Store) parseDirectory(file vfs.File) (*zipDirectory, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	directory := &zipDirectory{ReaderAt: file}
	switch archive, err := zip.NewReader(directory, info.Size()); {
	case err != nil:
		directory.archiveErr = err
	case s.isForeignComment(archive.Comment):
		return nil, fmt.Errorf("file has comment %.200q, expected %q", archive.Comment, s.getComment())
	case len(archive.File) != FileBlocks:
		directory.archiveErr = fmt.Errorf("file has %d entries, expected %d", len(archive.File), FileBlocks)
	default:
		directory.archive = archive
	}
	return directory, nil
}

// isForeignComment reports whether another Store wrote comment. ZIP has no checksum for it, but damage
// to more than one byte does not preserve commentPattern.
func (s *Store) isForeignComment(comment string) bool {
	expected, differenceCount := s.getComment(), 0
	for index := range min(len(comment), len(expected)) {
		if comment[index] != expected[index] {
			differenceCount++
		}
	}
	return differenceCount > 1 && commentPattern.MatchString(comment)
}

// readRecord locates the entry of height by the ZIP directory or, if that fails, by scanFrames.
func (d *zipDirectory) readRecord(height protocol.Height) (record []byte, err error) {
	if err = d.archiveErr; err == nil {
		if record, err = readEntry(d.archive, height); err == nil {
			return record, nil
		}
	}
	heights := getFileHeights(height)
	if !d.isFinal {
		d.frames, d.isFinal = scanFrames(d, heights), true
	}
	if index := int(height - heights.First); index < len(d.frames) {
		return d.frames[index].readRecord(d)
	}
	return nil, err
}

func readEntry(archive *zip.Reader, height protocol.Height) ([]byte, error) {
	header := archive.File[height-getFileHeights(height).First]
	if header.Name != getEntryName(height) {
		return nil, fmt.Errorf("entry has name %.30q, expected %q", header.Name, getEntryName(height))
	}
	entry, err := header.Open()
	if err != nil {
		return nil, err
	}
	defer entry.Close()
	frame, err := io.ReadAll(entry)
	if err != nil {
		return nil, err
	}
	return decoder.DecodeAll(frame, nil)
}
