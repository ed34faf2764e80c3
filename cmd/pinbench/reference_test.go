package main

import (
	"testing"

	"github.com/pinchain/pinchain/internal/testtools/referencetest"
)

const commandsIntroduction = `# Commands of pinbench

These are the texts that "pinbench COMMAND --help" prints. [Benchmark](../testing/benchmark.md) explains the scenario files and the reports.
`

func TestReferenceOfCommandsIsCurrent(t *testing.T) {
	referencetest.RequireCurrent(t, "../../docs/reference/pinbench.md", commandsIntroduction+referencetest.FormatCommands(newRootCommand()))
}
