package server

import (
	"net"
	"sync"
)

const (
	// maxRecordSizeBytes is the most plaintext in one TLS record.
	maxRecordSizeBytes = 16 << 10
	// maxCoalescedSizeBytes bounds the records of one system call, apart from the last.
	maxCoalescedSizeBytes = 112 << 10
)

var recordBuffers = sync.Pool{New: func() any { return new([]byte) }}

// coalescingConnection lies below a tls.Conn, which makes a system call for each record, and joins the records of one large write.
type coalescingConnection struct {
	net.Conn
	// mutex orders the records that a read of the tls.Conn writes, such as a key update, among the others.
	mutex sync.Mutex
	// records is nil except during writeCoalesced.
	records *[]byte
}

func (c *coalescingConnection) Write(record []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.records == nil {
		return c.Conn.Write(record)
	}
	if *c.records = append(*c.records, record...); len(*c.records) < maxCoalescedSizeBytes {
		return len(record), nil
	}
	return len(record), c.flushRecords()
}

func (c *coalescingConnection) flushRecords() error {
	_, err := c.Conn.Write(*c.records)
	*c.records = (*c.records)[:0]
	return err
}

// writeCoalesced writes data to secured, which is the tls.Conn above c. Its calls must not overlap.
func (c *coalescingConnection) writeCoalesced(secured net.Conn, data []byte) (int, error) {
	c.mutex.Lock()
	c.records = recordBuffers.Get().(*[]byte)
	c.mutex.Unlock()
	count, err := secured.Write(data)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if flushError := c.flushRecords(); err == nil && flushError != nil {
		count, err = 0, flushError
	}
	recordBuffers.Put(c.records)
	c.records = nil
	return count, err
}
