//go:build linux

// Command router joins network namespaces through TUN devices, and delays, drops and
// rate-limits the packets between them. The kernel's own TCP runs at both ends.
//
// Namespace PREFIX-i has the addresses 10.99.i.1 to 10.99.i.9. Namespace 0 is for clients,
// and its packets pass unchanged. SIGUSR1 cuts or heals all other links, and SIGUSR2
// starts or stops the loss. SIGTERM deletes the namespaces.
package main

import (
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

var (
	prefix      = flag.String("prefix", "lossy", "prefix of the namespaces' names")
	regionCount = flag.Int("regions", 2, "number of namespaces besides that of the clients")
	roundTrip   = flag.Duration("round-trip", 250*time.Millisecond, "round trip of a link")
	jitter      = flag.Duration("jitter", 0, "maximum random addition to the round trip; it does not reorder packets")
	lossPercent = flag.Float64("loss", 1, "percentage of packets lost in each direction")
	megabits    = flag.Float64("mbit", 100, "bandwidth of each direction, in Mbit/s")
	maxQueueing = flag.Duration("queue", 100*time.Millisecond, "capacity of the queue in front of a link")

	isCut, isLossy atomic.Bool
)

func requireNoError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func runIP(format string, arguments ...any) {
	command := exec.Command("ip", strings.Fields(fmt.Sprintf(format, arguments...))...)
	command.Stderr = os.Stderr
	requireNoError(command.Run())
}

// createNamespace returns the device of a new namespace.
func createNamespace(index int) *os.File {
	name := fmt.Sprintf("%s-%d", *prefix, index)
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK, 0)
	requireNoError(err)
	request, err := unix.NewIfreq(name)
	requireNoError(err)
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	requireNoError(unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request))
	runIP("netns add %s", name)
	runIP("link set %s netns %[1]s", name)
	for host := 1; host <= 9; host++ {
		runIP("-n %s address add 10.99.%d.%d/16 dev %[1]s", name, index, host)
	}
	runIP("-n %s link set %[1]s up txqueuelen 10000", name)
	runIP("-n %s link set lo up", name)
	// A namespace's default must be in the host's tcp_allowed_congestion_control, as Reno always is.
	runIP("netns exec %s sysctl -q -w net.ipv4.tcp_congestion_control=reno net.ipv4.tcp_no_metrics_save=1", name)
	return os.NewFile(uintptr(descriptor), name)
}

type packet struct {
	data      []byte
	arrivesAt time.Time
}

// link is one direction between two namespaces.
type link struct {
	packets   chan packet
	busyUntil time.Time
}

func (l *link) deliverPackets(destination *os.File) {
	for next := range l.packets {
		if time.Sleep(time.Until(next.arrivesAt)); !isCut.Load() {
			_, _ = destination.Write(next.data) // An error is packet loss.
		}
	}
}

func (l *link) sendPacket(data []byte) {
	now := time.Now()
	if isCut.Load() || isLossy.Load() && rand.Float64()*100 < *lossPercent || l.busyUntil.Sub(now) > *maxQueueing {
		return
	}
	l.busyUntil = now.Add(max(0, l.busyUntil.Sub(now)) + time.Duration(float64(len(data))*8e3 / *megabits))
	l.packets <- packet{data, l.busyUntil.Add((*roundTrip + rand.N(*jitter+1)) / 2)}
}

func routePackets(devices []*os.File, source int) {
	links := make([]link, len(devices))
	for index := range links {
		links[index].packets = make(chan packet, 1<<16)
		go links[index].deliverPackets(devices[index])
	}
	for {
		data := make([]byte, 1500)
		length, err := devices[source].Read(data)
		if err != nil { // The namespace has been deleted.
			return
		}
		switch isIPv4, destination := data[0]>>4 == 4, int(data[18]); {
		case !isIPv4 || destination >= len(devices):
		case source == 0 || destination == 0:
			_, _ = devices[destination].Write(data[:length])
		default:
			links[destination].sendPacket(data[:length])
		}
	}
}

func main() {
	flag.Parse()
	signals := make(chan os.Signal, 4)
	signal.Notify(signals, syscall.SIGUSR1, syscall.SIGUSR2, syscall.SIGTERM, syscall.SIGINT)
	devices := make([]*os.File, *regionCount+1)
	for index := range devices {
		devices[index] = createNamespace(index)
		defer runIP("netns delete %s", devices[index].Name())
	}
	for index := range devices {
		go routePackets(devices, index)
	}
	fmt.Println("ready")
	for received := range signals {
		switch received {
		case syscall.SIGUSR1:
			isCut.Store(!isCut.Load())
		case syscall.SIGUSR2:
			isLossy.Store(!isLossy.Load())
		default:
			return
		}
	}
}
