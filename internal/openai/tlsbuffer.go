package openai

import (
	"bytes"
	"crypto/tls"
	"reflect"
)

// A tlsBuffer is one of the buffers in which a [tls.Conn] gathers its input. crypto/tls grows them to fit the
// largest record so far, which can take 40 KB, and never shrinks them. A connection that is streaming an answer
// reads nothing, so that would be most of its memory.
//
// crypto/tls has no API for this, so we reach its private fields by reflection. We only ever replace an empty
// bytes.Buffer with another, and only from the goroutine that reads. With a version of Go that has no such
// field, the methods do nothing: connections work as before, and use more memory.
type tlsBuffer struct {
	field *bytes.Buffer // or nil
	lent  *buffer       // the memory that field has from the pool, or nil
}

// tlsBufferOf returns the buffer in the named field of conn.
func tlsBufferOf(conn *tls.Conn, name string) tlsBuffer {
	field := reflect.ValueOf(conn).Elem().FieldByName(name)
	if !field.IsValid() || field.Type() != reflect.TypeFor[bytes.Buffer]() {
		return tlsBuffer{}
	}
	return tlsBuffer{field: (*bytes.Buffer)(field.Addr().UnsafePointer())}
}

func (b *tlsBuffer) empty() bool { return b.field != nil && b.field.Len() == 0 }

// lend gives an empty buffer memory from the pool, so that reading a request allocates none.
func (b *tlsBuffer) lend() {
	if b.empty() && b.lent == nil {
		b.lent = buffers.Get().(*buffer)
		*b.field = *bytes.NewBuffer(b.lent[:0])
	}
}

// release takes away the memory of an empty buffer. If that was lent, the connection's last Read must have
// failed for want of input. Until then, crypto/tls may still have decrypted bytes in that memory.
func (b *tlsBuffer) release() {
	if !b.empty() {
		return
	}
	*b.field = bytes.Buffer{}
	if b.lent != nil {
		buffers.Put(b.lent)
		b.lent = nil
	}
}
