package transport

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
)

const protocolMagic = 0x43524e53 // "SNRC"

// errIncompatiblePeer prefixes handshake failures that need an operator.
var errIncompatiblePeer = errors.New("incompatible peer")

// GetCertificateName returns the DNS name that a node's certificate must contain.
func GetCertificateName(node topology.NodeID) string {
	return fmt.Sprintf("node-%d.sunreach.internal", node)
}

// hello is the first message in each direction. The acceptor sends its own
// even if it rejects the dialer's, so that both sides can log the mismatch.
type hello struct {
	Magic uint32
	// Version is the highest cluster version that the sender knows to be finalized.
	// A binary that lacks it refuses the hello, and its own hello is refused.
	Version uint16
	Epoch   int64
	From    topology.NodeID
	To      topology.NodeID
	Class   Class
}

// writeHello sends address too if class has a flag.
func (t *Transport) writeHello(writer io.Writer, to topology.NodeID, class Class, address stripeAddress) error {
	var encoded bytes.Buffer
	_ = binary.Write(&encoded, binary.LittleEndian, hello{
		Magic: protocolMagic, Version: uint16(t.clusterVersion.Load()), Epoch: t.epoch,
		From: t.config.Node, To: to, Class: class,
	})
	if class&flagMask != 0 {
		_ = binary.Write(&encoded, binary.LittleEndian, address)
	}
	_, err := writer.Write(encoded.Bytes())
	return err
}

func (t *Transport) writeHelloReply(current *connection, request hello) error {
	return t.writeHello(current.Conn, request.From, request.Class&^flagMask, stripeAddress{})
}

func readHello(reader io.Reader) (hello, error) {
	var message hello
	err := binary.Read(reader, binary.LittleEndian, &message)
	return message, err
}

func (t *Transport) validateHello(message hello) error {
	switch {
	case message.Magic != protocolMagic:
		return fmt.Errorf("%w: magic=%#x is not the Sunreach peer protocol", errIncompatiblePeer, message.Magic)
	case message.Version > uint16(format.Latest):
		return fmt.Errorf("%w: cluster version=%d is not supported: this binary supports versions %d to %d",
			errIncompatiblePeer, message.Version, format.Oldest, format.Latest)
	case message.Epoch != t.epoch:
		return fmt.Errorf("%w: epoch=%d differs from this world's epoch %d",
			errIncompatiblePeer, message.Epoch, t.epoch)
	case message.To != t.config.Node:
		return fmt.Errorf("%w: destination node %d is not this node %d", errIncompatiblePeer, message.To, t.config.Node)
	case message.Class&^flagMask > classSpare || message.Class&flagMask != 0 && message.Class&^flagMask == classSpare:
		return fmt.Errorf("%w: class=%d is unknown", errIncompatiblePeer, message.Class)
	}
	return nil
}

// adoptPeerVersion compares the version in an authenticated peer's hello with this
// node's. A peer that is behind is refused, since it may run an older binary. If it
// does not, it has adopted the version from this node's hello, and its redial succeeds.
func (t *Transport) adoptPeerVersion(current *connection, message hello) error {
	if own := t.raiseClusterVersion(uint32(message.Version), current); uint32(message.Version) < own {
		return fmt.Errorf("%w: node %d has cluster version=%d, but the world is finalized at version %d; if this repeats, install a later binary on that node",
			errIncompatiblePeer, message.From, message.Version, own)
	}
	return nil
}

// startHandshake sends the hello, or closes dialed. It does not wait for the
// reply, so the first frames save a round trip. The handshake deadline stays set.
// ctx has no effect on the hello, because the peer may write once it has that.
func (t *Transport) startHandshake(ctx context.Context, dialed *connection, remote *peer, class Class, address stripeAddress) error {
	t.configureSocket(dialed, remote, class&^flagMask)
	stopAbort := context.AfterFunc(ctx, dialed.abort)
	err := dialed.SetDeadline(time.Now().Add(handshakeTimeout))
	if err == nil && t.config.TLS != nil && !dialed.hasSpareSession {
		err = dialed.startClientTLS(t.config.TLS, GetCertificateName(remote.id))
	}
	if !stopAbort() {
		err = ctx.Err()
	}
	if err == nil && remote.isRemoteRegion && class <= classStream {
		address.ConnectionID = rand.Uint64()
		t.startChunks(dialed, remote, class, address.ConnectionID)
		class |= flagChunked
	}
	if err == nil {
		err = t.writeHello(dialed.Conn, remote.id, class, address)
	}
	if err != nil {
		dialed.abort()
	}
	return err
}

// dialConnection makes one connection attempt, and waits for the end of the handshake.
func (t *Transport) dialConnection(ctx context.Context, remote *peer, class Class, address stripeAddress) (*connection, error) {
	dialed, err := t.connectSocket(ctx, remote)
	if err == nil {
		err = t.startHandshake(ctx, dialed, remote, class, address)
	}
	if err != nil {
		return nil, fmt.Errorf("dial node %d: %w", remote.id, err)
	}
	defer context.AfterFunc(ctx, dialed.abort)()
	if err := t.readHelloReply(dialed, remote); err != nil {
		dialed.abort()
		return nil, fmt.Errorf("handshake with node %d: %w", remote.id, err)
	}
	return dialed, nil
}

// readHelloReply completes the dialer's side of the handshake.
func (t *Transport) readHelloReply(current *connection, remote *peer) error {
	message, err := readHello(current.Conn)
	if err != nil {
		return err
	}
	if message.From != remote.id {
		return fmt.Errorf("%w: address %s belongs to node %d, expected node %d",
			errIncompatiblePeer, remote.address, message.From, remote.id)
	}
	if message.Class == classRemoved && message.Epoch == t.epoch && message.To == t.config.Node {
		return t.readRemoval(current.Conn)
	}
	if err := t.validateHello(message); err != nil {
		return err
	}
	if err := t.adoptPeerVersion(current, message); err != nil {
		return err
	}
	current.isEstablished.Store(true)
	return current.SetDeadline(time.Time{})
}

// acceptHandshake authenticates an accepted connection.
func (t *Transport) acceptHandshake(current *connection) (*peer, Class, error) {
	if err := current.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return nil, 0, err
	}
	if t.config.TLS != nil {
		if err := t.acceptSession(current); err != nil {
			return nil, 0, err
		}
	}
	message, err := readHello(current.Conn)
	if err != nil {
		return nil, 0, err
	}
	if err := t.validateHello(message); err != nil {
		return nil, 0, errors.Join(err, t.writeHelloReply(current, message))
	}
	if err := current.verifyPeerName(GetCertificateName(message.From)); err != nil {
		return nil, 0, fmt.Errorf("%w: %w", errIncompatiblePeer, err)
	}
	remote := t.findPeer(message.From)
	if remote == nil && message.Class&^flagChunked == ClassLive {
		remote = t.addLaterPeer(message.From)
	}
	if remote == nil {
		return nil, 0, errors.Join(fmt.Errorf("%w: node %d is not in the topology", errIncompatiblePeer, message.From), t.writeRemoval(current, message))
	}
	if err := t.adoptPeerVersion(current, message); err != nil {
		return nil, 0, errors.Join(err, t.writeHelloReply(current, message))
	}
	t.configureSocket(current, remote, message.Class&^flagMask)
	if err := t.acceptFlags(current, remote, message.Class); err != nil {
		return nil, 0, err
	}
	if err := t.writeHelloReply(current, message); err != nil {
		return nil, 0, err
	}
	current.isEstablished.Store(true)
	return remote, message.Class &^ flagChunked, current.SetDeadline(time.Time{})
}

// acceptFlags starts the chunks or attaches the stripe that a hello's class announces.
func (t *Transport) acceptFlags(current *connection, remote *peer, class Class) error {
	if class&flagMask == 0 {
		return nil
	}
	var address stripeAddress
	if err := binary.Read(current.Conn, binary.LittleEndian, &address); err != nil {
		return err
	}
	if class&flagStripe != 0 {
		return remote.attachStripe(current, address)
	}
	t.startChunks(current, remote, class&^flagMask, address.ConnectionID)
	return nil
}
