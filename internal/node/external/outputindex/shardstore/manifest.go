package shardstore

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/btcsuite/btcd/chainhash/v2"

	"github.com/pinchain/pinchain/internal/platform/durablefs"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

const formatVersion = 1

// manifest lists the tables of a store. Its file is | JSON | CRC-32C, 4 bytes little-endian |.
type manifest struct {
	FormatVersion int            `json:"format_version"`
	NetworkHash   chainhash.Hash `json:"network_hash"`
	// Runs has the runs of each group of shards, oldest first.
	Runs   [][]tableDescription `json:"runs"`
	Shards []shardDescription   `json:"shards"`
	// NextShard is the index of the shard whose last merge is the oldest.
	NextShard uint   `json:"next_shard"`
	Metadata  []byte `json:"metadata"`
}

type tableDescription struct {
	Number            tableNumber `json:"number"`
	RecordCount       uint32      `json:"record_count"`
	DirectoryLength   uint32      `json:"directory_length,omitempty"`
	DirectoryChecksum uint32      `json:"directory_checksum,omitempty"`
	FilterLength      uint32      `json:"filter_length,omitempty"`
	FilterChecksum    uint32      `json:"filter_checksum,omitempty"`
}

type shardDescription struct {
	Base tableDescription `json:"base"`
	// RunCount is the number of newest runs that are not merged into Base.
	RunCount uint8 `json:"run_count"`
}

func encodeManifest(source manifest) ([]byte, error) {
	encoded, err := json.Marshal(source)
	return appendChecksum(encoded), err
}

func appendChecksum(content []byte) []byte {
	return binary.LittleEndian.AppendUint32(content, crc32.Checksum(content, castagnoliTable))
}

func decodeManifest(encoded []byte) (manifest, error) {
	length := len(encoded) - crc32.Size
	if length < 0 || binary.LittleEndian.Uint32(encoded[length:]) != crc32.Checksum(encoded[:length], castagnoliTable) {
		return manifest{}, errkind.Corruptf("the manifest of %d bytes fails its checksum", len(encoded))
	}
	var decoded manifest
	if err := json.Unmarshal(encoded[:length], &decoded); err != nil {
		return manifest{}, errkind.Corruptf("manifest: %w", err)
	}
	if decoded.FormatVersion != formatVersion {
		return manifest{}, fmt.Errorf("the manifest has format_version %d, expected %d", decoded.FormatVersion, formatVersion)
	}
	return decoded, decoded.checkBounds()
}

func (m manifest) checkBounds() error {
	if m.NextShard >= uint(len(m.Shards)) || len(m.Runs) != len(listGroups(m.Shards)) {
		return errkind.Corruptf("the manifest has %d shards, %d groups of runs and next_shard %d", len(m.Shards), len(m.Runs), m.NextShard)
	}
	for index, member := range m.Shards {
		if limit := min(len(m.Runs[index/getGroupSize(len(m.Shards))]), maxRunsPerShard); int(member.RunCount) > limit {
			return errkind.Corruptf("shard %d of the manifest has run_count %d, limit %d", index, member.RunCount, limit)
		}
	}
	return nil
}

func (d *directory) newEmptyManifest() manifest {
	shards := make([]shardDescription, d.ShardCount)
	return manifest{Shards: shards, Runs: make([][]tableDescription, len(listGroups(shards)))}
}

func (d *directory) readManifest() (manifest, error) {
	if _, err := d.FileSystem.Stat(d.getPath(corruptionMarkerName)); err == nil {
		return manifest{}, errkind.Corruptf("a read failed before the restart")
	} else if !errors.Is(err, fs.ErrNotExist) {
		return manifest{}, err
	}
	file, err := d.FileSystem.Open(d.getPath(manifestName))
	if errors.Is(err, fs.ErrNotExist) {
		return d.newEmptyManifest(), nil
	} else if err != nil {
		return manifest{}, err
	}
	defer file.Close()
	encoded, err := io.ReadAll(file)
	if err != nil {
		return manifest{}, err
	}
	decoded, err := decodeManifest(encoded)
	if err == nil && decoded.NetworkHash != d.NetworkHash {
		err = fmt.Errorf("%s belongs to the network with genesis hash %s, expected %s", d.Directory, decoded.NetworkHash, d.NetworkHash)
	}
	return decoded, err
}

// writeManifest replaces the manifest atomically and durably. The tables that next names are synced.
func (d *directory) writeManifest(next manifest) error {
	next.FormatVersion, next.NetworkHash = formatVersion, d.NetworkHash
	encoded, err := encodeManifest(next)
	if err != nil {
		return err
	}
	// The directory entries of new tables must be durable before the rename can be.
	if err := d.syncEntries(); err != nil {
		return err
	}
	if err := durablefs.ReplaceFile(d.FileSystem, d.getPath(manifestName), d.getPath(temporaryManifestName), encoded); err != nil {
		return err
	}
	return d.syncEntries()
}
