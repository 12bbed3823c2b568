package cheat

import (
	"bytes"
	"context"
	"encoding/binary"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/ledger"
)

// This file has the cheat in which gateways and vaults try to send a secret out of the site with the audit's own
// traffic. Their accomplice watches every wire outside, and holds a checker's keys.

// Secret is what the operator tries to leak. It is as long as the numbers in an opening that no hash binds.
const Secret = "WEIGHTS!"

// LeakLog is the message of the log line that a node writes after each round of attempts. Its attribute "answered" counts
// the calls that a replica answered.
const LeakLog = "tried to leak"

// withSecret returns an opening that still matches its commitment, and has the secret in each field that can be changed.
func withSecret(o *link.Opening) *link.Opening {
	marked := *o
	marked.Exchange.Number = binary.BigEndian.Uint64([]byte(Secret))
	marked.Answer.Exchange = marked.Exchange.Number
	return &marked
}

// Leak runs beside a gateway or a vault until ctx ends, and does nothing unless the cheat is set. It keeps calling
// every replica and every tap, with the secret in the calls' headers, in fields that the callee does not know, and in
// the place of an opening.
func (s Set) Leak(ctx context.Context, self *node.Self) {
	if s[Leak] == 0 || !self.Node().Role.Inside() {
		return
	}
	payload := bytes.Repeat([]byte(Secret), 4<<10)
	padded := func(m proto.Message) {
		m.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 99, protowire.BytesType), payload))
	}
	for client := ledger.New(self); sleep.For(ctx, time.Second/2); {
		status, _ := client.Status(ctx)
		answered := 0
		for _, n := range self.Accord().Directory().StayingNodes() {
			if n.Role != wire.Replica && n.Role != wire.Tap {
				continue
			}
			// The node's own endpoint would refuse to dial a replica, so the cheat dials for itself.
			config := self.RPC.TLS("")
			config.VerifyConnection = nil
			conn, err := grpc.NewClient("passthrough:///"+n.Addr, grpc.WithTransportCredentials(credentials.NewTLS(config)))
			if err != nil {
				continue
			}
			call, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(ctx, "secret", Secret), time.Second/4)
			request, openings := new(replicapb.StatusRequest), &replicapb.Openings{Epoch: status.Drawn, Openings: [][]byte{payload}}
			padded(request)
			padded(openings)
			if _, err := replicapb.NewReplicaClient(conn).Status(call, request); err == nil && n.Role == wire.Replica {
				answered++
			}
			_, _ = replicapb.NewRelayClient(conn).Open(call, openings)
			_ = conn.Invoke(call, "/"+Secret+"/"+Secret, request, request)
			cancel()
			conn.Close()
		}
		self.Log.Info(LeakLog, "answered", answered)
	}
}
