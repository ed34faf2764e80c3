// Package spending enforces a limit on the satoshis that a service authorizes within any 24 hours, across restarts.
//
// A charge expires by the monotonic clock or by the external chain's time. No step of the system clock makes it expire early.
package spending

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/lend"
)

const (
	// Window is the time for which a charge counts.
	Window = 24 * time.Hour
	// One account must leave 1/reserveDivisor of what the other accounts have left of the limit, so it cannot stop their payments.
	reserveDivisor = 10
	// minExpiredLines is the number of expired lines below which the file is not rewritten.
	minExpiredLines = 1024
)

// ErrLimitExceeded means that a charge does not fit the limit now.
var ErrLimitExceeded = errors.New("the daily limit is exceeded")

type charge struct {
	// unixTime is the later of the system time and the chain's time, because either may lag.
	unixTime int64
	txid     chainhash.Hash
	value    uint64
	// account is zero in a file of release 0.2.0.
	account common.Address
	// uptime is 0 for a charge of an earlier process.
	uptime time.Duration
}

// Ledger holds the charges of the last Window. It is not safe for concurrent use.
type Ledger struct {
	Limit uint64

	file ledgerFile
	// readClocks returns the system time, and the monotonic time since OpenLedger.
	readClocks func() (systemTime time.Time, uptime time.Duration)
	chainTime  time.Time
	// charges is in the order of the file, which has expiredCount lines before them.
	charges        []charge
	expiredCount   int
	valueByTxid    map[chainhash.Hash]uint64
	valueByAccount map[common.Address]uint64
	total          uint64
}

// OpenLedger reads the file in directory. A damaged one is an error, because ignoring it would raise the limit.
func OpenLedger(directory string, limit uint64) (*Ledger, error) {
	startTime := time.Now()
	l := &Ledger{
		Limit: limit, file: ledgerFile{path: filepath.Join(directory, fileName)},
		readClocks:  func() (time.Time, time.Duration) { return time.Now(), time.Since(startTime) },
		valueByTxid: make(map[chainhash.Hash]uint64), valueByAccount: make(map[common.Address]uint64),
	}
	charges, err := l.file.readCharges()
	if err != nil {
		return nil, err
	}
	for _, read := range charges {
		l.addCharge(read)
	}
	return l, nil
}

// SetChainTime takes the median time past of the scanned external tip. Only that time counts the hours in which no process ran.
func (l *Ledger) SetChainTime(chainTime time.Time) { l.chainTime = chainTime }

func (l *Ledger) addCharge(added charge) {
	l.charges, l.total = append(l.charges, added), l.total+added.value
	l.valueByTxid[added.txid] += added.value
	l.valueByAccount[added.account] += added.value
}

// SumCharges returns the satoshis that count now.
func (l *Ledger) SumCharges() uint64 {
	_, uptime := l.readClocks()
	for len(l.charges) > 0 && max(uptime-l.charges[0].uptime, l.chainTime.Sub(time.Unix(l.charges[0].unixTime, 0))) > Window {
		expired := l.charges[0]
		l.charges, l.total, l.expiredCount = l.charges[1:], l.total-expired.value, l.expiredCount+1
		subtractValue(l.valueByTxid, expired.txid, expired.value)
		subtractValue(l.valueByAccount, expired.account, expired.value)
	}
	return l.total
}

func subtractValue[Key comparable](valueByKey map[Key]uint64, key Key, value uint64) {
	if valueByKey[key] -= value; valueByKey[key] == 0 {
		delete(valueByKey, key)
	}
}

// Charge durably raises the charges for the payment with txid, of a deposit of account, to value. So repeating a charge
// within Window costs nothing.
func (l *Ledger) Charge(account common.Address, txid chainhash.Hash, value uint64) error {
	total := l.SumCharges()
	systemTime, uptime := l.readClocks()
	added := charge{max(systemTime.Unix(), l.chainTime.Unix()), txid, value - min(value, l.valueByTxid[txid]), account, uptime}
	if added.value == 0 {
		return nil
	}
	ownValue := l.valueByAccount[account]
	share := l.Limit - min(l.Limit, total-ownValue)
	if share -= share / reserveDivisor; added.value > share-min(share, ownValue) {
		return fmt.Errorf("%w: %s and the %s of account %s in the last 24 hours are above its share of %s; all accounts have used %s of %s", ErrLimitExceeded,
			lend.FormatValue(added.value), lend.FormatValue(ownValue), account, lend.FormatValue(share), lend.FormatValue(total), lend.FormatValue(l.Limit))
	}
	if err := l.writeCharge(added); err != nil {
		return err
	}
	l.addCharge(added)
	return nil
}

func (l *Ledger) writeCharge(added charge) error {
	if l.file.isAppendable && l.expiredCount <= max(len(l.charges), minExpiredLines) {
		return l.file.appendCharge(added)
	}
	l.expiredCount = 0
	return l.file.replaceCharges(append(slices.Clip(l.charges), added))
}
