// Package powsim simulates a Bitcoin-format proof-of-work network.
//
// BuildHistory writes a seeded chain. StartCluster runs node processes on top of it, which mine on
// a Poisson timer and speak the Bitcoin peer protocol with each other and with observers.
// A Controller injects payments and faults through each node's loopback HTTP API.
//
// Invariants:
//   - Every block is valid under the full consensus rules of its network, scripts included.
//   - A node syncs a block to disk before it announces it, and never deletes one.
//   - All chain state derives from the blocks, so a node recovers by reading them.
//   - A node takes blocks only from the cluster's nodes, over connections that it dialed.
//   - Faults only restrict what a peer sees (see visibility). They end when the node exits.
package powsim
