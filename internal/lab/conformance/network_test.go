package conformance

import (
	"bytes"
	"io"
	"net"
	"slices"
	"sync"
	"testing"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// faultyNetwork has a TCP proxy for each client port of one region's nodes.
type faultyNetwork struct {
	nodes []topology.Node
	// proxyAddresses is keyed by a node's own address.
	proxyAddresses map[string]string
	listeners      []net.Listener

	mutex             sync.Mutex
	connections       []*proxiedConnection
	dropsResponses    bool
	silentNodeName    string
	isClosed          bool
	responseSizeBytes int
}

type proxiedConnection struct {
	nodeName     string
	client       net.Conn
	requestBytes []byte
	// isSilent is permanent, because a byte stream cannot continue after a gap.
	isSilent bool
}

func startNetwork(t *testing.T, nodes []topology.Node) *faultyNetwork {
	network := &faultyNetwork{nodes: nodes, proxyAddresses: map[string]string{}}
	t.Cleanup(network.refuseConnections)
	for _, node := range nodes {
		for _, address := range []string{node.GRPCAddress, node.HTTPAddress} {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			requireNoError(t, err)
			network.listeners, network.proxyAddresses[address] = append(network.listeners, listener), listener.Addr().String()
			go func() {
				for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
					go network.forwardConnection(client, node.Name, address)
				}
			}()
		}
	}
	return network
}

type writerFunc func([]byte) (int, error)

func (w writerFunc) Write(data []byte) (int, error) { return w(data) }

func (n *faultyNetwork) forwardConnection(client net.Conn, nodeName, address string) {
	defer client.Close()
	node, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer node.Close()
	n.mutex.Lock()
	connection, isClosed := &proxiedConnection{nodeName: nodeName, client: client, isSilent: n.dropsResponses || nodeName == n.silentNodeName}, n.isClosed
	n.connections = append(n.connections, connection)
	n.mutex.Unlock()
	if isClosed {
		return
	}
	go func() {
		defer node.Close()
		_, _ = io.Copy(io.MultiWriter(node, writerFunc(func(data []byte) (int, error) {
			n.mutex.Lock()
			defer n.mutex.Unlock()
			connection.requestBytes = append(connection.requestBytes, data...)
			return len(data), nil
		})), client)
	}()
	_, _ = io.Copy(writerFunc(func(data []byte) (int, error) {
		n.mutex.Lock()
		isSilent := connection.isSilent
		n.responseSizeBytes += len(data)
		n.mutex.Unlock()
		if isSilent {
			return len(data), nil
		}
		return client.Write(data)
	}), node)
}

func (n *faultyNetwork) listEndpoints() (endpoints []string) {
	for _, node := range n.nodes {
		endpoints = append(endpoints, "http://"+n.proxyAddresses[node.HTTPAddress])
	}
	return endpoints
}

// countRequests returns how often text has been sent to a node. JSON and protobuf both carry ASCII as it is.
func (n *faultyNetwork) countRequests(text string) (count int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, connection := range n.connections {
		count += bytes.Count(connection.requestBytes, []byte(text))
	}
	return count
}

// getResponseSize returns how many bytes the nodes have sent.
func (n *faultyNetwork) getResponseSize() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.responseSizeBytes
}

// listReceivers returns the names of the nodes to which text has been sent.
func (n *faultyNetwork) listReceivers(text string) (nodeNames []string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, connection := range n.connections {
		if bytes.Contains(connection.requestBytes, []byte(text)) && !slices.Contains(nodeNames, connection.nodeName) {
			nodeNames = append(nodeNames, connection.nodeName)
		}
	}
	return nodeNames
}

// silenceNode permanently discards what one node sends.
func (n *faultyNetwork) silenceNode(nodeName string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.silentNodeName = nodeName
	for _, connection := range n.connections {
		connection.isSilent = connection.isSilent || connection.nodeName == nodeName
	}
}

// dropResponses discards what nodes send on the open connections and, if includesNew, on new ones until resetConnections.
func (n *faultyNetwork) dropResponses(includesNew bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.dropsResponses = includesNew
	for _, connection := range n.connections {
		connection.isSilent = true
	}
}

// resetConnections closes the open connections. New ones work.
func (n *faultyNetwork) resetConnections() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.dropsResponses = false
	for _, connection := range n.connections {
		_ = connection.client.Close()
	}
}

// refuseConnections closes the proxies permanently.
func (n *faultyNetwork) refuseConnections() {
	for _, listener := range n.listeners {
		_ = listener.Close()
	}
	n.mutex.Lock()
	n.isClosed = true
	n.mutex.Unlock()
	n.resetConnections()
}
