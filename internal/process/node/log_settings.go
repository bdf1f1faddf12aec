package node

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/process/version"
	"github.com/sulvane/sunreach/internal/service/tracing"
)

const (
	configPollInterval = time.Second
	// spanFlushTimeout is how long a collector can delay the node's exit.
	spanFlushTimeout = time.Second
)

// logSettings are the keys of node.toml that a running node rereads.
type logSettings struct {
	level                slog.Level
	slowRequestThreshold time.Duration
}

func (c *Config) getLogSettings() logSettings {
	return logSettings{c.LogLevel, cmp.Or(time.Duration(c.SlowRequestThresholdMilliseconds)*time.Millisecond, tracing.DefaultThreshold)}
}

// startTracing sets n.tracer, and keeps its threshold and level as the configuration file has them.
func (n *Node) startTracing(level *slog.LevelVar) (stop func(), err error) {
	n.tracer, err = tracing.Start(tracing.Config{
		Node: n.config.NodeID, GetLayout: func() topology.Layout { return n.GetWorld().Regions }, Logger: n.logger, GetTime: n.loop.time.getMonotonicTime,
		Endpoint: n.config.Tracing.OTLPEndpoint, Version: version.Get(),
	})
	if err != nil {
		return nil, err
	}
	current, lastFailure := n.config.getLogSettings(), ""
	applySettings := func() {
		level.Set(current.level)
		n.tracer.SetThreshold(current.slowRequestThreshold)
	}
	applySettings()
	stopPolling := startPolling(configPollInterval, func(context.Context) {
		config, err := LoadConfig(n.config.Path)
		if err != nil {
			if err.Error() != lastFailure {
				n.logger.Error("keeping the log settings, because the configuration file is invalid", "error", err)
			}
			lastFailure = err.Error()
			return
		}
		if lastFailure = ""; config.getLogSettings() != current {
			current = config.getLogSettings()
			applySettings()
			n.logger.Warn("log settings changed", "log_level", current.level, "slow_request_threshold_ms", current.slowRequestThreshold.Milliseconds())
		}
	})
	return func() {
		stopPolling()
		ctx, cancel := context.WithTimeout(context.Background(), spanFlushTimeout)
		defer cancel()
		n.tracer.Close(ctx)
	}, nil
}
