package main

import (
	"testing"

	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/testtools/referencetest"
)

const commandsIntroduction = `# Commands

These are the texts that "pinchain COMMAND --help" prints. A command that fails prints the cause to standard error, and exits with status 1.
The [glossary](../glossary.md) defines the terms. [pinbench](pinbench.md), the benchmark program, has its own page.
`

const configurationIntroduction = `# Configuration

A node reads its settings from a TOML file, usually node.toml, at its start. [pinchain init](commands.md#pinchain-init) writes that file with the descriptions below as comments.

- Restart the node to apply a change.
- An unknown key is an error. An omitted key has its default.
- A relative path starts at the directory of the file.
- A duration is a string such as '250ms', '5m' or '24h'.

All validators share the settings of the [genesis file](../design/protocol.md#genesis) and the [limits of the epoch](../design/epochs.md#limits-of-an-epoch), which are not in this file.
`

func TestReferenceOfCommandsIsCurrent(t *testing.T) {
	referencetest.RequireCurrent(t, "../../docs/reference/commands.md", commandsIntroduction+referencetest.FormatCommands(newRootCommand()))
}

func TestReferenceOfConfigurationIsCurrent(t *testing.T) {
	content := configurationIntroduction + referencetest.FormatConfiguration(t, node.DefaultConfig())
	referencetest.RequireCurrent(t, "../../docs/reference/configuration.md", content)
}
