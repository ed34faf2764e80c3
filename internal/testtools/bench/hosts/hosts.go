// Package hosts reads the file that assigns the roles of a run to machines.
package hosts

import (
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"strings"

	"github.com/pinchain/pinchain/internal/devnet"
	"github.com/pinchain/pinchain/internal/devnet/layout"
	"github.com/pinchain/pinchain/internal/platform/configfile"
)

const (
	// CoordinatorName is the name of the role that runs the simulator and reports.
	CoordinatorName = "coordinator"
	// SimulatorNodeCount is the number of simulator processes on the coordinator.
	SimulatorNodeCount = 3
	// PortCount is the number of consecutive ports of a role. Its first serves its results.
	PortCount = 1 + max(devnet.PortsPerValidator, SimulatorNodeCount)
)

// Address is the host and the first port of a role.
type Address struct {
	Host string
	Port int
}

// UnmarshalText parses HOST:PORT.
func (a *Address) UnmarshalText(text []byte) error {
	const maxPort = 1<<16 - PortCount
	host, portText, splitErr := net.SplitHostPort(strings.TrimSpace(string(text)))
	port, portErr := strconv.Atoi(portText)
	if splitErr != nil || portErr != nil || host == "" || port < 1 || port > maxPort {
		return fmt.Errorf("invalid address %q: expected HOST:PORT with a port in 1..%d", text, maxPort)
	}
	*a = Address{strings.ToLower(host), port}
	return nil
}

func (a Address) String() string { return net.JoinHostPort(a.Host, strconv.Itoa(a.Port)) }

// ListServiceAddresses returns the count addresses that follow a.
func (a Address) ListServiceAddresses(count int) (addresses []string) {
	for offset := range count {
		addresses = append(addresses, Address{a.Host, a.Port + 1 + offset}.String())
	}
	return addresses
}

// ListFollowerAddresses returns the RPC addresses of count followers on the coordinator at a. They follow the simulator's.
func (a Address) ListFollowerAddresses(count int) []string {
	return a.ListServiceAddresses(SimulatorNodeCount + count)[SimulatorNodeCount:]
}

// GetListenAddress returns a on every interface, unless a is a loopback address.
func (a Address) GetListenAddress() Address {
	if parsed, _ := netip.ParseAddr(a.Host); parsed.IsLoopback() || a.Host == "localhost" {
		return a
	}
	return Address{"0.0.0.0", a.Port}
}

// File is the content of a hosts file.
type File struct {
	Coordinator Address   `toml:"coordinator"`
	Generators  []Address `toml:"generators"`
	Validators  []Address `toml:"validators"`
	// Relays, if any, deliver the external blocks. Each serves an equal, contiguous share of Validators.
	Relays []Address `toml:"relays,omitempty"`
}

// Kind is a kind of role.
type Kind int

// The kinds of role.
const (
	Coordinator Kind = iota
	Generator
	Validator
)

// Role is one process of a run.
type Role struct {
	Name    string
	Kind    Kind
	Index   int
	Address Address
}

// ReadFile returns the validated hosts file at path.
func ReadFile(path string) (*File, error) {
	f := new(File)
	if err := configfile.ReadTOML(path, f); err != nil {
		return nil, err
	}
	if f.Coordinator.Host == "" || len(f.Generators) == 0 || len(f.Validators) == 0 {
		return nil, fmt.Errorf("%s: coordinator, generators and validators are all required", path)
	}
	ownerByAddress := make(map[Address]string)
	owners := f.ListRoles()
	for index, address := range f.Relays {
		owners = append(owners, Role{Name: fmt.Sprintf("relay-%d", index), Address: address})
	}
	for _, role := range owners {
		for offset := range PortCount {
			address := Address{role.Address.Host, role.Address.Port + offset}
			if owner, exists := ownerByAddress[address]; exists {
				return nil, fmt.Errorf("%s: %s and %s both use %s; a role takes %d consecutive ports", path, owner, role.Name, address, PortCount)
			}
			ownerByAddress[address] = role.Name
		}
	}
	return f, nil
}

// ListRoles returns every role, the coordinator first.
func (f *File) ListRoles() []Role {
	roles := []Role{{CoordinatorName, Coordinator, 0, f.Coordinator}}
	for index, address := range f.Generators {
		roles = append(roles, Role{fmt.Sprintf("generator-%d", index), Generator, index, address})
	}
	for index, address := range f.Validators {
		roles = append(roles, Role{layout.ValidatorName(index), Validator, index, address})
	}
	return roles
}

// FindRole returns the role with name.
func (f *File) FindRole(name string) (Role, error) {
	for _, role := range f.ListRoles() {
		if role.Name == name {
			return role, nil
		}
	}
	return Role{}, fmt.Errorf("unknown role %q, expected %s, generator-0..%d or validator-0..%d", name, CoordinatorName, len(f.Generators)-1, len(f.Validators)-1)
}

// BuildTopology returns the network as role sees it: a validator's own entry is its listen address.
func (f *File) BuildTopology(role Role) devnet.Topology {
	var addresses []string
	for _, address := range f.Validators {
		if address == role.Address {
			address = address.GetListenAddress()
		}
		addresses = append(addresses, address.ListServiceAddresses(devnet.PortsPerValidator)...)
	}
	externalHost := f.Coordinator
	if role.Kind == Validator && len(f.Relays) > 0 {
		externalHost = f.Relays[role.Index*len(f.Relays)/len(f.Validators)]
	}
	topology := devnet.NewTopology(addresses, externalHost.ListServiceAddresses(SimulatorNodeCount))
	if role.Kind == Validator { // A network change publishes the validator's own mesh address.
		public := devnet.NewTopology(role.Address.ListServiceAddresses(devnet.PortsPerValidator), nil)
		topology.MeshListenAddress, topology.MeshAddresses[role.Index] = topology.MeshAddresses[role.Index], public.MeshAddresses[0]
	}
	return topology
}
