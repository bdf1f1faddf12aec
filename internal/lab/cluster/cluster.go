// Package cluster runs a world of real `sunreach node` processes on the
// loopback interface, behind the WAN emulator, and injects faults into it.
package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/tomlfile"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/clients/profile"
	"github.com/sulvane/sunreach/internal/lab/wan"
	"github.com/sulvane/sunreach/internal/operator/provision"
	"github.com/sulvane/sunreach/internal/platform/transport"
	"github.com/sulvane/sunreach/internal/process/node"
	"github.com/sulvane/sunreach/internal/service/archive"
)

// readinessTimeout allows for the restart of a large world on a loaded machine.
const readinessTimeout = 5 * time.Minute

// Region describes one region. Zero counts mean one cell, three replicas, and six shards per cell.
type Region struct {
	Name         string
	CellCount    int
	ReplicaCount int
	ShardCount   int
}

// Tuning adapts a node to a shared machine. Zero keeps a default.
type Tuning struct {
	// CoreCount is the GOMAXPROCS. By default the scheduler and the collector use the whole machine.
	CoreCount                  int
	CommitIntervalMilliseconds float64
}

// Config describes a cluster. Every field has a default.
type Config struct {
	// Directory is the world directory. If it has a world, that world restarts,
	// and Regions, Catalog, FirstPort and EmulateOwnRegion are ignored. The
	// default is a new directory under os.TempDir, which Close removes.
	Directory string
	// Executable is the sunreach binary. The default is the running one.
	Executable string
	// ClusterVersion is that of a new world. The default is format.Latest.
	ClusterVersion format.Version
	// Regions defaults to topology.DefaultRegionNames.
	Regions []Region
	Catalog *catalog.Catalog
	// GetConditions returns the initial conditions between two regions. The
	// default is wan.GetDefaultRoundTrip.
	GetConditions func(first, second string) wan.Conditions
	// EmulateOwnRegion routes traffic inside a region through the emulator too.
	// Cuts between nodes of one region need it; it adds a hop to each Raft message.
	EmulateOwnRegion bool
	// FirstPort is where the search for free ports starts. The default is random.
	FirstPort int
	// CPUs, if not empty, are the cores that all nodes are pinned to (Linux only).
	CPUs []int
	// Environment has additional "NAME=value" entries for the nodes, such as GOMAXPROCS.
	Environment []string
	// DemotionDelaySeconds is each node's demotion_delay_seconds.
	DemotionDelaySeconds int
	// Tunings has the settings of each region's nodes, by the region's name.
	Tunings map[string]Tuning
	// ConfigureNode, if not nil, changes a node's configuration before it is written.
	ConfigureNode func(topology.Node, *node.Config)
	// ConfigureArchive, if not nil, sets the archive of a new world.
	ConfigureArchive func(*archive.Settings) error
	// BootstrapNode replaces the writing of a new world's empty shards, for a restore.
	BootstrapNode func(node.Config) error
	// SkipsHealthCheck makes Start return once the processes run, for a world that cannot become healthy.
	SkipsHealthCheck bool
	// Seed determines jitter, loss and the position of disk corruption.
	Seed uint64
	// OnUnexpectedExit, if not nil, is called when a node exits without a request to.
	OnUnexpectedExit func(topology.NodeID, error)
}

// Cluster is a running local world. It is safe for concurrent use.
type Cluster struct {
	config      Config
	directory   provision.Directory
	isTemporary bool
	ports       portAllocator
	emulator    *wan.Emulator
	profile     *profile.Profile
	admin       *admin.Client
	faultServer *http.Server

	mutex           sync.Mutex
	world           *topology.World
	members         map[topology.NodeID]*member
	unexpectedExits []error
}

// Start initializes or reopens a world, starts its nodes and waits until it is
// healthy. The nodes run until Close, or until this process ends.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	c := &Cluster{config: config, emulator: wan.New(config.Seed), members: map[topology.NodeID]*member{}}
	if err := c.start(ctx); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context) (err error) {
	if c.config.Executable == "" {
		if c.config.Executable, err = os.Executable(); err != nil {
			return err
		}
	}
	if c.isTemporary = c.config.Directory == ""; c.isTemporary {
		if c.config.Directory, err = os.MkdirTemp("", "sunreach-"); err != nil {
			return err
		}
	}
	c.directory = provision.Directory(c.config.Directory)
	if c.world, err = topology.LoadWorld(c.directory.GetWorldPath()); errors.Is(err, fs.ErrNotExist) {
		err = c.initializeWorld()
	} else if err == nil {
		err = c.reopenWorld()
	}
	if err != nil {
		return err
	}
	if c.profile, err = profile.Load(c.directory.GetProfilePath()); err != nil {
		return err
	}
	c.admin = admin.NewClient(c.profile)
	c.setInitialConditions(c.world, 0)
	if err := c.startNewNodes(c.world); err != nil || c.config.SkipsHealthCheck {
		return err
	}
	return c.WaitUntilHealthy(ctx)
}

func (c *Cluster) reopenWorld() error {
	if err := c.ports.reserveNodes(c.world.ListPeers()); err != nil {
		return err
	}
	return errors.Join(c.directory.CompleteNodes(c.world), c.directory.RenewProfile())
}

func (c *Cluster) initializeWorld() (err error) {
	regions := c.config.Regions
	if len(regions) == 0 {
		for _, name := range topology.DefaultRegionNames() {
			regions = append(regions, Region{Name: name})
		}
	}
	c.ports.firstPort = c.config.FirstPort
	var specifications []topology.RegionSpecification
	for _, region := range regions {
		machines, err := c.AllocateMachines(cmp.Or(region.CellCount, 1) * cmp.Or(region.ReplicaCount, topology.DefaultReplicaCount))
		if err != nil {
			return err
		}
		specifications = append(specifications, topology.RegionSpecification{
			Name: region.Name, ReplicaCount: region.ReplicaCount, ShardCount: region.ShardCount, Machines: machines,
		})
	}
	if c.world, err = topology.BuildWorld(specifications); err != nil {
		return err
	}
	c.world.ClusterVersion = cmp.Or(c.config.ClusterVersion, format.Latest)
	options := provision.Options{ConfigureNode: c.configureNode, BootstrapNode: c.config.BootstrapNode}
	if options.BootstrapNode == nil {
		options.BootstrapNode = provision.BootstrapEmpty(c.world, cmp.Or(c.config.Catalog, catalog.GetDefault()))
	}
	if err := c.directory.Initialize(c.world, options); err != nil || c.config.ConfigureArchive == nil {
		return err
	}
	return c.directory.ChangeArchiveSettings(context.Background(), c.config.ConfigureArchive, func(error) {})
}

func (c *Cluster) configureNode(member topology.Node, config *node.Config) {
	config.PeerProxy = transport.Proxy{Address: getProxyAddress(member), IncludeOwnRegion: c.config.EmulateOwnRegion}
	if _, cell := c.world.FindNode(member.ID); cell != nil {
		config.CommitIntervalMilliseconds = c.config.Tunings[c.world.Regions[cell.Region].Name].CommitIntervalMilliseconds
	}
	config.DemotionDelaySeconds = c.config.DemotionDelaySeconds
	if c.config.ConfigureNode != nil {
		c.config.ConfigureNode(member, config)
	}
}

// setInitialConditions sets those of the links of the regions of world from firstRegionIndex on.
func (c *Cluster) setInitialConditions(world *topology.World, firstRegionIndex int) {
	for first := firstRegionIndex; first < len(world.Regions); first++ {
		firstRegion := world.Regions[first]
		for second, secondRegion := range world.Regions[:first] {
			conditions := wan.Conditions{RoundTrip: wan.GetDefaultRoundTrip(secondRegion.Name, firstRegion.Name)}
			if c.config.GetConditions != nil {
				conditions = c.config.GetConditions(secondRegion.Name, firstRegion.Name)
			}
			c.emulator.SetConditions(topology.RegionID(first), topology.RegionID(second), conditions)
		}
	}
}

// startNewNodes starts the nodes of world that the cluster does not have yet.
func (c *Cluster) startNewNodes(world *topology.World) error {
	var added []*member
	for _, cell := range world.Cells {
		for _, description := range cell.ListPeers() {
			if _, err := c.findMember(description.ID); err == nil || c.directory.LacksTopology(description) {
				continue
			}
			newMember, err := c.newMember(description)
			if err != nil {
				return err
			}
			newMember.coreCount = c.config.Tunings[world.Regions[cell.Region].Name].CoreCount
			if err := c.startProxy(newMember, cell.Region); err != nil {
				return err
			}
			c.mutex.Lock()
			c.members[description.ID] = newMember
			c.mutex.Unlock()
			added = append(added, newMember)
		}
	}
	for _, newMember := range added {
		if err := c.Restart(newMember.node.ID); err != nil {
			return err
		}
	}
	return nil
}

// startProxy puts a node behind the emulator. One that a `sunreach topology` command has
// added has no port reserved for that, so its configuration gets a free one at each start.
func (c *Cluster) startProxy(target *member, region topology.RegionID) error {
	if address := getProxyAddress(target.node); target.config.PeerProxy.Address == address {
		_, err := c.emulator.AddNode(target.node, region, address)
		return err
	}
	address, err := c.emulator.AddNode(target.node, region, formatLoopbackAddress(0))
	if err != nil {
		return err
	}
	// target.config has absolute paths, which would keep the directory from being moved.
	path, stored := c.directory.GetConfigPath(target.node.Name), node.NewConfig(0)
	if err := tomlfile.LoadVersioned(path, node.ConfigFormatVersion, &stored); err != nil {
		return err
	}
	stored.PeerProxy = transport.Proxy{Address: address, IncludeOwnRegion: c.config.EmulateOwnRegion}
	target.config.PeerProxy = stored.PeerProxy
	return tomlfile.Save(path, stored, 0o644)
}

// AllocateMachines reserves loopback ports for count nodes.
func (c *Cluster) AllocateMachines(count int) ([]topology.Machine, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.ports.allocateMachines(count)
}

// GetWorld returns the current topology.
func (c *Cluster) GetWorld() *topology.World {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.world
}

// GetDirectory returns the world directory. Each node's directory has its log, node.log.
func (c *Cluster) GetDirectory() provision.Directory { return c.directory }

// GetProfile returns the operator's client profile.
func (c *Cluster) GetProfile() *profile.Profile { return c.profile }

// GetAdmin returns an administrative client, which Close closes.
func (c *Cluster) GetAdmin() *admin.Client { return c.admin }

// GetEmulator returns the emulator, for cuts and link conditions.
func (c *Cluster) GetEmulator() *wan.Emulator { return c.emulator }

// GetUnexpectedExits returns an error for each exit that the cluster did not
// request, with the end of the node's log, or nil.
func (c *Cluster) GetUnexpectedExits() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return errors.Join(c.unexpectedExits...)
}

// WaitUntilHealthy waits until all nodes run, every replica has caught up and
// every link is up. It fails at once if a node has exited unexpectedly.
func (c *Cluster) WaitUntilHealthy(ctx context.Context) error {
	ctx, cancelTimeout := context.WithTimeout(ctx, readinessTimeout)
	defer cancelTimeout()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	err := admin.PollUntil(ctx, func() error {
		for _, current := range c.listMembers() {
			if err := current.getUnexpectedExit(); err != nil {
				cancel(err)
			}
		}
		return c.admin.GetStatus(ctx, c.GetWorld()).CheckHealth()
	})
	if err != nil {
		return fmt.Errorf("wait for a healthy world: %w", err)
	}
	return nil
}

// Close kills the nodes, which loses no acknowledged write, and releases the ports.
func (c *Cluster) Close() error {
	if c.faultServer != nil {
		_ = c.faultServer.Close()
	}
	var stops sync.WaitGroup
	for _, current := range c.listMembers() {
		stops.Go(current.close)
	}
	stops.Wait()
	if c.admin != nil {
		c.admin.Close()
	}
	c.emulator.Close()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.ports.close()
	if c.isTemporary {
		return os.RemoveAll(c.config.Directory)
	}
	return nil
}
