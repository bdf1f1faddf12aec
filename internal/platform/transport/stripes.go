package transport

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// A connection between regions is a sequence of chunks. Each
// has a header on the connection itself, and its content either after the header or
// on a stripe: a further, one-way connection that the sender has dialed. The headers
// give the order, so the receiver has no reordering buffer besides the kernel's.

const (
	// A header is the stripe's number, zero for none, and the content's size, as
	// 2 little-endian bytes each. A size of zero closes the stripe.
	chunkHeaderSizeBytes = 4
	// flagCompressed is added to the size of compressed content.
	flagCompressed    = 1 << 15
	maxChunkSizeBytes = recordSizeBytes - chunkHeaderSizeBytes

	// stripeCount connections carry 1.7 MB/s at 1% loss and 250 ms with CUBIC.
	stripeCount = 24
	// maxStripeCount bounds the stripes that a node has dialed.
	maxStripeCount = 1024
	// Stripes close after a stripeCheckInterval with fewer than minStripedBytes,
	// which one connection carries at any ordinary loss.
	stripeCheckInterval = 5 * time.Second
	minStripedBytes     = 128 << 10
)

// stripeAddress follows a hello with flagChunked or flagStripe.
type stripeAddress struct {
	// ConnectionID is drawn by the dialer of the chunked connection.
	ConnectionID uint64
	// Number is zero for the chunked connection itself.
	Number uint16
}

type outboundStripe struct {
	*connection
	number uint16
	// isRetired is set before the receiver is told to close the stripe.
	isRetired atomic.Bool
}

// chunkedStream is the byte stream of a connection and its stripes. It allows one
// concurrent Read and one concurrent Write.
type chunkedStream struct {
	transport *Transport
	peer      *peer
	class     Class
	id        uint64
	primary   *connection
	// The deadlines are nil if there are none.
	readDeadline, writeDeadline atomic.Pointer[time.Time]

	// writeMutex orders the headers.
	writeMutex sync.Mutex
	// idle has the stripes, of openCount, on which no write is in progress.
	idle      chan *outboundStripe
	openCount int
	// stripedBytes counts since the last check.
	stripedBytes        int
	dialCount           atomic.Uint32
	retransmissionCount uint32
	// isStriping is set while runStripes runs.
	isStriping atomic.Bool

	// inbound maps a number to its *connection.
	inbound      sync.Map
	inboundCount atomic.Int64
	// source has the unreadBytes of the current chunk.
	source      *connection
	unreadBytes int
	header      [chunkHeaderSizeBytes]byte
	// decompressed is the unread part of decompressionBuffer.
	decompressed, decompressionBuffer []byte
}

// startChunks makes the rest of primary's bytes chunks, in both directions.
func (t *Transport) startChunks(primary *connection, remote *peer, class Class, id uint64) {
	primary.chunks = &chunkedStream{transport: t, peer: remote, class: class, id: id, primary: primary, idle: make(chan *outboundStripe, stripeCount)}
	remote.chunkedStreams.Store(id, primary.chunks)
	stopAbort := context.AfterFunc(remote.context, primary.abort)
	context.AfterFunc(primary.context, func() {
		stopAbort()
		remote.chunkedStreams.Delete(id)
	})
}

// attachStripe gives an accepted stripe to the connection that address names.
func (p *peer) attachStripe(stripe *connection, address stripeAddress) error {
	found, exists := p.chunkedStreams.Load(address.ConnectionID)
	if !exists {
		return fmt.Errorf("connection_id=%d of a stripe from node %d has closed: %w", address.ConnectionID, p.id, io.EOF)
	}
	stream := found.(*chunkedStream)
	stream.inbound.Store(address.Number, stripe)
	stream.inboundCount.Add(1)
	stopAbort := context.AfterFunc(stream.primary.context, stripe.abort)
	context.AfterFunc(stripe.context, func() {
		stopAbort()
		stream.inbound.CompareAndDelete(address.Number, stripe)
		stream.inboundCount.Add(-1)
	})
	return nil
}

// hasStripes reports whether either direction uses stripes.
func (s *chunkedStream) hasStripes() bool { return s.isStriping.Load() || s.inboundCount.Load() > 0 }

func (s *chunkedStream) Read(buffer []byte) (int, error) {
	for s.unreadBytes == 0 && len(s.decompressed) == 0 {
		if err := s.beginChunk(); err != nil {
			return 0, err
		}
	}
	if len(s.decompressed) == 0 {
		return s.readContent(buffer)
	}
	length := copy(buffer, s.decompressed)
	s.decompressed = s.decompressed[length:]
	return length, nil
}

func (s *chunkedStream) readContent(buffer []byte) (int, error) {
	if deadline := s.readDeadline.Load(); deadline != nil && s.source != s.primary {
		if err := s.source.SetReadDeadline(*deadline); err != nil {
			return 0, err
		}
	}
	length, err := s.source.Conn.Read(buffer[:min(len(buffer), s.unreadBytes)])
	s.unreadBytes -= length
	return length, err
}

// beginChunk reads a header, and the content too if that is compressed.
func (s *chunkedStream) beginChunk() error {
	if _, err := io.ReadFull(s.primary.Conn, s.header[:]); err != nil {
		return err
	}
	number, size := binary.LittleEndian.Uint16(s.header[:]), binary.LittleEndian.Uint16(s.header[2:])
	if s.unreadBytes = int(size &^ flagCompressed); s.unreadBytes > maxChunkSizeBytes {
		return fmt.Errorf("chunk size %d exceeds the limit of %d bytes", s.unreadBytes, maxChunkSizeBytes)
	}
	if s.source = s.primary; number != 0 {
		stripe, exists := s.inbound.Load(number)
		if !exists {
			return fmt.Errorf("chunk has stripe=%d, which is not open", number)
		}
		if s.source = stripe.(*connection); size == 0 {
			s.source.abort()
		}
	}
	if size&flagCompressed == 0 {
		return nil
	}
	buffer := chunkBufferPool.Get().(*[recordSizeBytes]byte)
	defer chunkBufferPool.Put(buffer)
	compressed := buffer[:s.unreadBytes]
	var err error
	for s.unreadBytes > 0 && err == nil {
		_, err = s.readContent(compressed[len(compressed)-s.unreadBytes:])
	}
	if s.unreadBytes > 0 {
		return err
	}
	s.decompressionBuffer, err = decompressContent(s.decompressionBuffer, compressed)
	s.decompressed = s.decompressionBuffer
	return err
}

var chunkBufferPool = sync.Pool{New: func() any { return new([recordSizeBytes]byte) }}

func (s *chunkedStream) Write(data []byte) (writtenBytes int, err error) {
	path := &s.transport.paths[s.peer.region]
	for writtenBytes < len(data) {
		chunk := data[writtenBytes:min(len(data), writtenBytes+maxChunkSizeBytes)]
		startedAt := s.transport.getTime()
		if path.isYielding(s.class, startedAt) {
			time.Sleep(yieldInterval * time.Duration(len(chunk)) / maxChunkSizeBytes)
			startedAt = s.transport.getTime()
		}
		if err := s.writeChunk(chunk); err != nil {
			return writtenBytes, err
		}
		writtenBytes += len(chunk)
		if now := s.transport.getTime(); now-startedAt >= blockedWriteDuration {
			path.blockedAt[s.class].Store(int64(now))
			if !s.primary.isLossTolerant && !s.isStriping.Load() && s.detectLoss() {
				s.isStriping.Store(true)
				s.transport.startGoroutine(s.runStripes)
			}
		}
	}
	return writtenBytes, nil
}

// detectLoss reports whether the connection may have lost a packet since the previous call.
// A write also blocks on a busy machine or a full link, where stripes gain nothing.
func (s *chunkedStream) detectLoss() bool {
	previousCount := s.retransmissionCount
	count, err := countRetransmissions(s.primary.socket.Conn)
	s.retransmissionCount = count
	return count != previousCount || err != nil || s.peer.hasProxy
}

func (s *chunkedStream) writeChunk(content []byte) error {
	buffer := chunkBufferPool.Get().(*[recordSizeBytes]byte)
	chunk, isCompressed := appendContent(buffer[:chunkHeaderSizeBytes], content, s.class)
	size := uint16(len(chunk) - chunkHeaderSizeBytes)
	if isCompressed {
		size |= flagCompressed
	}
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.openCount == 0 {
		defer chunkBufferPool.Put(buffer)
		appendChunkHeader(chunk[:0], 0, size)
		_, err := s.primary.Conn.Write(chunk)
		return err
	}
	stripe, err := s.takeIdleStripe()
	if err != nil {
		return err
	}
	s.stripedBytes += len(chunk)
	go func() {
		defer chunkBufferPool.Put(buffer)
		if _, err := stripe.Write(chunk[chunkHeaderSizeBytes:]); err != nil {
			s.primary.abort()
		}
		s.idle <- stripe
	}()
	_, err = s.primary.Conn.Write(appendChunkHeader(nil, stripe.number, size))
	return err
}

func appendChunkHeader(buffer []byte, number, size uint16) []byte {
	return binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(buffer, number), size)
}

func (s *chunkedStream) takeIdleStripe() (*outboundStripe, error) {
	var timeout <-chan time.Time
	if deadline := s.writeDeadline.Load(); deadline != nil && !deadline.IsZero() {
		timeout = time.After(time.Until(*deadline))
	}
	select {
	case stripe := <-s.idle:
		return stripe, nil
	case <-timeout:
		return nil, os.ErrDeadlineExceeded
	case <-s.primary.context.Done():
		return nil, net.ErrClosed
	}
}

// runStripes keeps stripeCount stripes open until the connection no longer needs them.
func (s *chunkedStream) runStripes() {
	defer s.isStriping.Store(false)
	for missingCount := stripeCount; ; {
		var dials sync.WaitGroup
		for range missingCount {
			dials.Go(s.openStripe)
		}
		select {
		case <-time.After(stripeCheckInterval):
		case <-s.primary.context.Done():
		}
		dials.Wait()
		s.writeMutex.Lock()
		isNeeded := s.stripedBytes >= minStripedBytes && s.primary.context.Err() == nil
		if !isNeeded && s.closeStripes() != nil {
			s.primary.abort()
		}
		missingCount, s.stripedBytes = stripeCount-s.openCount, 0
		if s.writeMutex.Unlock(); !isNeeded {
			return
		}
	}
}

// openStripe does nothing if the dial fails, because the other stripes or the connection itself carry the chunks.
func (s *chunkedStream) openStripe() {
	t := s.transport
	if !t.stripeSlots.TryAcquire(1) {
		return
	}
	number := uint16(s.dialCount.Add(1)%math.MaxUint16) + 1
	dialed, err := t.dialConnection(s.primary.context, s.peer, s.class|flagStripe, stripeAddress{s.id, number})
	if err != nil {
		t.stripeSlots.Release(1)
		return
	}
	stripe := &outboundStripe{connection: dialed, number: number}
	t.stripeCount.Add(1)
	go func() {
		stopAbort := context.AfterFunc(s.primary.context, stripe.abort)
		// The receiver writes nothing, so the read ends when the stripe does.
		if _, _ = stripe.Read(make([]byte, 1)); !stripe.isRetired.Load() {
			s.primary.abort()
		}
		stopAbort()
		stripe.abort()
		t.stripeCount.Add(-1)
		t.stripeSlots.Release(1)
	}()
	s.idle <- stripe
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.openCount++
}

// closeStripes makes the receiver close each stripe once it has read it. It requires writeMutex.
func (s *chunkedStream) closeStripes() error {
	for ; s.openCount > 0; s.openCount-- {
		stripe, err := s.takeIdleStripe()
		if err != nil {
			return err
		}
		stripe.isRetired.Store(true)
		if _, err := s.primary.Conn.Write(appendChunkHeader(nil, stripe.number, 0)); err != nil {
			return err
		}
	}
	return nil
}
