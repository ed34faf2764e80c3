// Package spending enforces a limit on the satoshis that a service authorizes within any 24 hours, across restarts.
package spending

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

const (
	// Window is the time for which a charge counts.
	Window = 24 * time.Hour
	// fileName has a line for each charge: its Unix time, the txid of its payment, and its satoshis.
	fileName   = "spending"
	lineFormat = "%d %s %d\n"
	// minExpiredLines is the number of expired lines below which the file is not rewritten.
	minExpiredLines = 1024
)

// ErrLimitExceeded means that a charge does not fit the limit now.
var ErrLimitExceeded = errors.New("the daily limit is exceeded")

type charge struct {
	unixTime int64
	txid     chainhash.Hash
	value    uint64
}

// Ledger holds the charges of the last Window. It is not safe for concurrent use.
type Ledger struct {
	Limit uint64

	path string
	// charges is in the order of the file, which has expiredCount lines before them.
	charges      []charge
	expiredCount int
	valueByTxid  map[chainhash.Hash]uint64
	total        uint64
	// needsRewrite means that the file may be missing, or end with a partial line.
	needsRewrite bool
}

// OpenLedger reads the file in directory. A damaged one is an error, because ignoring it would raise the limit.
func OpenLedger(directory string, limit uint64) (*Ledger, error) {
	l := &Ledger{Limit: limit, path: filepath.Join(directory, fileName), valueByTxid: make(map[chainhash.Hash]uint64), needsRewrite: true}
	content, err := os.ReadFile(l.path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	// A partial last line is a charge that was never confirmed.
	for line := range bytes.Lines(content[:bytes.LastIndexByte(content, '\n')+1]) {
		var read charge
		var txidText string
		_, err := fmt.Sscanf(string(line), lineFormat, &read.unixTime, &txidText, &read.value)
		if err = errors.Join(err, chainhash.Decode(&read.txid, txidText)); err != nil {
			return nil, errkind.Corruptf("%s:%d: expected UNIX_TIME TXID SATOSHIS; correct or delete that line: %v", l.path, len(l.charges)+1, err)
		}
		l.addCharge(read)
	}
	return l, nil
}

func (l *Ledger) addCharge(added charge) {
	l.charges, l.total = append(l.charges, added), l.total+added.value
	l.valueByTxid[added.txid] += added.value
}

// SumCharges returns the satoshis that count at now.
func (l *Ledger) SumCharges(now time.Time) uint64 {
	for len(l.charges) > 0 && now.Sub(time.Unix(l.charges[0].unixTime, 0)) > Window {
		expired := l.charges[0]
		l.charges, l.total, l.expiredCount = l.charges[1:], l.total-expired.value, l.expiredCount+1
		if l.valueByTxid[expired.txid] -= expired.value; l.valueByTxid[expired.txid] == 0 {
			delete(l.valueByTxid, expired.txid)
		}
	}
	return l.total
}

// Charge durably raises the charges for the payment with txid to value. So repeating a charge within Window costs nothing.
func (l *Ledger) Charge(now time.Time, txid chainhash.Hash, value uint64) error {
	total := l.SumCharges(now)
	added := charge{now.Unix(), txid, value - min(value, l.valueByTxid[txid])}
	if added.value == 0 {
		return nil
	}
	if added.value > l.Limit-min(l.Limit, total) {
		return fmt.Errorf("%w: %s and the %s of the last 24 hours are above %s", ErrLimitExceeded, lend.FormatValue(added.value), lend.FormatValue(total), lend.FormatValue(l.Limit))
	}
	err := l.writeCharge(added)
	if l.needsRewrite = err != nil; err == nil {
		l.addCharge(added)
	}
	return err
}

func (l *Ledger) writeCharge(added charge) error {
	if l.needsRewrite || l.expiredCount > max(len(l.charges), minExpiredLines) {
		l.expiredCount = 0
		return configfile.Write(l.path, encodeCharges(append(slices.Clip(l.charges), added)...), 0o600)
	}
	file, err := os.OpenFile(l.path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(encodeCharges(added))
	return errors.Join(err, file.Sync(), file.Close())
}

func encodeCharges(charges ...charge) (content []byte) {
	for _, c := range charges {
		content = fmt.Appendf(content, lineFormat, c.unixTime, c.txid, c.value)
	}
	return content
}
