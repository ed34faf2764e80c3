package observer

import (
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/node/external/scriptindex"
)

// maxPreparedPinLag is how far below the highest header a node that is catching up prepares script queries.
const maxPreparedPinLag = 128

func (o *Observer) openScriptIndex() (*scriptindex.Index, error) {
	return scriptindex.Open(scriptindex.Config{
		FileSystem: vfs.Default, Directory: filepath.Join(o.config.IndexDirectory, "scripts"),
		SpentWindow: o.config.SpentWindow, Headers: o.Headers(), Outputs: o.index,
		LoadBlock: o.loadBlock, RequestBlock: o.requestBody, ExpectsBlock: o.ExpectsPinnedBody, ObserveSave: o.signalEvent, Logger: o.config.Logger,
		IsDiskFull: o.isDiskFull,
	})
}

func (o *Observer) requestBody(block *headertree.Node) {
	o.updateScheduler(func(s *scheduler) { s.addExpiringBranch(damaged, block.Hash(), time.Now()) })
}

// prepareScriptQueries lets the script index follow execution. During a long catch-up it moves only when a query needs it.
func (o *Observer) prepareScriptQueries(pin *headertree.Node) {
	o.mutex.Lock()
	isCaughtUp := o.scheduler.isExecutionCaughtUp
	o.mutex.Unlock()
	if isCaughtUp || pin.Height()+maxPreparedPinLag >= o.headers.getHeight() {
		o.scripts.FollowPin(pin)
	}
}
