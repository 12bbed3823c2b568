package checker

import (
	"bytes"
	"encoding/binary"
	"io"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// This file gives a probe curl's HTTP/2. Package http still runs the protocol and reads the response.

const (
	// curlOpening is curl's preface, its settings (100 streams, curlWindow, no push), and the same window for the connection.
	curlOpening = http2.ClientPreface + "\x00\x00\x12\x04\x00\x00\x00\x00\x00" +
		"\x00\x03\x00\x00\x00\x64" + "\x00\x04\x02\x00\x00\x00" + "\x00\x02\x00\x00\x00\x00" +
		"\x00\x00\x04\x08\x00\x00\x00\x00\x00" + "\x01\xff\x00\x01"
	curlWindow = 32 << 20

	frameHead    = 9
	framePayload = 16 << 10 // the most that curl sends, and that every server takes
	firstWindow  = 65535    // of every connection
	firstTable   = 4096     // bytes of remembered headers
)

// onlyInHTTP1 lists the headers that HTTP/2 forbids or replaces.
var onlyInHTTP1 = []string{"host", "connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade"}

// withCurlsHTTP2 returns a transport that speaks only HTTP/2, leaves TLS to its dialer, and has the windows of curlOpening.
func withCurlsHTTP2(base *http.Transport) *http.Transport {
	t := base.Clone()
	t.Protocols = new(http.Protocols)
	t.Protocols.SetUnencryptedHTTP2(true)
	t.HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: curlWindow, MaxReceiveBufferPerConnection: curlWindow - firstWindow}
	return t
}

// curlFrames turns the frames that package http writes to a connection into those that curl would.
type curlFrames struct {
	conn    io.Writer
	framer  *http2.Framer // reads pending, and writes to conn
	opened  bool
	pending bytes.Buffer   // the start of a frame
	encoder *hpack.Encoder // writes to block
	block   bytes.Buffer
	table   uint64            // the size of the encoder's table
	owed    map[uint32]uint32 // window that is yet to be given back to the latest stream, and to the connection as stream 0
}

func newCurlFrames(conn io.Writer) *curlFrames {
	c := &curlFrames{conn: conn, table: firstTable, owed: map[uint32]uint32{}}
	c.framer, c.encoder = http2.NewFramer(conn, &c.pending), hpack.NewEncoder(&c.block)
	return c
}

// rewrite takes the next bytes that package http writes, while it sends r.
func (c *curlFrames) rewrite(b []byte, r *libraryRequest) error {
	if !c.opened { // Package http writes all of its own opening at once.
		c.opened = true
		_, err := io.WriteString(c.conn, curlOpening)
		return err
	}
	for c.pending.Write(b); ; {
		raw := c.pending.Bytes()
		head, err := http2.ReadFrameHeader(bytes.NewReader(raw))
		size := frameHead + int(head.Length)
		if err != nil || len(raw) < size {
			return nil
		}
		frame, err := c.framer.ReadFrame()
		if err == nil {
			err = c.send(frame, raw[:size], r)
		}
		if err != nil {
			return err
		}
	}
}

func (c *curlFrames) send(frame http2.Frame, raw []byte, r *libraryRequest) (err error) {
	stream := frame.Header().StreamID
	switch f := frame.(type) {
	case *http2.HeadersFrame:
		c.owed = map[uint32]uint32{0: c.owed[0]}
		c.resizeTable(f.HeaderBlockFragment())
		return inFrames(c.encode(r), func(part []byte, first, last bool) error {
			if !first {
				return c.framer.WriteContinuation(stream, last, part)
			}
			return c.framer.WriteHeaders(http2.HeadersFrameParam{
				StreamID: stream, BlockFragment: part, EndStream: f.StreamEnded(), EndHeaders: last,
			})
		})
	case *http2.ContinuationFrame: // All the headers have been sent.
	case *http2.DataFrame:
		return inFrames(f.Data(), func(part []byte, _, last bool) error {
			return c.framer.WriteData(stream, last && f.StreamEnded(), part)
		})
	case *http2.WindowUpdateFrame:
		c.owed[stream] += f.Increment
		if c.owed[stream] >= curlWindow/2 {
			err = c.framer.WriteWindowUpdate(stream, c.owed[stream])
			c.owed[stream] = 0
		}
	default:
		_, err = c.conn.Write(raw)
	}
	return err
}

// inFrames writes a payload in parts that each fit a frame. An empty one is one part.
func inFrames(payload []byte, write func(part []byte, first, last bool) error) error {
	for from := 0; ; from += framePayload {
		to := min(from+framePayload, len(payload))
		if err := write(payload[from:to], from == 0, to == len(payload)); err != nil || to == len(payload) {
			return err
		}
	}
}

// resizeTable obeys the server's limit on the table of headers. Package http has read it, and begins its own block
// with the new size (RFC 7541, section 6.3).
func (c *curlFrames) resizeTable(block []byte) {
	const update, prefix = 0x20, 0x1f
	for len(block) > 0 && block[0]&^prefix == update {
		size, more, n := uint64(block[0]&prefix), uint64(0), 0
		if size == prefix {
			more, n = binary.Uvarint(block[1:])
		}
		size += more
		if size != c.table { // curl does not repeat a size.
			c.table = size
			c.encoder.SetMaxDynamicTableSize(uint32(size))
		}
		block = block[1+n:]
	}
}

// encode returns a request's headers in HPACK, with the choices that curl makes.
func (c *curlFrames) encode(r *libraryRequest) []byte {
	c.block.Reset()
	pseudo := []header{{":method", r.method}, {":path", r.path}, {":scheme", "https"}, {":authority", r.headers[0].value}}
	// curl sends these "without indexing". Package hpack has only "never indexed", which differs in the first byte.
	unindexed := map[string]byte{":path": 0x04, "content-length": 0x0f}
	for _, h := range append(pseudo, r.headers...) {
		name, start := strings.ToLower(h.name), c.block.Len()
		if slices.Contains(onlyInHTTP1, name) {
			continue
		}
		first, patch := unindexed[name]
		c.encoder.WriteField(hpack.HeaderField{Name: name, Value: h.value, Sensitive: patch || name == "authorization"})
		if patch {
			c.block.Bytes()[start] = first
		}
	}
	return c.block.Bytes()
}
