// Package provision writes a world directory: one self-contained directory per
// node, and a client profile.
//
//	world.toml            the topology as of the last command run on this directory
//	published-version     the latest version of the topology that a node is known to have accepted
//	client.toml           the operator's client profile
//	authority/            the certificate authority, the token keys, the revocations and the archive's settings
//	nodes/NAME/node.toml  with the node's topology, credentials and data directory
package provision

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/durable"
	"github.com/sulvane/sunreach/internal/base/tomlfile"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/profile"
	"github.com/sulvane/sunreach/internal/platform/credentials"
	"github.com/sulvane/sunreach/internal/platform/transport"
	"github.com/sulvane/sunreach/internal/process/node"
	"github.com/sulvane/sunreach/internal/service/auth"
)

const (
	maxConcurrentNodeCount = 8
	// maxSeedCellCount lets a client reach its region while one cell is down.
	maxSeedCellCount = 2
)

// Directory is the path of a world directory.
type Directory string

// GetWorldPath returns the path of the topology file.
func (d Directory) GetWorldPath() string { return filepath.Join(string(d), "world.toml") }

// GetProfilePath returns the path of the operator's client profile.
func (d Directory) GetProfilePath() string { return filepath.Join(string(d), "client.toml") }

// GetNodePath returns the directory of the node with the given name.
func (d Directory) GetNodePath(name string) string { return filepath.Join(string(d), "nodes", name) }

// GetConfigPath returns the path of a node's configuration file.
func (d Directory) GetConfigPath(name string) string {
	return filepath.Join(d.GetNodePath(name), "node.toml")
}

// Options adapt the nodes' directories.
type Options struct {
	// ConfigureNode, if not nil, changes a node's configuration before it is written.
	ConfigureNode func(topology.Node, *node.Config)
	// BootstrapNode writes a node's initial data directory. If it is nil, the
	// node starts empty and copies its shards from their replicas.
	BootstrapNode func(node.Config) error
	// StartTimeout is how long a move waits for the nodes of a cell without shards. The default is one minute.
	StartTimeout time.Duration
	// Replacement is what the command will ask for, if anything. OpenEditor may complete its interrupted run.
	Replacement Replacement
}

// Initialize creates the directory, which must be absent or empty. On an error it is unchanged.
func (d Directory) Initialize(world *topology.World, options Options) error {
	if err := world.Validate(); err != nil {
		return err
	}
	if err := d.CheckEmpty(); err != nil {
		return err
	}
	if err := durable.CreateDirectory(string(d)); err != nil {
		return err
	}
	if err := d.writeWorld(world, options); err != nil {
		entries, _ := os.ReadDir(string(d))
		for _, entry := range entries {
			err = errors.Join(err, os.RemoveAll(filepath.Join(string(d), entry.Name())))
		}
		return err
	}
	return nil
}

// CheckEmpty returns an error unless the directory is absent or empty.
func (d Directory) CheckEmpty() error {
	entries, err := os.ReadDir(string(d))
	if len(entries) > 0 {
		return fmt.Errorf("directory %q is not empty; a new world needs an empty directory", d)
	} else if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (d Directory) writeWorld(world *topology.World, options Options) error {
	authority, err := credentials.CreateAuthority(d.getAuthorityPath())
	if err != nil {
		return err
	}
	ring := &auth.KeyRing{}
	if err := errors.Join(rotateKey(ring, auth.IsAsymmetricKeySupported(world.GetClusterVersion())), ring.Save(d.getKeyRingPath())); err != nil {
		return err
	}
	if err := d.writeNodes(world, options); err != nil {
		return err
	}
	clientProfile := &profile.Profile{AuthorityCertificate: string(authority.GetCertificatePEM())}
	if err := d.issueProfileTokens(clientProfile, true); err != nil {
		return err
	}
	return d.saveWorld(world, clientProfile)
}

// updateWorld records a new version of the topology, and its addresses in the profile.
func (d Directory) updateWorld(world *topology.World, extraAddresses ...string) error {
	clientProfile, err := profile.Load(d.GetProfilePath())
	if err != nil {
		return err
	}
	return d.saveWorld(world, clientProfile, extraAddresses...)
}

// saveWorld writes the topology file last, so its presence marks a complete directory.
func (d Directory) saveWorld(world *topology.World, clientProfile *profile.Profile, extraAddresses ...string) error {
	clientProfile.Addresses = listSeedAddresses(world)
	for _, address := range extraAddresses {
		if !slices.Contains(clientProfile.Addresses, address) {
			clientProfile.Addresses = append(clientProfile.Addresses, address)
		}
	}
	if err := clientProfile.Save(d.GetProfilePath()); err != nil {
		return err
	}
	return topology.SaveWorld(d.GetWorldPath(), world)
}

// listSeedAddresses returns the addresses of each region's first cells. A client
// dials all of a profile's addresses at once, and learns the other nodes from one.
func listSeedAddresses(world *topology.World) (addresses []string) {
	var cellCounts [topology.MaxRegionCount]int
	for _, cell := range world.Cells {
		if cellCounts[cell.Region]++; cellCounts[cell.Region] > maxSeedCellCount {
			continue
		}
		for _, member := range cell.ListPeers() {
			addresses = append(addresses, member.GRPCAddress)
		}
	}
	return addresses
}

// writeNodes writes the directories of a new world's nodes.
func (d Directory) writeNodes(world *topology.World, options Options) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentNodeCount)
	for _, member := range world.ListNodes() {
		group.Go(func() error {
			if err := d.writeNode(world, member, options); err != nil {
				return fmt.Errorf("node %s: %w", member.Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (d Directory) writeNode(world *topology.World, member topology.Node, options Options) error {
	config, err := d.writeNodeIdentity(member, options)
	if err != nil {
		return err
	}
	if err := topology.SaveWorld(config.WorldFile, world); err != nil || options.BootstrapNode == nil {
		return err
	}
	return options.BootstrapNode(config)
}

// writeNodeIdentity writes a node's configuration and credentials. The node cannot start without its topology file.
func (d Directory) writeNodeIdentity(member topology.Node, options Options) (node.Config, error) {
	if err := durable.CreateDirectory(d.GetNodePath(member.Name)); err != nil {
		return node.Config{}, err
	}
	config := node.NewConfig(member.ID)
	config.Listen.MonitoringAddress = net.JoinHostPort("127.0.0.1", strconv.Itoa(member.GetFirstPort()+topology.PortsPerNode-1))
	if options.ConfigureNode != nil {
		options.ConfigureNode(member, &config)
	}
	if err := tomlfile.Save(d.GetConfigPath(member.Name), config, 0o644); err != nil {
		return node.Config{}, err
	}
	config, err := node.LoadConfig(d.GetConfigPath(member.Name))
	if err != nil {
		return node.Config{}, err
	}
	return config, errors.Join(d.writeCredentials(member, config), d.copyArchiveSettings(config), d.copyRevocations(member))
}

// CompleteNodes adds recorded, the directory's topology, to each node's directory that lacks a topology file, as
// after a killed command. It skips a directory that was moved to its machine, and those that Editor.AddRegion must give their data first.
func (d Directory) CompleteNodes(recorded *topology.World) error {
	genesis, err := d.loadGenesisWorld(recorded)
	if err != nil {
		return err
	}
	genesisNodes := listGenesisNodes(genesis)
	for _, member := range recorded.ListNodes() {
		if d.LacksTopology(member) && !slices.Contains(genesisNodes, member) {
			if err := topology.SaveWorld(d.getNodeWorldPath(member), recorded); err != nil {
				return fmt.Errorf("node %s: %w", member.Name, err)
			}
		}
	}
	return nil
}

func (d Directory) getNodeWorldPath(member topology.Node) string {
	return filepath.Join(d.GetNodePath(member.Name), node.NewConfig(member.ID).WorldFile)
}

// LacksTopology reports whether the directory of member is here and incomplete, so that the node cannot start.
func (d Directory) LacksTopology(member topology.Node) bool {
	return isAbsent(d.getNodeWorldPath(member)) && !isAbsent(d.GetConfigPath(member.Name))
}

func isAbsent(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}

func (d Directory) writeCredentials(member topology.Node, config node.Config) error {
	authority, err := credentials.LoadAuthority(d.getAuthorityPath())
	if err != nil {
		return err
	}
	ring, err := auth.LoadKeyRing(d.getKeyRingPath())
	if err != nil {
		return err
	}
	// Loopback names let a tool on the node's own machine, or behind a tunnel, verify it.
	hosts := []string{"localhost", "127.0.0.1", "::1", member.GetHost()}
	if err := authority.IssueNodeFiles(config.TLS, transport.GetCertificateName(member.ID), hosts); err != nil {
		return err
	}
	return ring.OmitPrivateKeys().Save(config.Auth.TokenKeysFile)
}

// BootstrapEmpty returns the Options.BootstrapNode of a world without players.
func BootstrapEmpty(world *topology.World, assets *catalog.Catalog) func(node.Config) error {
	return func(config node.Config) error { return node.Bootstrap(config, world, assets) }
}
