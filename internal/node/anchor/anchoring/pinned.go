package anchoring

import (
	"errors"
	"fmt"

	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// followExecutedPin gives the tracker the anchors under the executed pin that the live chain does not supply: those
// on the other side of a split, and those that validators report. It reports whether more blocks are ready.
func (d *driver) followExecutedPin() (hasMoreBlocks bool, err error) {
	pin := d.config.Observer.Headers().Get(d.executedPin.Hash)
	if pin == nil {
		return false, nil
	}
	if err := d.verifyReports(pin); err != nil {
		return false, err
	}
	if pin == d.scannedPin || d.config.Observer.Tip().Load().Contains(pin) {
		return false, nil
	}
	startHeight := d.tracker.GetRetentionFloor()
	if d.scanned != nil || d.scannedPin != nil {
		startHeight = d.tracker.GetClaimFloor()
	}
	for _, scanned := range []*headertree.Node{d.scanned, d.scannedPin} {
		if scanned != nil {
			startHeight = max(startHeight, headertree.FindFork(scanned, pin).Height())
		}
	}
	d.scannedPin = pin.Ancestor(min(pin.Height(), startHeight+maxScanBlocks))
	for _, node := range headertree.ListPath(pin.Ancestor(startHeight), d.scannedPin) {
		block, err := d.config.Observer.FilterBlock(node.Hash(), isDataScript)
		if err == nil {
			err = d.tracker.ScanBlock(node, block)
		}
		if err != nil && !errors.Is(err, errkind.ErrUnavailable) {
			return false, fmt.Errorf("scan pinned block %s: %w", node.Ref(), err)
		}
	}
	return d.scannedPin != pin, nil
}

// verifyReports drops the reports while the view at pin is unavailable, because their senders repeat them.
func (d *driver) verifyReports(pin *headertree.Node) error {
	reports := d.inbox.takeReports()
	if len(reports) == 0 {
		return nil
	}
	view, err := d.config.Observer.GetView(pin.Hash())
	if errors.Is(err, errkind.ErrUnavailable) {
		return nil
	}
	if err != nil {
		return fmt.Errorf("open view at executed pin %s: %w", pin.Ref(), err)
	}
	defer view.Release()
	return d.tracker.ObserveReports(reports, pin, view)
}
