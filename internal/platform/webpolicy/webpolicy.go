// Package webpolicy has the rules that protect the embedded web pages and their servers from other sites.
package webpolicy

import (
	"net/netip"
	"slices"
	"strings"
)

const (
	// ContentSecurityPolicy lets a page load nothing from another origin, and forbids every HTML injection sink.
	ContentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
		"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"
	// Wildcard in a list allows every value.
	Wildcard = "*"
)

// IsHostAllowed checks the name in a Host header. It accepts localhost and every IP address, because DNS rebinding needs a name.
func IsHostAllowed(allowedHosts []string, host string) bool {
	_, err := netip.ParseAddr(host)
	return err == nil || strings.EqualFold(host, "localhost") || IsListed(allowedHosts, host)
}

// IsListed reports whether list has Wildcard, or value in any letter case.
func IsListed(list []string, value string) bool {
	return slices.ContainsFunc(list, func(entry string) bool { return entry == Wildcard || strings.EqualFold(entry, value) })
}
