//go:build linux

// Command tcp-heal measures how soon the transport works again after a silent
// cut, on the kernel's own TCP, whose backoff the WAN emulator does not have.
// It needs a network namespace of its own:
//
//	go build ./experiments/tcp-heal && sudo unshare --net ./tcp-heal
//
// Both nodes listen on localHost and dial reflectedHost. A TUN device returns each
// packet after half a round trip, with its two addresses exchanged.
package main

import (
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/platform/credentials"
	"github.com/sulvane/sunreach/internal/platform/transport"
)

const (
	deviceName    = "heal0"
	localHost     = "192.0.2.1"
	reflectedHost = "192.0.2.2"
)

var (
	roundTrip   = flag.Duration("round-trip", 250*time.Millisecond, "round trip of the link")
	cutDuration = flag.Duration("cut", 8*time.Second, "shortest cut; each lasts up to 1.5 s longer")
	cutCount    = flag.Int("count", 10, "number of cuts")
	isCut       atomic.Bool
)

func requireNoError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func openDevice() *os.File {
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK, 0)
	requireNoError(err)
	request, err := unix.NewIfreq(deviceName)
	requireNoError(err)
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	requireNoError(unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request))
	requireNoError(exec.Command("ip", "address", "add", localHost+"/24", "dev", deviceName).Run())
	requireNoError(exec.Command("ip", "link", "set", deviceName, "up").Run())
	return os.NewFile(uintptr(descriptor), deviceName)
}

func reflectPackets(device *os.File) {
	type packet struct {
		data      []byte
		arrivesAt time.Time
	}
	packets := make(chan packet, 1<<16)
	go func() {
		for next := range packets {
			if time.Sleep(time.Until(next.arrivesAt)); !isCut.Load() {
				_, _ = device.Write(next.data) // An error is packet loss.
			}
		}
	}()
	for {
		data := make([]byte, 2048)
		length, err := device.Read(data)
		requireNoError(err)
		if isIPv4 := data[0]>>4 == 4; isIPv4 && !isCut.Load() {
			// The exchange leaves both checksums valid.
			source, destination := (*[4]byte)(data[12:]), (*[4]byte)(data[16:])
			*source, *destination = *destination, *source
			packets <- packet{data[:length], time.Now().Add(*roundTrip / 2)}
		}
	}
}

// endpoint returns the frames of node 1 to it. A frame has its send time.
type endpoint struct {
	transport atomic.Pointer[transport.Transport]
	// Both are Unix times in nanoseconds.
	answeredSentAt, restoredAt atomic.Int64
}

func (e *endpoint) OnFrame(from topology.NodeID, class transport.Class, frame []byte) {
	if from == 1 {
		e.transport.Load().Send(from, class, frame)
	} else {
		e.answeredSentAt.Store(int64(binary.LittleEndian.Uint64(frame)))
	}
}

func (e *endpoint) OnConnectionReset(topology.NodeID) {}

func (e *endpoint) OnPathRestored(topology.NodeID, transport.Class) {
	e.restoredAt.Store(time.Now().UnixNano())
}

func startEndpoints(directory string) (first *endpoint) {
	authority, err := credentials.CreateAuthority(directory)
	requireNoError(err)
	world := &topology.World{Epoch: 1}
	for index := range 2 {
		node := topology.Node{ID: topology.NodeID(index + 1), PeerAddress: fmt.Sprintf("%s:%d", reflectedHost, 7400+index)}
		world.Cells = append(world.Cells, topology.Cell{Region: topology.RegionID(index), Nodes: []topology.Node{node}})
	}
	var endpoints [2]endpoint
	for index, node := range world.ListNodes() {
		name := transport.GetCertificateName(node.ID)
		nodeDirectory, err := os.MkdirTemp(directory, "node")
		requireNoError(err)
		files := credentials.NewFiles(nodeDirectory)
		requireNoError(authority.IssueNodeFiles(files, name, nil))
		config := transport.Config{Node: node.ID, World: world, Handler: &endpoints[index], Logger: slog.New(slog.DiscardHandler)}
		config.TLS, err = files.LoadPeerConfig(name)
		requireNoError(err)
		config.Listener, err = net.Listen("tcp", fmt.Sprintf("%s:%d", localHost, 7400+index))
		requireNoError(err)
		endpoints[index].transport.Store(transport.New(config))
	}
	return &endpoints[0]
}

func main() {
	flag.Parse()
	go reflectPackets(openDevice())
	directory, err := os.MkdirTemp("", "tcp-heal")
	requireNoError(err)
	defer os.RemoveAll(directory)
	first := startEndpoints(directory)
	go func() {
		for now := range time.Tick(20 * time.Millisecond) {
			first.transport.Load().Send(2, transport.ClassLive, binary.LittleEndian.AppendUint64(nil, uint64(now.UnixNano())))
		}
	}()
	for range *cutCount {
		time.Sleep(2 * time.Second)
		isCut.Store(true)
		time.Sleep(*cutDuration + rand.N(1500*time.Millisecond))
		isCut.Store(false)
		healedAt := time.Now()
		for first.answeredSentAt.Load() < healedAt.UnixNano() {
			time.Sleep(time.Millisecond)
		}
		fmt.Printf("path reported after %v, first answer after %v\n",
			max(0, time.Unix(0, first.restoredAt.Load()).Sub(healedAt)).Round(time.Millisecond), time.Since(healedAt).Round(time.Millisecond))
	}
}
