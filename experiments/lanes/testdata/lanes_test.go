package consensus

import (
	"flag"

	"github.com/pinchain/pinchain/internal/lanes"
)

var hasChainAge = flag.Bool("chain-age", false, "lanes.Options.HasChainAge")

func init() {
	configureDesign = func(c *scenario) { lanes.ConfigureScenario(c, lanes.Options{HasChainAge: *hasChainAge}) }
}
