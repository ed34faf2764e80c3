package powsim

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"

	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/powsim/blockfile"
	"github.com/pinchain/pinchain/internal/powsim/mining"
	"github.com/pinchain/pinchain/internal/powsim/traffic"
)

const backgroundDirectoryName = "background"

// archive holds the history and every later block that a node has seen, on all branches.
// A header is in tree only once its block is durable. Reads are safe beside one writer.
type archive struct {
	params  *chaincfg.Params
	tree    *headertree.Tree
	history HistoryBlocks
	// live holds only the prefix of each block.
	live *blockfile.File
	// backgroundDirectory is shared by the nodes. The miner of a block writes one file, named by the hash:
	//
	//	| CRC-32 of the rest, 4 bytes little-endian | packed background transactions |
	backgroundDirectory string
}

func (a *archive) selectFile(hash chainhash.Hash) *blockfile.File {
	if _, found := a.history.GetIndex(hash); found {
		return a.history.File
	}
	return a.live
}

func (a *archive) readBlock(hash chainhash.Hash) (blockfile.Record, error) {
	if a.selectFile(hash) != a.live {
		return a.history.ReadBlock(hash)
	}
	record, err := a.live.ReadBlock(hash)
	if err != nil {
		return record, err
	}
	path := filepath.Join(a.backgroundDirectory, hash.String())
	content, err := os.ReadFile(path)
	if err != nil {
		return record, err
	}
	if len(content) < crc32.Size || binary.LittleEndian.Uint32(content) != crc32.ChecksumIEEE(content[crc32.Size:]) {
		return record, errkind.Corruptf("%s: checksum mismatch", path)
	}
	record.Raw = traffic.AppendUnpacked(record.Raw, content[crc32.Size:])
	return record, nil
}

func (a *archive) readPrefix(node *headertree.Node) (mining.Prefix, error) {
	if node.Height() == 0 {
		return mining.Prefix{}, nil
	}
	raw, err := a.selectFile(node.Hash()).ReadPrefix(node.Hash())
	if err != nil {
		return mining.Prefix{}, err
	}
	return mining.ParsePrefix(raw)
}

// storeBackground precedes storePrefix on the node that mined the block of hash.
func (a *archive) storeBackground(hash chainhash.Hash, background traffic.Encoding) error {
	packed := background.Pack()
	content := append(binary.LittleEndian.AppendUint32(nil, crc32.ChecksumIEEE(packed)), packed...)
	return configfile.Write(filepath.Join(a.backgroundDirectory, hash.String()), content, 0o644)
}

func (a *archive) storePrefix(header wire.BlockHeader, record blockfile.Record) (*headertree.Node, error) {
	parent, headers := a.tree.Get(header.PrevBlock), []wire.BlockHeader{header}
	if parent == nil {
		return nil, errkind.Unavailablef("parent block %s is unknown", header.PrevBlock)
	}
	if _, err := a.tree.VerifyHeaders(parent, headers); err != nil {
		return nil, err
	}
	record.Raw = record.Raw[:record.PrefixLength]
	if err := errors.Join(a.live.Append(record), a.live.Sync()); err != nil {
		return nil, err
	}
	nodes, err := a.tree.AddHeaders(headers)
	if err != nil {
		return nil, err
	}
	return nodes[0], nil
}

func (a *archive) Close() error { return errors.Join(a.history.Close(), a.live.Close()) }
