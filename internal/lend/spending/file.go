package spending

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"regexp"
	"strconv"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// The file is text:
//
//	spending LENGTH CRC32                of the confirmed lines, with fixed widths
//	UNIX_TIME TXID SATOSHIS ACCOUNT      for each charge
//
// A line is synced before the header, which lies in one sector, confirms it. So a power loss leaves only unconfirmed
// bytes at the end, and any other change is damage. A file of release 0.2.0 has neither the header nor the accounts.
const (
	fileName     = "spending"
	headerPrefix = "spending "
	headerFormat = headerPrefix + "%016x %08x\n"
	headerBytes  = int64(len(headerPrefix) + 16 + 1 + 8 + 1)
)

var (
	linePattern = regexp.MustCompile(`^(\d{1,18}) ([0-9a-f]{64}) (\d{1,19})(?: 0x([0-9a-f]{40}))?\n$`)
	// partialLinePattern matches the start of a line of release 0.2.0.
	partialLinePattern = regexp.MustCompile(`^(\d+( [0-9a-f]{0,64}( \d*)?)?)?$`)
)

type ledgerFile struct {
	path string
	// isAppendable means that the last write of this process succeeded. length and checksum are then those of the header.
	isAppendable bool
	length       int64
	checksum     uint32
}

// readCharges returns none if the file is missing.
func (f *ledgerFile) readCharges() ([]charge, error) {
	content, err := os.ReadFile(f.path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	charges, err := decodeCharges(content)
	if err != nil {
		return nil, errkind.Corruptf("%s is damaged: %v; deleting it resets the count of the daily limit", f.path, err)
	}
	return charges, nil
}

func decodeCharges(content []byte) (charges []charge, _ error) {
	lines, err := selectConfirmedLines(content)
	if err != nil {
		return nil, err
	}
	for line := range bytes.Lines(lines) {
		fields := linePattern.FindStringSubmatch(string(line))
		if fields == nil {
			return nil, fmt.Errorf("charge %d is %.200q, expected UNIX_TIME TXID SATOSHIS ACCOUNT", len(charges)+1, line)
		}
		read := charge{account: common.HexToAddress(fields[4])}
		// linePattern admits only valid values.
		read.unixTime, _ = strconv.ParseInt(fields[1], 10, 64)
		_ = chainhash.Decode(&read.txid, fields[2])
		read.value, _ = strconv.ParseUint(fields[3], 10, 64)
		charges = append(charges, read)
	}
	return charges, nil
}

func selectConfirmedLines(content []byte) ([]byte, error) {
	if !bytes.HasPrefix(content, []byte(headerPrefix)) {
		// Release 0.2.0 created the file together with its first line.
		end := bytes.LastIndexByte(content, '\n') + 1
		if end == 0 || !partialLinePattern.Match(content[end:]) {
			return nil, errors.New("it has no header, and does not end with a charge")
		}
		return content[:end], nil
	}
	var length uint64
	var checksum uint32
	header, lines, _ := bytes.Cut(content, []byte("\n"))
	if _, err := fmt.Sscanf(string(header)+"\n", headerFormat, &length, &checksum); err != nil {
		return nil, fmt.Errorf("its header is invalid: %w", err)
	} else if length == 0 || length > uint64(len(lines)) {
		return nil, fmt.Errorf("its charges have %d bytes, and its header states %d", len(lines), length)
	} else if crc32.ChecksumIEEE(lines[:length]) != checksum {
		return nil, errors.New("its checksum is wrong")
	}
	return lines[:length], nil
}

func encodeCharges(charges ...charge) (content []byte) {
	for _, c := range charges {
		content = fmt.Appendf(content, "%d %s %d %#x\n", c.unixTime, c.txid, c.value, c.account[:])
	}
	return content
}

func (f *ledgerFile) encodeHeader() []byte {
	return fmt.Appendf(nil, headerFormat, f.length, f.checksum)
}

func (f *ledgerFile) replaceCharges(charges []charge) error {
	lines := encodeCharges(charges...)
	f.length, f.checksum = int64(len(lines)), crc32.ChecksumIEEE(lines)
	err := configfile.Write(f.path, append(f.encodeHeader(), lines...), 0o600)
	f.isAppendable = err == nil
	return err
}

func (f *ledgerFile) appendCharge(added charge) (err error) {
	defer func() { f.isAppendable = err == nil }()
	file, err := os.OpenFile(f.path, os.O_WRONLY|os.O_SYNC, 0)
	if err != nil {
		return err
	}
	line := encodeCharges(added)
	if _, err = file.WriteAt(line, headerBytes+f.length); err == nil {
		f.length, f.checksum = f.length+int64(len(line)), crc32.Update(f.checksum, crc32.IEEETable, line)
		_, err = file.WriteAt(f.encodeHeader(), 0)
	}
	return errors.Join(err, file.Close())
}
