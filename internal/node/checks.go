package node

import (
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"strconv"
)

var hostNamePattern = regexp.MustCompile(`^[\w.-]*[A-Za-z][\w.-]*$`)

// CheckAddress returns an error that names key unless address is a TCP host:port. The host may be empty.
func CheckAddress(key, address string) error {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return fmt.Errorf("%s is %q, expected host:port", key, address)
	}
	if _, err := strconv.ParseUint(port, 10, 16); err != nil {
		return fmt.Errorf("%s is %q, expected host:port with a port number up to 65535", key, address)
	}
	if _, err := netip.ParseAddr(host); err != nil && host != "" && !hostNamePattern.MatchString(host) {
		return fmt.Errorf("%s is %q, but %q is neither an IP address nor a host name", key, address, host)
	}
	return nil
}

// checkAddresses skips empty values, whose meaning depends on the key.
func (c Config) checkAddresses() error {
	for _, setting := range []struct {
		key       string
		addresses []string
	}{
		{"metrics_address", []string{c.MetricsAddress}},
		{"profile_address", []string{c.ProfileAddress}},
		{"rpc.listen_address", []string{c.RPC.ListenAddress}},
		{"validators.listen_address", []string{c.Validators.ListenAddress}},
		{"an entry of validators.peer_addresses", c.Validators.PeerAddresses},
		{"an entry of validators.seed_addresses", c.Validators.SeedAddresses},
		{"an entry of external.peers", c.External.Peers},
	} {
		for _, address := range setting.addresses {
			if err := CheckAddress(setting.key, address); err != nil && address != "" {
				return err
			}
		}
	}
	return nil
}

func (c Config) checkPaths() error {
	for _, setting := range []struct{ key, path string }{
		{"genesis_file", c.GenesisFile},
		{"key_file", c.KeyFile},
		{"data_directory", c.DataDirectory},
		{"derived_directory", c.DerivedDirectory},
	} {
		if setting.path == "" {
			return fmt.Errorf("%s is empty, expected a path", setting.key)
		}
	}
	return nil
}
