package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"sync/atomic"
	"time"
)

func (t *Transport) acceptConnections() {
	for {
		socket, err := t.config.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			t.config.Logger.Error("accept on the peer listener failed", "error", err)
			time.Sleep(acknowledgementInterval)
			continue
		}
		t.goroutines.Go(func() { t.serveConnection(newConnection(socket)) })
	}
}

func (t *Transport) serveConnection(link *connection) {
	stopAbort := context.AfterFunc(t.context, link.abort)
	remote, class, err := t.acceptHandshake(link)
	stopAbort()
	if err != nil {
		if !isConnectionReset(err) && t.context.Err() == nil {
			t.handshakeWarnings.Do(func() {
				t.config.Logger.Warn("peer handshake failed", "remote_address", link.RemoteAddr().String(), "error", err)
			})
		}
		link.abort()
		return
	}
	if class == classStream {
		t.streams.deliverStream(link)
		return
	}
	defer link.abort()
	defer context.AfterFunc(remote.context, link.abort)()
	// The peer has closed its previous connection, though the path may have lost the FIN.
	if previous := remote.inbound[class].Swap(link); previous != nil {
		previous.abort()
	}
	defer remote.inbound[class].CompareAndSwap(link, nil)
	for index := range remote.senders {
		sendSignal(remote.senders[index].redialSignal)
	}
	source := &acknowledgingReader{link: link}
	frames := frameReader{source: source}
	for {
		frame, err := frames.readFrame()
		if err != nil {
			t.config.Logger.Debug("inbound connection closed", "peer", remote.id, "class", class, "error", err)
			return
		}
		t.receivedBytes.Add(uint64(frameHeaderSizeBytes + len(frame)))
		source.isDelivering.Store(true)
		t.config.Handler.OnFrame(remote.id, class, frame)
		source.isDelivering.Store(false)
	}
}

// acknowledgingReader reports the number of bytes read to the sender, once per
// acknowledgementInterval and only while there is traffic. It also reports
// while the Handler blocks, so that backpressure does not look like packet loss.
type acknowledgingReader struct {
	link          *connection
	receivedBytes atomic.Uint64
	isDelivering  atomic.Bool
	isScheduled   atomic.Bool
}

func (r *acknowledgingReader) Read(buffer []byte) (int, error) {
	length, err := r.link.Read(buffer)
	if length > 0 {
		r.receivedBytes.Add(uint64(length))
		r.scheduleAcknowledgement()
	}
	return length, err
}

func (r *acknowledgingReader) scheduleAcknowledgement() {
	if r.isScheduled.CompareAndSwap(false, true) {
		time.AfterFunc(acknowledgementInterval, r.writeAcknowledgement)
	}
}

func (r *acknowledgingReader) writeAcknowledgement() {
	acknowledgedBytes := r.receivedBytes.Load()
	if _, err := r.link.Write(binary.LittleEndian.AppendUint64(nil, acknowledgedBytes)); err != nil {
		return
	}
	r.isScheduled.Store(false)
	if r.isDelivering.Load() || r.receivedBytes.Load() != acknowledgedBytes {
		r.scheduleAcknowledgement()
	}
}
