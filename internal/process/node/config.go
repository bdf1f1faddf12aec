package node

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"

	"github.com/sulvane/sunreach/internal/base/durable"
	"github.com/sulvane/sunreach/internal/base/tomlfile"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/platform/credentials"
	"github.com/sulvane/sunreach/internal/platform/transport"
	"github.com/sulvane/sunreach/internal/service/tracing"
)

const (
	// ConfigFormatVersion is the format_version of node.toml.
	ConfigFormatVersion = 1
	// TokenKeysFileName is the default of AuthConfig.TokenKeysFile.
	TokenKeysFileName = "token-keys.toml"

	maxSlowRequestThresholdMilliseconds = 3_600_000
)

const maxDemotionDelaySeconds = 24 * 60 * 60

// Config is the content of node.toml. Paths in the file are relative to its
// directory, so that a node's directory can be copied to another machine.
type Config struct {
	// Path is that of the file. A running node rereads LogLevel and SlowRequestThresholdMilliseconds from it.
	Path          string          `toml:"-"`
	FormatVersion int             `toml:"format_version"`
	NodeID        topology.NodeID `toml:"node_id"`
	// DataDirectory holds the Raft log and the checkpoints. A node that loses
	// it rebuilds it from its cell.
	DataDirectory string `toml:"data_directory"`
	// WorldFile is the topology. The node rewrites it when it learns a higher version.
	WorldFile string     `toml:"world_file"`
	LogLevel  slog.Level `toml:"log_level"`
	// SlowRequestThresholdMilliseconds is the duration above which a request is logged. Zero means tracing.DefaultThreshold.
	SlowRequestThresholdMilliseconds int `toml:"slow_request_threshold_ms,omitempty"`
	// CommitIntervalMilliseconds fixes the time between commit rounds, which by
	// default adapts between 5 and 20 ms. A shorter one lowers latency and a longer
	// one saves CPU and packets. Set it, to a divisor of 100 and alike in a cell,
	// only if one of those matters alone. See journal/commit-interval.md.
	CommitIntervalMilliseconds float64 `toml:"commit_interval_ms,omitempty"`
	// DemotionDelaySeconds is replication.Tuning.DemotionDelay. journal/demotion.md has the trade-off.
	DemotionDelaySeconds int               `toml:"demotion_delay_seconds,omitempty"`
	Listen               ListenConfig      `toml:"listen"`
	TLS                  credentials.Files `toml:"tls"`
	Auth                 AuthConfig        `toml:"auth"`
	// UsesHostCongestionControl keeps the host's TCP algorithm between regions, instead of BBR. Under
	// loss that takes parallel connections and is slower. Set it only if the network's operator forbids
	// BBR. See journal/lossy-links.md.
	UsesHostCongestionControl bool `toml:"use_host_congestion_control,omitempty"`
	// PeerProxy, if it has an address, carries connections to other nodes.
	PeerProxy transport.Proxy `toml:"peer_proxy,omitempty"`
	Tracing   TracingConfig   `toml:"tracing,omitempty"`
}

// TracingConfig configures the export of spans.
type TracingConfig struct {
	// OTLPEndpoint is the URL of an OTLP/HTTP collector, which then gets slow and caller-sampled requests
	// as traces. It is off by default, because a node needs no other service. See journal/tracing.md.
	OTLPEndpoint string `toml:"otlp_endpoint,omitempty"`
}

// AuthConfig configures the authentication of clients.
type AuthConfig struct {
	// TokenKeysFile has the keys whose tokens are accepted. The node rereads it.
	TokenKeysFile string `toml:"token_keys_file"`
	// PlayerRequestsPerSecond limits each player's tokens. Zero means the server's default.
	PlayerRequestsPerSecond int `toml:"player_requests_per_second,omitempty"`
}

// ListenConfig has the addresses to bind. An empty peer, gRPC or HTTP address
// means the one that the topology advertises.
type ListenConfig struct {
	PeerAddress string `toml:"peer_address,omitempty"`
	GRPCAddress string `toml:"grpc_address,omitempty"`
	HTTPAddress string `toml:"http_address,omitempty"`
	// MonitoringAddress serves metrics, health checks and pprof without
	// authentication. Empty disables it.
	MonitoringAddress string `toml:"monitoring_address,omitempty"`
}

// NewConfig returns the default configuration of the node with the given ID.
func NewConfig(id topology.NodeID) Config {
	return Config{
		FormatVersion: ConfigFormatVersion, NodeID: id, DataDirectory: "data", WorldFile: "world.toml",
		TLS: credentials.NewFiles("tls"), Auth: AuthConfig{TokenKeysFile: TokenKeysFileName},
	}
}

// LoadConfig reads and validates the file at path, and resolves its relative paths.
func LoadConfig(path string) (Config, error) {
	config := NewConfig(0)
	config.Path = path
	if err := tomlfile.LoadVersioned(path, ConfigFormatVersion, &config); err != nil {
		return Config{}, err
	}
	if err := config.validate(); err != nil {
		return Config{}, fmt.Errorf("%s: %w", path, err)
	}
	for _, field := range append(config.TLS.ListPaths(), &config.DataDirectory, &config.WorldFile, &config.Auth.TokenKeysFile) {
		if err := durable.CheckLocalPath("path", *field); err != nil {
			return Config{}, fmt.Errorf("%s: %w", path, err)
		}
		if !filepath.IsAbs(*field) {
			*field = filepath.Join(filepath.Dir(path), *field)
		}
	}
	return config, nil
}

func (c *Config) validate() error {
	if c.NodeID == 0 {
		return errors.New("node_id is missing or zero")
	}
	if c.DataDirectory == "" || c.WorldFile == "" {
		return fmt.Errorf("data_directory=%q and world_file=%q must not be empty", c.DataDirectory, c.WorldFile)
	}
	if interval := c.CommitIntervalMilliseconds; interval != 0 && !(interval >= 1 && interval <= 50) {
		return fmt.Errorf("commit_interval_ms=%v must be from 1 to 50, or 0 for an adaptive interval", interval)
	}
	if delay := c.DemotionDelaySeconds; delay < 0 || delay > maxDemotionDelaySeconds {
		return fmt.Errorf("demotion_delay_seconds=%d must be from 1 to %d, or 0 for the default", delay, maxDemotionDelaySeconds)
	}
	if threshold := c.SlowRequestThresholdMilliseconds; threshold < 0 || threshold > maxSlowRequestThresholdMilliseconds {
		return fmt.Errorf("slow_request_threshold_ms=%d must be from 1 to %d, or 0 for the default", threshold, maxSlowRequestThresholdMilliseconds)
	}
	if err := tracing.ValidateEndpoint("tracing.otlp_endpoint", c.Tracing.OTLPEndpoint); err != nil {
		return err
	}
	if c.Auth.PlayerRequestsPerSecond < 0 {
		return fmt.Errorf("auth.player_requests_per_second=%d must not be negative", c.Auth.PlayerRequestsPerSecond)
	}
	for _, entry := range []struct{ field, address string }{
		{"listen.peer_address", c.Listen.PeerAddress},
		{"listen.grpc_address", c.Listen.GRPCAddress},
		{"listen.http_address", c.Listen.HTTPAddress},
		{"listen.monitoring_address", c.Listen.MonitoringAddress},
		{"peer_proxy.address", c.PeerProxy.Address},
	} {
		if entry.address == "" {
			continue
		}
		if err := topology.ValidateAddress(entry.field, entry.address); err != nil {
			return err
		}
	}
	return nil
}

// LoadWorld reads the topology file and checks that it contains this node.
func (c *Config) LoadWorld() (*topology.World, error) {
	world, err := topology.LoadWorld(c.WorldFile)
	if err != nil {
		return nil, err
	}
	if self, _ := world.FindNode(c.NodeID); self == nil {
		return nil, fmt.Errorf("node_id=%d is not in version %d of %s", c.NodeID, world.Version, c.WorldFile)
	}
	return world, nil
}

// ResolveListenAddresses returns Listen with the advertised addresses filled
// in. The world must contain this node.
func (c *Config) ResolveListenAddresses(world *topology.World) ListenConfig {
	self, _ := world.FindNode(c.NodeID)
	return ListenConfig{
		PeerAddress:       cmp.Or(c.Listen.PeerAddress, self.PeerAddress),
		GRPCAddress:       cmp.Or(c.Listen.GRPCAddress, self.GRPCAddress),
		HTTPAddress:       cmp.Or(c.Listen.HTTPAddress, self.HTTPAddress),
		MonitoringAddress: c.Listen.MonitoringAddress,
	}
}
