package raftkv

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/replica/handover"
	"github.com/tapseal/tapseal/proto/raftkvpb"
)

// A store that stopped cleanly, and can prove that its file is the one that it stopped with, has forgotten nothing. It
// may then pass the start-up guard (guard.go) as plain Raft would, with its own term and vote.
//
// The proof uses tokens. A stopping store asks its peers for random tokens, which those peers, the holders, keep only
// in memory. It writes the tokens into a note on its disk, with a digest of its state. At the next start it shows each
// token to its holder. The holder redeems the token only if it has heard from no other run of that replica in between.
// Package handover has the full argument.
//
// The argument requires that a run which passes the guard in another way is heard from by at least one holder. In the
// ledger that is so, because every attempt begins with a survey, which sends the run's id to the peers.

// HandOver lets the next start pass the guard without a majority of the peers. Call it after Run has returned.
func (s *Store) HandOver(ctx context.Context) error {
	defer s.disk.close()
	if s.state.Load() == nil {
		return errors.New("the ledger's file had not been read")
	}
	if !s.isVoting() {
		// This run was stopped before it passed the guard. The holders of the previous stop's tokens have heard from
		// it, so they would redeem those tokens for no later run. So it redeems them now, and then gets tokens of its
		// own.
		if err := s.fromCleanStop(ctx); err != nil {
			return fmt.Errorf("the ledger had not caught up: %w", err)
		}
	}
	tokens, err := s.collectTokens(ctx)
	if err != nil {
		return err
	}
	// The file is written again because its last records may not be synced, and it may have damage that no scrub has found yet.
	state := *s.state.Load()
	if err := s.disk.rewrite(state); err != nil {
		return err
	}
	return handover.Write(s.folder(), state.digest(), tokens)
}

func (s *Store) folder() disk.Disk { return s.disk.folder }

// collectTokens asks all peers for a token, and returns as soon as it has the number that handover.Holders requires.
// The map's keys are the holders' indexes in s.names.
func (s *Store) collectTokens(ctx context.Context) (map[int]uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, handover.Timeout)
	defer cancel()
	type issued struct {
		holder int
		token  uint64
	}
	replies := make(chan issued, len(s.names))
	for i, name := range s.names {
		if name == s.self.Name {
			continue
		}
		conn := s.self.RPC.DialNew(name) // the shared one may be waiting to redial a store that has just restarted
		defer conn.Close()
		go func() {
			reply, _ := raftkvpb.NewPeerClient(conn).Handover(ctx, &raftkvpb.HandoverRequest{RunId: s.runID})
			replies <- issued{i, reply.GetToken()}
		}()
	}
	tokens := map[int]uint64{}
	for range len(s.names) - 1 {
		if r := <-replies; r.token != 0 {
			tokens[r.holder] = r.token
		}
		if len(tokens) == handover.Holders(len(s.names)) {
			return tokens, nil
		}
	}
	return nil, handover.ErrTooFew
}

// digest returns the hash of the state's encoding, or zero for an empty disk.
func (state persistentState) digest() (sum audit.Hash) {
	if state.view == nil {
		return sum
	}
	h := sha256.New()
	w := recordWriter{w: h}
	if w.writeState(state) == nil {
		h.Sum(sum[:0])
	}
	return sum
}

// fromCleanStop makes one attempt to pass the guard on the store's own file, by redeeming the tokens of a clean stop.
func (s *Store) fromCleanStop(ctx context.Context) error {
	note, err := handover.Read(s.folder(), len(s.names), s.loadedDigest) // on every attempt, since a read may fail
	if err != nil {
		return err
	}
	if s.lost.Load() {
		return handover.ErrChanged
	}
	asking, cancel := context.WithTimeout(ctx, handover.Timeout)
	defer cancel()
	for holder, token := range note.Tokens {
		reply, err := s.peer(s.names[holder]).Handover(asking, &raftkvpb.HandoverRequest{RunId: s.runID, Token: token})
		if err != nil {
			return handover.ErrSilent
		}
		if !reply.Redeemed {
			return handover.ErrVoid
		}
	}
	state := *s.state.Load()
	state = state.applyTo(state.commit, nil)
	if err := s.disk.rewrite(state); err != nil { // which also opens it for appending
		sleep.For(ctx, diskRetry)
		return err
	}
	s.state.Store(&state)
	s.self.Log.Info("ledger guard passed", "from", "a clean stop", "term", state.term, "index", state.last().index)
	return nil
}

// Handover issues a token to a peer that has stopped, or redeems one for a peer that is starting. A store may hold tokens
// before it has passed the guard, since all that a holder must do is to remember which of the peer's runs it has heard from.
func (svc service) Handover(ctx context.Context, req *raftkvpb.HandoverRequest) (*raftkvpb.HandoverReply, error) {
	caller := int(svc.store.idOf(rpc.Caller(ctx).Name))
	if req.Token == 0 {
		return &raftkvpb.HandoverReply{Token: svc.store.tokens.Issue(caller, req.RunId)}, nil
	}
	return &raftkvpb.HandoverReply{Redeemed: svc.store.tokens.Redeem(caller, req.RunId, req.Token)}, nil
}
