package main

import (
	"context"
	"fmt"
	"net"
	"net/url"
	"os"
	"sync"

	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/playground"
	"github.com/sulvane/sunreach/internal/operator/console"
)

type consoleCommand struct {
	connectionFlags
	Port uint16 `default:"7399" help:"Loopback port to listen on; 0 picks a free one."`
}

func (c *consoleCommand) Run(ctx context.Context) error {
	loaded, err := c.loadProfile()
	if err != nil {
		return err
	}
	listener, err := listenOnLoopback(c.Port)
	if err != nil {
		return fmt.Errorf("%w; choose another --port", err)
	}
	fmt.Fprintf(standardOutput, "Console: %s\nCtrl-C stops it.\n", formatConsoleURL(listener, loaded.Token))
	return console.Serve(ctx, listener, console.Config{Profile: loaded})
}

// listenOnLoopback is the only way that the console listens, because it has no TLS.
func listenOnLoopback(port uint16) (net.Listener, error) {
	return net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: int(port)})
}

// formatConsoleURL puts token in the fragment, which a browser never sends.
func formatConsoleURL(listener net.Listener, token string) string {
	return fmt.Sprintf("http://%s/#token=%s", listener.Addr(), url.QueryEscape(token))
}

// startDevelopmentConsole serves the console of a development world until stop is called.
// It listens just below firstNodePort, or on any port if that one is in use.
func startDevelopmentConsole(ctx context.Context, running *cluster.Cluster, firstNodePort int) (consoleURL string, stop func(), err error) {
	controls, err := playground.Start(ctx, running)
	if err != nil {
		return "", nil, err
	}
	listener, err := listenOnLoopback(uint16(max(firstNodePort-1, 0)))
	if err != nil {
		listener, err = listenOnLoopback(0)
	}
	if err != nil {
		controls.Close()
		return "", nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		defer controls.Close()
		if err := console.Serve(ctx, listener, console.Config{Profile: running.GetProfile(), Development: controls}); err != nil {
			fmt.Fprintln(os.Stderr, "The console has stopped:", err)
		}
	})
	return formatConsoleURL(listener, running.GetProfile().Token), func() {
		cancel()
		group.Wait()
	}, nil
}
