// Package comparison has benchmarks of execution on other workloads than lending: token transfers, beside go-ethereum's
// block import, and published contracts. See journal/measurements/execution-capacity-version-4.md.
package comparison
