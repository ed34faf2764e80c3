// Package testcontracts holds the bindings of contracts that only tests deploy.
package testcontracts
