// Package simplex implements consensus.Engine with the Simplex protocol. docs/design/consensus.md
// describes the protocol, and journal/decisions/simplex.md the measurements behind it.
//
// Machine is the whole protocol as a deterministic state machine: events in, effects out, with no
// clock, I/O or goroutine. Engine runs it on a p2p.Mesh and a Pebble store; package simulation
// runs it on fakes.
//
// Invariants:
//   - A validator votes to notarize at most one block in a view, and never both to finalize and to nullify a view.
//   - It notarizes a block only if every view since the parent is nullified, and the parent is
//     notarized or, in the view just before, has its own vote.
//   - It notarizes at most pipelineDepth views above a certificate, which bounds the votes on a lost disk.
//   - Leaders and deadlines come from package leadership, through complaints.go. No safety rule depends on them.
//   - A vote is sent or counted only once it is on disk, with its block and the certificates before it.
//   - A payload is delivered only once its finalization is on disk.
//   - A finalized block stays in the log until this validator, or one in every quorum, delivered it.
//   - Voting needs the parent block only, so it never waits for delivery or catch-up.
package simplex
