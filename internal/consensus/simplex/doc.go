// Package simplex implements consensus.Engine with the Simplex protocol. docs/consensus.md
// describes the protocol, and journal/simplex.md the measurements behind it.
//
// Machine is the whole protocol as a deterministic state machine: events in, effects out, with no
// clock, I/O or goroutine. Engine runs it on a p2p.Mesh and a Pebble store; package simulation
// runs it on fakes.
//
// Invariants:
//   - A validator signs at most one ballot of each kind in a view, and never both finalize and nullify.
//   - It notarizes a block only if the parent is notarized and every view between them is nullified.
//   - A vote is sent or counted only once it is on disk, with its block and the certificates before it.
//   - A payload is delivered only once its finalization is on disk.
//   - A finalized block stays in the log until this validator, or one in every quorum, delivered it.
//   - Voting needs the parent block only, so it never waits for delivery or catch-up.
package simplex
