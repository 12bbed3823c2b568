package wayout

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/tapseal/tapseal/test/support/longtest"
)

// framed returns a flood of HTTP/2 connections, each of whose messages is the frames for its next 50 streams.
func framed(write func(f *http2.Framer, first, end uint32)) flood {
	return flood{connections: 200, protocol: "h2", messages: 100, stay: 2 * time.Second, message: func(n int) []byte {
		var b bytes.Buffer
		f := http2.NewFramer(&b, nil)
		if n == 0 {
			b.WriteString(http2.ClientPreface)
			f.WriteSettings()
		}
		write(f, uint32(100*n+1), uint32(100*n+101))
		return b.Bytes()
	}}
}

func TestATapKeepsItsLaneAndRelaysUnderFloodsOfHTTP2(t *testing.T) {
	longtest.Only(t)
	const post = "\x83\x87\x04\x0d/v1/responses\x01\x01x"
	headers := func(f *http2.Framer, id uint32, block string) {
		f.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: []byte(block), EndHeaders: true})
	}
	var long bytes.Buffer // a header that fills the table, after which one byte stands for it
	hpack.NewEncoder(&long).WriteField(hpack.HeaderField{Name: "a", Value: strings.Repeat("b", 4000)})
	for name, f := range map[string]flood{
		// These requests are cancelled only after they have been started.
		"late resets": framed(func(f *http2.Framer, first, end uint32) {
			for id := first; id < end; id += 2 {
				if id > 200 {
					f.WriteRSTStream(id-200, http2.ErrCodeCancel)
				}
				headers(f, id, post)
				f.WriteData(id, true, []byte(`{"model":"nano","stream":true,"input":"a"}`))
			}
		}),
		"packed headers": framed(func(f *http2.Framer, first, end uint32) {
			block := post + long.String()
			for id := first; id < end; id += 2 {
				headers(f, id, block+"\xbe\xbe\xbe\xbe")
				block = post
			}
		}),
		"frames that ask for nothing": framed(func(f *http2.Framer, first, _ uint32) {
			headers(f, first, post)
			for range 200 {
				f.WritePing(false, [8]byte{})
				f.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: first})
				f.WriteWindowUpdate(0, 1)
				f.WriteData(first, false, nil)
			}
		}),
	} {
		for _, threads := range []int{1, 2} {
			t.Run(fmt.Sprint(name, "/", threads), func(t *testing.T) { wantUnharmed(t, threads, []flood{f}) })
		}
	}
}
