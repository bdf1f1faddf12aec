package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/shirou/gopsutil/v4/cpu"
	"github.com/shirou/gopsutil/v4/disk"
	psnet "github.com/shirou/gopsutil/v4/net"
)

const sampleInterval = 5 * time.Second

// sample has one machine's counters since its start.
type sample struct {
	Machine    string
	UnixSecond int64
	CPU        cpu.TimesStat
	// SentBytes and DiskBusySeconds are indexed by device name.
	SentBytes, DiskBusySeconds map[string]float64
	// Metrics has the sum of each of the node's counters and gauges over its labels.
	Metrics map[string]float64
	// Stages is indexed by "KIND STAGE".
	Stages map[string]histogram
	// EchoMedianSeconds and EchoP99Seconds are those of the worst second since the previous sample.
	EchoMedianSeconds, EchoP99Seconds float64
}

type recordCommand struct {
	Machine     string   `required:"" help:"This machine's name in the tables."`
	MetricsURL  string   `name:"metrics-url" default:"http://127.0.0.1:7403/metrics" help:"The metrics of this machine's node."`
	EchoAddress string   `required:"" help:"The address at which other machines probe this one."`
	EchoPeers   []string `help:"The echo addresses of the cell's other machines."`
}

func (c *recordCommand) Run() error {
	listener, err := net.Listen("tcp", c.EchoAddress)
	if err != nil {
		return err
	}
	go serveEchoes(listener)
	probe := &echoProbe{roundTrips: map[int64][]time.Duration{}}
	for _, address := range c.EchoPeers {
		go probe.probePeer(address)
	}
	for {
		next := time.Now().Truncate(sampleInterval).Add(sampleInterval)
		time.Sleep(time.Until(next))
		current := sample{Machine: c.Machine, UnixSecond: next.Unix(), Metrics: map[string]float64{}, Stages: map[string]histogram{}}
		current.EchoMedianSeconds, current.EchoP99Seconds = probe.takeQuantiles()
		if err := errors.Join(current.readMachine(), current.scrapeNode(c.MetricsURL)); err != nil {
			fmt.Fprintln(os.Stderr, err) // The node may be down on purpose.
			continue
		}
		if err := json.NewEncoder(os.Stdout).Encode(current); err != nil {
			return err
		}
	}
}

func (s *sample) readMachine() error {
	times, timesErr := cpu.Times(false)
	interfaces, interfacesErr := psnet.IOCounters(true)
	devices, devicesErr := disk.IOCounters()
	if err := errors.Join(timesErr, interfacesErr, devicesErr); err != nil {
		return err
	}
	s.CPU, s.SentBytes, s.DiskBusySeconds = times[0], map[string]float64{}, map[string]float64{}
	for _, counters := range interfaces {
		s.SentBytes[counters.Name] = float64(counters.BytesSent)
	}
	for _, counters := range devices {
		s.DiskBusySeconds[counters.Name] = float64(counters.IoTime) / 1e3
	}
	return nil
}

func (s *sample) scrapeNode(url string) error {
	request, err := http.NewRequest(http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	format := expfmt.NewFormat(expfmt.TypeProtoDelim)
	request.Header.Set("Accept", string(format))
	response, err := (&http.Client{Timeout: sampleInterval}).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s returned status %d", url, response.StatusCode)
	}
	decoder := expfmt.NewDecoder(response.Body, format)
	for family := new(dto.MetricFamily); decoder.Decode(family) == nil; family = new(dto.MetricFamily) {
		for _, metric := range family.GetMetric() {
			if family.GetName() == "sunreach_request_stage_seconds" {
				s.Stages[metric.GetLabel()[0].GetValue()+" "+metric.GetLabel()[1].GetValue()] = newHistogram(metric.GetHistogram())
			}
			s.Metrics[family.GetName()] += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
		}
	}
	return nil
}
