package lanes

import (
	pb "github.com/tapseal/tapseal/core/proto/lanepb"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/replica/lanes/logstore"
)

// This file converts between the package's types and the messages in core/proto/lanepb.
// The functions named wire... make a message, and those named parse... read one.

// parseHead decodes a head, without verifying its signature.
func parseHead(data []byte) (*wire.Head, error) {
	head := new(wire.Head)
	return head, wire.Unmarshal(data, head)
}

// parseRelease decodes a release, without verifying its signature. It returns nil if data is not one.
func parseRelease(data []byte) *wire.Release {
	release := new(wire.Release)
	if wire.Unmarshal(data, release) != nil {
		return nil
	}
	return release
}

func wireID(id wire.LaneID) *pb.LaneID { return &pb.LaneID{Tap: id.Tap, Number: id.Number} }

func parseID(id *pb.LaneID) wire.LaneID {
	return wire.LaneID{Tap: id.GetTap(), Number: id.GetNumber()}
}

func wireState(s logstore.State) *pb.Lane {
	l := &pb.Lane{Head: wire.Marshal(&s.Head), Fenced: s.Fenced, Pruned: s.Pruned, Released: s.Released}
	if s.End != nil {
		l.End = wire.Marshal(s.End)
	}
	return l
}

func parseStates(lanes []*pb.Lane) ([]logstore.State, error) {
	states := make([]logstore.State, len(lanes))
	for i, l := range lanes {
		s := &states[i]
		s.Fenced, s.Pruned, s.Released = l.Fenced, l.Pruned, l.Released
		err := wire.Unmarshal(l.Head, &s.Head)
		if err == nil && len(l.End) > 0 {
			s.End, err = parseHead(l.End)
		}
		if err != nil {
			return nil, err
		}
	}
	return states, nil
}

func wireRange(p logstore.RecordRange) *pb.RecordRange {
	return &pb.RecordRange{From: p.From, Records: p.Records, Start: p.Start, Proof: joinHashes(p.Proof)}
}

func parseRange(p *pb.RecordRange) logstore.RecordRange {
	return logstore.RecordRange{From: p.From, Records: p.Records, Start: p.Start, Proof: splitHashes(p.Proof)}
}

// joinHashes encodes a list of hashes as their concatenation.
func joinHashes(hashes []wire.Hash) (data []byte) {
	for _, hash := range hashes {
		data = append(data, hash[:]...)
	}
	return data
}

// splitHashes is the inverse of joinHashes. It ignores a partial hash at the end.
func splitHashes(data []byte) (hashes []wire.Hash) {
	for ; len(data) >= len(wire.Hash{}); data = data[len(wire.Hash{}):] {
		hashes = append(hashes, wire.Hash(data))
	}
	return hashes
}
