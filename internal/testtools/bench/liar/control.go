package liar

import (
	"path/filepath"
	"sync"

	"github.com/pinchain/pinchain/internal/platform/configfile"
)

// control is the content of the file that a validator with Config.IsControlled polls.
type control struct {
	// Lies is empty while the validator is honest.
	Lies []string `json:"lies"`
	// ResignedTerm is a term from which the validator resigns after its first block, as a lagging leader does.
	ResignedTerm termID `json:"resigned_term"`
	// HidesLagUntilLeading keeps the others from skipping a lagging validator as a successor, as if its announcement were late.
	HidesLagUntilLeading bool `json:"hides_lag_until_leading"`
	// RefusalSerial makes the validator refuse one request for an external block after each change, as at its rate limit.
	RefusalSerial uint64 `json:"refusal_serial"`
	// RefusedRequesters has the indexes of the validators that get no external block from this one.
	RefusedRequesters []int `json:"refused_requesters"`
}

type termID struct {
	Epoch uint32 `json:"epoch"`
	Term  uint64 `json:"term"`
}

func getControlPath(configPath string) string {
	return filepath.Join(filepath.Dir(configPath), "control.json")
}

// Controller writes the control file of the validator at ConfigPath. It is safe for concurrent use.
type Controller struct {
	ConfigPath string

	mutex   sync.Mutex
	control control
}

// BuildCommand returns the command that replaces `pinchain node`. SetLies must precede its start.
func (c *Controller) BuildCommand(pinbenchExecutable string) []string {
	return []string{pinbenchExecutable, "liar", "--config", c.ConfigPath, "--controlled"}
}

// SetLies replaces the lies that the validator tells. Those for which NeedsRestart holds apply from its next start.
func (c *Controller) SetLies(lies []string) error {
	return c.updateControl(func() { c.control.Lies = lies })
}

// ResignTerm has an effect only if the validator leads term of epoch.
func (c *Controller) ResignTerm(epoch uint32, term uint64) error {
	return c.updateControl(func() { c.control.ResignedTerm = termID{epoch, term} })
}

// SetHidesLagUntilLeading sets the field of that name. The validator still resigns from its terms while it lags.
func (c *Controller) SetHidesLagUntilLeading(isHidden bool) error {
	return c.updateControl(func() { c.control.HidesLagUntilLeading = isHidden })
}

// RefuseNextBlockRequest makes the next validator that fetches an external block from this one ask others.
func (c *Controller) RefuseNextBlockRequest() error {
	return c.updateControl(func() { c.control.RefusalSerial++ })
}

// SetRefusedRequesters makes the validator refuse every request for an external block from the validators at indexes.
func (c *Controller) SetRefusedRequesters(indexes []int) error {
	return c.updateControl(func() { c.control.RefusedRequesters = indexes })
}

func (c *Controller) updateControl(update func()) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	update()
	return configfile.WriteJSON(getControlPath(c.ConfigPath), c.control, 0o644)
}
