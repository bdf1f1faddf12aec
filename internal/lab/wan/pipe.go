package wan

import (
	"bytes"
	"context"
	"net"
	"sync"
	"time"
)

const (
	chunkSizeBytes = 32 << 10
	// windowSizeBytes bounds the bytes in flight in one direction of a
	// connection. At a 250 ms round trip it allows the same rate as a TCP
	// window of twice the size, because no acknowledgement is awaited.
	windowSizeBytes = 4 << 20
	// deliveryGranularity aligns the timers of all pipes, so that they share wake-ups.
	deliveryGranularity = time.Millisecond
	// pacingMargin lets a reader run ahead of the bandwidth cap by more than a timer's error.
	pacingMargin = 2 * time.Millisecond
)

// chunk is the result of one read. Nil data marks the end of the stream.
type chunk struct {
	data    []byte
	arrival time.Time
}

// pipe is one direction of one connection.
type pipe struct {
	emulator *Emulator
	from, to endpoint
	// timer fires at the first chunk's arrival. The reader sets it directly,
	// so the writer wakes only to write.
	timer       *time.Timer
	spaceSignal chan struct{}

	mutex     sync.Mutex
	chunks    []chunk
	sizeBytes int
}

func (e *Emulator) newPipe(from, to endpoint) *pipe {
	timer := time.NewTimer(time.Hour)
	timer.Stop()
	return &pipe{emulator: e, from: from, to: to, timer: timer, spaceSignal: make(chan struct{}, 1)}
}

// forwardBytes copies until the end of source has been delivered, and then closes destination.
func (p *pipe) forwardBytes(ctx context.Context, source, destination net.Conn) {
	var reader sync.WaitGroup
	reader.Go(func() { p.readChunks(ctx, source) })
	p.writeChunks(ctx, destination)
	_ = destination.Close()
	reader.Wait()
}

func (p *pipe) readChunks(ctx context.Context, source net.Conn) {
	path := &p.emulator.links[p.from.region][p.to.region]
	buffer := make([]byte, chunkSizeBytes)
	for ctx.Err() == nil {
		length, _ := source.Read(buffer) // A TCP read returns data or an error, never both.
		now := time.Now()
		departure, arrival := now, now
		for _, hop := range [...]*link{p.from.outbound, path, p.to.inbound} {
			hopDeparture, hopArrival := hop.scheduleTransmission(now, length)
			departure, arrival = departure.Add(hopDeparture.Sub(now)), arrival.Add(hopArrival.Sub(now))
		}
		if length == 0 {
			p.appendChunk(chunk{arrival: arrival})
			return
		}
		for isFull := p.appendChunk(chunk{data: bytes.Clone(buffer[:length]), arrival: arrival}); isFull; {
			select {
			case <-ctx.Done():
				return
			case <-p.spaceSignal:
			}
			p.mutex.Lock()
			isFull = p.sizeBytes >= windowSizeBytes
			p.mutex.Unlock()
		}
		// One chunk per connection waits at the bandwidth cap, so connections share it fairly.
		sleepUntil(ctx, departure.Add(-pacingMargin))
	}
}

func (p *pipe) appendChunk(next chunk) (isFull bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.chunks = append(p.chunks, next)
	p.sizeBytes += len(next.data)
	if len(p.chunks) == 1 {
		p.resetTimer()
	}
	return p.sizeBytes >= windowSizeBytes
}

func (p *pipe) resetTimer() {
	arrival := p.chunks[0].arrival
	delay := time.Until(arrival)
	if delay > 0 {
		delay += deliveryGranularity - time.Duration(arrival.Nanosecond())%deliveryGranularity
	}
	p.timer.Reset(delay)
}

func (p *pipe) writeChunks(ctx context.Context, destination net.Conn) {
	var buffers [][]byte
	for isEnd := false; !isEnd; {
		select {
		case <-ctx.Done():
			return
		case <-p.timer.C:
		}
		if !p.waitForHeal(ctx) {
			return
		}
		buffers, isEnd = p.takeArrivedChunks(buffers[:0])
		// After a write error the bytes are discarded. The opposite pipe reports the close.
		pending := net.Buffers(buffers)
		_, _ = pending.WriteTo(destination)
	}
}

func (p *pipe) waitForHeal(ctx context.Context) bool {
	for {
		isCut, changed := p.emulator.checkCut(p.from, p.to)
		if !isCut {
			return true
		}
		p.mutex.Lock()
		p.emulator.heldBytes.Add(uint64(p.sizeBytes))
		p.mutex.Unlock()
		select {
		case <-ctx.Done():
			return false
		case <-changed:
		}
	}
}

func (p *pipe) takeArrivedChunks(buffers [][]byte) (arrived [][]byte, isEnd bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for now := time.Now(); len(p.chunks) > 0 && !p.chunks[0].arrival.After(now); p.chunks = p.chunks[1:] {
		data := p.chunks[0].data
		p.chunks[0].data = nil
		p.sizeBytes -= len(data)
		buffers, isEnd = append(buffers, data), data == nil
	}
	if len(p.chunks) > 0 {
		p.resetTimer()
	}
	select {
	case p.spaceSignal <- struct{}{}:
	default:
	}
	return buffers, isEnd
}
